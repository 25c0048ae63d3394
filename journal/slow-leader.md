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
