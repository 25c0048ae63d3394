"""Delivers each new incident to the webhook at least once, in log order.

The last delivered incident is saved in the map log, so a gateway needs no state of its own. Gateway
`n` delivers only what has stayed undelivered for `n` times `FAILOVER_DELAY_S`.
"""

import asyncio
import logging
import time

import httpx
import msgspec

from spectrum_watch.api import Incident
from spectrum_watch.configuration import Cluster, Endpoint, Role
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.blocks import Key, format_key
from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.history.incidents import list_undelivered
from spectrum_watch.gateway.index import Index
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.pool import WorkerPool

POLL_INTERVAL_S = 0.5
MAX_RETRY_DELAY_S = 30.0
REQUEST_TIMEOUT_S = 5.0
SAVE_INTERVAL_S = 2.0
FAILOVER_DELAY_S = 10.0
"""Exceeds `SAVE_INTERVAL_S + REQUEST_TIMEOUT_S`, so a gateway that is delivering is not joined."""
BATCH_SIZE = 200

logger = logging.getLogger(__name__)
logging.getLogger("httpx").setLevel(logging.WARNING)  # It logs URLs, which can hold a secret.


def read_webhook_url(cluster: Cluster) -> httpx.URL | None:
    path = cluster.directory / "tokens" / "webhook"
    try:
        words = path.read_text(encoding="utf-8-sig").split()
        urls = list(map(httpx.URL, words))
    except FileNotFoundError:
        return None
    except (UnicodeDecodeError, httpx.InvalidURL):
        raise InputError(f"{path} does not hold a URL in UTF-8") from None
    for url in urls:
        is_local = url.scheme == "http" and Endpoint(url.host, 80).is_loopback
        if len(urls) > 1 or (url.port or 0) > 65_535 or not (url.scheme == "https" or is_local):
            raise InputError(f"{path} must hold one https:// URL, or an http:// URL on loopback")
    return next(iter(urls), None)


class Webhook:
    def __init__(
        self, cluster: Cluster, gateway_number: int, log: MapLog, index: Index, pool: WorkerPool
    ) -> None:
        self.problem: str | None = None
        self._cluster, self._log, self._index, self._pool = cluster, log, index, pool
        self._gateway_number = gateway_number
        self._saved_key: Key = (0, 0)

    async def deliver_forever(self) -> None:
        delay_s = POLL_INTERVAL_S
        while True:
            await asyncio.sleep(delay_s)
            try:
                await self._deliver_backlog()
                self.problem, delay_s = None, POLL_INTERVAL_S
            except (InputError, UnavailableError, OSError) as error:
                if str(error) != self.problem:
                    logger.warning("cannot deliver incidents: %s", error)
                delay_s = min(2 * delay_s if self.problem else POLL_INTERVAL_S, MAX_RETRY_DELAY_S)
                self.problem = str(error)

    async def _deliver_backlog(self) -> None:
        if not read_webhook_url(self._cluster) or not (batch := await self._list_undelivered()):
            return
        gateways = self._log.list_servers(Role.GATEWAY)
        if rank := sum(node.number < self._gateway_number for node in gateways):
            await asyncio.sleep(rank * FAILOVER_DELAY_S)
            oldest_key, batch = batch[0][0], await self._list_undelivered()
            if batch and batch[0][0] != oldest_key:
                return
        while batch and (url := read_webhook_url(self._cluster)):
            async with await asyncio.to_thread(_create_client, url) as client:
                await self._deliver_batch(client, url, batch)
            self.problem = None
            await asyncio.sleep(POLL_INTERVAL_S)  # Bounds the rate of writes to the log.
            batch = await self._list_undelivered()

    async def _list_undelivered(self) -> list[tuple[Key, Incident]]:
        self._log.require_holder()
        end_frame, key = self._log.follower.saved_end_frame, self._saved_key
        return await self._index.query(self._pool, end_frame, list_undelivered, key, BATCH_SIZE)

    async def _deliver_batch(
        self, client: httpx.AsyncClient, url: httpx.URL, batch: list[tuple[Key, Incident]]
    ) -> None:
        """Deliver a non-empty prefix of `batch`, and save its end in the log."""
        deadline, last_key = time.monotonic() + SAVE_INTERVAL_S, batch[0][0]
        for key, incident in batch:
            if failure := await _post_incident(client, url, incident):
                if key == last_key:
                    raise UnavailableError(f"incident {incident.id} got {failure}")
                break
            last_key = key
            if time.monotonic() >= deadline:
                break
        await self._log.save_change(encode_attachment(delivered_incident_id=format_key(last_key)))
        self._saved_key = last_key


def _create_client(url: httpx.URL) -> httpx.AsyncClient:
    """Only a remote `url` may use a proxy. It is HTTPS, so the proxy sees only its host."""
    transport = httpx.AsyncHTTPTransport() if Endpoint(url.host, 80).is_loopback else None
    try:
        return httpx.AsyncClient(transport=transport)  # A transport overrides the proxy variables.
    except (ImportError, ValueError, httpx.InvalidURL):
        raise InputError(
            "http_proxy, https_proxy and all_proxy must be http:// or https:// URLs, or unset"
        ) from None


async def _post_incident(
    client: httpx.AsyncClient, url: httpx.URL, incident: Incident
) -> str | None:
    """Return the failure, if any. It never includes `url`."""
    headers = {"content-type": "application/json", "idempotency-key": incident.id}
    body = msgspec.json.encode(incident)
    try:
        async with (
            asyncio.timeout(REQUEST_TIMEOUT_S),
            client.stream("POST", url, content=body, headers=headers) as response,
        ):
            return None if response.is_success else f"HTTP status {response.status_code}"
    except (httpx.HTTPError, TimeoutError) as error:
        return type(error).__name__
