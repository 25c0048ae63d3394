# `provision` corrupted a `cluster.toml` without a final newline

**Found by** an independent tester (a model). The command succeeded, and no later one could parse the file.

**Cause.** tomlkit appended `[[receivers]]` to the last line.

**Fix.** The text gets a final newline before it is parsed. `replace-holder`, the only other editor of the file, appends nothing. It has no cost.

**Test.** `test_provision_appends_to_a_file_without_a_final_newline`.
