# `backup` took its majority from a wrong `cluster.toml`

**Found by** a model, by reading the code.

**Cause.** With three of five holders listed, two local databases counted as a majority, so a stopped cluster's backup
could lack saved maps. Holders refuse such a file, but `backup` did not.

**Fix.** It compares the number that each database stores.

**Test.** `test_configuration_with_fewer_holders_shows_no_majority`.
