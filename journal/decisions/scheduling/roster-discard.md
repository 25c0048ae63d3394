# Only a discard closes frames

**Problem.** Quarantining a retired receiver meant both "do not trust it" and "its data is gone". If it returned with its disk, the frames
that needed it had closed for good (`destroyed-receiver-keeps-frames-open.md`, which had an expected failure).

**Decision.** In an unrecovered frame's roster, a quarantined retired receiver is `releasable`: it is never asked, and counts as absent, so no
shortfall is proven by it. `roster release` and `roster add` end that. `roster discard` has the old effect. The old record field keeps its position and
meaning under the name `discarded`, so no migration is needed, and distrust has a new field.

| How the operator states intent | Outcome |
|---|---|
| `--yes` | Says nothing about how much is lost, and the HTTP API would have no guard |
| A count from the coordinator's periodic status | Up to 250 ms old, and a union over several ids needs every roster in every status |
| The coordinator refuses with the count until the request has `max_frame_count` (kept) | One check serves the command, the API and the client, at the point where the change is ordered |

The count is an upper bound: the open frames whose rosters enable the receiver. The exact one needs every other receiver's answer for every frame,
and those may be absent too. A discard waits while a retirement is unsaved, because the count could still grow. While a new coordinator is still
reading rosters from the log, the count is that of all open frames.

**A quarantined receiver that is not retired.** Its earlier frames already stay open and may use it. Frames from within its quarantine close if the others
have no quorum. Keeping those open was rejected: a release applies to no earlier frame, so nothing could ever complete them. Discarding a member is refused,
because it would need a frame from which the receiver counts again, which is what retiring and adding it record.

**Cost.** One byte per record. Frames that need a quarantined receiver fill the other receivers' logs until someone decides.

**Tests.** `tests/coordinator/test_discard.py`. The simulator's checker now accepts only a discard as the reason for closing such a frame.
