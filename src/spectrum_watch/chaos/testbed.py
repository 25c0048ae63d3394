"""What a schedule works with: the injector, the cluster's public status, and the phases so far."""

import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from random import Random

import numpy as np
from numpy.typing import NDArray
from prometheus_client.parser import text_string_to_metric_families

from spectrum_watch.api import ClusterStatus, ReceiverReport
from spectrum_watch.chaos.expected_problems import is_expected_problem, is_injected_fault
from spectrum_watch.chaos.history import RadioHistory, Roster
from spectrum_watch.chaos.injection import Injector
from spectrum_watch.chaos.recording import Subscribers, iterate_recovered_maps
from spectrum_watch.chaos.requirements import Figure, Phase, Requirement
from spectrum_watch.chaos.workload import Workload
from spectrum_watch.client.subscriber import (
    GatewayUnavailableError,
    RequestRefusedError,
    Subscriber,
)
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.simulation.harness import connect_subscriber
from spectrum_watch.simulation.network import Network
from spectrum_watch.simulation.stages import compute_means

RECOVERY_TIMEOUT_S = 60.0
MAX_RECOVERED_LAG_S = 0.2
SETTLING_TIME_S = 0.5
FULL_ROSTER_SIZE = 800

logger = logging.getLogger(__name__)


class RecoveryError(Exception):
    """The cluster did not return to health, so no further fault can be judged."""


@dataclass
class Testbed:
    cluster: Cluster
    source: Workload
    network: Network
    injector: Injector
    client: Subscriber
    subscribers: Subscribers
    radios: RadioHistory
    radio_frame_offsets: NDArray[np.int64]
    roster: Roster
    duration_s: float | None
    """Replaces the default duration of each sustained fault."""
    is_external: bool
    """Whether another process started the cluster, so that `injector` cannot reach it."""
    random: Random = field(default_factory=Random)
    schedule: str = ""
    phases: list[Phase] = field(default_factory=list)

    def list_nodes(self, role: Role) -> list[NodeId]:
        return self.cluster.configuration.list_nodes(role)

    def choose_nodes(self, role: Role, count: int) -> list[NodeId]:
        return self.random.sample(self.list_nodes(role), count)

    def choose_node(self, role: Role) -> NodeId:
        """Return a random node of `role`, but the active one among coordinators."""
        number = self.client.get_status().active_coordinator if role is Role.COORDINATOR else None
        return self.choose_nodes(role, 1)[0] if number is None else NodeId(role, number)

    def choose_holder_majority(self) -> list[NodeId]:
        return self.choose_nodes(Role.HOLDER, len(self.list_nodes(Role.HOLDER)) // 2 + 1)

    def choose_server_nodes(self) -> list[NodeId]:
        """Return the active coordinator, its solvers, a holder and a fifth of the aggregators."""
        aggregator_count = math.ceil(len(self.list_nodes(Role.AGGREGATOR)) / 5)
        aggregators = self.choose_nodes(Role.AGGREGATOR, aggregator_count)
        leader, get_owner = self.choose_node(Role.COORDINATOR), self.cluster.configuration.get_owner
        solvers = [node for node in self.list_nodes(Role.SOLVER) if get_owner(node) == leader]
        return [leader, *solvers, self.choose_node(Role.HOLDER), *aggregators]

    def get_duration(self, default_s: float) -> float:
        return self.duration_s or default_s

    @contextmanager
    def record_phase(
        self, name: str, *requirements: Requirement, recovers: bool = True
    ) -> Iterator[Phase]:
        """Record the block, and with `recovers` the unaided recovery after it, as one phase."""
        logger.info("%s: %s", self.schedule, name)
        phase = Phase(self.schedule, name, self.subscribers.failing_over, time.time())
        phase.requirements += requirements
        self.phases.append(phase)
        # The frames in flight when the fault starts must all belong to this phase.
        frame = self.cluster.configuration.band.get_frame(phase.started_at)
        wait_until(lambda: self.subscribers.have_received(frame), RECOVERY_TIMEOUT_S)
        yield phase
        if recovers:
            released_at = time.time()
            self.wait_for_recovery()
            phase.figures.append(Figure("recovered in s", round(time.time() - released_at, 1)))
            time.sleep(SETTLING_TIME_S)
        phase.ended_at = time.time()
        with suppress(GatewayUnavailableError, RequestRefusedError):
            phase.slowest_stages = self._describe_slowest_map(phase)

    def _describe_slowest_map(self, phase: Phase) -> str:
        frames = self.get_frames_since(phase.started_at)
        if not (slowest := self.subscribers.find_slowest_frame(phase.subscribers[0], frames)):
            return ""
        frame, latency_ms = slowest
        with connect_subscriber(self.cluster, 0) as client:
            stages_ms = compute_means([(client.get_trace(frame), latency_ms)]).stages_ms
        stages = [f"{name} {ms:.0f}" for name, ms in stages_ms.items() if ms >= latency_ms / 20]
        return f"map {frame - frames.start} of {len(frames)}: {', '.join(stages)}"

    def wait_for_recovery(self) -> None:
        list_problems = partial(self._list_problems, time.time(), set())
        if not wait_until(lambda: not list_problems(), RECOVERY_TIMEOUT_S):
            problems = "; ".join(list_problems()[:8])
            raise RecoveryError(f"not healthy {RECOVERY_TIMEOUT_S} s after the fault: {problems}")

    def get_frames_since(self, start_time: float) -> range:
        return range(*map(self.cluster.configuration.band.get_frame, (start_time, time.time())))

    def list_unrecovered_frames(self, frames: range) -> list[int]:
        """Return the `insufficient` frames for which a recovered map is due but not yet saved."""
        list_receivers = self.radios.list_acknowledged_receivers
        insufficient = self.subscribers.list_insufficient_frames(frames)
        due = [n for n in insufficient if self.roster.has_quorum(list_receivers(n))]
        maps = iterate_recovered_maps(self.client, range(due[0], due[-1] + 1)) if due else ()
        return sorted(set(due) - {item.frame for item in maps})

    def wait_for_recovered_maps(self, frames: range) -> None:
        """Wait while recovery makes progress. The checker reports the maps that stay missing."""
        pending = self.list_unrecovered_frames(frames)
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while pending and time.monotonic() < deadline:
            time.sleep(0.1)
            remaining = self.list_unrecovered_frames(range(pending[0], pending[-1] + 1))
            if remaining != pending:
                deadline = time.monotonic() + RECOVERY_TIMEOUT_S
            # Radios that resend can make further frames due.
            pending = remaining or self.list_unrecovered_frames(range(pending[-1], frames.stop))

    def wait_for_scrubs(self) -> None:
        """Wait until each holder has verified its disk since it last started."""
        holder_count = len(self.list_nodes(Role.HOLDER))
        if not wait_until(
            lambda: self.read_counters()["holder_completed_scrubs"] >= holder_count,
            RECOVERY_TIMEOUT_S,
        ):
            raise RecoveryError(f"a holder has not verified its disk in {RECOVERY_TIMEOUT_S} s")

    def read_counters(self) -> Counter[str]:
        """Return the events in `/metrics`, as `ROLE_EVENT` totals."""
        text = self.client.open_response("GET", "/metrics", stream=False).text
        counters: Counter[str] = Counter()
        for family in text_string_to_metric_families(text):
            for sample in family.samples if family.name.endswith("_events") else ():
                role, event = sample.labels["node"].split("-")[0], sample.labels["event"]
                counters[f"{role}_{event.removeprefix(f'{role}_')}"] += int(sample.value)
        return counters

    def _list_problems(self, since: float, contributors: set[int]) -> list[str]:
        """Lossy links make some receiver `late` in most maps, so `contributors` accumulates."""
        band = self.cluster.configuration.band
        # An external cluster's latency is not judged. Its status still reports stale maps.
        max_lag_s = math.inf if self.is_external else MAX_RECOVERED_LAG_S
        frame = band.get_frame(max(since, time.time() - max_lag_s)) - 1
        try:
            status, fleet = self.client.get_status(), self.client.get_fleet()
        except GatewayUnavailableError as error:
            return [str(error)]
        problems = self._list_reported_problems(status, fleet.receivers)
        if not self.subscribers.have_received(frame) or (fleet.frame or 0) < frame:
            problems.append("maps are late")
        problems += [
            f"holder-{holder.id} lags"
            for holder in status.holders
            if (holder.last_saved_frame or 0) < band.get_frame(since)
        ]
        if (self.network.is_emulated or self.is_external) and (fleet.frame or 0) >= frame:
            contributors.update(item.id for item in fleet.receivers if item.state == "contributing")
        return problems + [
            f"receiver-{receiver.id} is {receiver.state}"
            for receiver in fleet.receivers
            if not self._has_recovered(receiver, contributors)
        ]

    def _has_recovered(self, receiver: ReceiverReport, contributors: set[int]) -> bool:
        if not self._must_recover(receiver.id):
            return True
        if receiver.state == "late":
            return receiver.id in contributors
        return receiver.state in ("contributing", "invalid")

    def _must_recover(self, receiver_id: int) -> bool:
        """A receiver that this run does not feed is left to its own recorder."""
        return receiver_id in self.roster.enabled and receiver_id in self.radios.receiver_ids

    def _list_reported_problems(
        self, status: ClusterStatus, receivers: Sequence[ReceiverReport]
    ) -> list[str]:
        """Return the problems that neither the workload nor the roster explains."""
        # `receivers` has each one's problem, so the status lines that summarize them are redundant.
        summary_suffixes = tuple({f": {item.problem}" for item in receivers if item.problem})
        ignored = ["more receivers report a problem", ": not connected", ": its radio is silent"]
        if not self.roster.enabled.issubset(self.radios.receiver_ids):
            ignored += ["receivers contribute,", "under half of region"]
        elif len(self.roster.enabled) < len(self.list_nodes(Role.RECEIVER)):
            ignored.append("under half of region")
        problems = [
            problem
            for problem in status.problems
            if not (problem.startswith("receiver-") and problem.endswith(summary_suffixes))
            and not any(text in problem for text in ignored)
            and not is_expected_problem(problem, status, self.source)
        ]
        return problems + [
            f"receiver-{item.id}: {item.problem}"
            for item in receivers
            if item.problem
            and self._must_recover(item.id)
            and not is_injected_fault(item.problem, item.id, self.source.scenario)
        ]


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    """Return whether `condition` became true in time."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with suppress(GatewayUnavailableError):
            if condition():
                return True
        time.sleep(0.1)
    return False
