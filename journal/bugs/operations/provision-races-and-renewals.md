# `provision` lost entries and hid renewals

Found by an independent tester (a model).

Concurrent commands each rewrote the file that they had read. They now lock the directory and read it again.
`provision` also renewed other nodes' certificates, so `certify` did not list them. It now issues only the new ones.

Tests: `test_concurrent_provisioning_keeps_every_receiver`, `test_provisioning_leaves_renewals_to_certify`.
