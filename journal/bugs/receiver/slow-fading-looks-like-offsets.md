# Slow fading looked like projection offsets

A running `dense-faulty` cluster named two healthy receivers: "the radio's projections have different DC offsets".

The diagnosis tested a sample's mean and kurtosis as if its frames were independent. A confirming sample spanned 2.6 s, so carriers that
keep 90% of their power for a second had a significant mean in it. Over 6,000 frames, 4 of 44 healthy radios had
the condition at some time with fading blocks of 0.5 s, and 39 with blocks of 1 s. A single slow carrier looked like a spur in the same way. No map changed.

## Fix

A sample now keeps its order. The means of eight batches give its correlation length, and Student's test uses the number of independent frames.
If the length is over half a batch, the mean proves nothing. A tone needs a correlation under 0.6 between consecutive amplitudes. After a correlated sample,
the confirming one has the regular stride. The price: beside slow fading, only a strong offset is named.

Two first versions failed. The length in the tested direction alone is small by chance. The length after removing the strongest channels is always
small, because those were selected to explain the few blocks' differences: with blocks of 4 s, 4 of 4 radios were still named. The largest of all three lengths counts.

Healthy radios with a fault at any time in 60 s, of 96 (3, 20 or 150 carriers; frames of 10 and 250 ms; `list_slow_fading_conditions` in the tests):

| Fading block | 0.25 to 2 s | 4 s | 8 s | 16 s |
|---|---|---|---|---|
| Radios | 0 | 3 | 15 | 63 |

A block that covers both samples is a constant, which no test within 25 s can tell from an offset. `status` omits a condition that over a quarter of a region shows.
