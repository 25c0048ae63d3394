# A leader counted receivers with silent radios

**Found by** an independent tester (a model). A leader that had lost two of three aggregators published only
`insufficient`, while its standbys reached 28 of 32 radios.

**Cause.** It yielded only without a quorum of connected receivers.

**Fix.** Only receivers whose radios are sending count.

**Cost.** None. [Invalid radios](leader-counted-invalid-radios.md) were left out later.

**Test.** In `tests/coordinator/test_lasting_defects.py`:
`test_leader_yields_unless_it_reaches_a_quorum_of_sending_radios`.
