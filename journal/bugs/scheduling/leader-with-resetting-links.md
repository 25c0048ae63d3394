# A leader whose links kept resetting saved no maps

**Found by** two independent testers (models). The leader's links to both aggregators were reset about eight times a second, and the standbys' links were healthy.
It saved one map in 12 s, and kept leading.

**Cause.** A leader yields after a whole election timeout without a quorum of receivers. Each short connection restarted that time, but finished no frame.

**Fix.** A link that has closed three times within 10 s does not count toward a coordinator's quorum. The same rule applies to standbys, so resets that all
of them share cause no election. A standby then took over, and maps were at most 0.7 s old.

**Cost.** For up to 10 s after such resets, that coordinator replaces only a leader that is silent or reaches no aggregator.

**Test.** `test_leader_yields_if_its_quorum_needs_unstable_links` in `tests/coordinator/test_lasting_defects.py`.
