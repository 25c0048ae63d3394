"""The interface between a role's logic and whatever runs it: the server or the simulator."""

from abc import ABC, abstractmethod
from collections import Counter
from typing import NamedTuple

from spectrum_watch.configuration import Configuration, NodeId
from spectrum_watch.protocol.framing import Message

LINK_PROBLEM_PREFIX = "no link to "


class ProcessTimes(NamedTuple):
    monotonic_s: float
    running_s: float
    runnable_s: float
    """Running, or waiting for a CPU."""


class StateMachine(ABC):
    """An I/O-free node.

    The driver delivers a batch of events, calls `advance` once, and then sends and clears
    `outbox`. `now` is monotonic time in seconds. A link delivers messages in order until it
    disconnects; a message to a disconnected peer is dropped. If `handle_message` raises
    `ProtocolError`, the driver counts it and disconnects the peer.
    """

    def __init__(self) -> None:
        self.outbox: list[tuple[NodeId, Message]] = []
        self.counters: Counter[str] = Counter()
        self.peer_versions: dict[NodeId, str] = {}
        """Each connected node's package version. A driver sets it before `handle_connect`."""
        self.peer_instances: dict[NodeId, int] = {}
        """Likewise, the random number that identifies each connected node's process."""
        self.peer_refusals: dict[NodeId, str] = {}
        """Why the handshakes with each of these nodes fail, or why dialing it has failed for longer
        than a restart takes. A driver maintains it."""

    def get_peer_round_trip_s(self) -> float:
        """Return how long its typical peer takes to answer. A driver's link timeout exceeds it."""
        return 0.0

    def list_link_problems(self) -> list[str]:
        refusals = sorted(self.peer_refusals.items())
        return [f"{LINK_PROBLEM_PREFIX}{peer}: {cause}" for peer, cause in refusals]

    def send(self, peer: NodeId, message: Message) -> None:
        self.outbox.append((peer, message))

    def handle_connect(self, peer: NodeId, now: float) -> None:  # noqa: B027
        """Note that a link to `peer` is open and authenticated."""

    def handle_disconnect(self, peer: NodeId, now: float) -> None:  # noqa: B027
        """Note that the link to `peer` is closed."""

    def handle_configuration(self, configuration: Configuration) -> None:  # noqa: B027
        """Note that servers were added, removed or moved. Nothing else in it has changed."""

    @abstractmethod
    def handle_message(self, peer: NodeId, message: Message, now: float) -> None: ...

    @abstractmethod
    def advance(self, now: float) -> float:
        """Do the work that is due, and return the latest time for the next call."""
