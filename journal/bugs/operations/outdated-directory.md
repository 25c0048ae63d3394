# An outdated original directory reuses a receiver's id

`provision` takes the next id from `cluster.toml`, and asks no gateway. A directory that was restored from before an
earlier `provision` therefore gives a second site the same id, and both certificates are valid.

The signed settings repair an outdated list of servers, but they do not list the receivers. A fix can compare the count
with `/v1/fleet`, but `provision` must keep working while no gateway answers, so that covers only a running cluster.
Until then, copy `cluster.toml` back from a gateway's machine after a restore.
