# The measurement log

**Problem.** A receiver acknowledges only what is on disk, and keeps it until the frame's map is
saved, which normally takes under a second. It has 400 µs of CPU per frame for everything, and on
one machine 800 receivers share a disk with the holders, whose fsync is on the critical path.

The log was designed first and compared afterwards. One commit of 50 measurements, with 200
processes on 6 cores and one ext4 disk that others were using, in three runs:

    python -m experiments.measurement_logs DIRECTORY

| Option | Median ms | p99 ms | CPU µs |
|---|---|---|---|
| Overwrite preallocated blocks with `O_DSYNC` (kept) | 0.66, 0.71, 0.53 | 1.4, 2.8, 1.1 | 288, 292, 252 |
| Append with `O_DSYNC` | 0.97, 0.86, 0.68 | 2.5, 1.7, 1.1 | 431, 381, 337 |
| SQLite in WAL mode, `synchronous=FULL` | 1.29, 1.29, 0.91 | 2.9, 2.0, 1.4 | 771, 784, 553 |

Overwriting takes about three quarters of an append's CPU time and 40% of SQLite's. The tails do not
differ at this size. An appended file would also need rotation and deletion, which the experiment
leaves out. At two commits a second, SQLite would cost each receiver about 8 µs more per frame, so
the gain is real but small.

Two segment files take turns, so that no unsaved measurement is overwritten and an outage only makes
one of them grow. A single ring would need a fixed size for the longest outage; it was not built.
How often to commit is in `receiver-wake-up.md`.

## Fuzzing

In 40,000 random histories of commits, failed writes and torn writes, every confirmed measurement
of an unsaved frame was recovered. Random damage produced one false slot: eight bytes of 0xFF before
zeros have a valid CRC-32. It reads as an all-zero measurement of frame 2³² − 1, and an all-zero
measurement is never used, so the format was left alone.
