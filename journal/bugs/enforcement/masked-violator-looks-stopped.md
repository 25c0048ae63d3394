# A violator beside a second emitter looked stopped

**Found by.** An independent tester (a model), in the rule that [ends a violation by its levels](area-incident-outlasted-its-levels.md).

**Symptom.** A violator lowered its power by 12 dB as its licensee started to transmit. On three of three channels, its incident ended
3 s later. Release 0.4.0 keeps it open.

**Cause.** The levels fall near the violator, and not near the licensee, so no common change of power explains them. The two
emitters together can also get a covered position.

**Fix.** Where the violator still dominates, every level drops by the same amount, and no level drops by more. After a departure,
the licensee's shadowing scatters the drops. So the levels end no violation while the three largest drops agree within fading
(`has_common_drop`). Neither does a position, if their spread is also under an eighth of that of all drops.

Offline, the share of violations that end within four reports, in 60 trials each. The range is over 36 and 196 receivers, 4 and 8 dB of
shadowing, and 25 and 50 samples. The licensee's power is relative to the violator's first.

| Violator | Licensee | 0.4.0 | 0.5.0 | Now |
|---|---|---|---|---|
| 12 dB lower | -10 dB, 14 to 75 km away | 0–37% | 98–100% | 0–5% |
| 20 dB lower | -10 dB, 75 km | 31–58% | 100% | 0–27% |
| 12 dB lower | 0 dB, 75 km | 44–78% | 100% | 5–43% |
| Unchanged | +10 dB, 45 km | 35–77% | 35–77% | 15–25% |
| Stopped | -10 or 0 dB, 14 km | 13–55% | 95–100% | 85–100% |
| Stopped | -10 or 0 dB, 30 to 130 km | 39–100% | 98–100% | 96–100% |

**Rejected.** Asking the locator for two sources kept 14 to 100% of the wrong ends on 36 receivers, and missed departures between two licensees.

**Cost.** Up to 10% more departures beside a near licensee are missed, or 23% with four samples. Attachments and the holders'
format have version 5, so that earlier records keep their incidents. No index is rebuilt.

**Open.** A violator that dominates at fewer than three listed receivers gives almost the levels of the licensee alone: a departure
is the limit of ever larger drops. Without any end, an incident would follow the licensee's carrier and hide the next violator's
alert. For the same reason, levels overrule a position for only 6,000 frames.

**Tests.** `test_violator_that_lowers_its_power_beside_a_second_emitter_alerts_once` and the three after it, in
`tests/gateway/test_licence_areas.py`. Its last case shows the open part, and is expected to fail.

**Replaced** in 0.7.0 by [claims of located frames](../../decisions/enforcement/area-claims.md).
