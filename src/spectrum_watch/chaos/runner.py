"""Runs schedules under load, and returns the history that radios and subscribers recorded."""

import logging
import time
from collections.abc import Iterable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from random import Random

import msgspec
import numpy as np

from spectrum_watch.api import OccupancyMap
from spectrum_watch.chaos.checker import ACKNOWLEDGEMENT_SLACK_S
from spectrum_watch.chaos.history import (
    DELIVERY,
    History,
    RadioHistory,
    Roster,
    SavedMap,
    allocate_shared,
)
from spectrum_watch.chaos.holder_reads import iterate_holder_maps
from spectrum_watch.chaos.injection import Injector
from spectrum_watch.chaos.recording import (
    RecordingRadio,
    Subscribers,
    describe_delivery,
    iterate_recovered_maps,
)
from spectrum_watch.chaos.requirements import Phase
from spectrum_watch.chaos.schedules import SCHEDULES
from spectrum_watch.chaos.testbed import RECOVERY_TIMEOUT_S, RecoveryError, Testbed, wait_until
from spectrum_watch.chaos.workload import Workload
from spectrum_watch.client.subscriber import GatewayUnavailableError
from spectrum_watch.cluster.supervisor import Supervisor
from spectrum_watch.configuration import Cluster, Role
from spectrum_watch.errors import InputError
from spectrum_watch.simulation.harness import (
    READY_TIMEOUT_S,
    SimulatedCluster,
    choose_frames,
    connect_subscriber,
)
from spectrum_watch.simulation.network import Network
from spectrum_watch.simulation.radios import RadioFleet
from spectrum_watch.transport.dialer import Dialer

SPARE_CAPACITY_S = 1800
"""Covers start-up, the schedules' fixed parts and their recoveries."""
READ_TIMEOUT_S = 15.0

logger = logging.getLogger(__name__)
_convert_map = partial(msgspec.convert, type=SavedMap, from_attributes=True)


@dataclass
class Run:
    history: History
    phases: list[Phase]
    failures: list[str] = field(default_factory=list)
    """What went wrong outside the history: a crash, a failed re-read, or no recovery."""


def run_schedules(
    cluster: Cluster,
    source: Workload,
    network: Network,
    names: Sequence[str],
    duration_s: float | None,
    external_radios: range | None = None,
    start_time: float = 0,
) -> Run:
    """Start `cluster` and inject faults, or with `external_radios` only feed a running one."""
    band = cluster.configuration.band
    receiver_ids = range(len(cluster.configuration.receivers))
    roster = _read_roster(cluster) if external_radios else Roster(frozenset(receiver_ids))
    capacity_s = SPARE_CAPACITY_S + 4 * len(names) * (duration_s or 0)
    capacity = range(band.get_frame(time.time()), band.get_frame(time.time() + capacity_s))
    radios = RadioHistory.allocate(external_radios or receiver_ids, capacity)
    frame_offsets = allocate_shared((len(radios.receiver_ids),), np.int64)
    create_radio = partial(RecordingRadio, radios, frame_offsets)
    injector = Injector(cluster)
    logging.getLogger(Supervisor.__module__).setLevel(logging.ERROR)  # It warns of every kill.
    with ExitStack() as stack:
        if external_radios:
            if not (member_ids := sorted(roster.members.intersection(external_radios))):
                raise InputError("--radios names no receiver that is on the roster")
            fleet = stack.enter_context(RadioFleet(cluster, source, member_ids, create_radio))
            if not wait_until(lambda: fleet.is_ready, RECOVERY_TIMEOUT_S):
                logger.warning("some receivers do not answer; starting without them")
        else:
            logging.getLogger(Dialer.__module__).setLevel(logging.ERROR)  # So does every radio.
            log_path = cluster.directory / "nodes.log"
            simulation = stack.enter_context(
                SimulatedCluster(
                    cluster, source, log_path, injector.prepare_node, create_radio, network
                )
            )
            simulation.wait_until_ready()
            fleet = simulation.radios
        first_frame = max(choose_frames(cluster, None).start, band.get_frame(start_time))
        fleet.start(frames := range(first_frame, capacity.stop))
        subscribers = stack.enter_context(Subscribers(cluster, frames))
        time.sleep(max(0, start_time - time.time()))
        client = stack.enter_context(connect_subscriber(cluster, 5))
        parts = cluster, source, network, injector, client, subscribers, radios, frame_offsets
        testbed = Testbed(*parts, roster, duration_s, is_external=bool(external_radios))
        failures = _inject_faults(testbed, names)
        frames = range(frames.start, band.get_frame(time.time()))
        commit_s = cluster.configuration.timing.group_commit_ms / 1000
        time.sleep(2 * commit_s + ACKNOWLEDGEMENT_SLACK_S)
        is_answered = partial(radios.is_answered, frames.stop - 1)
        if not failures and not wait_until(is_answered, RECOVERY_TIMEOUT_S):
            failures.append(f"a measurement has no answer after {RECOVERY_TIMEOUT_S} s")
        wait_until(partial(subscribers.have_received, frames.stop), RECOVERY_TIMEOUT_S)
        with suppress(GatewayUnavailableError):  # The checker reports the missing maps.
            if subscribers.have_received(frames.stop):
                testbed.wait_for_recovered_maps(frames)
        history = History(roster, band.frame_period_ms / 1000, frames, radios, commit_s)
        history.deliveries |= subscribers.collect_deliveries()
        failures += [f"{node} exited by itself" for node in injector.list_crashed_nodes()]
        end_frame = frames.stop
        for number, url in enumerate(cluster.get_api_urls()):
            name = f"re-read through gateway-{number}"
            try:
                end_frame = max(end_frame, _read_recovered_maps(cluster, url, history, name))
            except GatewayUnavailableError as error:
                failures.append(f"{name}: {error}")
            with connect_subscriber(cluster, READ_TIMEOUT_S, [url]) as reader:
                maps = reader.iterate_maps(frames.start, end_frame)
                failures += _read_log(maps, history, name, end_frame, is_first=number == 0)
        if not external_radios:
            history.outages = injector.list_outages()
            failures += _read_each_holder(testbed, history, end_frame)
            with connect_subscriber(cluster, READ_TIMEOUT_S, cluster.get_api_urls()[:1]) as reader:
                maps = reader.iterate_maps(frames.start, end_frame)
                name = "re-read through the restarted gateway-0"
                failures += _read_log(maps, history, name, end_frame)
    return Run(history, testbed.phases, failures)


def _read_roster(cluster: Cluster) -> Roster:
    """Return the roster of a running cluster's current record, which includes earlier changes."""
    frame = cluster.configuration.band.get_frame(time.time())
    with connect_subscriber(cluster, 5) as client:
        if not wait_until(lambda: (client.get_fleet().frame or 0) >= frame, READY_TIMEOUT_S):
            raise InputError(
                f"the cluster of {cluster.directory} saved no record in {READY_TIMEOUT_S} s"
            )
        states = {item.id: item.state for item in client.get_fleet().receivers}
    return Roster(
        frozenset(number for number, state in states.items() if state != "retired"),
        frozenset(number for number, state in states.items() if state == "quarantined"),
    )


def _inject_faults(testbed: Testbed, names: Sequence[str]) -> list[str]:
    try:
        time.sleep(1)
        if not testbed.is_external:
            testbed.wait_for_recovery()
        for name in names:
            # A schedule draws the same faults alone as after other schedules.
            testbed.schedule, testbed.random = name, Random(f"{testbed.source.scenario.seed}{name}")
            start_time = time.time()
            SCHEDULES[name](testbed)
            if not testbed.is_external:
                testbed.wait_for_recovered_maps(testbed.get_frames_since(start_time))
        if not testbed.is_external:
            testbed.wait_for_scrubs()
    except (RecoveryError, GatewayUnavailableError) as error:
        return [f"{testbed.schedule or 'start'}: {error}; the remaining faults were not run"]
    return []


def _read_each_holder(testbed: Testbed, history: History, end_frame: int) -> list[str]:
    """Read the whole log from one holder at a time, while the others are frozen.

    The maps' hashes cover the bytes of the recovered maps too.
    """
    holders, injector = testbed.list_nodes(Role.HOLDER), testbed.injector
    gateway, frames = testbed.list_nodes(Role.GATEWAY)[0], range(history.frames.start, end_frame)
    failures = []
    with injector.keep_down([gateway]):
        for holder in holders:
            with injector.freeze([node for node in holders if node != holder]):
                maps = iterate_holder_maps(testbed.cluster, gateway, holder, frames, READ_TIMEOUT_S)
                failures += _read_log(maps, history, f"re-read from {holder}", end_frame)
    return failures


def _read_log(
    maps: Iterable[OccupancyMap],
    history: History,
    name: str,
    end_frame: int,
    is_first: bool = False,
) -> list[str]:
    """Add one read of the log, and return a failure unless it reaches `end_frame`.

    The first read also supplies the maps' contents.
    """
    logger.info("%s", name)
    rows, next_frame = [], history.frames.start
    try:
        for item in maps:
            rows.append(describe_delivery(item))
            next_frame = item.frame + 1
            if is_first:
                history.add_map(_convert_map(item))
    except GatewayUnavailableError as error:
        logger.error("%s: %s", name, error)
    history.deliveries[name] = np.array(rows, DELIVERY)
    return [f"{name} stopped before frame {next_frame}"] if next_frame < end_frame else []


def _read_recovered_maps(cluster: Cluster, url: str, history: History, name: str) -> int:
    """Add one read of the recovered maps. Return the end frame of the records that hold them."""
    rows, end_frame = [], 0
    with connect_subscriber(cluster, READ_TIMEOUT_S, [url]) as client:
        for item in iterate_recovered_maps(client, history.frames):
            rows.append(describe_delivery(item))
            end_frame = max(end_frame, item.log_frame + 1)
            if not history.recovered_deliveries:
                history.recovered_maps[item.frame] = _convert_map(item)
    history.recovered_deliveries[name] = np.array(rows, DELIVERY)
    return end_frame
