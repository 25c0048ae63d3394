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
| Admit the first measurement in the kernel | Not built. It needs a window without a preceding frame, and delays the health report. Only a fleet on one machine would gain |

**The first change alone** did not exceed the noise. In three alternating runs at 800 receivers on `field` links, the latest map of the first second took 424, 341 and 338 ms against 896 (with 2.2 cores of steal), 474 and 254.
All six runs had a second peak at frames 70 to 80, which led to the second change.

## Wrong guesses

- That the receivers' start-up work was still under way. Waiting 3 s before the radios start changed nothing.
- That page faults after the fork made the first measurement slow. They are 5% of it, and the interpreter 41%.
- The harness said that its start delay of 0.45 s lay within the clock tolerance. That has been 50 ms since 0.7.0, so `Skip` covers only the next 0.1 s.

**What remains.** The first frames have no hints and need three iterations, after first answers that take 70 to 100 ms instead of 35.
