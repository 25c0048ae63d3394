# Revocation and tokens travel as settings that the authority signs

## Problem

A stolen key could not be revoked. The documented remedy for a server's key was to delete the authority and restart all nodes together.
Tokens were plain lines, copied by hand to each gateway, with two roles, so an officer who acknowledged incidents could retire receivers.

Only holders and gateways see the log. Aggregators, solvers and receivers must enforce a revocation too, also after a restart.

## Options for distribution

| Option | Verdict |
|---|---|
| The leader repeats the set in its ticks, and roles forward it | Every state machine changes, and a node believes its upstream peer: a stolen coordinator or aggregator key revokes anybody, or un-revokes itself |
| Prove a log record by the holders' checkpoint | Needs the hash chain from the record to the next checkpoint, up to 200 records and 2 s later, on every link. A stolen gateway key can still get any attachment logged |
| X.509 CRLs in OpenSSL | They list serial numbers, and earlier releases overwrote predecessors without keeping theirs. An open link is not judged again, and a CRL's expiry stops the cluster. They carry neither tokens nor server lists |
| **A versioned document signed by the authority, flooded by `Server`** | Chosen. No role's machine changed. The sender is irrelevant, so every link may carry it |

None of the first three was built. The cost of the choice: the commands need `tls/authority.key`, so there is no token form in the dashboard.
In return a stolen admin token cannot mint further tokens.

Tokens could have been read from the gateway's index, like licences. A gateway that rebuilds its index would then either accept revoked tokens
or refuse all for the duration. With the flood it has the table before its first record.

## Smaller decisions

- **A revocation is a time per node:** certificates with an earlier `notBefore` are refused. It covers predecessors of which no copy is left,
  is bounded by the number of nodes, merges by maximum, and compares no clock. The issuer starts the successor at that time.
- **A renewal keeps the key.** Revoking predecessors in a plain `certify` would cut off both gateways at once, since they expire together.
- **The new authority is added in band,** so a rotation visits each site once, not twice. Settings are always verified against the machine's own
  `authority.crt`, which the setting can only narrow. My first design let the stored setting override the file, which would have broken the last
  resort of replacing the authority everywhere.
- **New certificates are not sent in band.** Radios and API clients need the new file anyway, and whoever stole the authority has every node's key too.
- **`authority retire` needs evidence.** During a rotation each node reports upward which peers are linked under the new authority.
- **Exports and refusals go to the gateway's own log.** In the map log, a client with no right to change anything could fill the holders' disks.
- I first checked revocation against the id in `Hello`. A coordinator's certificate also authenticates its solvers, so a revoked coordinator
  could have returned as a solver. The check uses the certificate's name.

## Measured

