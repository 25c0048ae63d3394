# What holders sign

**Problem.** An emission was moved in a backup and the chain recomputed. After a restore, the forgery
verified against the service, and the genuine bundle did not.

**Options.** Only the last was built; the others fail on paper.

| Option | Fault |
|---|---|
| Holders sign any saved position on request | After the restore they sign the forgery |
| Periodic signatures of the chain hash alone | The forger deletes the old checkpoints, and the first new one covers the whole edited chain |
| Also limit the age of a record when it is signed | Recovered maps are genuinely up to an hour old, so a recent forgery passes |
| Each holder keeps its own signatures | One backup has no majority, and a replaced holder loses its share |
| Each signature names its first frame, the start of a leader's term; the majority goes into the log | Chosen |

**A wrong first version** started the signed range at the holder's log end when it recovered. A leader's
first `Synchronize` already carries its first proposal, so one genuine record stayed unsigned after
each cold start. The leader now states where its adopted log ended.

The number of holders is in each holder's certificate. In the signed statement, it would let one
stolen key claim to be a majority of one.

**Cost.** The last 2 s before a whole cluster stops are never signed.
