# Nodes merge the versions of a setting, and gateways grant only what they know

## Problem

With "the highest version wins", a restored directory, a second operator or `publish` could drop a confirmed revocation.
A gateway also granted requests by whatever tokens it had. Nodes of 1.0.0 must keep verifying what is signed, so the statement could not change.

## Keeping revocations

| Option | Verdict |
|---|---|
| Each version names its predecessor, and nodes refuse a fork | An offline revocation from a restored directory would be refused, which is when it is needed most. The token table has no room for such a field |
| A node stores the union as its own unsigned value | It could not prove the union to a peer with an empty disk |
| One signed statement per revocation | Nodes of 1.0.0 would ignore them |
| **Keep each signed version that the merged value needs** | Chosen. Normally that is one. The next command signs a version with everything, which also serves 1.0.0 |

The first three were not built. Token grants merge too, so a version can hold only its changes, and a full table blocks no revocation.
`Hello` lists digests, since two versions can share a number. Merging a version of 1,000 tokens or keys takes 1 ms.

Conflicting server lists and successor authorities cannot be merged, so the log orders them. I first meant the leader to apply a setting when it
accepts it. Then `revoke` of the leader or of the posting gateway would cut the link before the record was saved. Instead each gateway applies the log's
settings, and states with each change up to which frame it has.

## When a gateway knows the tokens

| Option | Verdict |
|---|---|
| Refuse until the first link opens | Leaves the paused gateway, which granted a revoked token in 3 of 3 tries, and the cut-off one. The first peer can be as outdated as the gateway |
| Refuse until the index is current | A rebuild takes hours |
| Trust any one serving holder | A gateway and a holder share a machine by default, and are cut off together |
| **Refuse without a holder's answer from the last second** | Chosen. The gateway already asks four times a second |

Status, fleet and metrics are exempt once the gateway has reached most holders, since they are how an outage is diagnosed.

The fault suite read each holder alone through a restarted gateway, which now refuses that. It uses a gateway's follower directly instead, with the other holders still frozen.

## Cost

32 receivers with 20 ms frames and TLS on four cores of a busy machine; 1.0.0 and this design alternated, three runs each. The medians of the last two:

| | 1.0.0 | Now |
|---|---|---|
| An authorized request | 1.7 and 1.8 ms | 1.7 and 1.8 ms |
| `token create`, which awaits the holders' next answer | 0.54 and 0.65 s | 0.76 and 0.81 s |
| `revoke` | 0.66 and 0.84 s | 0.80 and 0.87 s |
| `certify` while no gateway runs | 0.5 s | 3.6 s |
| `insufficient` time in the 12 s after revoking 3 of 4 aggregators | 12 s | 0 |
| History at a gateway without most holders, with TLS | Served | 503 |
| `status` at a gateway that starts without most holders | Served | 503, which names them |

In the first run, beside other load, the new `token create` took 1.2 s and `revoke` 1.3 s, against 0.54 and 0.65 s.

A rolling upgrade from 1.0.0 on five servers, with old and new commands alternating between the steps and the sites on 1.0.0, kept every token and revocation.
