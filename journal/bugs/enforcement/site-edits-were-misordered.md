# The earlier of two gateways' site edits could win

**Found by.** An independent tester (a model), before the ordering by time was released. Each case left a receiver 100 km off.

| Trigger | Cause | Fix |
|---|---|---|
| A gateway's clock was 30 s behind | The edit had that clock's time | It is converted to the median of the holders' clocks when it is saved |
| A gateway was paused during its edit | The edit had the time at which the gateway saw it | It has the file's modification time, but not before the previous check |
| A gateway saved two queued edits late | The second was compared only with changes saved after the first | A running gateway's edit is compared with every other gateway's change |

**Cost.** A gateway saves its sites only while it reaches a serving holder. The conversion is off by the delay of a
holder's status, which is at most 2 s.

**Tests.** `tests/migrations/test_site_lists.py`.
