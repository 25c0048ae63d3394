"""What a status says about the connected receivers' reports. No I/O."""

from collections import defaultdict
from collections.abc import Sequence

from spectrum_watch.configuration import ReceiverSite, Role
from spectrum_watch.coordinator.radio_faults import RadioConditions
from spectrum_watch.protocol.bitmaps import convert_to_ranges
from spectrum_watch.protocol.fusion import Health
from spectrum_watch.protocol.versions import VersionGroups


class FleetSummary:
    """Follows one receiver at a time. At 10,000, some change before nearly every status, and a
    rebuild would last five frames."""

    def __init__(self, sites: Sequence[ReceiverSite]) -> None:
        self._reports: dict[int, Health] = {}
        self._versions: defaultdict[str, int] = defaultdict(int)
        """The bitmap of the receivers with each package version."""
        self.conditions = RadioConditions(sites)
        self.problems: dict[int, str] = {}
        self.clock_offsets_ms: dict[int, int] = {}

    def set_report(self, receiver_id: int, health: Health | None) -> None:
        """None removes the receiver."""
        if previous := self._reports.pop(receiver_id, None):
            self._versions[previous.package_version] ^= 1 << receiver_id
            self.conditions.remove_receiver(receiver_id, previous.radio_condition)
            self.problems.pop(receiver_id, None)
            self.clock_offsets_ms.pop(receiver_id, None)
        if health:
            self._reports[receiver_id] = health
            self._versions[health.package_version] |= 1 << receiver_id
            self.conditions.add_receiver(receiver_id, health.radio_condition)
            if health.problem:
                self.problems[receiver_id] = health.problem
            if health.clock_offset_ms is not None:
                self.clock_offsets_ms[receiver_id] = health.clock_offset_ms

    def list_versions(self) -> VersionGroups:
        return {
            version: {str(Role.RECEIVER): convert_to_ranges(receivers)}
            for version, receivers in self._versions.items()
            if version and receivers
        }
