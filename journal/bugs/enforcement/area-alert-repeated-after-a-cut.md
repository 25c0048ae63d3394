# A carrier outside its licence's area alerted again after a cut

**Found by** an independent tester (a model), as the cost of [old-sighting-stopped-deletion.md](old-sighting-stopped-deletion.md).

**Cause.** Whether a transmission had continued was read from the maps since its last position. A cut removes those, so a truncation order forgot the position.

**Fix.** At each block, the indexer advances the state of such a channel over the new maps (`gateway/history/sightings.py`). The next position then continues the transmission without an alert.
Its claim does not extend back, since removed frames cannot be grouped again, so the incident resumes as a new one. An order carries a flag for this, and earlier orders keep their alerts in a rebuilt index.

Advancing only at the order or in the snapshot lost: a gateway that lags between the two would need removed maps, and an order could scan a day of maps while live alerts wait.

**Cost.** Each block is read a second time while such a carrier lasts. A gateway of an earlier release that indexes a new order still has the repeated alert.

**Tests.** `test_carrier_without_reports_has_one_area_alert` and `test_carrier_without_reports_alerts_again_only_after_an_idle_time`.
