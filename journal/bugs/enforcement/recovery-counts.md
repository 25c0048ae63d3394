# Counts ignored recovery

**Found by.** An independent tester (a model).

**Receiver history.** `receiver` called measurements unused that recovered maps had used, since it printed
only the live maps' counts. It now asks for `recovered=true`. The API's default stays, because clients add
`recovered_frame_counts` to it.

**Frames awaiting recovery.** Beyond 32 ranges a record merges the rest, and an observation counted that whole
range. It now subtracts the frames that have maps or never could, and is capped by the record's total.

Frames that closed later inside that range: `merged-range-hid-closed-frames.md`.

**Tests.** `tests/gateway/test_recovery_counts.py`.
