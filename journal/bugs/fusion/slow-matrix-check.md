# `replay` took minutes to check a dataset's matrices

**Found by** timing the command before the release. 200 matrices of 64 × 4,096 took 148 s on a busy machine, against 11 s on 1.0.0.

**Cause.** The search for hidden structures holds the GIL, and ran in threads that each started BLAS threads.

**Fix.** It runs in processes with one BLAS thread each, and takes 1 s. The reference still prepares its matrices in threads, which adds about a minute to `bench --sample` and `chaos` at 800 receivers.

**Test.** `tests/simulation/test_dataset.py` checks the refusals. No test checks the time.
