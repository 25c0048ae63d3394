# Damaged machine code was loaded from the cache

Found by an independent tester (a model).

A zeroed block gave SIGSEGV at every start. Numba has no checksum, so other damage could change results.
Each entry now has a SHA-256 and its own key, and a mismatch costs one compilation.

Tests: `test_flipped_bit_in_machine_code_is_not_loaded`, `test_code_of_another_signature_is_not_loaded`.
