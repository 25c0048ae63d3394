# Local steps that keep the null law

**Problem.** A `dense` benchmark at 800 receivers that ran 10 s behind listed 45 false channels in 1,500 maps. In process, 6,000 maps had none.

## Cause

The in-process benchmark ends each frame before the next starts. Empty, old and shuffled profiles gave no false channel there. They appeared once a frame's
queries were 40 frames apart: 12 in 408 maps, with scores up to 12.7σ, all in frames that SOMP had handed over.

Steps were selected from the whitened residual. For a modelled channel that residual lacks its column's direction, so a real emitter with a similar column is
not selected, and then leaks into that channel's leave-one-out term. A backlog supplies both conditions: models of a later band, which have bursts that the frame lacks,
and the handover's steps from a term of 3. With every carrier replaced, stopped carriers' mean scores reached 28σ in a handover, and 5σ without one.

## Options

200 receivers scaled to 800, four seeds. The bias is the mean score of stopped carriers, after every carrier is replaced, without a handover.

| Selection of steps | Listed, trained | After 12 frames | After the replacement | Bias, σ |
|---|---|---|---|---|
| From the residual, over 12 (before) | 95.4 to 97.3% | 76 to 84% | 48 to 59% | +0.7 to +0.9 |
| From the residual, over 20 | 92.3 to 96.5% | 72 to 80% | 31 to 41% | 0 to +0.1 |
| No step for the profile's terms | 76 to 90% | 63 to 73% | 46 to 58% | −0.4 to −0.2 |
| **From the measurement, over 12, applied under a power of 4** | 90.1 to 94.7% | 76 to 84% | 54 to 69% | −0.3 to −0.2 |
| The same, over 9 | 91.6 to 96.1% | 80 to 88% | 65 to 77% | 0 to +0.1 |
| The same, over 7 | 93.5 to 96.2% | 89 to 93% | 77 to 85% | +1.4 to +1.6 |

Answering a handover without the model would have left the 5σ, which grows with the square root of the fleet. Higher thresholds only shrink it. Lower ones select
the idle channel itself more often, which has the same effect. Refitting the model to the channels that the first query confirmed would be exact, but costs a fit per frame.

The chosen rule costs about 2 points of `dense` at 800 receivers (97.2 to 99.7%, then 95.0 to 98.7%). A receiver's frame went from 72 to 78 µs on `dense`, and from 59 to 77 µs on
`dense-blocks`: the best of three alternating runs on a busy machine, whose worst were 115, 119, 89 and 128 µs. Selecting in single precision gained nothing measurable.
Backlogs on four seeds then gave no false channel in 2,436 maps, 701 of them handovers, and a largest idle score of 6.1σ. A handover keeps a mean bias of 0.1 to 0.5σ.

## Channels that a model hid

The same runs showed maps with 69 channels, not 125. The scan reads the whitened residual, so it could not see a channel that the model suppressed and the frame's
older profile lacked. The scan now gives those channels their leave-one-out terms.

## A handover's detection limit

Its 48 greedy steps fit the other emitters too, so the residual's energy understated them: of 150 equal channels at 20 dB a map listed 87 and stated 14.5 dB.
The level before the steps gives 20.9 dB, but ignores the dimensions that they remove. A handover now states that level over the remaining dimensions, an upper bound.

## A small fleet's backlog: not solved

With 40 receivers SOMP lists 2 or 3 channels of a dense band, and never hands over. Every frame that starts before the first results gets its `saturated` map.
Handing over each old frame that SOMP finds saturated seemed to resolve them: 166 such maps became 1, and the new ones listed 33 channels. But it also gave covariance
maps to `co-sited` bands of 30 channels. A handover's channels are chosen by the frame's own noise, which biases the count of weak channels. Without that count no
handover proved a dense band, so the change was removed. Such a frame needs a profile, so a backlog would have to await its first results before it starts the rest.

Commit 8957f30 made the coordinator solve an old frame again if its SOMP map was crowded, listed under `M/4` channels, and the profile had reached a later stage since the frame started.
The discarded result teaches nothing, so no frame's own noise chooses its profile. SOMP maps among 380 dense frames (`tests/coordinator/test_dense_backlog.py`):

| Stages | SOMP maps |
|---|---|
| None (before) | 171 |
| Without and with a profile | 164: the first profile is nearly empty |
| Also after 16, 8 or 4 results with evidence | About 190, 75 and 30 |
| **After 4, and at each doubling of the covariance results** | 34, and similar with two other seeds |

The last row repeats about 350 attempts, once per dense episode. It is no better here than the threshold of 4, but does not depend on that constant's being enough.
The remaining frames are those that teach the profile. Holding the others back meanwhile would save the repetitions, but needs a second kind of deferred job.

It was reverted. In a crowded band that is not dense, episodes start again and again, and so did the repetitions: 465 to 640 of them kept the latency from recovering
in the simulator's `defect` seeds 310003, 310017 and 310019, which pass without them.

## Wrong guesses

- The profile, or an answer summed for the wrong frame. The profile only chooses what is measured.
- "No other power depends on the idle column" was taken for the whole proof. The selection of steps is a joint fit too.
