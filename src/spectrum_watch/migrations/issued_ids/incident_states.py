"""An incident's state: officers' actions, and the suppressions that have a duration."""

from msgspec.structs import replace

from spectrum_watch import api
from spectrum_watch.migrations.issued_ids.facts import FactCollector
from spectrum_watch.migrations.issued_ids.incident_table import Incident, IncidentTable, Suppression
from spectrum_watch.migrations.issued_ids.rules import KeyAllocator


class IncidentStates:
    def __init__(self, table: IncidentTable, keys: KeyAllocator, facts: FactCollector) -> None:
        self._table, self._keys, self.facts = table, keys, facts

    def set_state(self, incident: Incident, state: api.IncidentState) -> None:
        """The webhook skips a suppressed incident, so one that leaves that state is requeued."""
        if incident.state == "suppressed" != state and not self._keys.is_legacy:
            incident.delivery_key = self._keys.allocate_key()
            self.facts.add_id(incident)
        incident.state, incident.suppressed_by, incident.suppressed_until_frame = state, None, None

    def apply_action(
        self, incident: Incident, action: api.SavedIncidentAction, end_frame: int | None
    ) -> None:
        """`end_frame` is that of a suppression with a duration."""
        incident.actions += (action,)
        if incident.is_hopping:
            self.facts.add_id(incident)  # Its end tells which hops the officer saw.
        if action.action not in api.ACTION_STATES:
            return
        if incident.suppressions:
            self._table.write_loaded()
            clause = "hold_end_frame > ? AND state = 'suppressed'"
            for other in self._table.load_incidents(clause, action.frame):
                if (key := other.suppressed_by) and self._table.load_incident(key) is incident:
                    other.suppressed_until_frame = end_frame or action.frame
        self.set_state(incident, api.ACTION_STATES[action.action])
        channels = incident.get_channel_range()
        incident.suppressed_until_frame = end_frame
        incident.end_suppressions(action.frame)
        if end_frame:
            rule = Suppression(action.frame, end_frame, channels[0], channels[-1])
            incident.suppressions += (rule,)
        self._table.write_incident(incident)

    def apply_suppression(self, incident: Incident, frame: int) -> bool:
        """Suppress `incident` if a suppression covers it in `frame`, and return whether one does.

        A suppressed hopper spans many channels, and must not hide a carrier on one of them.
        """
        channels = incident.get_channel_range()
        sources = self._table.load_incidents("suppressed_until_frame > ?", frame)
        sources.sort(key=lambda item: item.key)
        for source, rule in ((item, rule) for item in sources for rule in item.suppressions):
            if (
                source.is_hopping == incident.is_hopping
                and rule.start_frame <= frame < rule.end_frame
                and rule.first_channel <= channels[0] <= channels[-1] <= rule.last_channel
            ):
                incident.state, incident.suppressed_by = "suppressed", source.key
                incident.suppressed_until_frame = rule.end_frame
                return True
        return False

    def expire_suppression(self, incident: Incident) -> None:
        """Make `incident` new if it is listed after its suppression, and no other covers it."""
        if (
            incident.suppressed_until_frame
            and incident.suppressed_until_frame < incident.end_frame
            and not self._keys.is_legacy
            and not self.apply_suppression(incident, incident.end_frame - 1)
        ):
            self.set_state(incident, "new")

    def restore_suppression(self, incident: Incident) -> None:
        """Undo `expire_suppression` if a split has removed the listings that caused it."""
        actions = [item for item in incident.actions if item.action in api.ACTION_STATES]
        if incident.state != "new" or (actions and actions[-1].action != "suppress"):
            return
        frame = actions[-1].frame if actions else incident.opening_frame
        if self._keys.rule_version >= 4 and self.apply_suppression(replace(incident), frame):
            self.apply_suppression(incident, max(frame, incident.end_frame - 1))
            if incident.suppressed_by == incident.key:
                incident.suppressed_by = None
