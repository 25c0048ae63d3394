"""The radio's side of the ingest protocol: send measurements, and resend until acknowledged."""

import hashlib
import math
import time
from collections import Counter, deque
from collections.abc import Callable
from typing import Self

import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike, NDArray

from spectrum_watch.configuration import Band, Cluster, NodeId, Role
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.protocol.framing import Message
from spectrum_watch.protocol.ingest import (
    Acknowledgement,
    Matrix,
    Measurement,
    Refusal,
    RefusalReason,
    Setup,
    Skip,
)
from spectrum_watch.protocol.machine import StateMachine
from spectrum_watch.protocol.records import FRAME_LIMIT
from spectrum_watch.transport.server import Server

MAX_UNACKNOWLEDGED_COUNT = 60_000
"""Beyond this the oldest measurement is dropped, and counted as `dropped`."""

POLL_PERIOD_S = 0.3

MAX_BURST_COUNT = 32
BURST_PERIOD_S = 0.002
"""Resends go out in bursts, so that radios which reconnect together do not delay the others."""

ResultHandler = Callable[[Acknowledgement | Refusal], None]


def _convert_array(name: str, values: ArrayLike, shape: tuple[int, ...]) -> NDArray[np.float32]:
    array = np.asarray(values)
    if array.shape != shape:
        raise InputError(f"{name} has shape {array.shape}, expected {shape}")
    if array.dtype.kind == "c":  # A cast would silently drop the imaginary part.
        raise InputError(f"{name} has complex dtype {array.dtype}, expected real numbers")
    return array.astype("<f4", copy=False)


def _convert_frame(frame: int) -> int:
    if not 0 <= frame < FRAME_LIMIT:
        raise InputError(f"frame must be between 0 and 2**48, got {frame}")
    return int(frame)  # MessagePack does not encode NumPy integers.


class RadioMachine(StateMachine):
    """The protocol logic of `Radio`, without I/O."""

    def __init__(
        self, band: Band, receiver: NodeId, matrix: ArrayLike, on_result: ResultHandler | None
    ) -> None:
        super().__init__()
        self.is_ready = False
        self.unacknowledged: dict[int, Measurement] = {}
        self.unsent: deque[Measurement | Skip] = deque(maxlen=MAX_UNACKNOWLEDGED_COUNT)
        self._receiver = receiver
        self._on_result = on_result
        shape = (band.projection_count, band.channel_count)
        self._matrix = _convert_array("matrix", matrix, shape).tobytes()
        digest = hashlib.sha256(self._matrix).digest()
        self._setup = Setup(*shape, band.frame_period_ms, digest)

    def submit(self, measurement: Measurement) -> None:
        self.counters["sent"] += 1
        if self.unacknowledged.setdefault(measurement.frame, measurement) != measurement:
            self._refuse_frame(measurement.frame, RefusalReason.CONFLICT)  # The clock stepped back.
            return
        if len(self.unacknowledged) > MAX_UNACKNOWLEDGED_COUNT:
            del self.unacknowledged[next(iter(self.unacknowledged))]
            self.counters["dropped"] += 1
        if self.is_ready:
            self.unsent.append(measurement)

    def handle_disconnect(self, peer: NodeId, now: float) -> None:
        self.is_ready = False
        self.unsent.clear()

    def handle_message(self, peer: NodeId, message: Message, now: float) -> None:
        if isinstance(message, Setup):
            self._follow_setup(message)
        elif isinstance(message, Acknowledgement | Refusal):
            frames = [message.frame] if isinstance(message, Refusal) else message.frames
            result = message.reason if isinstance(message, Refusal) else "acknowledged"
            self.counters[result] += sum(
                self.unacknowledged.pop(frame, None) is not None for frame in frames
            )
            if self._on_result:
                self._on_result(message)

    def advance(self, now: float) -> float:
        while self.unsent and len(self.outbox) < MAX_BURST_COUNT:
            self.outbox.append((self._receiver, self.unsent.popleft()))
        return now + BURST_PERIOD_S if self.unsent else math.inf

    def _follow_setup(self, setup: Setup) -> None:
        if replace(setup, saved_end_frame=0) == self._setup:
            self.is_ready = True
            self._discard_closed_frames(setup.saved_end_frame)
            self.unsent.extend(self.unacknowledged.values())
        elif setup.matrix_digest != self._setup.matrix_digest:
            self.send(self._receiver, Matrix(self._matrix))
        else:
            raise ProtocolError(f"the receiver has another band: {setup}")

    def _discard_closed_frames(self, end_frame: int) -> None:
        """Report frames before `end_frame` as `frame_closed` locally, instead of resending them."""
        frames = [frame for frame in self.unacknowledged if frame < end_frame]
        for frame in frames:
            del self.unacknowledged[frame]
            self._refuse_frame(frame, RefusalReason.FRAME_CLOSED)

    def _refuse_frame(self, frame: int, reason: RefusalReason) -> None:
        self.counters[reason] += 1
        if self._on_result:
            self._on_result(Refusal(frame, reason))


class Radio:
    """A link to one receiver. It reconnects by itself, and only the `wait_` methods block.

    Send frames in ascending order. Between frames more than a second apart, call `poll`.
    `on_result` is called with every acknowledgement and refusal.
    """

    def __init__(
        self,
        cluster: Cluster,
        receiver_id: int,
        matrix: ArrayLike,
        on_result: ResultHandler | None = None,
    ) -> None:
        self._receiver = NodeId(Role.RECEIVER, receiver_id)
        cluster.configuration.get_endpoint(self._receiver)
        self._band = cluster.configuration.band
        self._machine = RadioMachine(self._band, self._receiver, matrix, on_result)
        node = NodeId(Role.RADIO, receiver_id)
        self._server = Server(cluster, node, self._machine, dial=[self._receiver])
        self._poll_time = 0.0
        self.poll()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._server.close()

    @property
    def is_ready(self) -> bool:
        """Whether the receiver is connected and has this radio's matrix."""
        return self._machine.is_ready

    @property
    def unacknowledged_count(self) -> int:
        return len(self._machine.unacknowledged)

    @property
    def counters(self) -> Counter[str]:
        """Measurements `sent`, `acknowledged`, `dropped`, and refused under each reason's name."""
        return self._machine.counters

    def send(self, frame: int, values: ArrayLike) -> None:
        array = _convert_array("values", values, (self._band.projection_count,))
        self._machine.submit(Measurement(_convert_frame(frame), array.tobytes()))
        now = time.monotonic()
        self._machine.advance(now)
        self._server.send_outbox(now)
        if now >= self._poll_time or not self._machine.is_ready:
            self.poll()

    def skip_to(self, frame: int) -> None:
        """Declare that nothing precedes `frame`, which spares the cluster its outage timeout."""
        message = Skip(_convert_frame(frame))
        if self._machine.is_ready:
            self._machine.unsent.append(message)
            self.poll()

    def poll(self) -> None:
        """Read acknowledgements, keep the link alive, and reconnect if necessary."""
        if link := self._server.peers.get(self._receiver):
            self._server.drain_link(link, time.monotonic())
        self._server.step()
        if (now := time.monotonic()) > self._poll_time + POLL_PERIOD_S:
            # That step took the caller's delay for a pause, and so checked no timeout.
            self._server.maintenance_time = now
            self._server.step()
        self._poll_time = time.monotonic() + POLL_PERIOD_S

    def wait_until_ready(self, timeout_s: float = 30) -> None:
        self._wait_until(lambda: self.is_ready, timeout_s, "accept the matrix")

    def wait_until_acknowledged(self, timeout_s: float = 30) -> None:
        """Block until every measurement is acknowledged or refused."""
        self._wait_until(lambda: not self.unacknowledged_count, timeout_s, "acknowledge")

    def _wait_until(self, condition: Callable[[], bool], timeout_s: float, action: str) -> None:
        deadline = time.monotonic() + timeout_s
        while not condition():
            if time.monotonic() >= deadline:
                failure = self._server.dialers[self._receiver].describe_failure()
                cause = self._server.last_refusal or failure or "no answer"
                raise TimeoutError(f"{self._receiver} did not {action} in {timeout_s} s: {cause}")
            self._server.step(BURST_PERIOD_S if self._machine.unsent else 0.02)
