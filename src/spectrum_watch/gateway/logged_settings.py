"""Puts the log's signed settings in force again, if every node has lost its own file of them."""

import asyncio
import logging

from spectrum_watch.errors import InputError
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.changes import read_signed_settings
from spectrum_watch.gateway.index import Index
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.pool import WorkerPool
from spectrum_watch.protocol.settings import RECIPIENTS

RETRY_DELAY_S = 0.2

logger = logging.getLogger(__name__)


async def restore_settings(log: MapLog, index: Index, pool: WorkerPool) -> None:
    """Wait until the index is current, and apply those that are newer than the gateway's."""
    while True:
        try:
            await log.wait_for_holder()
            end_frame = log.follower.saved_end_frame
            settings = await index.query(pool, end_frame, read_signed_settings, end_frame)
            break
        except (UnavailableError, OSError):
            await asyncio.sleep(RETRY_DELAY_S)
    for setting in (settings[name] for name in RECIPIENTS if name in settings):
        try:
            log.apply_setting(setting)
        except InputError as error:
            logger.warning("ignored a setting of the log: %s", error)
