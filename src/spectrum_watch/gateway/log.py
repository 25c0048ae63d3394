"""The map log as asyncio tasks see it: runs the `Follower` on the event loop."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from random import Random
from typing import Any, Protocol

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.gateway.change_requests import ABANDONED_REASON, ChangeRequest, has_change
from spectrum_watch.gateway.errors import (
    ArchiveReadError,
    RefusedChangeError,
    TruncatedError,
    UnavailableError,
)
from spectrum_watch.gateway.follower import STATUS_TIMEOUT_S, Follower, Result
from spectrum_watch.gateway.log_server import LogServer
from spectrum_watch.protocol.control import ChangeResult, RosterAction
from spectrum_watch.protocol.reads import Segment
from spectrum_watch.protocol.records import decode_record
from spectrum_watch.protocol.redactions import RedactionSignature
from spectrum_watch.protocol.settings import SignedSetting
from spectrum_watch.replication.archive import open_archive

LATENCY_SAMPLE_COUNT = 1000
LATENCY_WINDOW_MS = 10_000
"""Limits the samples of long frames, so that `status` describes the present."""
LAG_TIMEOUT_S = 2.0
TAIL_TIMEOUT_S = 0.5
ISOLATION_TIMEOUT_S = 10.0
"""How long streams wait at a gateway that the holders do not reach, or that was paused."""
SEGMENT_RECORD_COUNT = 1024


class Signal:
    """Wakes every waiting task. Cheaper per waiter than `asyncio.Condition`."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    async def wait(self) -> None:
        await self._event.wait()

    def notify(self) -> None:
        self._event.set()
        self._event = asyncio.Event()


class ArchiveFiles(Protocol):
    async def find_file(self, frame: int) -> range | None: ...

    def add_read_error(self, error: ArchiveReadError) -> None: ...

    def describe_problem(self) -> str | None: ...


class MapLog:
    def __init__(self, cluster: Cluster, node: NodeId) -> None:
        self.configuration = configuration = cluster.configuration
        self.follower = Follower(configuration, node.number, Random(), self._get_transfer_time)
        self.tail = self.follower.tail
        self.archive = open_archive(cluster)
        self.archive_files: ArchiveFiles | None = None
        """Set if there is an archive."""
        self.changed = Signal()
        """Notified when the tail grows, and after any other step that finds it idle for 100 ms."""
        self.handle_change: Callable[[], None] = lambda: None
        """Called at the same moments, before any task runs."""
        frame_count = LATENCY_WINDOW_MS // configuration.band.frame_period_ms
        self.latencies_ms: deque[float] = deque(maxlen=min(frame_count, LATENCY_SAMPLE_COUNT))
        self._server = LogServer(cluster, node, self.follower)
        self.settings, self.rotation = self._server.settings, self._server.rotation
        self._futures: dict[int, asyncio.Future[Result]] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._notified_at = 0.0
        self._isolated_since: float | None = None
        """The first of the latest consecutive steps that found the gateway isolated."""

    @property
    def oldest_frame(self) -> int:
        return max(self.follower.cut.oldest_frame, self.configuration.first_frame)

    async def require_frame(self, frame: int, *, uses_archive: bool = False) -> None:
        """Fail if a cut has removed `frame`, or else the log's first frame if that is later."""
        frame = max(frame, self.configuration.first_frame)
        if frame >= self.oldest_frame:
            return
        if not (uses_archive and self.archive_files and await self.archive_files.find_file(frame)):
            raise TruncatedError(frame, self.oldest_frame)

    def start(self) -> None:
        asyncio.get_running_loop().add_reader(self._server.fileno(), self._step)
        self._step()

    def list_servers(self, *roles: Role) -> list[NodeId]:
        """Unlike `configuration`, this follows the changes since the gateway started."""
        return self._server.configuration.list_nodes(*roles)

    def apply_setting(self, setting: SignedSetting) -> None:
        self._server.apply_setting(setting, time.monotonic())
        self._step()

    def require_holder(self) -> None:
        """Fail unless this gateway knows where the log ends now."""
        if not self.follower.is_serving(time.monotonic()):
            raise UnavailableError(
                "this gateway reaches no serving holder that knows where the log ends"
            )

    async def wait_for_holder(self) -> None:
        """Like `require_holder`, but fail only if another gateway may do better.

        While most holders are reachable but recovering, as at a start, no gateway can serve.
        """
        while not self.follower.is_serving(now := time.monotonic()):
            if now > (self._isolated_since or now) + ISOLATION_TIMEOUT_S:
                self.require_holder()
            await self.changed.wait()

    async def wait_for_frame(self, frame: int) -> None:
        """Return once `frame` is known to be saved. Failure does not mean that it is not."""
        with suppress(TimeoutError):
            async with asyncio.timeout(LAG_TIMEOUT_S):
                while frame >= self.follower.saved_end_frame:
                    await self.changed.wait()
                return
        self.require_holder()
        raise UnavailableError(
            f"frame {frame} has not reached this gateway, whose log ends before frame "
            f"{self.follower.saved_end_frame}"
        )

    async def wait_for_tail(self) -> bool:
        """Return whether the tail has, within a timeout, every frame now known to be saved."""
        end_frame = self.follower.saved_end_frame
        with suppress(TimeoutError):
            async with asyncio.timeout(TAIL_TIMEOUT_S):
                while self.tail.end_frame < end_frame:
                    await self.changed.wait()
        return self.tail.end_frame >= end_frame

    def list_blocked_holders(self, now: float) -> list[int]:
        """Return the holders that send only their links' heartbeats, as they do in a slow write."""
        return [
            peer.number
            for peer, link in self._server.peers.items()
            if peer.role is Role.HOLDER
            and now - link.received_at < STATUS_TIMEOUT_S
            and not self.follower.holders[peer.number].is_reachable(now)
        ]

    async def read_segment(self, frame: int) -> Segment:
        """Return consecutive saved records, one of which holds `frame`."""
        if frame in self.tail:
            entries = self.tail.get_entries(frame, SEGMENT_RECORD_COUNT)
            return Segment(0, entries[0].previous_hash, [entry.data for entry in entries])
        request_id = self.follower.request_read(frame, time.monotonic())
        try:
            result = await self._wait_for_result(request_id)
        finally:
            self.follower.cancel_read(request_id)
            self._futures.pop(request_id, None)
        assert isinstance(result, Segment)
        return result

    async def sign_redaction(self, previous_hash: bytes, record: bytes) -> list[RedactionSignature]:
        request_id = self.follower.request_redaction(previous_hash, record, time.monotonic())
        result = await self._wait_for_result(request_id)
        assert isinstance(result, list)
        return result

    async def find_change(self, client: ChangeRequest) -> tuple[bool, int]:
        """Return whether the log has the change, and its frame or else the end of the search."""
        if client.removed_frame is not None:
            return True, client.removed_frame
        self.require_holder()
        frame = max(client.from_frame, self.configuration.first_frame)
        while frame < self.follower.saved_end_frame:
            if client.is_abandoned():
                raise UnavailableError(ABANDONED_REASON)
            try:
                segment = await self.read_segment(frame)
            except TruncatedError:  # The next attempt searches the index instead.
                raise UnavailableError("the log was cut during the search for the change") from None
            for record in map(decode_record, segment.records):
                if has_change(record, client.id):
                    return True, record.frame
                frame = record.end_frame
        return False, self.follower.saved_end_frame

    async def is_saved(self, client: ChangeRequest) -> bool:
        """A retry of a saved change succeeds, even where a first attempt would be refused."""
        return bool(client.id) and (await self.find_change(client))[0]

    async def save_change(
        self,
        attachment: bytes,
        client: ChangeRequest | None = None,
        action: RosterAction | None = None,
        ids: tuple[int, ...] = (),
        **fields: Any,
    ) -> int:
        """Save an administrative change in the log, and return the frame that carries it."""
        if client is not None and client.id:
            is_saved, frame = await self.find_change(client)
            if is_saved:
                return frame
            client = client._replace(from_frame=frame)
        if client is not None:
            client.note_submission()
        request_id = self.follower.request_change(
            attachment, action, ids, time.monotonic(), client, **fields
        )
        result = await self._wait_for_result(request_id)
        assert isinstance(result, ChangeResult)
        if result.frame is None:
            raise RefusedChangeError(result)
        with suppress(UnavailableError):
            await self.wait_for_frame(result.frame)  # The client's next read must see its change.
        return result.frame

    async def _wait_for_result(self, request_id: int) -> Result:
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self._futures[request_id] = future
        self._step()
        result = await future
        if isinstance(result, UnavailableError):
            raise result
        return result

    def _get_transfer_time(self, peer: NodeId) -> float:
        link = self._server.peers[peer]
        return link.received_at if link.reader.buffer else -math.inf

    def _step(self) -> None:
        previous_end_frame = self.tail.end_frame
        was_current = previous_end_frame == self.follower.saved_end_frame and self.tail.entries
        deadline = self._server.step()
        now = time.monotonic()
        for request_id, result in self.follower.results:
            future = self._futures.pop(request_id)
            if not future.cancelled():
                future.set_result(result)
        self.follower.results.clear()
        is_isolated = self.follower.is_isolated(now)
        self._isolated_since = (self._isolated_since or now) if is_isolated else None
        has_grown = self.tail.end_frame > previous_end_frame
        if has_grown and was_current and previous_end_frame in self.tail:
            self._record_latencies(previous_end_frame)
        if has_grown or now - self._notified_at >= 0.1:
            self._notified_at = now
            self.handle_change()
            self.changed.notify()
        if self._timer is not None:
            self._timer.cancel()
        # uvloop rounds delays to milliseconds; a delay rounded to zero would spin.
        delay_s = min(max(deadline - now, 0.001), 0.1)
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._step)

    def _record_latencies(self, from_frame: int) -> None:
        band, unix_time = self.configuration.band, time.time()
        for entry in self.tail.get_entries(from_frame, LATENCY_SAMPLE_COUNT):
            self.latencies_ms.append(1000 * (unix_time - band.get_start_time(entry.frame + 1)))
