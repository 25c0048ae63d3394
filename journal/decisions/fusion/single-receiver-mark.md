# A channel with one or two supporters rests on one receiver

**Problem.** A spur [can create a channel](../../bugs/fusion/one-receiver-creates-a-channel.md), and no rule can remove it without hiding emitters.
The answer can say what it rests on.

**Wrong guess.** A supporter count of 1. One receiver's term is at most M, so it passes the threshold only when the others' noise adds
to it, and that noise counts as support. Listings in 2,000 frames with a spur at one receiver, at 64 projections:

| Contributors, channels | Count 1 | 2 | 3 |
|---|---|---|---|
| 20, 256 | 39 | 39 | 0 |
| 20, 4,096 | 0 | 9 | 0 |
| 32, 256 | 0 | 10 | 0 |
| 48, 256 | 0 | 1 | 1 |

A fading emitter that all receivers hear had at least 9 of 20, 14 of 32 and 54 of 100, in 1,500 frames each.

**Decision.** At most 2. A limit of 3 would catch the one remaining listing of 99, but would call three equal receivers one.
An emission, alert or incident is marked only if each of its listings is, since one listing with more supporters is no spur.

Likewise two close emitters [look like one](../../bugs/enforcement/another-emitters-position.md), so each position has `assumes_single_emitter`.

**Tests.** `tests/gateway/test_single_receiver.py`, `test_channel_that_one_spur_creates_among_20_contributors_rests_on_one_receiver` and
`test_position_of_two_close_emitters_says_that_it_assumes_one`.
