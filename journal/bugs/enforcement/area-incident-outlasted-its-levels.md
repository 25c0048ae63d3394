# An area incident outlasted its violator if the licensee was near, or had no position

**Found by.** An independent tester (a model) for a near licensee, and a developer (a model) for one without a position.

**Symptom.** The violator stopped, but its incident followed the licensee's carrier, and the next violator raised no alert.

**Cause.** Only a covered position far from the violator's ended a violation.

**Fix.** Shadowing is fixed, so one emitter gives the same levels in every report, up to its power and fading. A further emitter
lowers none. So the violation also ends when three receivers' levels have dropped by more than a common change of power, 2 dB and
2.5 standard deviations of fading (`has_emitter_left`). The comparison is with the latest violating report, for 6,000 frames.

Offline, with 40 and 800 receivers, 25 or 50 samples, 4 or 8 dB of shadowing, and emitters 0.7 receiver spacings apart, in 400
trials of each setting:

| Change between two reports | Taken for a departure |
|---|---|
| None, a fifth of the receivers gone, or a second emitter | 0% |
| The power falls by 15 dB | Up to 0.8%, or 2.8% with four samples |
| A strong violator leaves a licensee that is 10 dB weaker | 99 to 100% |
| A strong violator leaves an equally strong licensee | 77 to 98% |
| The same at 25 dB less power | 3 to 77%, and 32 to 94% |

**Cost.** Attachments and the holders' format have version 4, so that earlier records keep their incidents. No index is rebuilt.

**Open.** If the levels fall alike at nearly all receivers, or by little, the violator may only have lowered its power. Its incident
then lasts as long as the carrier. One case of `test_violation_near_the_licensee_ends_when_the_licensee_is_located`, without
shadowing, shows that and is expected to fail.

**Tests.** `test_violation_ends_when_its_levels_are_gone` and `test_violation_continues_through_reports_without_a_position` in
`tests/gateway/test_licence_areas.py`.

**Replaced** in 0.7.0 by [claims of located frames](../../decisions/enforcement/area-claims.md).
