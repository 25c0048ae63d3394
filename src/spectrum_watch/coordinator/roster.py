"""The roster: which receivers count toward the 60%, and which of them are quarantined.

A map needs 60% of all members, quarantined or not, so bounding `members` bounds its contributors.
"""

from dataclasses import dataclass
from functools import cached_property
from typing import Self

from spectrum_watch.configuration import Band, Configuration
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.bitmaps import Ranges, convert_to_bitmap, convert_to_ranges
from spectrum_watch.protocol.control import RosterAction
from spectrum_watch.protocol.records import Exclusion, MapRecord, compute_quorum
from spectrum_watch.recovery.statistics import Shape, get_minimum_roster_size


@dataclass(frozen=True)
class Roster:
    members: int
    quarantined: int = 0
    """Those that are not `members` are excluded from the recovery of earlier frames."""

    @classmethod
    def from_configuration(cls, configuration: Configuration) -> Self:
        roster = cls((1 << len(configuration.receivers)) - 1)
        roster.check_size(configuration.band)
        return roster

    @classmethod
    def from_record(cls, record: MapRecord) -> Self:
        retired = convert_to_bitmap(record.retired_quarantined)
        return cls(record.get_roster(), record.get_excluded(Exclusion.QUARANTINED) | retired)

    @cached_property
    def retired_quarantined(self) -> Ranges:
        return convert_to_ranges(self.quarantined & ~self.members)

    @cached_property
    def enabled(self) -> int:
        return self.members & ~self.quarantined

    @cached_property
    def quorum(self) -> int:
        return compute_quorum(self.members.bit_count())

    def has_quorum(self, receivers: int) -> bool:
        return (receivers & self.enabled).bit_count() >= self.quorum

    def apply_action(
        self, action: RosterAction, receivers: int, band: Band, recovery_members: int = 0
    ) -> "Roster":
        """Return the changed roster, unless it could never produce a trustworthy map.

        `recovery_members` are in the rosters of unrecovered frames. Retired ones among them can be
        quarantined. That can close frames for good, so `receivers` must then have no member.
        """
        listed, unlisted = receivers & self.members, receivers & ~self.members
        unknown = unlisted if action in (RosterAction.QUARANTINE, RosterAction.RELEASE) else 0
        if action is RosterAction.QUARANTINE and not listed:
            unknown &= ~(recovery_members | self.quarantined)
        if unknown:
            raise InputError(f"receiver {convert_to_ranges(unknown)[0][0]} is not in the roster")
        match action:
            case RosterAction.ADD:
                roster = Roster(self.members | receivers, self.quarantined & ~unlisted)
            case RosterAction.RETIRE:
                roster = Roster(self.members & ~receivers, self.quarantined & ~listed)
            case RosterAction.QUARANTINE:
                roster = Roster(self.members, self.quarantined | receivers)
            case RosterAction.RELEASE:
                roster = Roster(self.members, self.quarantined & ~receivers)
        roster.check_size(band)
        if (enabled_count := roster.enabled.bit_count()) < roster.quorum:
            raise InputError(
                f"only {enabled_count} receivers would be enabled; a map needs {roster.quorum}"
            )
        return roster

    def check_size(self, band: Band) -> None:
        minimum = get_minimum_roster_size(Shape(band.projection_count, band.channel_count))
        if (size := self.members.bit_count()) < minimum:
            raise InputError(
                f"in a roster of {size} receivers, one alone could create a channel; "
                f"the minimum is {minimum} at projection_count = {band.projection_count}"
            )
