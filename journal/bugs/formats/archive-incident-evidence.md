# An incident's records from an archive could not be proven

**Found** by an independent tester (a model). Without the gateway's key, `verify --authority
--allow-unsigned` refused the bundle.

**Cause.** The check for incidents ignored that option.

**Fix.** With the option, and the holders' signatures on every record, the bundle passes. The
verdict says that the incident is not verified, and does not print it.

**Test.** `test_unsigned_incident_passes_only_on_request_and_is_not_vouched_for`.
