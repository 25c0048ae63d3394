"""The receivers' sites over time."""

from typing import NamedTuple

import msgspec

from spectrum_watch.formats.sites import Site


class SiteChange(NamedTuple):
    frame: int
    entries: dict[int, Site]
    """The changed and added entries, by receiver id."""
    edit_frame: int
    """With the next two fields, it orders the change against later `SiteList` attachments."""
    gateway_number: int = -1
    confirmed_ids: tuple[int, ...] = ()
    """The entries that were edited to their current site. They still supersede earlier edits."""
    command_id: bytes = b""


class SiteHistory(msgspec.Struct, array_like=True):
    initial_sites: list[Site]
    changes: list[SiteChange] = []
    """In log order."""
    is_seeded: bool = False
    """Whether an indexed record has confirmed `initial_sites`."""

    def has_command(self, command_id: bytes) -> bool:
        return any(item.command_id == command_id for item in self.changes)

    def find_change_frame(self, frame: int) -> int:
        """Return the frame of the last change up to `frame`, or 0."""
        frames = (item.frame for item in self.changes if item.entries and item.frame <= frame)
        return max(frames, default=0)

    def list_sites(self, frame: int) -> list[Site]:
        sites = dict(enumerate(self.initial_sites))
        for change_frame, entries, *_ in self.changes:
            if change_frame <= frame:
                sites |= entries
        return list(sites.values())
