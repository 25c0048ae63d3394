# Documents were weaker than the brief, or than each other

**Found by** a model that compared the documents of 0.2.0 with the brief and with each other. Another model gave these
verdicts for 0.4.0, from the documents, the code and the tests. It did not repeat the runs with 800 receivers.

**Cause.** Each page recorded the limits of its own mechanism, while `docs/guarantees.md` kept the short promise, or narrowed it.

**Fix.** Each case is now a fix, a known issue in the README, or a bound that the pages state alike.

## Latency and hangs

| Case | Verdict |
|---|---|
| The 200 ms limit was missed at 800 receivers | Known issue, `test_healthy_cluster_publishes_within_200_ms`. The limit is now a promise of its own |
| The fault suite missed its limits on latency and recovery at 800 | Known issue, `test_fault_suite_meets_its_latency_limits`. The promises had none about stragglers, and now do |
| A tenth of slow receivers delayed maps | The same known issue. That they build no backlog is fixed: `test_backlog_drains_with_a_straggler_and_uses_every_receiver_that_keeps_pace` |
| "Restarts unaided" needed every holder | Bound, now in the same sentence. A full disk no longer blocks it (`test_cold_start_tolerates_a_minority_of_full_disks`), and replacing a server no longer leads there |
| Overload deposed leaders | Fixed: `test_election_timeout_grows_with_general_overload`. Demoted aggregators and 10,000 receivers are known issues |
| A rebuild blocks queries for hours, and a rejected incident blocks the webhook | Bounds, in `history.md` and `analysis.md`. The second follows from ordered delivery, and was only implied |

## Wrong answers

| Case | Verdict |
|---|---|
| The match was promised over the contributors, not the whole roster | Both are promised. Fixed: `test_map_that_may_change_waits_for_healthy_receivers_only` |
| `saturated` maps were exempt from the match | No longer over the whole roster. Known issue for an over-full band, `test_overfull_band_equals_the_reference` |
| Unverified maps and crowded bands could be `ok` | The first is fixed: `test_search_ends_verified_without_any_useful_plan`. The second is a known issue in small rosters, `test_three_crowded_frames_alone_are_saturated_in_a_small_roster` |
| Lying receivers, spurs and slightly wrong clocks enter maps | Lies and the clock tolerance are bounds in `guarantees.md`; the changelog no longer claims more. One spur in a small roster is a known issue, `test_one_spur_creates_no_channel_among_20_contributors` |
| An emission that outlasted an outage alerted twice, and answers change during a recovery | Fixed: `test_alerts_and_incidents_agree_with_the_final_maps`. That such an alert can be after the first frame, and that answers gain recovered maps, are bounds in `analysis.md` and `http-api.md` |
| Saturation biases occupancy, and a narrow licence covers a whole channel | Bounds of what a map can show, in `http-api.md` and `file-formats.md` |
| Two close emitters get one position, and items without levels were missed | Known issue, `test_two_close_emitters_have_no_position_or_a_right_one`. Region filters are fixed: `test_region_filters_include_and_mark_items_without_levels`. That an area alert needs a position is a bound, now also in `analysis.md` |

## Lost data

| Case | Verdict |
|---|---|
| Three damaged disks, or a restore of every holder, lose saved maps | Bounds. `guarantees.md` now has both, and its opening refers to the failure model |
| Two pages disagreed on when a damaged disk stops counting | Bound. `map-log.md` still had the weaker rule, and now has the stronger. Only discarding a disk [waits for it](../map-log/rolling-restart-waited-for-scrubs.md) |
| A roster change or a full log lost acknowledged frames, and exclusion reasons were false | Fixed: `test_frame_is_recovered_under_its_own_roster`, `test_full_log_refuses_new_frames_and_evicts_nothing`, `test_receivers_of_a_lost_aggregator_are_never_offline`, and [late measurements](../receiver/acknowledged-after-map.md), of which a narrow case is a known issue |
| After a power loss, some acknowledged measurements were `late` | Bound: the brief allows an explicit exclusion, and `scheduling.md` says when a backlog stops waiting. Those of receivers that keep pace are used (`test_old_backlog_waits_for_a_receiver_that_is_too_slow_for_live_frames`), and `power-loss` still requires all |
| Wrong clocks on most holders lost frames | Fixed: `test_clocks_ahead_at_a_cold_start_close_no_future_frame`. If most other clocks are ahead with them, no node can tell: a bound |
| A new matrix evicted measurements | Fixed: `test_each_frame_is_answered_with_the_matrix_that_measured_it` |
| "Subscribers need no change" ignored the order of alerts; the log cannot be cut, and a rollback loses maps | The changelog now says "subscribers to maps". The others are bounds in `upgrade.md` |

## Security

| Case | Verdict |
|---|---|
| Answers are minimized, not secret, and are larger than a measurement | Bound, now also in `guarantees.md`. The list of what leaves a receiver has its levels and clock, and `algorithm.md` has the sizes |
| Certificates cannot be revoked, a revoked token's stream stayed open, and a local proxy counts as local | The stream is fixed: `test_revoked_token_loses_its_stream`. The others are bounds in `deployment.md` and `http-api.md` |
| Plain `verify` accepts a forged file, one gateway vouches for some content, and genuine records stayed unsigned | The first two are bounds in `evidence.md`, and `verify` prints the first. Crashes leave no record unsigned (`test_every_record_stays_signed_through_crashes_of_the_leader_and_holders`); the page lists the cases that remain |

**A wrong figure.** An independent tester (a model) saw 4.6 s of unsigned frames after an upgrade from 0.2.0 with kills,
where `evidence.md` said 2 s. A repeat left 3.4 s, which were exactly 0.2.0's last records: 0.2.0 stores a checkpoint only
in a later record, and loses it with its leader. Signing them afterwards would also sign an edited database, so the page
changed. The same upgrade from 0.3.0 left no frame unsigned.

**Test.** None for the text. The tests above show the fixes, and those of known issues are expected failures.
