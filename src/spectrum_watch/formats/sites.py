"""A receiver's site, as the map log keeps it."""

import re
import unicodedata
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import astuple

from spectrum_watch.api import SiteEntry
from spectrum_watch.configuration import ReceiverSite
from spectrum_watch.errors import InputError


class Site(NamedTuple):
    latitude: float
    longitude: float
    region: str
    is_calibrated: bool


def describe_sites(receivers: Sequence[ReceiverSite]) -> list[Site]:
    return [
        Site(item.latitude, item.longitude, item.region, item.calibration_db is not UNSET)
        for item in receivers
    ]


def describe_entries(sites: Sequence[Site]) -> list[SiteEntry]:
    return [SiteEntry(number, *site) for number, site in enumerate(sites)]


def apply_entries(sites: Sequence[Site], entries: Iterable[SiteEntry]) -> dict[int, Site]:
    """Return the sites that `entries` change, by receiver id. Ids past `sites` are ignored."""
    changed = {}
    for entry in entries:
        if entry.id < len(sites):
            pairs = zip(astuple(entry)[1:], sites[entry.id], strict=True)
            site = Site._make(old if new is None else new for new, old in pairs)
            if site != sites[entry.id]:
                changed[entry.id] = site
    return changed


def check_new_regions(regions: set[str], previous_regions: set[str]) -> None:
    """Refuse one of `regions` that is not in `previous_regions`, and respells another one."""
    spellings = {normalize_region(region): region for region in regions & previous_regions}
    for region in sorted(regions - previous_regions):
        if (spelling := spellings.setdefault(normalize_region(region), region)) != region:
            raise InputError(f"region {region!r} is spelled {spelling!r} at other receivers")


def normalize_region(region: str) -> str:
    """Return a key that is equal for spellings of one name.

    A misspelled region has one receiver, whose absence would make every map partial.
    """
    return re.sub(r"[\s._-]", "", unicodedata.normalize("NFKC", region).casefold())
