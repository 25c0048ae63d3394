# A receiver's facts are kept per link

**Problem.** A receiver has links to two aggregators, and the coordinator merged what they said into one value.

- `offline` meant "not assigned", and an aggregator loses its assignment after 80 ms of silence. With two or three of eight silent, 29 or 87 of 800 connected
  receivers were saved as `offline`. One overloaded run had 481 such exclusions ([the report](../../bugs/scheduling/partition-behind-a-backlog.md); that run was not traced).
- The last `Health` to arrive on either link won. A delayed old report on a backup link that then closed stayed for good, because aggregators drop unchanged refreshes.

**Options.**

| Option | Result |
|---|---|
| Forward every refresh | Not built. It bounds the error at 10 s and does not remove it |
| Number the reports, and keep the highest | Not built. Numbers restart with the receiver, so they need a durable counter or a clock |
| Keep each link's report, and use that of the assigned aggregator | Chosen. TCP orders one link's reports, and the sums come through the same link |

`offline` is now the complement of all connected aggregators' members, responsive or not. The status uses the same set, and lists a receiver without an assignment as lagging.

**Cost.** One dictionary entry per link. Health can step back for one link delay at a reassignment, and a slow assigned link delays it.
A frozen aggregator's members count as `late` until its link times out, after 2 s.

**Test.** `tests/coordinator/test_links.py` uses four aggregators and the real assignment. All 12 seeded cases failed before the change.
The older scripted fleet connects every receiver to every aggregator, so it could show neither bug.
