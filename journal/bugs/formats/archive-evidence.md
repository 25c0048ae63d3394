# An archive's maps could not be proven

**Found** by an independent tester (a model). The retention steps kept no key, so every bundle from
the archive failed `verify --authority`.

**Cause.** Without a gateway's signature, the holders' checkpoints counted for nothing.

**Fix.** `--authority --allow-unsigned` proves such a file's records offline, and the retention steps
keep the keys. It still fails without that option, because a forger can remove a signature too.

**Test.** `test_holders_alone_vouch_for_the_records_of_an_archive_without_keys`.
