# Messages that make every receiver leave its compiled loop at once

**Problem.** The first second of a run fills the slowest 1% of 20 s, and often of 60 s. Later seconds have a p99 of 130 to 170 ms, and the first has maps of 220 to 900 ms.

**How we knew.** A probe wrapped the receiver's Python entry points, and read each role's CPU clock every 100 ms around the radios' start (300 receivers on 12 cores).
A return to the interpreter costs 0.5 to 1.2 ms with cold caches. That is nothing for one site, but 800 at once take 15 to 30 ms of all 32 cores. The three to seven spare cores need 100 to 250 ms to clear it.
Commits and level requests are spread over a second for that reason. These were not:

| After the first frame, ms | Cause |
|---|---|
| -430 | The radio's `Skip` |
| Every 500 | `OpenFrames`, for as long as any frame awaits recovery. After an outage with a blocked range that is for good, and costs about 1.5 cores |
| -50, and 750 to 950 | A recovery pass asks about the frames that closed while the radios were idle |
| 0 to 60 | The first measurement, which changes the receiver's health |

## Options

| Option | Result |
|---|---|
| Announce open frames only every 14 s, by the free capacity of the logs | Not built. It keeps the burst, and adds a timer |
| The aggregator spreads them, as it does level requests | Not built. It keeps the CPU time |
| **The loop keeps `OpenFrames` in its input buffer until it next returns** (kept) | No wake-up remains. The message is true in any order, and only the next commit needs it |
| **The kernel answers tasks within the latest range of frames that are skipped for good** (kept) | The pass at 750 to 950 ms has no wake-up |
| Simulated radios send no `Skip` | One wake-up fewer, but the first pass then needs the interpreter. The first maps took 281 and 353 ms against 233. Not kept |
| Admit the first measurement in the kernel | [Built later](#the-first-measurement-in-the-kernels). It needs a window without a preceding frame, and delays the health report. Only a fleet on one machine would gain |

**The first change alone** did not exceed the noise. In three alternating runs at 800 receivers on `field` links, the latest map of the first second took 424, 341 and 338 ms against 896 (with 2.2 cores of steal), 474 and 254.
All six runs had a second peak at frames 70 to 80, which led to the second change.

## Wrong guesses

- That the receivers' start-up work was still under way. Waiting 3 s before the radios start changed nothing.
- That page faults after the fork made the first measurement slow. They are 5% of it, and the interpreter 41%.
- The harness said that its start delay of 0.45 s lay within the clock tolerance. That has been 50 ms since 0.7.0, so `Skip` covers only the next 0.1 s.

**What remains.** The first frames have no hints and need three iterations, after first answers that take 70 to 100 ms instead of 35.

## The first measurement in the kernels

**Problem.** At 1.1.0 both peaks were back, and together had 32 to 69 frames over 116 ms, where a run of 30 s allows 30. The traces showed first answers after 74 ms instead of 31, and again after 59 ms at frame 79.
A log of every return to the interpreter gave the causes. The first measurement took 1.2 ms in each receiver, evenly over some forty functions, so no part of it was worth making cheaper. And the recovery pass at 930 ms
was not answered by the kernel: its frames had been saved as `insufficient` before any task was told that they were skipped, so they were not yet skipped for good.

| Option | Result |
|---|---|
| **A live measurement ends the gap in the kernel, and opens a window at its own frame** (kept) | The state machine learns of it within 0.4 s, at a time that depends on the receiver's id |
| **The kernel answers one task within the frames that the radio omitted, and records it** (kept) | The state machine makes them final before it handles the radio's next message |
| Call the omitted frames skipped for good at the first measurement | Not built. A frame that was refused as `log_full` must stay open to a resend |
| The aggregator spreads the recovery's tasks | Not built. Their timeouts count rounds, which are short on near links |
| Keep the first measurement in the input buffer, like `OpenFrames` | Not built. By the time it is read, its frame is closed, and the radio would get a refusal |

**Cost.** `is_radio_sending` is up to 0.46 s late. A live frame counts a connected radio anyway. An old frame counts only sending ones, so a first measurement that is more than half the latency budget old takes the interpreter at once, as before.

A comparison with the state machine on random events found that a gap's skips also closed frames that had been saved since the gap opened. The kernel now records the saved frame at its first skip.

| 800 receivers, `field` links, `mixed`, 30 s; three seeds, alternating, no steal | 1.1.0 | With both, and [the cheaper kernels](../performance/cpu-of-hard-traffic.md) |
|---|---|---|
| p99, ms | 162; 141; 139 | 132; 129; 130 |
| Latest map of the first 2 s, ms | 240; 197; 203 | 140; 118; 159 |
| Frames over 116 ms in the first 2 s | 69; 32; 47 | 5; 1; 6 |
| The same in the other 28 s | 57; 73; 38 | 57; 52; 48 |
| Cores: receivers | 10.3; 9.5; 9.9 | 9.5; 9.6; 9.6 |
| Cores: aggregators | 3.7; 3.4; 3.4 | 3.3; 3.3; 3.4 |

The two changes were not timed apart, but each has its own peak, and both peaks are gone. The slowest 1% are now the frames with a third iteration, and those behind them.
`tests/receiver/test_resumption.py` has the tests.

**Still synchronized.** While the radios are idle, the recovery pass takes the interpreter once a second. If that falls just before the first frame, it delays a few frames.
