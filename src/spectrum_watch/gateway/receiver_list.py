"""The receivers that `cluster.toml` lists now. `provision` extends the file under a gateway."""

import asyncio
import logging
from pathlib import Path

import msgspec

from spectrum_watch.configuration import Cluster, ReceiverSite
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.pool import WorkerPool
from spectrum_watch.gateway.tasks import start_detached
from spectrum_watch.gateway.worker import LogReader

logger = logging.getLogger(__name__)


class ReceiverList:
    """A worker of `pool` parses a changed file, which takes 0.5 s with 10,000 receivers."""

    def __init__(self, cluster: Cluster, pool: WorkerPool) -> None:
        self.receivers = cluster.configuration.receivers
        """As of the latest load."""
        self._directory, self._pool = cluster.directory, pool
        self._modified_at_ns = 0
        self._reload: asyncio.Future[None] | None = None

    def load_initial_receivers(self) -> None:
        """Parse the file in this process. Call it before any stream is served."""
        try:
            self._modified_at_ns = self._read_modification_time()
            self.receivers = Cluster.load(self._directory).configuration.receivers
        except (OSError, InputError) as error:
            _log_failure(error)

    async def load_receivers(self) -> tuple[ReceiverSite, ...]:
        """Return those of the file as of this call, or the previous ones if it is unreadable."""
        try:
            if self._reload is not None:  # It may have read an earlier version.
                await asyncio.shield(self._reload)
            if (modified_at_ns := self._read_modification_time()) != self._modified_at_ns:
                self._reload = self._reload or start_detached(self._parse_file(modified_at_ns))
                await asyncio.shield(self._reload)
        except OSError as error:
            _log_failure(error)
        return self.receivers

    def _read_modification_time(self) -> int:
        return (self._directory / "cluster.toml").stat().st_mtime_ns

    async def _parse_file(self, modified_at_ns: int) -> None:
        try:
            data = await self._pool.call(encode_receivers, self._directory)
            self.receivers = msgspec.msgpack.decode(data, type=tuple[ReceiverSite, ...])
            self._modified_at_ns = modified_at_ns
        except InputError as error:
            self._modified_at_ns = modified_at_ns
            _log_failure(error)
        except (OSError, UnavailableError) as error:  # The worker failed; the next call retries.
            _log_failure(error)
        finally:
            self._reload = None


def encode_receivers(reader: LogReader, directory: Path) -> bytes:
    """Return MessagePack, which the gateway decodes much faster than a pickle."""
    return msgspec.msgpack.encode(Cluster.load(directory).configuration.receivers)


def _log_failure(error: Exception) -> None:
    logger.warning("keeping the previous receiver list: %s", error)
