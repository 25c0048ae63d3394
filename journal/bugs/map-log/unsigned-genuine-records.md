# Genuine records stayed unsigned

**Found** by an independent tester (a model). After a crash of the leader and two holders, `verify`
refused 2 s of genuine maps. A packaged cluster without TLS signed nothing.

**Cause.** A restarted holder signed only from the new term on, which narrowed the next checkpoint,
and the previous one died with the leader. After a cold start no holder could vouch for the last
period. `package` copied keys only with TLS.

**Fix.** All holders sign from the same frame, which the leader takes from the log that it adopts.
Each stores that frame under an HMAC of its log's end, so it survives a restart but not an edit.
`package` copies the keys that exist.

**Cost.** One more page in each write, in an optional table that leaves the format version
unchanged.

**Test.** `test_every_record_stays_signed_through_crashes_of_the_leader_and_holders`,
`test_package_without_tls_has_the_signing_keys`.
