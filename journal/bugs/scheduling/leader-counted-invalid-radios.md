# A leader counted radios that send only invalid values

**Found by** an independent tester (a model). With 4 of 36 radios sending NaN, a leader that had lost two of three aggregators reached 20 valid
ones. It published `insufficient` for as long as the cut lasted, while its standbys reached 32.

**Cause.** It yielded only without a quorum of sending radios, and an invalid frame counts as sent.

**Fix.** A receiver reports whether its latest group commit had only invalid measurements, and then does not count. The radio's reported
condition was not used, because one bad frame sets it for seconds.

**Cost.** One more byte in a receiver's health report. The handover follows the radios' failure by up to a group commit.

**Tests.** `test_leader_yields_unless_it_reaches_a_quorum_of_sending_radios` in `tests/coordinator/test_lasting_defects.py`, and
`test_health_reports_whether_the_latest_commit_had_only_invalid_measurements` in `tests/receiver/test_answers.py`.
