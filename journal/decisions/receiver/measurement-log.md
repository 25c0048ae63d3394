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

How often to commit is in `receiver-wake-up.md`.

## An hour of frames (format version 2)

Version 1 had two segment files that took turns, and kept every stored measurement in a dictionary.
Recovered maps need an hour: 360,000 entries of about 400 bytes in each of 800 processes. A full log
also scanned that dictionary at each refusal, and a segment could be freed only whole.

| Option | Outcome |
|---|---|
| One ring, slot = frame modulo capacity | Not built. It needs no index, but a healthy receiver cycles through all 107 MB: 86 GB for 800 on one machine, and a full scan at every start |
| A file per few seconds, deleted when closed | Not built. Every commit is an append, which costs a third more above |
| Reusable blocks of 256 aligned frames, two bitmaps each (kept) | 137 kB when healthy. Peak memory did not grow while it filled |

`python -m benchmarks.measurement_log DIRECTORY`, three runs on a shared machine, CPU time with the
writes and the diagnostics: 9 to 13 µs per frame when healthy, 12 to 15 in an outage, 7 to 8 when
refusing, 9 to 14 when evicting. A read takes 4.5 µs, classifying an hour 0.6 to 1.2 ms, and a start
with a full log 0.75 to 0.87 s.

A matrix change first looked like it needed a durable "first frame of this matrix". Seeding each
slot's CRC with the matrix's digest needs no ordering of writes, and also covers a damaged matrix
file that the radio replaces by another matrix.

## Flash wear

The slots are 2.3 GB a day, 3.06 GB in whole pages, and 3.4 GB by the kernel's count for a running
receiver. Most frames have a saved map before their commit, so acknowledging those without writing
them would remove most of that. It was not done: the protocol says that an acknowledgement means "on
disk", and a failed disk would stay unnoticed until the outage that needs it. A longer
`group_commit_ms` approaches 2.3 GB.

## Fuzzing version 1

In 40,000 random histories of commits, failed writes and torn writes, every confirmed measurement
of an unsaved frame was recovered. Random damage produced one false slot: eight bytes of 0xFF before
zeros have a valid CRC-32. It reads as an all-zero measurement of frame 2³² − 1, and an all-zero
measurement is never used, so the format was left alone.
