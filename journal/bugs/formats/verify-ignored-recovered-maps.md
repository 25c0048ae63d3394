# `verify` of a cluster ignored recovered maps

**Found by.** An independent tester (a model).

**Symptom.** Recovered frames counted as `insufficient`, and their maps were never compared with SOMP.

**Cause.** The command read only `/v1/maps`, which never changes its answer.

**Fix.** It reads `/v1/recovered-maps` for the `insufficient` frames.

**Cost.** After an outage it needs a gateway whose index is current.

**Test.** `test_verify_reads_recovered_maps` in `tests/gateway/test_command_inputs.py`.
