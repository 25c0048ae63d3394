# Two malformed arguments were not named

**Found by.** An independent tester (a model).

**Symptom.** A `--note` that is not UTF-8 gave a traceback. `--state all` was reported as parameter "0".

**Cause.** Nothing caught the encoding error. The gateway printed a repeated parameter's index instead of its name.

**Fix.** Every command reports such text and exits with 2. The gateway prints the name.

**Cost.** None.

**Test.** `test_malformed_argument_is_named` in `tests/gateway/test_command_inputs.py`.
