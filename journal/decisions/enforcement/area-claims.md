# An area violation is only what positions show

**Problem.** Up to 0.6.0 a violation was asserted until something disproved it: a distant covered position, or three receivers' level drops. Levels
cannot tell a violator that has stopped from one that a licensee masks, so each fix moved the error. Four cases stayed open: an incident
[followed a licensee](../../bugs/enforcement/area-incident-followed-licensee.md), a licensee [inherited one](../../bugs/enforcement/near-licensee-inherits-an-incident.md)
(3 of 19 at 22 km), a masked violator [looked stopped](../../bugs/enforcement/masked-violator-looks-stopped.md), and an outage
[ended a slotted one](../../bugs/enforcement/slotted-violator-under-a-carrier.md).

**Decision.** A report with an outside position claims its own frames, and the gap since the previous one if both are outside and the
transmission is continuous. Nothing else claims a frame, and an end that no map shows is `end_uncertain`. The level-drop tests, the masking rule
and the slot follower are gone.

| Option | Result |
|---|---|
| Count until the first other report (the first design) | Not built. Reports are 5 s apart and up to 2.5 s late, so each incident would include up to 7.5 s of the licensee. Without reports it would need a timeout |
| Claim only measured windows | Every carrier would end up to 5 s early and uncertain, and two calls 8.5 s apart would be two incidents [again](../../bugs/enforcement/slotted-area-incident-ended-early.md) |
| That, and the coordinator also measures a transmission's last window | Chosen. A lone carrier or call has its exact extent. It costs one segment per long transmission, from a report's spare room |
| Also measure slots whenever the next frame is idle | Not built. It would find the ends in a window's last five frames, 5% of them, but measure a call about every second window instead of every fifth |
| Bridge any two outside reports within 6,000 frames | Not built. Most single-frame hops have no levels, so a licensed hopper's would be claimed |

**Repeated alerts.** Ending a violation at any other report was rejected earlier, because an emitter at an area's edge would alert at every
second report. So alerts have their own rule: none if the same transmission had an indistinct outside position within three refresh periods.
A new burst still alerts.

**Wrong guess.** That the frame after the last claimed one decides whether the end is certain. Between two slots it is idle, although the call
goes on. The frames of a slot gap decide.

**Measured** in one run of a real cluster with 40 ms frames. The extents are in frames:

| Violator | Transmitted | Incident | `end_uncertain` |
|---|---|---|---|
| Alone: three carriers, one of them three channels wide | 0–208, 10–342, 25–80 | The same | No |
| Alone, in slots | 5–427 | The same | No |
| 20 dB over its licensee's carrier | 100–400 | 161–311 | Yes |
| Its licensee starts as it stops | 0–225 | 0–186 | Yes |

Each had one alert, and a licensee alone had none.

**Cost.** An ongoing incident is up to 7.5 s behind the maps. A masked violator's frames are in no incident, and it alerts again after 15 s.
Recovered frames count only between two outside reports.

**Tests.** `tests/gateway/test_area_claims.py` runs the coordinator's schedule over random emitters and outages. The four scenarios are in `test_licence_areas.py`.
