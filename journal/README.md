# Journal

`decisions/` has one file for each design decision: the problem, the options with their numbers, and what failed.
[`bugs/`](bugs/) has the bug reports, by subsystem. Each file describes the code as it was when the file was written.

## Enforcement

- [Grouping a hopper's incidents](decisions/enforcement/hopping-incidents.md)
- [Levels and location](decisions/enforcement/location.md)
- [Recovered maps, regional coverage and incidents in the index](decisions/enforcement/recovered-history.md)

## Fusion

- [Alternatives to the distributed design](decisions/fusion/alternatives.md)
- [Fusion rule](decisions/fusion/fusion-rule.md)
- [Hints](decisions/fusion/hints.md)
- [Emitters that few receivers hear](decisions/fusion/local-emitters.md)
- [Local pursuit steps](decisions/fusion/local-steps.md)
- [Verifying SOMP's path](decisions/fusion/path-rule.md)
- [The planner's CPU time, and the third iteration](decisions/fusion/planner.md)
- [Accepting a reordering by its risk](decisions/fusion/reordering-risk.md)
- [Reply encoding](decisions/fusion/reply-encoding.md)
- [Saturated frames](decisions/fusion/saturated-frames.md)
- [Stopping rule and saturation](decisions/fusion/stopping-rule.md)

## Gateway

- [The history index and alerts](decisions/gateway/gateway-index.md)
- [Serving the stream beside heavy queries](decisions/gateway/gateway-stream.md)

## Map log

- [Where saved maps are stored](decisions/map-log/record-store.md)
- [Replicating the map log](decisions/map-log/replication.md)
- [What holders sign](decisions/map-log/signed-evidence.md)

## Operations

- [The cache of compiled kernels](decisions/operations/kernel-cache.md)
- [Starting a receiver with `node`](decisions/operations/node-start.md)

## Performance

- [Baseline](decisions/performance/baseline.md)
- [The fault suite on version 0.2.0](decisions/performance/fault-suite-0.2.0.md)
- [The fault suite on versions 0.4.0 and 0.5.0](decisions/performance/fault-suite-0.4.0.md)
- [800 receivers miss 200 ms](decisions/performance/latency-at-full-size.md)
- [Performance of version 0.2.0 on one machine](decisions/performance/performance-0.2.0.md)
- [Separate machines](decisions/performance/separate-machines.md)

## Receiver

- [Compiled links, and who gets the cores](decisions/receiver/compiled-links.md)
- [The measurement log](decisions/receiver/measurement-log.md)
- [Faulty radios](decisions/receiver/radio-faults.md)
- [Receiver step](decisions/receiver/receiver-step.md)
- [The cost of a receiver's wake-up](decisions/receiver/receiver-wake-up.md)

## Scheduling

- [Deadlines](decisions/scheduling/deadlines.md)
- [Faults at 800 receivers](decisions/scheduling/overload.md)
- [Pacing, and the cost of a wake-up](decisions/scheduling/pacing.md)
- [Scheduling 800 receivers on 32 cores](decisions/scheduling/scheduling.md)
- [Replacing a slow leader](decisions/scheduling/slow-leader.md)
- [The aggregation tree](decisions/scheduling/tree.md)
- [Remembering which frames await recovery](decisions/scheduling/unrecovered-frames.md)

## Testing

- [Are the changed checks as strict as the promises?](decisions/testing/changed-checks.md)
- [How strict the fault checks are](decisions/testing/fault-checks.md)
- [Emulating field links on one machine](decisions/testing/link-emulation.md)
- [Making the simulator find rare schedules](decisions/testing/simulator.md)

## Transport

- [Links](decisions/transport/links.md)
- [TCP options on lossy links](decisions/transport/tcp-options.md)
- [Many TLS handshakes at once](decisions/transport/tls-reconnection.md)
