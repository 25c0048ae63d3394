# `export` never tried the intact archive

**Found by** an independent tester (a model). A damaged file at gateway 0 aborted every download after its first part, and neither the command nor `status` named it.

**Cause.** The command failed over only before the first byte.

**Fix.** It asks the next gateway, skips the bytes that it has, and compares their SHA-256, which also works for stdout. If they differ, as evidence bundles do, a file starts again.
A gateway lists a failed read in `status` until it succeeds, and the command's last error quotes that.

**Test.** `test_damaged_file_is_named_and_exported_from_another_gateway`.
