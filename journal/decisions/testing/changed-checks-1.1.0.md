# Review of the checks and promises that 1.1.0 changed

The reviewer is a model that wrote none of the changes. It read every modified test, the simulator, the fault suite, the matcher, the reference and
the documents from 9fef1c9 to 485ac3a. It ran the experiments whose figures are below, and neither the fault suite nor the full CI.
No test file was deleted, no passing test became an expected failure, and no existing fault schedule or simulator mode has another limit, timing or seed.

| Check | Change | Verdict |
|---|---|---|
| Covariance scores, `simulation/matching.py:128` | After a handover they may be 2 times the reference's, not 1.3 | **Weaker.** The first version had no bound, and 1,000 times matched. The cause of the excess is inferred. A reference that takes the handover's steps would restore 1.3 |
| `recovery/reference.py` | For structured matrices it calls the receivers' kernels | **Weaker:** an error in them is on both sides. Ground-truth tests partly compensate, and promise 5 says so. An independent test of those kernels would restore it. As strict for Gaussian and ±1 matrices |
| `test_unchanged_band_needs_under_three_iterations` | Unchanged, but its reference changed | **Weaker in effect.** Behind filters, 141 of 200 emitters are listed instead of all, and the limit is 16 dB instead of 5. The loss now has an expected failure |
| `test_iteration_count_fits_a_frame_period` | No longer expected to fail | **Passes on less work:** 35 of 160 emitters are listed instead of 107, with no idle channel instead of 25. It needs a floor on the emitters listed |
| `test_terminates_whatever_the_sums_contain` | Allows a null limit | **Slightly weaker.** At first it allowed any. Now only the largest forged terms may give one, and 27 of 40 do |
| `test_equal_columns_tie_to_the_lowest_channel` | Duplicates one column, not all | Easier input, justified: the old one has its own exact assertion, that nothing is listed |
| Re-read from each holder, `chaos/runner.py` | Uses a follower, without HTTP | As strict, since the lost read through a restarted gateway was added back |
| The `iq` scenario | At first bypassed the default channelizer | As strict, since that was undone |
| `chaos/testbed.py` | Ignores the new line "its radio is silent" | As strict: each receiver's state is still checked |
| `chaos/accuracy.py`, `covariance/reference.py` | Correct the terms of orthogonal rows | As strict: the same tolerances, and no correction for Gaussian matrices |
| The simulator | `overload` also checks participation and the roster's match; a new mode and six mutants | Stricter |
| The suspension test, `tests/receiver/test_clock.py` | No longer expected to fail, same body | Stricter |
| `test_history.py`, `test_issued_ids.py`, `test_monitor.py`, `test_access_control.py`, `test_administered_cluster.py` | Exact models of new definitions and fields; a real subscriber; more assertions | As strict or stricter |
| Other modified tests and mocks | New arguments, wording, helpers and cases | As strict |
| `tests/protocol/schemas/*-9.json` | Recorded again, with appended fields and two messages | Allowed by that test's rule, but it no longer pins what 1.0.0 accepts |
| `docs/location.md:159` | A cut can cause a second area alert | **A new limit** on "alerts once", caused by a fix. Not among the known issues |
| `docs/sdr.md:112` | A burst beside a strong carrier can be listed in an adjacent frame | **A new limit.** It has an expected failure, but is not among the known issues |
| `docs/sdr.md:113-114` | Small losses, and clipping before a filter, can list false channels | **Weaker promise.** A known issue, with no expected failure |
| `docs/algorithm.md:85`, `:140` | The error from uncalibrated gains lost its figure; quiet levels can be too high after any crowded or jammed start | **Weaker wording** |
| `docs/algorithm.md:362` | "None of the 25,920 maps listed an idle channel" | Measured before the last changes to those kernels |
| Unrecognized matrix structures; deaf radios in a quiet band | Documented | Open bugs, now with expected failures and known issues |
| A gateway without the holders; a damaged archive file; a recording's first and last frame | Status 503 for final history; earlier files withheld; not sent | Less available by design, and in the changelog |
