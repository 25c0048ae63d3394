# `verify` refused a genuine bundle with many licences

**Found by** an independent tester (a model). Beside a register of 400,000 rows, a hopping incident's bundle was exported,
and `verify` said that its first line was truncated.

**Cause.** That line lists every licence in the incident's span, and had 88 MB. `verify` read at most 64 MiB of a line.

**Fix.** A first line that begins as a manifest is read whole, so bundles that were already exported verify too. The
other lines keep the limit, which no record can reach.

**Cost.** The memory that `verify` needs grows with the number of licences.

**Test.** `test_manifest_may_be_longer_than_any_other_line`.
