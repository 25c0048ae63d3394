# `backup --holder` refused a holder that was a record behind

**Found by** a model, when it reran a tester's script that stops the coordinators and then backs up holder 0.

**Cause.** The leader's last records had reached other holders only, and without a leader nobody catches up. The refusal
was right about that log, but the whole one was on the same machine.

**Fix.** The command copies a local log that continues the named one and has every saved map, and names its holder.
`--allow-incomplete` still copies exactly the named log. Copying a short log by default was rejected: it
[lost saved maps](backup-of-lagging-holder.md), and the missing records may have been published.

**Tests.** `test_lagging_holder_is_copied_only_on_request` and
`test_longer_log_on_another_chain_does_not_replace_the_named_holder`.
