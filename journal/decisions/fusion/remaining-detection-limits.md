# Which recorded limits of detection can be fixed

Each was examined again once maps could be [judged against the ground truth](structured-matrices.md). These are arguments; only the first has new measurements.

| Limit | Verdict |
|---|---|
| Covariance maps list only part of a dense band | What they omit is under the stated limit: Gaussian fleets missed almost no emitter 3 dB above it. A map that lists under a fifth says "unknown". Listing more is sensitivity, not correctness |
| A first start in a completely full band is `ok` | No fix. All N channels at one power add nearly white noise, so the measurements have the law of an empty band at a higher gain. The limit is true, and `quiet-level set` supplies the missing fact. A band that is merely crowded now [gives an upper bound](../../bugs/fusion/dense-start-learned-a-jammer.md) |
| A spur creates a channel | No fix [within the promised match](../../bugs/fusion/one-receiver-creates-a-channel.md): a spur that some radios share gives the same measurements as an emitter beside them |
| A map differs from SOMP at 1e-7, or 100 dB under the total | No fix. The matrices are float32, so the reference's own result depends on its order of summation there |
| A complete map is `saturated` | It says "unknown". A sub-band with more noise and one with many weak emitters give the same frame. Levels that rise would learn a lasting jammer |
| A copy of a matrix that is transformed and perturbed passes | Not fixed, and not tried again. A hash that ignores rotations has only the squared correlations, which a few percent of noise change as much as an independent draw does |
| A small fleet's backlog gets SOMP maps when the band turns dense | Not fixed. Those maps are `saturated`, so they say "unknown". [Two attempts failed](covariance-local-steps.md#a-small-fleets-backlog-not-solved) |
