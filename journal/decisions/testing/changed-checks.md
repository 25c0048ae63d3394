# Are the changed checks as strict as the promises?

A model that wrote none of these changes read each one's diff.

## Changes before 0.2.0

| Commit | Change | Verdict |
|---|---|---|
| d78d09a | The late-receiver test lost its bound of 8 iterations, and one policy | **Weaker.** Restored as `tests/recovery/test_late_receivers.py`; at most 5 iterations |
| c7d8752 | On lossy links, a healthy simulated map only had to exist | **Weaker.** `tests/simulator/test_healthy_fleet.py` requires p99 ≤ 200 ms and 95% over the whole roster; the worst were 142 ms and 99.4% |
| 261a640 | A frame was due a map only under every later roster | **Weaker**, and it hid a loss. Removed with [that fix](../../bugs/scheduling/recovery-used-later-roster.md) |
| 1194b63 | A `saturated` map may differ from SOMP | Sound for scores. **Weaker** for channels: the whole-roster match exempts nothing, and `test_overfull_band_equals_the_reference` is an expected failure |
| fabc276 | `quorum` kept a bound of 6 s, although its timeout had fallen from 5 s to 0.5 s | **Weaker.** The bound is the timeout plus 1 s again |
| fabc276 | On emulated links, 98.5% participation replaced 99% full maps | **Weaker** alone, since that loss can change maps. The whole-roster match now bounds it |
| 8946c9f | Corrupted answers got an extra byte | **Weaker:** every answer was refusable by its length. The byte is now added only where every value is in range |
| 2cb03ed, b29ee9e | Simulated blocks grow with the frame rate and `fsync` time | Sound. Only the simulator shrinks blocks; no limit changed |
| a90f031 | `invalid` passes for a repeated buffer | Sound. The checker compares the bytes itself |
| cd381e6 | On lossy links, each receiver need only be in some current map | Sound. A receiver that stays late still fails |

## Changes since 0.2.0, up to 12e7d0a

| Test | Verdict |
|---|---|
| Simulator: recovery checker | Stricter. Only the new `defect` mode exempts receivers, and it ends with the full check |
| Simulator: a mapped frame inside a merged range is not open | Sound. The checker tracks saved maps itself |
| Mutant `unread-log` | Sound. It must also suppress the announcements, a second defence that hides the first |
| Mutant `reused-epoch`, new seed | Sound: a seed that must fail. But only 1 in 6,000 does |
| `test_recovery_window.py` | Sound. It asserted the starvation; both responses are now tested |
| `test_lasting_defects.py`: two workloads rewritten after their first commit | Sound. The assertions are the same or tighter, but one receiver at a time now pauses, not three |
| Receiver: full log, matrix change, conflicting `send` | Sound. They asserted the losses, and now assert survival |
| Receiver: refusals need an answered probe; `Setup` is one frame lower | Sound. New tests cover the time before the probe. One case is an expected failure |
| Receiver: torn writes, other refusals than `log_full`, `gc.collect()` before measuring memory | Sound. Assertions and limits are unchanged, and the property test still tears every write |
| `test_frame_verifies_if_awaited_receivers_miss_deadlines` pins its contributors | Sound together with the coordinator's test of the pinning |
| `test_terminates_whatever_the_sums_contain`: 1,000 iterations, not 16 | **Weaker, and necessary:** the bound of 16 published guesses. The measured maximum was 43 |
| `test_path_of_close_contests_is_verified_in_few_iterations`: mean under 8, not 5 | **Weaker, and kept** as the [cost of a fix](../../bugs/fusion/reordering-accepted-wrong-state.md). Its match is still exact, and no latency limit changed |
| `test_follower.py`: slower rotation of reads, filtered subscriptions | Sound for order and the final failure. It no longer shows a retry within 60 ms |
| `test_incidents.py`, `test_history.py` | Sound. They asserted replaced behaviour |
| `test_evidence.py` waits for the index | Sound for evidence. An export just after a gateway's start can get a 503 |
| `test_backup.py` names its holder | Sound. The default now refuses a log that may lag |
| Fixtures, signatures, message sizes and texts | No assertion is weaker |

`chaos` no longer lists recovered maps from each holder alone, because a gateway with one holder now refuses that. It
compares the maps' hashes through the last record that holds one, and any other failed listing now fails the run.

## Changes to `chaos` by this page's first author

An independent tester (a model) judged these. A third model found their repairs (6f100d7) sound.

| Change | Verdict and repair |
|---|---|
| 3bbf6fd: re-reads by hash, as above | **Weaker:** [a read could stop early](../../bugs/map-log/holder-reread-stopped-early.md). Each must now reach that last record |
| Recovery ignored "the band is saturated" | **Weaker:** false saturation passed. It passes only if the frame's ground truth has at least 3M/4 active channels, a map's capacity. As in 0.2.0, one healthy status ends the wait, so intermittent false saturation is not detected |
| Recovery ignored "expires on" | **Weaker:** an expired certificate has the same line. The date must be after today |
| Recovery ignored "unlike most of its region" | **Weaker,** and removed. The report behind it was true: `faulty` gives receiver-11 a spur on channel N // 3, which is 170 of 512. `test_radio_fault_is_expected_only_if_the_scenario_has_it` shows that the diagnostics name only faulty radios |
| In `faulty`, any receiver could report invalid or repeated data | **Weaker** in the same way, found during the repair. Only the injected fault passes, at its own receiver |

## Changes after 12e7d0a, up to 873ba69

Checked by a model that wrote none of them. Nobody else has checked its own repairs.

| Change | Verdict |
|---|---|
| 3f9d162: a leakage test got random column signs | **Weaker:** the original matrices were no longer tested. Both are now, and neither band is over-full |
| 084cca8: with 200 ms frames, 6 of 8 spurs suffice | **Weaker** than naming each within 25 s, which fails at 200 and 250 ms. Both are now expected failures. The journal's impossibility argument covers neither |
| Crowded coherent bands: the first three frames did not count | No longer necessary, so removed |
| d88a68e: simulated radios get the servers' priority | Sound. No limit changed, and the offered load can only rise. Runs as root before and after it are not comparable |
| f1caef4: `chaos` ignores "not connected" | Sound. The line is new, and each receiver's state is judged as before |
| Destroyed receiver: the test also quarantines | Sound. The bug was that no command closed its frames. Retirement alone still does not, and the test asserts that |
| Merged range: the test supplies `closed` | Sound. `test_backfill.py` fails if a coordinator omits it |
| Long incident lists: 1,500 incidents replace a patched limit | Sound. It fails without the fix, as does the cursor's bound |
| Retired receivers, region filters, a licence's wide range beside its centre | Sound. They asserted the bugs, and now assert the opposite |
| Mutant `recovery-without-round`, new seeds | Sound: seeds that must fail |
| `Health` is compared without `unix_time` | Sound. The time does not depend on measured values |
| `Fleet.solve_stream` uses the lookahead | Sound. The coordinator does too, and channels are compared as before |
| Other removed expected-failure marks; drivers, fixtures and format samples | No assertion is weaker |

## Can the regression tests fail?

The same model undid fixes in 43 ways, mostly in `up`'s monitors, `status`, the gateway and the clients. The related
tests caught 38. The other five now fail these tests:

| Undone line | New test |
|---|---|
| The gateway's bound on when a holder read its clock (two ways) | `test_late_clock_is_reported_only_after_a_recently_answered_query` |
| `status` reports certificates without TLS | `test_status_reports_the_signing_certificate_without_tls` |
| A holder with a leader rules out a stall | `test_holder_with_a_leader_rules_out_a_stall` |
| Heartbeats during a slow alert query | `test_stream_sends_heartbeats_during_a_slow_query` |

## Two later changes

Read, but not mutated, by a model that wrote neither.

| Change | Verdict |
|---|---|
| 668a358: the recovery checker follows `retired_quarantined` | Sound: the old rule contradicted the documented command. The checker trusts the record's field, as it does the roster, so only `test_frames_that_need_a_destroyed_receiver_can_be_closed` shows that retirement alone closes nothing. It did not model that `roster add` ends the quarantine: see below |
| 5b97675: a start list's `edit_frame` is within 2.1 s, not exact | Sound. The time is now converted by a clock sample that may be 2 s old. The cases differ by 600 s, and a test with mock clocks asserts exact frames for later edits |

## Changes after 873ba69, up to 0.5.0

Checked by a model that wrote none of them. Nobody else has checked its own repairs.

| Change | Verdict |
|---|---|
| 668a358: the recovery checker kept a retired receiver's quarantine forever | **Weaker:** it excused frames that were still open at `roster add`, and those closed wrongly before the quarantine. An open frame now follows the current quarantines, and a closed one keeps those of its closing. Three cases of `test_recovery_checker.py` fail with the old checker |
| e908ee3: a spur with 200 ms frames is no longer an expected failure | **Weaker:** its four seeds pass, but 5 of 60 still fail. An expected failure shows that again. The first 8 seeds must now all pass, not 6 |
| 06d3bfd: simulated radios get the coordinator's priority | Sound. No limit changed, and the offered load can only rise. Its test is tighter. Runs as root before and after it are not comparable |
| d0f1c1d: the harness calls a cluster ready with 0.5 s more backlog | Sound. The rule only starts the radios, and judges nothing. An idle cluster's records are now that much later, and a backlog at the start counts against the run |
| 5c23c42: the receiver's driver finishes a write before `WAITING` | Sound. The replies are the same, and an absence must now be stored first. The expected failure's replacement asserts the same for a written absence, and that no other is reported |
| dae632c: `set_slowdown` also supplies the backlog | Sound. The former expected failure is unchanged, and another test compares the real backlog with the maps' latency |
| be1fe15: `backup` uses a longer local log instead of refusing | Sound. The copy must have all 1,700 frames, and a log on another chain is not used |
| d3bc50e: a survey's band starts half a bin lower | Sound. The tests asserted the bug, and a carrier must be within 1 Hz as before |
| Mocks, drivers, a mutant's signature, the refused format version | No assertion is weaker |
| 912d4c2: the overload that stalls one aggregator's receivers now includes CPU contention | **Narrower, and necessary:** the old script was also that of a real cut, which must be handed over. The test still fails without the rule that it guards. With spare CPU at the aggregators, such a stall now demotes one |
| aa2ba4b: `chaos` ends a recorded freeze when its node resumes | Sound. Faults and limits are unchanged. `late` is still false throughout a real freeze, and fewer `offline` exclusions are excused |
| eefb967: the manual's radios get a leader's message first | Sound. The assertions are the same, and only that message now closes frames before `first_frame` |
| bf2196e: a test of stalled downloads waits for the index, and mock clusters keep their ports bound | Sound. The assertions are the same, and an export before the index may get a 503 |

## Changes after 0.5.0

Read, but not mutated, by a model that wrote none of them. None is weaker.

| Change | Verdict |
|---|---|
| `test_backfill.py`: announcements are lists, and the former expected failure requests its absences' span | Sound. The assertions and the 1 s are the same, and a receiver requests the same span |
| `test_site_edits.py`: the test of an unrelated unsaved edit compares sites, not a list's frame | Sound. It asserts the promised outcome for both receivers, also after restarts. Other tests still assert exact frames |
| An isolated holder serves rewritten but identical blocks at once | Sound. They are the verified bytes, and forged blocks are declined as before |
| The test of a removed column's copies has noise instead of a second carrier | Stricter. The assertion is the same, and its author saw only the new data fail without the fix |
| Spurs at 12 of 48 receivers: more cases | Stricter. The old case has the same data, and is still an expected failure |
| `test_analysis.py` waits for the index | Sound. A query before it may get a 503 |
| Removed expected-failure marks, more versions and cases, the refused format version, mocks and drivers | No assertion is weaker |

Another model checked 1a7c644, the spur tests and aa2ba4b, and found them sound. It found that the full-size overload test had been
**wrongly deleted**: it had passed only on a quiet host. It is restored in `tests/test_full_size_latency.py`, which CI does not run.

A third model checked the later changes, and wrote none of them.

| Change | Verdict |
|---|---|
| a175c16: the test of a reused spur audit has a noiseless band and a noisier sub-band | Sound. That audit now [needs an exact fit](../../bugs/fusion/spur-audit-cleared-regional-crowding.md). The assertion is the same, and the test fails if the audit is reused |
| 98f34d4: `test_retention.py` has 200 ms frames | Sound (read, not mutated). The load is lighter, but the test asserts no time. Its frames, quorums, timeouts and assertions are the same |
| 098a788: `test_cluster_identity.py` reads `/v1/status` instead of `/readyz` | **Narrower, and harmless:** `/readyz` does not compare the cluster id. Each command that calls it then sends a request that does |
| 46f3722: that test also sends a change, with an admin token | Stricter. Both cases fail without the comparison |
| 12ec179: `test_stop_signals.py` raises its signals while they are blocked | Sound. They still arrive within the step, and every case fails if the handler raises `KeyboardInterrupt` |
