# A receiver stores why a frame is absent

**Problem.** A start knew only the slots that pass their checksums. So damage at the end of a run of frames read as `no_measurement`, and
a frame that had been reported as skipped was acknowledged if the radio sent it later. Two expected failures showed that. Commits were to gain no sync.

## Lost measurements

Only the last option was built. The others lost by reasoning.

| Option | Outcome |
|---|---|
| Infer the frames from the slot before the damage, as from the one after it | Wrong for a radio that skips frames, blind to a truncated or zeroed file, and it calls a torn write damage |
| A marker in erased slots | Shows that a slot is damaged, but not which frame it had |
| The stored frames in the state file | A second sync per commit, and up to 200,000 ranges |
| A list in the log's own file | One more page per sync. The same damage can take it, and a torn write can leave it without its slots |
| A `manifest` of 8 bytes per slot, written after the log's sync and never synced (kept) | Exact: whatever it lists was durable. An outdated one lists closed frames, which nobody asks for |

The first manifest held plain frame numbers. In 10 more of 160 histories of the log's model, which tears writes at any byte, it then listed frames that were never sent.
An entry is now the frame times a prime. In 22 histories it still lists a frame that was sent but not acknowledged, mostly after a failed commit and then a torn one. Such a frame is `invalid` unless the radio resends it.

A start copies the lost frames to the state file before any commit reuses their slots. The kernels' shortcuts had reported them as skipped once a later frame was, so those now stop at a lost frame too.

## Skips

| Option | Outcome |
|---|---|
| Refuse every absent frame before the newest stored one | Refuses resends after `log_full` and after a torn write |
| Withhold the acknowledgement until the cluster has told the frame's record | Unbounded while maps stall; see [radio-silent.md](radio-silent.md) |
| Write before the report | A sync in the path of every map that lacks a measurement, and no report from a read-only disk |
| Ranges in the state file, at the next commit (kept) | One more sync in a commit that follows a new skip. A radio that skips nothing causes none |

Beyond 256 ranges, they are merged across closed and stored frames, which changes no answer. If that leaves over 128, the oldest also cover
the absent frames between them, but never a measurement that awaits its write. After a restart, a resend of such a frame gets `frame_closed`.

## Cost

Medians of 1,500 commits of 100 frames, three alternating runs on a shared machine, before → after: preparing 178–182 → 193–200 µs of CPU time, and writing 98–101 → 105–115 µs.
That is 0.3 µs per frame. `python -m benchmarks.measurement_log DIRECTORY`, which commits twice as often and was noisier, gave 28.2–30.5 → 30.2–32.2 µs per frame. The kernel writes the manifest's page back about twice a minute. A full log's manifest has 3.2 MB.

## Limits

- After a power loss the manifest can lack the last 30 s. Damage to the end of a run in that time equals a torn write byte for byte, so only a second sync per commit could tell.
  `test_damaged_last_page_is_reported_after_a_power_loss` is an expected failure.
- A receiver that stops within one commit period of a skip's report forgets it. The radio would then have to send a frame after a later one, which the protocol allows only after `log_full`.
  The next process cannot tell that from the resend of an unwritten measurement. `test_reported_skip_survives_a_crash_before_the_next_commit` is an expected failure.
