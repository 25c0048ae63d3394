"""A receiver's site, as the map log keeps it."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec import UNSET

from spectrum_watch.configuration import ReceiverSite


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
