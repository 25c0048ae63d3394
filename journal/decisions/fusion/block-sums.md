# A second sum for blocks

**Problem.** `dense-blocks` listed 27 to 42%, against a goal of 70%. [An experiment](covariance-method.md#blocks-the-goal-of-70-is-missed) had shown that a sum over only the receivers
that hear a channel's neighbours does better. It needs that sum and its receiver count per channel, and 0.9.0's receivers and aggregators must keep working.

## How the sum travels

Listed shares are for seeds 101 to 103 or 104 at 800 receivers, where the ordinary sum lists 27 to 42%. "Model" rows use the experiment's Capon models, with every occupied channel in the profile.

| Option | Listed | Why not |
|---|---|---|
| Model: a flag per term | 76 to 86% | A new answer format, which every aggregator would translate for old receivers. Not built |
| Model: unselected receivers send code 255, and the sums of squares and fourth powers cancel them | 55 to 71% | It yields only `t (1 − t/M)`, and replaces the ordinary sum, so it needs a second query. Not built |
| The queried channels' votes, 4 weights per term | 56 to 78% | One forged weight is a term of 64, so the threshold must rise |
| **The same, 6 weights per term** | Fresh seeds: see below | |

A scan never proposed the query's own channels, and solvers of 0.9.0 ignore those votes. So both sums come in one answer over the same contributors, and no message changes.
Votes have no count, so a block gives up two channels to count its selected receivers: one for its even channels and one for its odd ones. The profile pads each block with
its idle neighbours for that. Without the guard against one forged weight, 4 weights per term listed 67 to 85%; at 6 the guard hardly binds.

Mean powers of 0.3 to 1.2 for the selection, and 3 or 8 neighbours on each side, were within 2 points of one another. 2.5 lost up to 7.

## The goal is still missed

The fresh seeds 201 to 204 are harder than those of the design: they list 50, 56, 50 and 62%. In frames 210 to 229, the ordinary sums of the same answers list 21, 21, 12 and 33%, and
both sums 53, 56, 48 and 61%. There, 89 to 98% of the channels have a second sum, and the guard costs up to 2 points. So the rest are too weak even among their 55 to 70 selected receivers.
Weighting receivers by their powers, instead of selecting them, was not tried.

## The null law

Channels of one parity are selected by the powers of the other, so no selection depends on the tested column. Four runs of 500 frames at 800 receivers had blocks that last 0.2 to 4 s, bursts,
hoppers, faulty radios, churn, and fading correlations of 0 to 0.99. They had no false channel. Of 198,000 second sums of idle channels, 69, 4, 2 and 0 had a probability under 1e-3, 1e-4, 1e-5 and 1e-6,
and their mean was −0.1 to −0.3σ. That traffic is hard: the listed share went from 6–13% to 15–23%.

## Costs

- An answer on `dense-blocks` grows from 720 to 1,040 bytes.
- A frame with blocks and new channels scans twice, since only a scan carries votes. It then trains the models twice on that frame. Those runs took 1,130 to 1,840 bytes and 150 to 215 µs a frame.
- The weights inflate the variance that the crowding test reads, which can only give a frame to SOMP. So a query needs `2M` channels in blocks, which `mixed` and `dense` never have.

## A shared spur

An independent review found that three radios with one spur listed an idle channel of a block in half of the maps, at 800 receivers. The ordinary sum listed it in none. So the figures above are not the product's:
much of that gain came from large terms in few receivers, which is what a spur looks like.

| Largest term in a second sum | Radios that a spur needs | Listed, seeds 201 to 204 |
|---|---|---|
| 32, as in the ordinary sum | 3 | 50, 56, 50, 62% |
| **16** (kept) | Over 4, and over 6 among 64 selected receivers. SOMP needs five to seven | 41, 45, 42, 56% |
| 10 | Over 6 | 28, 34, 29, 47% |
| 0.16 M, with the ordinary sum's tolerance of about ten radios | Over 4; more were not tried | Nothing at M = 32; not run at 64 |
