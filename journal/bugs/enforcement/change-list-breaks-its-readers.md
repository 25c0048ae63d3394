# New kinds of change broke the readers of `/v1/changes`

**Symptom.** After one `sites set`, the `roster log` of 0.6.0 ended with a `TypeError`, and would until 1,000 later changes.

**Cause.** 0.6.0 documents each item as a roster change with one of four actions, or a licence load. Site changes, quiet level
changes and discards are neither.

**Fix.** The endpoint lists them only with `all_kinds=true`, which `roster log` sends.

**Test.** `test_change_list_has_only_roster_and_licence_changes_by_default`.
