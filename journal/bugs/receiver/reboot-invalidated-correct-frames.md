# A reboot that corrected a late wall clock invalidated acknowledged frames

**Found by** a tester (a model) of the fix in `clock-ahead-at-boot.md`, which caused it. During an outage, 14 of 32
receivers started with wall clocks 10 s behind their correct radios, and a reboot then corrected those clocks. All 250
frames that they had acknowledged became `invalid`, and closed without a map.

**Cause.** The wall clock alone carried the arrival times across the reboot, so its correction looked like a radio
that had been 10 s ahead.

**Fix.** If the two clocks differed by over 2 s, the radio's clock after the reboot is the second witness. The frames
are early only if it is still ahead. Until it is steady, the receiver answers `DELAYED` for them, which closes nothing.

**Cost.** If the radio never sends again, the receiver is `late` for those frames, and they stay open if they need it.
A radio that was ahead and is corrected during the reboot contributes its mislabelled frames, unless they are still in the future.

**Tests.** `test_radios_clock_decides_whether_the_previous_boots_wall_clock_was_behind` and
`test_frames_are_not_reported_invalid_before_the_radios_clock_has_decided` in `tests/receiver/test_clock.py`.
