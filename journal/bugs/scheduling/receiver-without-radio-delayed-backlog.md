# A receiver without a radio delayed the backlog at a cluster's start

**Found by** the developers (models). `receiver-without-matrix-listed-offline.md` caused it. With `link_timeout_ms` = 8000 and one of 32
radios missing, maps were live 12 to 14 s after a restart, instead of 3 to 4 s on 0.3.0. At the default, the start itself hid the wait.

**Cause.** For one link timeout after its start, a receiver answered that its radio was reconnecting, and a backlog waits for that. It
never corrected those answers once the radio had timed out, so the wait could last the backlog's whole budget.

**Fix.** A receiver without a matrix reports its radio absent at once, unless it may hold measurements. Any receiver answers its held
tasks again when the radio times out. The same runs took 3 to 4 s.

**Cost.** A radio's first connection must precede the backlog to contribute to it, as in 0.3.0.

**Tests.** In `tests/receiver/test_absences.py`: `test_backlog_does_not_wait_for_a_receiver_whose_radio_has_never_connected` and
`test_held_task_is_answered_again_when_the_radio_times_out`.
