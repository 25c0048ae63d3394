# A backlog left out acknowledged measurements after a reboot

**Found by** a tester (a model) of the fix in `reboot-invalidated-correct-frames.md`.

**Cause.** Until the radio's clock had decided about a frame, the receiver answered `DELAYED` but did not hold the task. It never
answered again, so the backlog waited for it in vain, and then listed it as `late`.

**Fix.** It holds every live task that gets a provisional outcome.

On real processes, 14 of 32 receivers rebooted, and their radios took 8 s to catch up. 0.4.0 saved 13 of 248 backlog frames as `insufficient`, and
recovered them later. With the fix, all 249 had maps at once.

**Cost.** None.

**Test.** `test_backlog_task_is_answered_once_the_radios_clock_has_decided` in `tests/receiver/test_clock.py`.
