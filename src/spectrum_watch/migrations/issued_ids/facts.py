"""Collects what the frozen rules issue for one record."""

from collections.abc import Iterable

from spectrum_watch.gateway.history import detector
from spectrum_watch.gateway.history.blocks import Key
from spectrum_watch.gateway.history.imported import ImportedAlert, ImportedId, RecordFacts
from spectrum_watch.gateway.history.level_indexer import AreaClaim
from spectrum_watch.migrations.issued_ids.detector import Violation
from spectrum_watch.migrations.issued_ids.incident_table import Incident
from spectrum_watch.protocol.records import MapRecord


class FactCollector:
    def __init__(self) -> None:
        self._facts = RecordFacts()

    def take_facts(self) -> RecordFacts:
        facts, self._facts = self._facts, RecordFacts()
        return facts

    def add_alert(self, key: Key, item: Violation, earliest_frame: int | None) -> None:
        violation = detector.Violation(*item[:7], peak_supporter_count=item.peak_supporter_count)
        self._facts.alerts.append(ImportedAlert(key, violation, earliest_frame))

    def add_area_listings(self, item: Violation, alert_count: int) -> None:
        if item.outside_area:
            first_frame, end_frame, _ = item.outside_area
            for channel in item.unlicensed_channels:
                claim = AreaClaim(
                    channel, first_frame, max(end_frame, first_frame + 1), alert_count
                )
                self._facts.claims.append(claim)
                alert_count = 0

    def add_area_channels(self, record: MapRecord, channels: Iterable[int]) -> None:
        """Note that `record` continues the area violations on `channels`."""
        self._facts.claims += [
            AreaClaim(channel, record.frame, record.end_frame, 0) for channel in sorted(channels)
        ]

    def add_id(self, incident: Incident, target: Incident | None = None) -> None:
        """Note an incident's id and position in the webhook's queue, or its merge into `target`."""
        owner = target or incident
        fields = *incident.anchor, owner.is_hopping, owner.end_frame, target is not None
        self._facts.ids.append(ImportedId(incident.key, *fields, incident.delivery_key))
