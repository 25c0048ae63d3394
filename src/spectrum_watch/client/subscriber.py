"""Reads maps and reports from a cluster's gateways, failing over between them."""

import secrets
import ssl
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import quote, urlsplit
from weakref import WeakSet

import httpx
import msgspec

from spectrum_watch.api import (
    CHANGE_ID_HEADER,
    CHANGE_SUBMITTED_HEADER,
    CLUSTER_ID_HEADER,
    FROM_FRAME_HEADER,
    Alert,
    ClusterStatus,
    DiscardRefusal,
    Fleet,
    FrameTrace,
    MapPage,
    OccupancyMap,
    RosterChange,
    SavedChange,
    SiteChange,
    SiteEntry,
    SiteList,
)
from spectrum_watch.client.errors import (
    AttemptError,
    GatewayUnavailableError,
    RequestRefusedError,
    create_status_error,
)
from spectrum_watch.client.retries import RetrySchedule
from spectrum_watch.client.streams import IDLE_TIMEOUT_S, EventStream, OutageHandler
from spectrum_watch.configuration import Endpoint
from spectrum_watch.errors import InputError, ProtocolError

__all__ = [
    "ChainChangedError",
    "GatewayUnavailableError",
    "RequestRefusedError",
    "Subscriber",
    "UnconfirmedDiscardError",
]

READ_TIMEOUT_S = 5.0
CHANGE_TIMEOUT_S = 60.0
MAX_RETRY_DELAY_S = 2.0
PROBE_TIMEOUT_S = 1.0
UNCERTAIN_NOTE = "; an attempt was not answered or confirmed, so the change may have been saved"

T = TypeVar("T")
Report = TypeVar("Report", ClusterStatus, Fleet)
Parameters = Mapping[str, Any]

_decode_map = msgspec.json.Decoder(OccupancyMap).decode
_decode_alert = msgspec.json.Decoder(Alert).decode


class UnconfirmedDiscardError(InputError):
    """Nothing was discarded. `frame_count` is the `max_frame_count` that confirms the change."""

    def __init__(self, refusal: DiscardRefusal) -> None:
        super().__init__(refusal.detail)
        self.frame_count = refusal.frame_count


class ChainChangedError(OSError):
    """The log no longer holds a map that it served: every holder was restored from a backup."""


class Subscriber:
    """A client of the gateways at `urls`. A request that a gateway refuses raises `InputError`.

    `authority_path` is the cluster's CA certificate, for `https` URLs. With `cluster_id`, a
    gateway of another cluster refuses the reads and changes. `socket_class` becomes the TLS
    context's `sslsocket_class`, and so can check more of a gateway's certificate.
    """

    def __init__(
        self,
        urls: Sequence[str],
        *,
        token: str | None = None,
        authority_path: Path | None = None,
        retry_timeout_s: float = 60.0,
        cluster_id: str | None = None,
        socket_class: type[ssl.SSLSocket] = ssl.SSLSocket,
    ) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise InputError(f"urls must be a list of http:// or https:// URLs, got {urls!r}")
        if token and not (token.isascii() and token.isprintable()):
            raise InputError("token must be one line of printable ASCII")
        for url in map(urlsplit, urls if token else ()):
            if url.scheme == "http" and not Endpoint(url.hostname or "", 80).is_loopback:
                raise InputError(f"{url.geturl()} would get the token unencrypted; use https://")
        self._urls = [url.rstrip("/") for url in urls]
        self._url_index = 0
        self._retry_timeout_s = retry_timeout_s
        self._authority_path = authority_path
        try:
            self._context = context = ssl.create_default_context(cafile=authority_path)
        except OSError as error:
            raise InputError(f"cannot load authority_path {authority_path}: {error}") from None
        context.sslsocket_class = socket_class
        headers = {"authorization": f"Bearer {token.strip()}"} if token else {}
        if cluster_id is not None:
            headers[CLUSTER_ID_HEADER] = quote(cluster_id)
        # Proxy variables are ignored: they would send loopback requests, and the token, elsewhere.
        self._create_client = partial(
            httpx.Client, headers=headers, verify=context, trust_env=False
        )
        self._client = self._create_client()
        self._streams: WeakSet[EventStream] = WeakSet()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._client.close()
        for stream in self._streams:
            stream.close()

    def get_status(self) -> ClusterStatus:
        return self._get_report("/v1/status", ClusterStatus)

    def list_certificate_problems(self) -> list[str]:
        """Return those of the gateways other than the one that answered last. Each is asked once.

        A gateway's status has only its own, and a request skips a gateway that it cannot verify.
        """
        problems, index = [], self._url_index % len(self._urls)
        for url in self._urls[:index] + self._urls[index + 1 :]:
            request = self._client.build_request("GET", f"{url}/v1/status", timeout=PROBE_TIMEOUT_S)
            try:
                response = self._send_request(self._client, url, request, stream=False)
                report = msgspec.json.decode(response.content, type=ClusterStatus)
            except AttemptError as error:
                if error.is_unverified:
                    problems.append(f"a gateway's certificate cannot be verified: {error}")
            except (RequestRefusedError, msgspec.DecodeError):
                continue
            else:
                prefix = f"gateway-{report.gateway}: its certificate"
                problems += [item for item in report.problems if item.startswith(prefix)]
        return problems

    def get_fleet(self) -> Fleet:
        return self._get_report("/v1/fleet", Fleet)

    def get_trace(self, frame: int) -> FrameTrace:
        """Return a recent frame's stages. `RequestRefusedError` says why it has no trace."""
        return self.get_object(f"/v1/traces/{frame}", FrameTrace)

    def get_sites(self, frame: int | None = None) -> SiteList:
        """Return the receivers' sites in `frame`, or in the last saved frame."""
        return self.get_object("/v1/sites", SiteList, {"frame": frame})

    def change_sites(self, entries: Iterable[SiteEntry], reason: str = "") -> SavedChange:
        """Save the fields that `entries` set, once, and return when the log has them."""
        return self._save_change("/v1/sites", SiteChange(list(entries), reason))

    def change_roster(self, change: RosterChange) -> SavedChange:
        """Save `change` once. A `discard` may raise `UnconfirmedDiscardError`."""
        try:
            return self._save_change("/v1/roster", change)
        except RequestRefusedError as error:
            with suppress(msgspec.DecodeError):
                refusal = msgspec.json.decode(error.body, type=DiscardRefusal)
                raise UnconfirmedDiscardError(refusal) from None
            raise

    def _save_change(self, path: str, change: RosterChange | SiteChange) -> SavedChange:
        content = msgspec.json.encode(change)
        response = self.open_response(
            "POST", path, content=content, timeout_s=CHANGE_TIMEOUT_S, stream=False
        )
        return msgspec.json.decode(response.content, type=SavedChange)

    def _get_report(self, path: str, report_type: type[Report]) -> Report:
        """Return the report of a gateway whose log is current, or of any if there is none."""
        for report in self.iterate_answers(path, report_type):
            if report.serving:
                break
        return report

    def iterate_answers(self, path: str, object_type: type[T]) -> Iterator[T]:
        """Yield the object at `path` of each gateway that answers, which is at least one.

        The next request goes first to the gateway whose answer was yielded last.
        """
        yield self.get_object(path, object_type)
        with suppress(InputError, GatewayUnavailableError):
            for _ in self.rotate_gateways():
                yield self.get_object(path, object_type)

    def rotate_gateways(self) -> Iterator[None]:
        """At each step prefer the next gateway, until every other one has been tried."""
        last_index = self._url_index + len(self._urls) - 1
        while self._url_index < last_index:
            self._url_index += 1
            yield

    def get_end_frame(self) -> int:
        """Return the first frame that is not saved yet."""
        response = self.open_response("GET", "/readyz", stream=False)
        if FROM_FRAME_HEADER not in response.headers:
            raise _create_version_error(response, f"no header {FROM_FRAME_HEADER}")
        return int(response.headers[FROM_FRAME_HEADER])

    def get_maps(self, from_frame: int, to_frame: int) -> list[OccupancyMap]:
        """Return the maps of `[from_frame, to_frame)`, waiting for those not yet saved."""
        return list(self.iterate_maps(from_frame, to_frame))

    def iterate_maps(self, from_frame: int, to_frame: int) -> Iterator[OccupancyMap]:
        """Yield the same maps as `get_maps`, holding one page in memory."""
        last_map: OccupancyMap | None = None
        while from_frame < to_frame:
            start_frame = last_map.frame if last_map else from_frame
            parameters = {"from_frame": start_frame, "to_frame": to_frame}
            page = self.get_object("/v1/maps", MapPage, parameters)
            yield from _check_chain(page.maps, last_map)
            last_map = page.maps[-1] if page.maps else None
            if page.next_frame == from_frame:  # Without the repeated map, a gateway waits or fails.
                self.get_object("/v1/maps", MapPage, {"from_frame": from_frame, "limit": 1})
            from_frame = page.next_frame

    def stream_maps(
        self,
        from_frame: int | None = None,
        *,
        after: OccupancyMap | None = None,
        report_outage: OutageHandler | None = None,
    ) -> Iterator[OccupancyMap]:
        """Yield each map once and in order: after `after`, else from `from_frame`, else from now.

        Raises `ChainChangedError` instead of continuing on another hash chain. To detect that,
        every new connection starts by repeating the last map. With `report_outage`, a
        `GatewayUnavailableError` is passed to it, and the stream continues from its position.
        """
        from_frame, last_id = (
            self._resolve_start(from_frame, after),
            str(after.frame) if after else None,
        )
        events = self._stream_events(
            "/v1/maps/stream", from_frame, last_id, report_outage, repeats_last=True
        )
        return _check_chain(map(_decode_map, events), after)

    def stream_alerts(
        self,
        from_frame: int | None = None,
        *,
        after_id: str | None = None,
        report_outage: OutageHandler | None = None,
    ) -> Iterator[Alert]:
        """Yield each alert once: after `after_id`, else from `from_frame`, else from now."""
        from_frame = self._resolve_start(from_frame, after_id)
        events = self._stream_events("/v1/alerts/stream", from_frame, after_id, report_outage)
        return map(_decode_alert, events)

    def _resolve_start(self, from_frame: int | None, after: object) -> int | None:
        """Fix "now" at the call, since a stream connects only at its first iteration."""
        return self.get_end_frame() if from_frame is None and not after else from_frame

    def _stream_events(
        self,
        path: str,
        from_frame: int | None,
        last_id: str | None,
        report_outage: OutageHandler | None,
        *,
        repeats_last: bool = False,
    ) -> Iterator[bytes]:
        @contextmanager
        def connect(url: str, event_id: str | None) -> Iterator[httpx.Response]:
            if self._client.is_closed:
                raise RuntimeError("the Subscriber is closed")
            headers = {}
            if event_id:
                headers["last-event-id"] = str(int(event_id) - 1) if repeats_last else event_id
            query = {} if from_frame is None else {"from_frame": from_frame}
            with self._create_client(timeout=IDLE_TIMEOUT_S) as client:
                request = client.build_request("GET", url + path, params=query, headers=headers)
                with closing(self._send_request(client, url, request, stream=True)) as response:
                    if FROM_FRAME_HEADER not in response.headers:
                        raise _create_version_error(response, f"no header {FROM_FRAME_HEADER}")
                    self._url_index = self._urls.index(url)
                    yield response

        index = self._url_index % len(self._urls)
        urls = self._urls[index:] + self._urls[:index]
        stream = EventStream(urls, connect, last_id, self._retry_timeout_s, report_outage)
        self._streams.add(stream)
        return stream.iterate_data(repeats_last=repeats_last)

    def get_object(
        self,
        path: str,
        object_type: type[T],
        parameters: Parameters | None = None,
        *,
        timeout_s: float = READ_TIMEOUT_S,
    ) -> T:
        """Return the JSON object at `path`. Parameters that are None are omitted."""
        response = self.open_response("GET", path, parameters, timeout_s=timeout_s, stream=False)
        try:
            return msgspec.json.decode(response.content, type=object_type)
        except msgspec.DecodeError as error:
            raise _create_version_error(response, error) from None

    def open_response(
        self,
        method: str,
        path: str,
        parameters: Parameters | None = None,
        *,
        content: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        timeout_s: float = READ_TIMEOUT_S,
        stream: bool = True,
    ) -> httpx.Response:
        """Return the first successful response of any gateway. The caller closes it.

        A change has one id at every gateway, so it is saved at most once. Once an attempt's outcome
        is unknown, one gateway's refusal does not show that the change is unsaved.
        """
        is_change, is_uncertain = method in ("POST", "PUT"), False
        if is_change and CHANGE_ID_HEADER not in httpx.Headers(headers):
            change_id = f"{self.get_end_frame()}-{secrets.token_hex(16)}"
            headers = {CHANGE_ID_HEADER: change_id, **(headers or {})}
        query = {name: value for name, value in (parameters or {}).items() if value is not None}
        now = time.monotonic()
        deadline = now + self._retry_timeout_s
        retries = RetrySchedule(self._urls, deadline, MAX_RETRY_DELAY_S, now + timeout_s)
        while True:
            url = self._urls[self._url_index % len(self._urls)]
            retry_time = min(retries.get_retry_time(url), retries.get_deadline())
            if (delay_s := retry_time - time.monotonic()) > 0:
                time.sleep(delay_s)
            request = self._client.build_request(
                method,
                url + path,
                params=query,
                content=content,
                headers=headers,
                timeout=timeout_s,
            )
            started_at = time.monotonic()
            try:
                return self._send_request(self._client, url, request, stream=stream)
            except RequestRefusedError as error:
                if not is_uncertain or error.status == httpx.codes.CONFLICT:  # A coordinator's.
                    raise
                retries.add_failure(url, error, started_at)
            except AttemptError as error:
                is_uncertain |= is_change and error.may_have_saved
                retries.add_failure(url, error, started_at)
            self._url_index += 1
            retries.raise_if_final(time.monotonic(), UNCERTAIN_NOTE if is_uncertain else "")

    def _send_request(
        self, client: httpx.Client, url: str, request: httpx.Request, *, stream: bool
    ) -> httpx.Response:
        """A rotation adds an authority to `authority_path` while clients run."""
        try:
            return _send_attempt(client, url, request, stream=stream)
        except AttemptError as error:
            if self._authority_path is None or not error.is_unverified:
                raise
        with suppress(OSError):
            self._context.load_verify_locations(self._authority_path)
        return _send_attempt(client, url, request, stream=stream)


def _send_attempt(
    client: httpx.Client, url: str, request: httpx.Request, *, stream: bool
) -> httpx.Response:
    try:
        response = client.send(request, stream=stream)
        if response.is_success:
            return response
        with closing(response):
            failure = create_status_error(url, response.status_code, response.read())
        may_have_saved = response.headers.get(CHANGE_SUBMITTED_HEADER) != "false"
    except httpx.TransportError as error:
        failure = AttemptError(f"{url}: {error}")
        may_have_saved = not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
    if isinstance(failure, AttemptError):
        failure.may_have_saved = may_have_saved
    raise failure


def _check_chain(
    maps: Iterable[OccupancyMap], last_map: OccupancyMap | None
) -> Iterator[OccupancyMap]:
    """Yield the maps that follow `last_map`, and compare each repeated one with its first copy."""
    for item in maps:
        if last_map is None or item.frame == last_map.frame + 1:
            last_map = item
            yield item
        elif item.frame != last_map.frame:
            raise ProtocolError(f"got frame {item.frame}, expected {last_map.frame + 1}")
        elif item.hash != last_map.hash:
            raise ChainChangedError(
                f"frame {item.frame} had hash {last_map.hash} and now has {item.hash}: the log "
                "was restored from a backup, or the gateways belong to different clusters"
            )


def _create_version_error(response: httpx.Response, cause: object) -> InputError:
    return InputError(
        f"{response.url} is not a gateway of this client's version or a later one: {cause}"
    )
