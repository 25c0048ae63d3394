"""Puts the log's signed settings in force again, if every node has lost its own file of them."""

import asyncio
import logging
import time

from spectrum_watch.configuration import Cluster
from spectrum_watch.errors import InputError
from spectrum_watch.gateway.errors import UnavailableError
from spectrum_watch.gateway.history.changes import iterate_signed_settings
from spectrum_watch.gateway.index import Index
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.pool import WorkerPool
from spectrum_watch.gateway.worker import LogReader
from spectrum_watch.protocol.setting_set import SettingSet
from spectrum_watch.protocol.settings import RECIPIENTS, SignedSetting, Trust
from spectrum_watch.transport.settings import is_authentic

RETRY_DELAY_S = 0.2

logger = logging.getLogger(__name__)


async def restore_settings(cluster: Cluster, log: MapLog, index: Index, pool: WorkerPool) -> None:
    """Wait until the index is current, and apply the versions that the gateway lacks."""
    while True:
        try:
            await log.wait_for_holder()
            end_frame = log.follower.saved_end_frame
            settings = await index.query(pool, end_frame, merge_logged_settings, end_frame, cluster)
            break
        except (UnavailableError, OSError):
            await asyncio.sleep(RETRY_DELAY_S)
    for setting in settings:
        try:
            log.apply_setting(setting)
        except InputError as error:
            logger.warning("ignored a setting of the log: %s", error)


def merge_logged_settings(
    reader: LogReader, end_frame: int, cluster: Cluster
) -> list[SignedSetting]:
    """The last version may lack a revocation: in a full table, or if 1.0.0 saved two at once."""
    settings = SettingSet()
    for setting in iterate_signed_settings(reader, end_frame):
        if setting.name in RECIPIENTS and is_authentic(cluster, setting, Trust()):
            settings.add_setting(setting, time.time())
    return list(settings)
