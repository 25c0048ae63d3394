"""Reads maps from one holder with a gateway's follower, in place of a gateway that is down.

A running gateway that reaches only one holder cannot know the tokens, and so serves no map.
"""

import time
from collections.abc import Iterator
from contextlib import closing
from random import Random

from spectrum_watch.api import OccupancyMap, expand_record
from spectrum_watch.client.errors import GatewayUnavailableError
from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.formats.log_range import iterate_entries
from spectrum_watch.gateway.follower import POLL_INTERVAL_S, Follower
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.replication.archive import read_segments
from spectrum_watch.transport.server import Server


def iterate_holder_maps(
    cluster: Cluster, gateway: NodeId, holder: NodeId, frames: range, timeout_s: float
) -> Iterator[OccupancyMap]:
    """Raise `GatewayUnavailableError` if `holder` does not serve a frame within `timeout_s`."""
    follower = Follower(cluster.configuration, gateway.number, Random())

    def read_segment(frame: int) -> Segment:
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            follower.request_read(frame, time.monotonic())
            server.step()
            while not follower.results:
                server.step(POLL_INTERVAL_S)
            if isinstance(result := follower.results.pop()[1], Segment):
                return result
        raise GatewayUnavailableError(f"{holder} did not serve frame {frame}")

    with closing(Server(cluster, gateway, follower, dial=[holder])) as server:
        bounds = frames.start, frames.stop
        for record, _, _, record_hash in iterate_entries(
            read_segments(read_segment, frames), *bounds
        ):
            yield from expand_record(cluster.configuration.band, record, record_hash, *bounds)
