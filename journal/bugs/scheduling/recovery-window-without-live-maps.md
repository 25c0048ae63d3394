# Recovery fell behind while every radio was late

**Found by** the developers (models). On a busy machine the simulated radios ran seconds behind, so every live frame was
`insufficient` and depended on recovery. After a minute 5,241 frames awaited it, with 8 in flight.

**Cause.** Only a timely live map opened the recovery window, and there was none.

**Fix.** An `insufficient` live record opens it too: there is no live latency to protect.

**Cost.** When live maps resume, the window may be at its maximum, until the first late one closes it.

**Test.** `test_recovery_keeps_pace_while_every_radio_is_too_late_for_live_maps` in
`tests/coordinator/test_lasting_defects.py`.
