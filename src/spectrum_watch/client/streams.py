"""Reads one stream of server-sent events from whichever gateway delivers first.

Silence does not tell whether the gateway or the cluster has stalled. So a silent connection stays
open, and a further one is opened beside it. See journal/decisions/gateway/overload-and-failover.md.
"""

import math
import re
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, suppress
from functools import partial
from queue import Empty, SimpleQueue

import httpx

from spectrum_watch.client.errors import (
    AttemptError,
    GatewayUnavailableError,
    RequestRefusedError,
    create_status_error,
)
from spectrum_watch.client.retries import MIN_RETRY_DELAY_S, RetrySchedule

STALL_TIMEOUT_S = 0.2
"""A stream without data for this long also connects to the next gateway."""
IDLE_TIMEOUT_S = 4.0
"""Ends a connection without data, and all but one after this long without a stall."""
MAX_RETRY_DELAY_S = 0.5

Event = tuple[str, bytes]
"""An id and its data, which is empty if the event only states the stream's position."""
_FAILURE = re.compile(rb": (410|503) (\{.*\})")
"""The comment with which a gateway ends a stream whose next event it cannot read."""
OutageHandler = Callable[[GatewayUnavailableError], object]
OpenResponse = AbstractContextManager[httpx.Response]


class _Connection:
    """A thread that puts each chunk's events in `queue`, and None at its end.

    Only that thread uses the socket: a descriptor that another closed could be reused under it.
    """

    def __init__(self, index: int, connect: Callable[[], OpenResponse], queue: "_Queue") -> None:
        self.index = index
        self.is_established = False
        self.error: Exception | None = None
        self._queue, self._is_closed, self._credits = queue, False, threading.Semaphore(0)
        threading.Thread(target=self._read_events, args=[connect], daemon=True).start()

    def request_chunk(self) -> None:
        self._credits.release()

    def close(self) -> None:
        self._is_closed = True
        self._credits.release()

    def _read_events(self, connect: Callable[[], OpenResponse]) -> None:
        try:
            with connect() as response, suppress(httpx.TransportError):
                for events in _parse_events(response):
                    self._queue.put((self, events))
                    self._credits.acquire()
                    if self._is_closed:
                        break
        except Exception as error:
            self.error = error
        finally:
            self._queue.put((self, None))


_Queue = SimpleQueue[tuple[_Connection, list[Event] | None]]


class EventStream:
    """`connect` takes a URL and the id to resume after, and can raise `AttemptError`.

    With `report_outage`, the stream passes each `GatewayUnavailableError` to it, and continues.
    """

    def __init__(
        self,
        urls: Sequence[str],
        connect: Callable[[str, str | None], OpenResponse],
        last_id: str | None,
        retry_timeout_s: float,
        report_outage: OutageHandler | None = None,
    ) -> None:
        self._urls = [*urls, *urls] if len(urls) == 1 else urls  # One URL can be a load balancer's.
        self._connect, self._last_id, self._retry_timeout_s = connect, last_id, retry_timeout_s
        self._report_outage = report_outage
        self._queue: _Queue = SimpleQueue()
        self._connections: dict[int, _Connection] = {}
        self._opened_at = [-math.inf] * len(self._urls)
        self._stalled_at = -math.inf
        self._retries: RetrySchedule | None = None
        """Of the failures since the last new event, or the last connection that ended normally."""

    def close(self) -> None:
        for connection in list(self._connections.values()):
            connection.close()

    def iterate_data(self, *, repeats_last: bool) -> Iterator[bytes]:
        """Yield the events' data in order. With `repeats_last`, also copies of the latest one."""
        last_key: tuple[int, ...] = ()
        try:
            while True:
                connection, events = self._receive_events()
                for event_id, data in events:
                    key = tuple(map(int, event_id.split("-")))
                    if is_new := key > last_key:
                        last_key, self._last_id, self._retries = key, event_id, None
                        self._close_others_if_steady(connection)
                    if data and (is_new or (repeats_last and key == last_key)):
                        yield data
        finally:
            self.close()

    def _close_others_if_steady(self, connection: _Connection) -> None:
        if len(self._connections) > 1 and time.monotonic() - self._stalled_at > IDLE_TIMEOUT_S:
            del self._connections[connection.index]
            self.close()
            self._connections = {connection.index: connection}

    def _receive_events(self) -> tuple[_Connection, list[Event]]:
        started_at = time.monotonic()
        stall_time = started_at + STALL_TIMEOUT_S
        while True:
            open_time, index = self._plan_connection(stall_time)
            timeout_s = min(max(open_time - time.monotonic(), 0), IDLE_TIMEOUT_S)
            try:
                connection, events = self._queue.get(timeout=timeout_s)
            except Empty:
                if (now := time.monotonic()) >= open_time:
                    connect = partial(self._connect, self._urls[index], self._last_id)
                    self._connections[index] = _Connection(index, connect, self._queue)
                    self._opened_at[index], stall_time = now, now + STALL_TIMEOUT_S
                continue
            if self._connections.get(connection.index) is not connection:
                continue
            if (now := time.monotonic()) - started_at > STALL_TIMEOUT_S:
                self._stalled_at = now
            if events is not None:
                connection.is_established = True
                connection.request_chunk()
                return connection, events
            del self._connections[connection.index]
            stall_time = now
            if connection.error is None:
                self._retries = None
            else:
                self._handle_error(connection.index, connection.error)

    def _get_retries(self) -> RetrySchedule:
        if self._retries is None:
            deadline = time.monotonic() + self._retry_timeout_s
            self._retries = RetrySchedule(self._urls, deadline, MAX_RETRY_DELAY_S)
        return self._retries

    def _plan_connection(self, stall_time: float) -> tuple[float, int]:
        """Return when to open the next connection, and the index of its URL."""
        retries = self._get_retries()
        candidates = (
            (max(retries.get_retry_time(url), self._opened_at[index] + MIN_RETRY_DELAY_S), index)
            for index, url in enumerate(self._urls)
            if index not in self._connections
        )
        open_time, index = min(candidates, default=(math.inf, 0))
        return max(open_time, stall_time) if self._connections else open_time, index

    def _handle_error(self, index: int, error: Exception) -> None:
        """No gateway's answer ends the stream while another serves it."""
        is_served = any(item.is_established for item in self._connections.values())
        if is_served and isinstance(error, RequestRefusedError):
            error = AttemptError(str(error))
        if not isinstance(error, AttemptError):
            raise error
        retries = self._get_retries()
        retries.add_failure(self._urls[index], error, self._opened_at[index])
        try:
            if not is_served:
                retries.raise_if_final(time.monotonic())
        except GatewayUnavailableError as outage:
            if self._report_outage is None:
                raise
            self._report_outage(outage)
            self._retries = None


def _parse_events(response: httpx.Response) -> Iterator[list[Event]]:
    """Yield no events for the response's head, and then those that each chunk completes."""
    yield []
    partial_event = b""
    for chunk in response.iter_bytes():
        *events, partial_event = (partial_event + chunk).split(b"\n\n")
        fields = (event.partition(b"\ndata: ") for event in events)
        yield [(line[4:].decode(), data) for line, _, data in fields if line.startswith(b"id: ")]
        if failure := _FAILURE.fullmatch(events[-1]) if events else None:
            url = f"{response.url.scheme}://{response.url.netloc.decode()}"
            raise create_status_error(url, int(failure[1]), failure[2])
