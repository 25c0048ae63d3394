# A residual far above the quiet level is `saturated`

**Problem.** At 800 receivers, 1,500 equal channels 20 dB over the noise were `ok` and empty in 39 of 40 frames. With 32 receivers so were 600, and any burst of
three crowded frames. [No test of the scores](../../bugs/fusion/crowded-band-is-ok.md) can see that, but the residual is 19 to 34 dB higher. An earlier
guess, that noise in every channel must be `ok`, was wrong: under such noise no channel is known to be idle either.

**Choice.** One quiet level per receiver, and the median contributor's excess decides (`recovery/quiet_levels.py`). The state is applied when a record leaves
for the log, so solving a frame needs none of it. Only the last row of this table was built.

| Baseline | Why not |
|---|---|
| One number for the fleet's mean in dB | Three radios of 32 with a unit 100 dB apart move it by 9 dB when they leave |
| One number for the median | It jumps between the two halves of a fleet with two units |
| One number in the log, and offsets per receiver in memory | After a restart, a recalibrated fleet equals a signal that began meanwhile |
| In each receiver | It does not know the final support, loses the level with its disk, and an operator's setting would have to reach all |
| Per receiver, in the log (chosen) | 6 B per receiver on a change and every 10 minutes, and a frame number and the fleet's level in every other record. A new leader reads one record, [without awaiting it](../../bugs/fusion/unreadable-quiet-levels-stop-maps.md) |

**The margin.** The median excess over an empty band, at its largest in 24 frames of two seeds:

| Contributors | `mixed` | `faulty` | `near-far` | `weak-hopping` | `co-sited` | `overlapping` | `equal` | `surge` |
|---|---|---|---|---|---|---|---|---|
| 20 | 3.2 | 3.3 | 1.2 | 5.5 | 7.2 | 8.9 | 10.5 | 16.4 |
| 32 | 1.9 | 3.2 | 0.9 | 5.5 | 6.1 | 5.6 | 0.2 | 13.4 |
| 100 | 0.5 | 0.6 | 0.4 | 0.7 | 1.4 | 2.2 | 0.2 | 0.2 |

The frames over 10 dB are those of a roster too small for their channels. Of 1,296 frames in 18 scenarios, one became `saturated` that its scores had not flagged (`surge`, 20 contributors).
A margin of 6 dB would flag `co-sited` in small rosters.

**Learning.**

- A running minimum lets one quiet frame lower the level for good, so it is a median of nine.
- A minimum per receiver lets each radio's fault lower its own level, and over years that reaches the majority. So levels fall only when the median receiver's does, and at most twice as far.
- Letting a receiver's level follow a lasting difference from the fleet would absorb a gain change. But a signal that spreads over the fleet in stages gives the same data.
  The level therefore never rises. The error is then "unknown", which an operator sees and ends with `quiet-level learn`.
- A new matrix or calibration is a new front end, with a new level. Its code has only 4 bits of hash, so one replaced radio in 16 keeps the old level, which the median ignores.
- A noiseless receiver's level is 100 dB under its traffic, and moves with it. An exact fit therefore never counts as an excess.

**What remains.** A cluster that starts in a full band has no reference: its measurements equal those of a fleet with more gain. Its maps are `ok` with a true, high
[detection limit](detection-limit.md), and the level falls when the band first clears.
