"""Reads maps and reports from a cluster's gateways, failing over between them."""

import ssl
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any, Self, TypeVar

import httpx
import msgspec

from spectrum_watch.api import (
    FROM_FRAME_HEADER,
    ClusterStatus,
    ErrorBody,
    Fleet,
    MapPage,
    OccupancyMap,
)
from spectrum_watch.errors import InputError

MIN_STALL_TIMEOUT_S = 0.5
"""A stream without data for this long moves to the next gateway. Doubles until a map arrives."""
MAX_STALL_TIMEOUT_S = 4.0
READ_TIMEOUT_S = 5.0
RETRY_DELAY_S = 0.1

T = TypeVar("T")
Parameters = Mapping[str, Any]

_decode_map = msgspec.json.Decoder(OccupancyMap).decode


class GatewayUnavailableError(ConnectionError):
    """No gateway served the request within `retry_timeout_s`."""


class Subscriber:
    """A client of the gateways at `urls`. A request that a gateway refuses raises `InputError`.

    `authority_path` is the cluster's CA certificate, for `https` URLs.
    """

    def __init__(
        self,
        urls: Sequence[str],
        *,
        token: str | None = None,
        authority_path: Path | None = None,
        retry_timeout_s: float = 60.0,
    ) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise InputError(f"urls must be a list of http:// or https:// URLs, got {urls!r}")
        if token and not (token.isascii() and token.isprintable()):
            raise InputError("token must be one line of printable ASCII")
        self._urls = [url.rstrip("/") for url in urls]
        self._url_index = 0
        self._retry_timeout_s = retry_timeout_s
        try:
            context = ssl.create_default_context(cafile=authority_path)
        except OSError as error:
            raise InputError(f"cannot load authority_path {authority_path}: {error}") from None
        headers = {"authorization": f"Bearer {token.strip()}"} if token else {}
        # Proxy variables are ignored: they would send loopback requests, and the token, elsewhere.
        self._client = httpx.Client(headers=headers, verify=context, trust_env=False)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._client.close()

    def get_status(self) -> ClusterStatus:
        return self.get_object("/v1/status", ClusterStatus)

    def get_fleet(self) -> Fleet:
        return self.get_object("/v1/fleet", Fleet)

    def get_maps(self, from_frame: int, to_frame: int) -> list[OccupancyMap]:
        """Return the maps of `[from_frame, to_frame)`, waiting for those not yet saved."""
        return list(self.iterate_maps(from_frame, to_frame))

    def iterate_maps(self, from_frame: int, to_frame: int) -> Iterator[OccupancyMap]:
        """Yield the same maps as `get_maps`, holding one page in memory."""
        while from_frame < to_frame:
            parameters = {"from_frame": from_frame, "to_frame": to_frame}
            page = self.get_object("/v1/maps", MapPage, parameters)
            yield from page.maps
            from_frame = page.next_frame

    def stream_maps(self, from_frame: int | None = None) -> Iterator[OccupancyMap]:
        """Yield every map from `from_frame` (default: the next one saved), once and in order."""
        timeout_s = MIN_STALL_TIMEOUT_S
        while True:
            parameters = {"from_frame": from_frame}
            response = self.open_response("GET", "/v1/maps/stream", parameters, timeout_s=timeout_s)
            from_frame = int(response.headers[FROM_FRAME_HEADER])
            timeout_s = min(2 * timeout_s, MAX_STALL_TIMEOUT_S)
            with closing(response):
                for data in _iterate_events(response):
                    occupancy_map = _decode_map(data)
                    if occupancy_map.frame != from_frame:
                        raise GatewayUnavailableError(
                            f"{response.url} sent frame {occupancy_map.frame}, "
                            f"expected {from_frame}"
                        )
                    from_frame, timeout_s = from_frame + 1, MIN_STALL_TIMEOUT_S
                    yield occupancy_map
            self._url_index += 1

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
        return msgspec.json.decode(response.content, type=object_type)

    def open_response(
        self,
        method: str,
        path: str,
        parameters: Parameters | None = None,
        *,
        content: bytes | None = None,
        timeout_s: float = READ_TIMEOUT_S,
        stream: bool = True,
    ) -> httpx.Response:
        """Return the first successful response of any gateway. The caller closes it."""
        query = {name: value for name, value in (parameters or {}).items() if value is not None}
        deadline = time.monotonic() + self._retry_timeout_s
        while True:
            failures = []
            for _ in self._urls:
                url = self._urls[self._url_index % len(self._urls)]
                request = self._client.build_request(
                    method, url + path, params=query, content=content, timeout=timeout_s
                )
                try:
                    response = self._client.send(request, stream=stream)
                    if response.is_success:
                        return response
                    failure = f"{url}: {_read_error(response)}"
                    if not response.is_server_error:
                        raise InputError(failure)
                except httpx.TransportError as error:
                    failure = f"{url}: {error}"
                    if "CERTIFICATE_VERIFY_FAILED" in failure:
                        raise InputError(f"{failure}; check authority_path") from None
                failures.append(failure)
                self._url_index += 1
            if time.monotonic() >= deadline:
                raise GatewayUnavailableError("no gateway is available: " + "; ".join(failures))
            timeout_s = max(timeout_s, MAX_STALL_TIMEOUT_S)
            time.sleep(RETRY_DELAY_S)


def _read_error(response: httpx.Response) -> str:
    with closing(response):
        try:
            return msgspec.json.decode(response.read(), type=ErrorBody).detail
        except msgspec.DecodeError:
            return f"HTTP status {response.status_code}"


def _iterate_events(response: httpx.Response) -> Iterator[bytes]:
    """Yield the data of each server-sent event until the connection ends, fails or stalls."""
    partial_line = b""
    try:
        for chunk in response.iter_bytes():
            *lines, partial_line = (partial_line + chunk).split(b"\n")
            for line in lines:
                if line.startswith(b"data: "):
                    yield line[6:]
    except httpx.TransportError:
        return
