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
    discarded: int = 0
    """The retired ones of `quarantined` whose measurements an operator has given up."""
    releasable: int = 0
    """In an unrecovered frame's roster: the ones of `quarantined` that were enabled in that frame
    and are not discarded. A release would let them contribute, so the frame awaits them."""

    @classmethod
    def from_configuration(cls, configuration: Configuration) -> Self:
        roster = cls((1 << len(configuration.receivers)) - 1)
        roster.check_size(configuration.band)
        return roster

    @classmethod
    def from_record(cls, record: MapRecord) -> Self:
        discarded = convert_to_bitmap(record.discarded)
        retired = convert_to_bitmap(record.retired_quarantined) | discarded
        quarantined = record.get_excluded(Exclusion.QUARANTINED) | retired
        return cls(record.get_roster(), quarantined, discarded)

    @cached_property
    def retired_quarantined_ranges(self) -> Ranges:
        return convert_to_ranges(self.quarantined & ~self.members & ~self.discarded)

    @cached_property
    def discarded_ranges(self) -> Ranges:
        return convert_to_ranges(self.discarded)

    @cached_property
    def enabled(self) -> int:
        return self.members & ~self.quarantined

    @cached_property
    def possible(self) -> int:
        """The members that can contribute, now or after a release."""
        return self.enabled | self.releasable

    @cached_property
    def quorum(self) -> int:
        return compute_quorum(self.members.bit_count())

    def has_quorum(self, receivers: int) -> bool:
        return (receivers & self.enabled).bit_count() >= self.quorum

    def exclude_retired(self, retired_quarantined: int, discarded: int) -> "Roster":
        """Return this roster of an unrecovered frame, under the present state of retired ids."""
        quarantined = (self.quarantined | retired_quarantined | discarded) & self.members
        return Roster(self.members, quarantined, releasable=retired_quarantined & self.enabled)

    def apply_action(
        self, action: RosterAction, receivers: int, band: Band, recovery_members: int = 0
    ) -> "Roster":
        """Return the changed roster, unless it could never produce a trustworthy map.

        `recovery_members` are enabled in unrecovered frames. Retired ones among them can be
        quarantined or discarded.
        """
        self._check_receivers(action, receivers, recovery_members)
        members, quarantined, discarded = self.members, self.quarantined, self.discarded
        match action:
            case RosterAction.ADD:
                quarantined &= members | ~receivers
                members, discarded = members | receivers, discarded & ~receivers
            case RosterAction.RETIRE:
                quarantined &= ~(members & receivers)
                members &= ~receivers
            case RosterAction.QUARANTINE:
                quarantined |= receivers
            case RosterAction.RELEASE:
                quarantined &= ~receivers
            case RosterAction.DISCARD:
                quarantined, discarded = quarantined | receivers, discarded | receivers
        roster = Roster(members, quarantined, discarded)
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

    def _check_receivers(self, action: RosterAction, receivers: int, recovery_members: int) -> None:
        known = self.members | self.quarantined
        irrelevant = (
            ~(known | recovery_members),
            ("is not in the roster, and no frame that awaits recovery can use it"),
        )
        refusals = {
            RosterAction.QUARANTINE: [irrelevant],
            RosterAction.RELEASE: [
                (~known, "is not in the roster"),
                (self.discarded, "was discarded; only adding it to the roster ends that"),
            ],
            RosterAction.DISCARD: [(self.members, "is in the roster; retire it first"), irrelevant],
        }
        for refused, cause in refusals.get(action, ()):
            if ranges := convert_to_ranges(receivers & refused):
                raise InputError(f"receiver {ranges[0][0]} {cause}")
