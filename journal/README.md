# Journal

`decisions/` has one file for each design decision: the problem, the options with their numbers, and what failed.
[`bugs/`](bugs/) has the bug reports, by subsystem. Each file describes the code as it was when the file was written.

## Dashboard

- [An answer belongs to its input, and a draft to its subject](decisions/dashboard/forms-and-their-input.md)
- [A live view is held while the user chooses a link](decisions/dashboard/holding-live-views.md)

## Enforcement

- [An area violation is only what positions show](decisions/enforcement/area-claims.md)
- [Grouping a hopper's incidents](decisions/enforcement/hopping-incidents.md)
- [Incidents are recomputed, not patched](decisions/enforcement/incidents-are-recomputed.md)
- [Levels in a dense band](decisions/enforcement/levels-in-a-dense-band.md)
- [Levels and location](decisions/enforcement/location.md)
- [Recovered maps, regional coverage and incidents in the index](decisions/enforcement/recovered-history.md)
- [A register's columns are recognized or chosen, never guessed](decisions/enforcement/register-choices.md)
- [Site edits are logged commands](decisions/enforcement/site-commands.md)
- [Alerts for a carrier at the detection limit](decisions/enforcement/weak-repeats.md)

## Fusion

- [Structures that a matrix hides](decisions/fusion/hidden-structure.md)
- [Deaf radios in a quiet band](decisions/fusion/deaf-radios-in-a-quiet-band.md)
- [A plan's CPU time, and why hard frames' queries fail](decisions/fusion/plan-cost.md)
- [Receivers correct their terms for the structure of their matrices](decisions/fusion/structured-matrices.md)
- [Which recorded limits of detection can be fixed](decisions/fusion/remaining-detection-limits.md)
- [Alternatives to the distributed design](decisions/fusion/alternatives.md)
- [Answer bytes on distant links](decisions/fusion/answer-bytes.md)
- [The constants of fusion in 0.9.0](decisions/fusion/constants-0.9.0.md)
- [A second sum for blocks](decisions/fusion/block-sums.md)
- [Judging covariance maps](decisions/fusion/judging-covariance-maps.md)
- [Local steps that keep the null law](decisions/fusion/covariance-local-steps.md)
- [The covariance method](decisions/fusion/covariance-method.md)
- [Each map states its detection limit](decisions/fusion/detection-limit.md)
- [Fusion rule](decisions/fusion/fusion-rule.md)
- [Hints](decisions/fusion/hints.md)
- [Emitters that few receivers hear](decisions/fusion/local-emitters.md)
- [Local pursuit steps](decisions/fusion/local-steps.md)
- [Verifying SOMP's path](decisions/fusion/path-rule.md)
- [The planner's CPU time, and the third iteration](decisions/fusion/planner.md)
- [An early third query, and one plan instead of two](decisions/fusion/preview.md)
- [A residual far above the quiet level is `saturated`](decisions/fusion/quiet-level.md)
- [The planner's model as a regression](decisions/fusion/regression-model.md)
- [Accepting a reordering by its risk](decisions/fusion/reordering-risk.md)
- [Reply encoding](decisions/fusion/reply-encoding.md)
- [Saturated frames](decisions/fusion/saturated-frames.md)
- [A channel with one or two supporters rests on one receiver](decisions/fusion/single-receiver-mark.md)
- [Stopping rule and saturation](decisions/fusion/stopping-rule.md)

## Gateway

- [An answer's freshness is judged as of its request](decisions/gateway/final-answers.md)
- [Storing and serving maps of 600 channels](decisions/gateway/dense-maps.md)
- [The history index and alerts](decisions/gateway/gateway-index.md)
- [Serving the stream beside heavy queries](decisions/gateway/gateway-stream.md)
- [Queries after a stall, and streams after a silent loss](decisions/gateway/overload-and-failover.md)

## Map log

- [Holders sign a record's redaction on request](decisions/map-log/redacted-evidence.md)
- [A busy leader is not a failed leader](decisions/map-log/busy-leader.md)
- [From `append` to the gateway](decisions/map-log/commit-latency.md)
- [New nodes on a long log](decisions/map-log/new-nodes.md)
- [Where saved maps are stored](decisions/map-log/record-store.md)
- [Replicating the map log](decisions/map-log/replication.md)
- [Truncating the map log](decisions/map-log/retention.md)
- [What holders sign](decisions/map-log/signed-evidence.md)

## Operations

- [Nodes merge the versions of a setting, and gateways grant only what they know](decisions/operations/accumulating-revocations.md)
- [Event counters start at 0 at the gateway](decisions/operations/event-counters-start-at-zero.md)
- [Each node has its own counters](decisions/operations/fleet-counters.md)
- [The cache of compiled kernels](decisions/operations/kernel-cache.md)
- [Servers change by command, and receivers learn their aggregators](decisions/operations/membership.md)
- [Where readers of superseded formats live](decisions/operations/migrations.md)
- [Starting a receiver with `node`](decisions/operations/node-start.md)
- [`backup` needs a gateway, or `--offline`](decisions/operations/offline-backup.md)
- [Compiling the kernels in parallel](decisions/operations/parallel-compilation.md)
- [Why maps were late during the operators' procedures](decisions/operations/procedure-latency.md)
- [Revocation and tokens travel as settings that the authority signs](decisions/operations/signed-settings.md)
- [`status` reports late maps and different node lists](decisions/operations/status-latency-and-node-lists.md)
- [Which tokens are valid, and who needs one](decisions/operations/token-validation.md)

## Performance

- [Where the time goes on hard traffic](decisions/performance/time-of-hard-traffic.md)
- [Hard traffic on separate machines](decisions/performance/hard-traffic-on-separate-machines.md)
- [The CPU time of hard traffic](decisions/performance/cpu-of-hard-traffic.md)
- [What the fixes of 1.1.0 cost at 800 receivers](decisions/performance/cost-of-1.1.0.md)
- [Baseline](decisions/performance/baseline.md)
- [What the cheaper frame gained at 800 receivers](decisions/performance/cost-of-a-frame.md)
- [Early measurements of the map log, the streams and the levels](decisions/performance/early-measurements.md)
- [The fault suite on version 0.2.0](decisions/performance/fault-suite-0.2.0.md)
- [The fault suite on versions 0.4.0 and 0.5.0](decisions/performance/fault-suite-0.4.0.md)
- [The fault suite on 0.6.0 and 0.8.0](decisions/performance/fault-suite-0.8.0.md)
- [The performance of 1.0.0](decisions/performance/performance-1.0.0.md)
- [The fault suite of 1.0.0 at 800 receivers](decisions/performance/fault-suite-1.0.0.md)
- [Faults that one machine cannot absorb at 800 receivers](decisions/performance/faults-at-800.md)
- [Faults that need separate machines](decisions/performance/faults-on-separate-machines.md)
- [800 to 10,000 receivers on machines selected by their steal](decisions/performance/fleets-on-selected-machines.md)
- [800 receivers miss 200 ms](decisions/performance/latency-at-full-size.md)
- [Performance of version 0.2.0 on one machine](decisions/performance/performance-0.2.0.md)
- [Performance of versions 0.4.0 to 0.6.0 on one machine](decisions/performance/performance-0.6.0.md)
- [The performance of 0.8.0](decisions/performance/performance-0.8.0.md)
- [Real servers with the links of 10,000 receivers](decisions/performance/real-servers-large-fleets.md)
- [The servers at 4,000 and 10,000 receivers, with recorded answers](decisions/performance/recorded-large-fleets.md)
- [Results of version 0.2.0 on separate machines](decisions/performance/separate-machines-0.2.0.md)
- [Separate machines](decisions/performance/separate-machines.md)
- [Why 4,000 receivers were late and incomplete](decisions/performance/slow-machines.md)
- [The pool of solvers on separate machines](decisions/performance/solvers-on-separate-machines.md)
- [Where the time goes at 800 receivers](decisions/performance/where-the-time-goes.md)

## Receiver

- [A receiver stores why a frame is absent](decisions/receiver/absent-frames.md)
- [Every sample has the same weight](decisions/receiver/sdr-frame-boundaries.md)
- [The answer kernels: explicit vectors, no allocation](decisions/receiver/answer-kernels.md)
- [Compiled links, and who gets the cores](decisions/receiver/compiled-links.md)
- [A measurement takes any free slot (format version 3)](decisions/receiver/free-slots.md)
- [The measurement log](decisions/receiver/measurement-log.md)
- [One answering path, and what a receiver's frame costs](decisions/receiver/one-answering-path.md)
- [Faulty radios](decisions/receiver/radio-faults.md)
- [`radio_silent` instead of withheld acknowledgements](decisions/receiver/radio-silent.md)
- [Receiver step](decisions/receiver/receiver-step.md)
- [The cost of a receiver's wake-up](decisions/receiver/receiver-wake-up.md)
- [What an SDR projects](decisions/receiver/sdr-projection.md)
- [The cost of a site: live, idle and overloaded](decisions/receiver/site-cost.md)
- [Messages that make every receiver leave its compiled loop at once](decisions/receiver/synchronized-wake-ups.md)
- [A time label is proven, early or unproven](decisions/receiver/time-labels.md)

## Scheduling

- [Only one iteration waits for the slow links](decisions/scheduling/pipelining.md)
- [Waits end on evidence about the receivers](decisions/scheduling/evidence.md)
- [The tail of live frames: a cutoff, fewer repeated iterations, and results that outlast a leader](decisions/scheduling/cutoff.md)
- [Deadlines](decisions/scheduling/deadlines.md)
- [A receiver's facts are kept per link](decisions/scheduling/facts-per-link.md)
- [Whom an old frame awaits, and how many are in flight](decisions/scheduling/old-frames.md)
- [Faults at 800 receivers](decisions/scheduling/overload.md)
- [Pacing, and the cost of a wake-up](decisions/scheduling/pacing.md)
- [When links get requests, and when an iteration ends](decisions/scheduling/request-timing.md)
- [Only a discard closes frames](decisions/scheduling/roster-discard.md)
- [Scheduling 800 receivers on 32 cores](decisions/scheduling/scheduling.md)
- [Replacing a slow leader](decisions/scheduling/slow-leader.md)
- [When a solver is replaced](decisions/scheduling/solver-failover.md)
- [A pool of solvers, and one rule for each decision](decisions/scheduling/solvers.md)
- [Overload](decisions/scheduling/stable-overload.md)
- [Tracing a frame, and what the traces show](decisions/scheduling/tracing.md)
- [The aggregation tree](decisions/scheduling/tree.md)
- [Remembering which frames await recovery](decisions/scheduling/unrecovered-frames.md)

## Testing

- [Review of the checks and promises that 1.1.0 changed](decisions/testing/changed-checks-1.1.0.md)
- [A cheaper benchmark harness](decisions/testing/benchmark-harness.md)
- [Are the changed checks as strict as the promises?](decisions/testing/changed-checks.md)
- [How strict the fault checks are](decisions/testing/fault-checks.md)
- [Emulating field links on one machine](decisions/testing/link-emulation.md)
- [Making the simulator find rare schedules](decisions/testing/simulator.md)
- [Measuring what each machine waits for](decisions/testing/time-table.md)

## Transport

- [An aggregator's cost per receiver and frame](decisions/transport/aggregator-cost.md)
- [Links](decisions/transport/links.md)
- [TCP options on lossy links](decisions/transport/tcp-options.md)
- [Many TLS handshakes at once](decisions/transport/tls-reconnection.md)
