# Alerts for a carrier at the detection limit

## Problem

A covariance map shows an unlisted channel idle, so it ends emissions. A carrier near the limit is
listed in some frames only: at a probability of one half it starts 25 emissions a second, and each
raised an alert. A dense band always has such carriers, since its powers span the limit.

## Options

| Option | Outcome |
|---|---|
| The solver keeps listing a recent channel at a lower threshold | Not built. A channel is listed only on its own frame's terms, at the stated false alarm rate |
| The emission tracker holds a weak run open | Not built. With a hold of H frames the worst carrier still alerts 100 / (e H) times a second, so H must be about 1,000. Hops would then stay open for 10 s, which the hopping filter reads as carriers. And a recovered map could join two runs, which the outage replay assumes never happens |
| The coordinator writes the held channels into the record | Not built. It keeps that assumption, but recovered maps get no hold, and it adds a column |
| Leave emissions exact, and drop the alert of a weak run that follows another | Chosen |

A fixed hold is wrong at one end. At 10 s, three hoppers leave a fifth of the band with a recent weak
run, where a weak pirate would raise no alert. At 1 s, a carrier listed in 1% of frames alerts every 3 s.
So the hold grows by 1 s with each weak run of a series, to 10 s.

The filter is part of the detector's checkpoint, so the live pass, the outage replay and the incident
grouping all apply it. A repeat still counts for its incident. SOMP maps are exempt, because the ids
of alerts in saved logs must not change.

## The threshold

Alerts after the first second, with permanent carriers, no licence, and the real solver in one process:

| Band | Receivers | Seconds | No filter | Under 20 | Under 30 | Under 40 |
|---|---|---|---|---|---|---|
| `dense` | 48 | 60 | 39,217 | 670 | 81 | 76 |
| `dense-faulty` | 100 | 30 | 8,845 | 44 | 38 | 38 |
| `dense` | 800 | 10 | 1,689 | 1 | 1 | 1 |
| `dense-blocks` | 800 | 10 | 14,126 | 76 | 72 | 72 |

The rest includes carriers that are listed for the first time. No channel had over 9 alerts, against 1,510 without the filter.

## Mistakes

- An entry was first kept while its channel had any open run. That made the checkpoint depend on where
  a gateway's batches ended, and the reruns of incidents compare checkpoints as bytes.
- `omit_defaults` does not shorten an `array_like` struct, so the new field changed every old checkpoint's bytes.
