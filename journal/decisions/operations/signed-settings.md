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
- **Versions are merged,** as a [later decision](accumulating-revocations.md) explains.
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

`benchmarks/access_procedures.py`: 32 receivers with 10 ms frames, five servers and four sites with their own directories, TLS.
All processes, the commands and every restart shared four cores of a busy machine. The cells are the worst latency at a subscriber, in ms.

| Procedure | Run 1 | Run 2 | Run 3 | Run 4 | Run 5 | 20 ms frames |
|---|---|---|---|---|---|---|
| Nothing (control) | | 149 | 437 | **1,688** | 290 | 99 |
| Rolling restart (control) | | 284 | 656 | 892 | 890 | 281 |
| Create, revoke and import tokens | **1,413** | 285 | 272 | 782 | 334 | 80 |
| Revoke a receiver, restart every server, reissue | **3,234** | 319 | 317 | **1,450** | 908 | 284 |
| Revoke the active coordinator's server, reissue | 523 | 272 | 281 | 658 | 546 | 293 |
| Reissue a gateway's server | 369 | 198 | 462 | 562 | 445 | 408 |
| Rotate the authority | 490 | 791 | 428 | 529 | 419 | 337 |

No run lost or changed a map, or had an `insufficient` one, and the evidence of each whole run verified. Run 1 had 752 maps later than 1 s.
It preceded the solvers, began 10 s after a cold start, and had no control. Later runs first waited for 1,000 maps within 1 s.
Run 4 had 578, of which 264 were in the control without any procedure. The likely cause is CPU: in run 5's control the four cores were 87% busy,
and with 20 ms frames 68%. It was not measured in runs 1 and 4.

A version reached all 16 servers within 30 ms of the first. A revoked receiver's last map ended 0.5 to 1.3 s after the command began (2.1 s in run 1).
At 800 receivers, revoking all 1,618 certificates makes a document of 39 KB, and checking the issuers of an aggregator's 200 links takes 23 ms, once.
The new imports add 43 ms to a node's start. Importing them at the first setting would instead stall all receivers at the same moment.

## What failed

The gateway first applied a setting only after the log had saved it. A stolen key that stops the log could then never be revoked.
It now applies the setting whatever the log answers, and reports an unlogged one as a failure.
