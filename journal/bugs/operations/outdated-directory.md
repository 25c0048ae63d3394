# An outdated original directory reuses a receiver's id

`provision` took the next id from `cluster.toml`, and asked no gateway. A directory that was restored from before an
earlier `provision` therefore gave a second site the same id, and both certificates were valid.

**Fix.** It asks every gateway for its receivers, which are those of the log's sites and of its own `cluster.toml`, and refuses a shorter list.

**Open.** `provision` must work before a cluster's first start, so without a gateway it only says that nothing confirmed the id.
Nor can a gateway know an earlier `provision` whose `cluster.toml` was never copied to it.
