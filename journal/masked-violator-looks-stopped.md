# A violator that lowers its power beside a second emitter looks stopped (open)

**Found by.** An independent tester (a model), in the rule that [ends a violation by its levels](area-incident-outlasted-its-levels.md).

**Symptom.** A violator lowered its power by 12 dB as its licensee started to transmit. On three of three channels, its incident ended
3 s later. Release 0.4.0 keeps it open.

**Cause.** The levels fall near the violator, and not near the licensee, so no common change of power explains them.

**Why it is open.** A departure is the limit of ever larger drops in power, so any rule that ends a violation by its levels also ends
one of a violator that is weak enough. Without the rule, an incident follows the licensee's carrier and hides the next violator's
alert. With it, the first alert stands, and the violator alerts again once it has a position. So the rule stays.

**Test.** One case of `test_violator_that_lowers_its_power_beside_a_second_emitter_alerts_once` in
`tests/gateway/test_licence_areas.py` is expected to fail.
