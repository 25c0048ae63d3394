# A slotted violator under another's carrier looked stopped

**Found by.** A developer (a model), while fixing [a related bug](masked-violator-looks-stopped.md).

**Symptom.** A TDMA violator's incident ended when its licensee started a carrier on the channel, in every release.

**Cause.** The maps no longer show the slots, and only a position started a violation on the new carrier.

**Fix.** If a carrier starts within the violator's gap, each report with [equal drops](masked-violator-looks-stopped.md) extends the
violation, under the stricter test that also overrules a position. It applies from attachments of version 5.

On a real cluster of 36 receivers, the licensee was 5 or 15 dB weaker. All 6 incidents continued, against 1 with release 0.5.0, and
3 more ended within 4 s of their violators' later stop. With the final, stricter test, 19 of 19 continued, beside licensees 22 and 70 km away.

**Cost.** The incident's end advances only with each report, every 5 s. A near licensee that starts just as the violator stops can [inherit
the incident](near-licensee-inherits-an-incident.md) for up to 6,000 frames: 3 of 19 did at 22 km, and none of 13 from 50 km. The limits of the related fix apply too.

**Open.** An independent tester (a model) added an outage of 3 s. Of 6 incidents, 5 then ended at the last report before it, and none without
it. Release 0.5.0 ends the same 5 when the carrier starts. After an outage the carrier's segment has a new start, which is no longer within the
violator's gap. Dropping that condition would let any later carrier with three equal drops extend the incident over frames
without the violator. Counting only the maps that show the channel idle kept all 6 incidents, but was undone: a later tester (a model) showed that an incident
then ran on over an outage whose recovered maps had the channel idle for 13 s. A correct rule must wait for those maps.
`test_slotted_violation_under_a_carrier_continues_after_an_outage` is expected to fail.

**Tests.** `test_slotted_violation_continues_under_a_licensees_carrier` and the one after it, in `tests/gateway/test_licence_areas.py`.

**Replaced** in 0.7.0 by [claims of located frames](../../decisions/enforcement/area-claims.md).
