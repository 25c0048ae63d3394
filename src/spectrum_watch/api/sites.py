"""The receivers' sites, and the commands that change them."""

import unicodedata
from collections import Counter
from typing import Annotated

from msgspec import Meta, Struct

from spectrum_watch.configuration import MAX_RECEIVER_COUNT
from spectrum_watch.errors import InputError
from spectrum_watch.protocol.bitmaps import Ranges, convert_to_ranges


class SiteEntry(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """One receiver's site. In a `SiteChange`, a field that is null keeps its value.

    `calibrated` tells whether the receiver's own `cluster.toml` gives it a `calibration_db`.
    """

    id: Annotated[int, Meta(ge=0, lt=MAX_RECEIVER_COUNT)]
    latitude: Annotated[float, Meta(ge=-90, le=90)] | None = None
    longitude: Annotated[float, Meta(ge=-180, le=180)] | None = None
    region: str | None = None
    calibrated: bool | None = None


class SiteList(Struct):
    """The sites that the map log gives the receivers in `frame`, with every field set."""

    frame: int
    sites: list[SiteEntry]


class SiteChangeSummary(Struct):
    receiver_ids: Ranges
    reason: str


class SiteChange(Struct, forbid_unknown_fields=True):
    """All of `sites` apply from the frame that saves the change. Other receivers keep theirs."""

    sites: Annotated[list[SiteEntry], Meta(min_length=1, max_length=MAX_RECEIVER_COUNT)]
    reason: Annotated[str, Meta(max_length=1000)] = ""

    def __post_init__(self) -> None:
        for receiver_id, count in Counter(item.id for item in self.sites).most_common(1):
            if count > 1:
                raise InputError(f"receiver {receiver_id} has {count} entries")
        for item in self.sites:
            if (item.latitude is None) != (item.longitude is None):
                raise InputError(f"receiver {item.id}: give both latitude and longitude")
            if item == SiteEntry(item.id):
                raise InputError(f"receiver {item.id}: give a location, a region or a calibration")
            if item.region is not None:
                check_region_name(item.region)

    def summarize_entries(self) -> SiteChangeSummary:
        bitmap = sum(1 << item.id for item in self.sites)
        return SiteChangeSummary(convert_to_ranges(bitmap), self.reason)


def check_region_name(region: str) -> None:
    if not region.strip():
        raise InputError("region is empty")
    if any(unicodedata.category(character) == "Cc" for character in region):
        raise InputError(f"region {region[:80]!r} has a control character")
