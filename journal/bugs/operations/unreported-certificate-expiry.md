# Certificates expired without a warning

Found by an independent tester (a model).

`status` skipped the signing certificate without TLS, and read a renewed file instead of the served
certificate. Nothing read the authority's expiry. A gateway now reads both expiries when it loads TLS,
and `certify` fails in the authority's last 90 days.

Tests: `test_certificate_expiry_is_reported_in_advance`, `test_certify_fails_under_an_expiring_authority`,
`test_served_certificate_is_reported_after_its_file_is_renewed`.
