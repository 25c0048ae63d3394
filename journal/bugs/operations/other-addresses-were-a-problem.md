# `status` always had a problem behind NAT or a proxy

**Found** by an independent tester (a model), before the release. A coordinator that reached every holder through proxies was reported as
having "another list of holders", for as long as it ran.

**Cause.** Nodes compared checksums of addresses, and took a difference for an outdated file.

**Fix.** Other addresses count only while one side lacks a link that it dials: see the
[decision](../../decisions/operations/status-latency-and-node-lists.md).

**Test.** `test_other_address_is_reported_only_while_it_leads_to_no_server`.
