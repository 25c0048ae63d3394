# No frame of a quiet band shows which radios are deaf

**Problem.** Radios without an antenna [make the detection limit too low](../../bugs/fusion/deaf-radios-lowered-the-limit.md) by their share, if the band is quiet.

**Why no fix exists.** A radio sends `y = g A x + noise`, where `g` is 0 without an antenna. In a quiet band `x` is 0, so `y` is the same noise for every `g`, bit for bit.
The cluster has no other input that depends on `g`. So any rule states one limit for all shares of deaf radios, also after any number of quiet frames.
The true limits differ (`python -m experiments.deaf_radio_bound`: 200 receivers at 64 × 256, 1,000 frames):

| Deaf radios | Stated limit (dB) | Measured limit (dB) |
|---|---|---|
| 0% | 0.6 | 0.7 |
| 10% | 0.6 | 1.2 |
| 20% | 0.6 | 1.8 |
| 30% | 0.6 | 2.5 |
| 45% | 0.6 | 3.6 |
| 80% | 0.6 | 9.0 |

No number is within the documented 1.4 dB of both the first row and the fifth, and none bounds a fleet that is wholly deaf.

| Option | Result |
|---|---|
| Always assume that 45% are deaf | Every healthy fleet's limit is 2.9 dB too high. That only moves the error, to the common case |
| State no limit in a quiet band | Every map of a quiet band would be `saturated`, and no channel ever idle |
| Compare a radio's noise with its quiet level | An antenna adds noise only if the site is noisier than the radio. A level that falls far under the fleet's already counts as deaf, and a radio that was deaf from the start has no other level |
| Remember which radios heard earlier emitters | Not built. It needs each receiver's terms, which aggregators only add, and a radio behind a hill looks the same. It says nothing in a band that has always been quiet |

**Choice.** Keep the limit, whose definition assumes that the emitter reaches all contributors. Only a transmitter that all sites should hear can supply the missing fact.
`test_deaf_radios_in_a_quiet_band_raise_the_limit` stays an expected failure.
