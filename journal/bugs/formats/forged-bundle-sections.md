# `verify` accepted forged maps

**Found** by an independent tester (a model). Without any key, a bundle with a channel added to
every map passed `verify -C`, `--url` and `--authority --url`.

**Cause.** Sections' hashes were keyed by their last frame, so a second section with one genuine
record hid the forged one from the comparison with the service. A missing signature passed whenever
a service was named.

**Fix.** Sections must ascend without overlap. The manifest must be in its canonical encoding, and
its `previous_hash` that of the first section. With an authority, a missing signature fails unless
`--allow-unsigned` is given. A version 1 bundle needs no signature, so it may have only version 1
fields and records.

**Cost.** A genuine bundle from a gateway without a key now needs `--allow-unsigned` with `-C`.

**Test.** `tests/gateway/test_forged_evidence.py`.
