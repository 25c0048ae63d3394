# Slow fading looks like projection offsets

Open. A running `dense-faulty` cluster named two healthy receivers: "the radio's projections have different DC offsets".

The diagnosis tests a sample's mean as if its frames were independent. A confirming sample spans 2.6 s, so carriers that
keep 90% of their amplitude for a second have a significant mean in it. Over 6,000 frames, 4 of 44 healthy radios had
the condition at some time with fading blocks of 0.5 s, and 39 with blocks of 1 s. No map changes: the condition is only reported.

A true offset has the same direction in both samples. Comparing those was not tried.
