# One superseded backup displaced the saved log

**Found** by an independent tester (a model). After a full restore, one holder got a backup of the
discarded log. At the next cold start saved maps changed, and the log stopped.

**Cause.** A full restore lowers the epoch, so the discarded chain had the highest. A holder that
was behind could also copy it from that peer.

**Fix.** A candidate sends every holder's saved position in `Prepare`, and each holder reports those
that its chain contradicts. A holder that a majority contradicts is ignored
(`replication/adoption.py`). It serves no peer, moves its database away, and refills. Epochs derived
from the clock were rejected on paper: they would rest safety on clocks, and would not cover an
edited backup.

**Cost.** A conflict that no majority decides stops elections until an operator moves a database
away. The `reused-epoch` mutant needed a new seed.

**Test.** `tests/replication/test_adoption.py`.
