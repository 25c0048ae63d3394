# A standby took the configuration for the roster

**Found by** an independent tester (a model). After `roster retire`, no standby replaced a leader that had
lost its aggregators.

**Cause.** Only an election read the log, so a standby required 60% of every configured receiver.

**Fix.** Holders report their saved end in each pre-vote, and a standby reads the last record. Passing the
roster through the aggregators was rejected: a leader that is cut off from the start never tells them.

**Cost.** Up to four reads a second for each standby and holder.

**Test.** In `tests/coordinator/test_lasting_defects.py`: `test_standby_judges_the_fleet_by_the_saved_roster`.
