# One straggler set the pace of a backlog

**Found by** an independent tester (a model). After a 4 s stall, one late or redialling radio, or one 1.2 s
link, left maps 20 to 44 s old and ageing.

**Cause.** Each iteration of an old frame waited up to two link timeouts for every connected receiver, with
at most 192 frames open. Recovery postponed a frame for as long as any radio was resending.

**Fix.** All waiting after a quorum draws on one budget, which finished frames refill. A budget per receiver
was rejected, because receivers that are slow in turns would multiply it. Frames that await only a few
receivers leave the window. `status` names receivers that are late for most maps.

**Cost.** A new straggler still delays a backlog by up to 4 s. A radio that needs longer to resend is `late`
in frames that have a quorum without it.

**Test.** In `tests/coordinator/test_lasting_defects.py`: `test_backlog_drains_*` and
`test_recovery_finishes_with_a_straggler`; the simulator's `defect` mode.
