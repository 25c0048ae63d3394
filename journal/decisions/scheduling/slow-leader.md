# Replacing a slow leader

**Problem.** A coordinator that is suspended for 60 ms of every 100 still completes a round within
the 150 ms election timeout. It kept its lease and delayed every iteration.

**Options.** Only the last was built; the others were rejected by reasoning.

| Option | Objection |
|---|---|
| A shorter election timeout | Every single pause causes an election, and an equally slow standby can win |
| Resign when maps are late | Maps are also late for reasons that a successor shares |
| Compare raw timer lateness | A busy leader is always later than an idle standby, so a backlog would move the leadership |
| Compare lateness without CPU use, with a long memory of a coordinator's own last term | Chosen |

**Result** (`python -m benchmarks.map_log`, one run on a busy machine). With the leader, a standby and a
holder throttled, the healthy standby saved its first map 292 ms after the onset, 4 ms after the old
leader's last. Throttling all three coordinators moved nothing. A throttled holder alone left the
p99 of a commit at 2.0 ms, so holders needed no change.

**What failed.** With 800 receivers on 32 busy cores, the leadership changed 60 times in 130 s. Waiting
for a CPU counted as a stall, and only a busy leader waits. Terms of about 2 s were also just too long
to double the election timeout. Run-queue time no longer counts, and the lease follows the peak
lateness. The two changes were not measured separately.

**Cost.** A coordinator that was slow as leader preempts nobody for about three minutes, and a leader
that is slow only because other processes take its CPU does not yield.

## General overload

`chaos --fault overload --scenario bursts` confines 64 or 100 receivers and all servers to one core,
about a quarter of what they need. The first two runs had 2 and 4 elections, and the second bypassed
one of its two aggregators.

| Cause | Change |
|---|---|
| Stall fractions of 0.14 to 0.35 without any suspension. Sleep before a timer counted as a stall when the process then waited for the CPU, and runnable time was read later than `now` | A stall is the lateness minus the runnable time, both at the step's start. Fractions were 0.00 afterwards |
| Only the leader's own lateness lengthened the lease, and only after a further successful round | A standby also waits three times its own lateness or round trip |
| A second standby acted on pre-votes from before the first one's candidacy | A higher promise discards them. Two elections in a row still occurred twice afterwards |
| One aggregator's late poll arrived while the other's was outstanding | Outstanding polls count, and nothing moves to peers that wait 40 ms themselves |

The changes were not measured separately. Not solved: with 100 receivers, 3 of the last 5 runs still had one
or two elections, and one bypassed an aggregator. In the run that was traced, one step of the
leader lasted over 170 ms while the idle standbys waited 10 to 20 ms. That looks the same as a frozen
leader, which must be replaced within 500 ms. [A later change](../../bugs/scheduling/overload-deposes-leaders.md) addresses it.
