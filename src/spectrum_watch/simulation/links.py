"""Link profiles: the access links between receivers' sites and the servers.

The figures are planning assumptions, not measurements of a particular network.
"""

from random import Random
from typing import NamedTuple

from spectrum_watch.errors import InputError

BYTES_PER_SECOND = 5e6 / 8
"""The rate limit of each connection and direction."""


class LinkClass(NamedTuple):
    name: str
    round_trip_s: float
    jitter_s: float
    """The round trip is longer by up to this, half of it in each direction."""
    loss_probability: float
    """Of each packet, in each direction."""
    is_healthy: bool = True
    """Whether maps are expected to wait for receivers of this class."""


LAN = LinkClass("lan", 0.001, 0, 0)
FIBRE = LinkClass("fibre", 0.010, 0.002, 0)
DSL = LinkClass("dsl", 0.020, 0.005, 0.001)
CELLULAR = LinkClass("cellular", 0.035, 0.010, 0.005)
CONGESTED = LinkClass("congested", 0.060, 0.200, 0.02, is_healthy=False)
LOOPBACK = LinkClass("loopback", 0, 0, 0)

PROFILES = {
    "loopback": {LOOPBACK: 100},
    "lan": {LAN: 100},
    "wired": {FIBRE: 50, DSL: 50},
    "field": {FIBRE: 50, DSL: 40, CELLULAR: 10},
    "congested": {FIBRE: 45, DSL: 40, CELLULAR: 10, CONGESTED: 5},
}
"""The percentage of the receivers in each class."""


def assign_links(profile: str, receiver_count: int, seed: int) -> tuple[LinkClass, ...]:
    """Return each receiver's class, independent of its id and location."""
    if profile not in PROFILES:
        raise InputError(f"unknown link profile {profile!r}; choose from {', '.join(PROFILES)}")
    by_percent = [link for link, percent in PROFILES[profile].items() for _ in range(percent)]
    links = [by_percent[(100 * index + 50) // receiver_count] for index in range(receiver_count)]
    Random(seed).shuffle(links)
    return tuple(links)
