"""A whole cluster on this machine with simulated radios, as `demo`, `replay` and `bench` run it."""

import gc
import logging
import os
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Self

from spectrum_watch.api import OccupancyMap
from spectrum_watch.client.radio import Radio
from spectrum_watch.client.subscriber import GatewayUnavailableError, Subscriber
from spectrum_watch.cluster.supervisor import Supervisor
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.simulation.batched_radio import BatchedRadio
from spectrum_watch.simulation.network import Network
from spectrum_watch.simulation.radios import UNBOUNDED_FRAME_COUNT, RadioFleet
from spectrum_watch.simulation.sources import Source

READY_TIMEOUT_S = 300.0
START_DELAY_S = 0.45
"""Time for the radios to compute their first measurements, and for subscribers to connect."""


def connect_subscriber(
    cluster: Cluster, retry_timeout_s: float, urls: Sequence[str] = ()
) -> Subscriber:
    """Return a client with read access through `urls`, by default those of every gateway."""
    return Subscriber(
        urls or cluster.get_api_urls(),
        token=cluster.read_token("read"),
        authority_path=cluster.authority_path if cluster.configuration.tls else None,
        retry_timeout_s=retry_timeout_s,
    )


def choose_frames(cluster: Cluster, frame_count: int | None) -> range:
    first = cluster.configuration.band.get_frame(time.time() + START_DELAY_S)
    return range(first, first + (frame_count or UNBOUNDED_FRAME_COUNT))


class SimulatedCluster:
    """A context manager. With `log_path` the nodes log there, debug lines included."""

    def __init__(
        self,
        cluster: Cluster,
        source: Source,
        log_path: Path | None = None,
        prepare_node: Callable[[NodeId], None] = lambda _: None,
        create_radio: Callable[..., Radio] = BatchedRadio,
        network: Network | None = None,
    ) -> None:
        self.cluster = cluster
        self._log_path = log_path
        self._prepare_node = prepare_node
        roster = range(len(cluster.configuration.receivers))
        self.radios = RadioFleet(cluster, source, roster, create_radio, network)
        self._network = self.radios.network
        self._supervisor = Supervisor(cluster, prepare_node=self._start_node)

    def __enter__(self) -> Self:
        with ExitStack() as stack:
            stack.enter_context(self._network)
            stack.enter_context(self._supervisor)
            stack.enter_context(self.radios)
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    def wait_until_ready(self, on_progress: Callable[[int], None] = lambda _: None) -> None:
        """Wait for every node and a current log. `on_progress` gets the receivers' count."""
        configuration = self.cluster.configuration
        timing, solver_count = configuration.timing, len(configuration.list_nodes(Role.SOLVER))
        aggregator_count = len(configuration.list_nodes(Role.AGGREGATOR))
        idle_latency_s = (timing.latency_budget_ms + timing.insufficient_timeout_ms) / 1000
        deadline = time.monotonic() + READY_TIMEOUT_S
        state = "no gateway answered"
        with connect_subscriber(self.cluster, 0) as subscriber:
            while time.monotonic() < deadline:
                self._supervisor.check_health()
                are_radios_ready = self.radios.is_ready
                time.sleep(0.05)
                try:
                    status = subscriber.get_status()
                except GatewayUnavailableError:
                    continue
                on_progress(status.connected_receiver_count)
                state = f"{status.connected_receiver_count} receivers connected; {status.problems}"
                next_frame = (status.last_saved_frame or status.first_frame) + 1
                backlog_s = time.time() - configuration.band.get_start_time(next_frame + 1)
                if (
                    are_radios_ready
                    and status.connected_receiver_count == status.roster_size
                    and status.connected_aggregator_count == aggregator_count
                    and len({*status.usable_solvers, *status.slow_solvers}) == solver_count
                    and all(holder.state == "serving" for holder in status.holders)
                    and backlog_s < START_DELAY_S + idle_latency_s
                ):
                    return
        raise TimeoutError(f"the cluster was not ready after {READY_TIMEOUT_S:.0f} s: {state}")

    def start_radios(self, frame_count: int | None) -> range:
        frames = choose_frames(self.cluster, frame_count)
        self.radios.start(frames)
        return frames

    def follow_maps(self, frames: range) -> Iterator[tuple[OccupancyMap, float]]:
        """Yield each frame's map and the milliseconds from its end to the map's arrival."""
        band = self.cluster.configuration.band
        with connect_subscriber(self.cluster, float("inf")) as subscriber:
            gc.freeze()
            maps = subscriber.stream_maps(frames.start)
            for _ in frames:
                with self._watch_monitors():
                    item = next(maps)
                yield item, 1000 * (time.time() - band.get_start_time(item.frame + 1))

    @contextmanager
    def _watch_monitors(self) -> Iterator[None]:
        """Raise if a monitor exits. Its nodes end with it, so the next map might never come."""
        previous = signal.signal(signal.SIGCHLD, lambda *_: self._supervisor.check_health())
        try:
            self._supervisor.check_health()
            yield
        finally:
            signal.signal(signal.SIGCHLD, previous)

    def _start_node(self, node: NodeId) -> None:
        if self._log_path is not None:
            with self._log_path.open("ab") as log:
                os.dup2(log.fileno(), 2)
            logging.getLogger("spectrum_watch").setLevel(logging.DEBUG)
        if node.role is Role.RECEIVER:
            self._network.enter_namespace(node.number)
        self._prepare_node(node)
