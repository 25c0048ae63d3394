"""The state that a gateway's request handlers share."""

import asyncio
from dataclasses import replace

from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.gateway import exports
from spectrum_watch.gateway.archive_catalog import ArchiveCatalog
from spectrum_watch.gateway.credentials import TokenRegistry
from spectrum_watch.gateway.history import alerts, archived
from spectrum_watch.gateway.history.imported import Migration
from spectrum_watch.gateway.index import Index
from spectrum_watch.gateway.index_feed import IndexFeed
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.logged_settings import restore_settings
from spectrum_watch.gateway.pool import WorkerContext, WorkerPool
from spectrum_watch.gateway.receiver_list import ReceiverList
from spectrum_watch.gateway.retention import RetentionKeeper
from spectrum_watch.gateway.revocation import TokenWatcher
from spectrum_watch.gateway.setting_freshness import SettingFreshness
from spectrum_watch.gateway.sites import SiteRegistry
from spectrum_watch.gateway.stream import MapFeed
from spectrum_watch.gateway.tasks import start_detached
from spectrum_watch.gateway.webhook import Webhook

MAX_QUEUE_DELAY_S = 1.0
"""Leaves a job most of the Python client's timeout."""


class Gateway:
    def __init__(self, cluster: Cluster, node: NodeId, migration: Migration | None = None) -> None:
        self.cluster = cluster
        self.node = node
        self.log = MapLog(cluster, node)
        self.subscriber_count = 0
        context = WorkerContext(
            self.log, cluster.get_data_directory(node), lambda: self.receiver_list.load_receivers()
        )
        self.index = Index(context, migration)
        self.retention = RetentionKeeper(context, self.index, migration)
        archive = self.log.archive
        self._catalog = ArchiveCatalog(archive, context, self.index) if archive else None
        self.log.archive_files = self._catalog
        context = replace(context, reads_archive=True)
        # Separate pools, so that an export cannot block a report, nor a report a stream or scrape.
        self.stream_pool = WorkerPool(context, size=3, max_delay_s=MAX_QUEUE_DELAY_S)
        self.report_pool = WorkerPool(context, size=4, max_delay_s=MAX_QUEUE_DELAY_S)
        self.metrics_pool = WorkerPool(context, size=1)
        self.export_pool = WorkerPool(context, size=exports.WORKER_COUNT)
        self.exporter = exports.Exporter(self.export_pool)
        self.maps = MapFeed(self.log, self.stream_pool)
        self.alerts = IndexFeed(
            self.index, self.stream_pool, alerts.read_alert_events, self.index.recent_alerts
        )
        self.recovered_maps = IndexFeed(self.index, self.stream_pool, archived.read_events)
        self.webhook = Webhook(cluster, node.number, self.log, self.index, self.stream_pool)
        self.receiver_list: ReceiverList = ReceiverList(cluster, self.metrics_pool)
        self.sites = SiteRegistry(self.log, self.index, self.receiver_list)
        self.tokens = TokenRegistry(cluster, self.log.settings)
        self.setting_freshness = SettingFreshness(self.log)
        self.token_watcher = TokenWatcher(self.tokens, self.setting_freshness)

    def start(self) -> None:
        self.receiver_list.load_initial_receivers()
        self.log.start()
        self.index.start()
        self._webhook_task = asyncio.create_task(self.webhook.deliver_forever())
        self._retention_task = asyncio.create_task(self.retention.run_forever())
        self._catalog_task = self._catalog and asyncio.create_task(self._catalog.check_forever())
        site_jobs = self.sites.seed_until_saved(), self.sites.follow_changes()
        self._site_task = start_detached(asyncio.gather(*site_jobs))
        self._token_task = asyncio.create_task(self.token_watcher.watch_forever())
        restoration = restore_settings(self.cluster, self.log, self.index, self.report_pool)
        self._setting_task = asyncio.create_task(restoration)
        preloads = asyncio.gather(
            self.stream_pool.preload("spectrum_watch.gateway.maps"),
            self.report_pool.preload("spectrum_watch.gateway.history.occupancy"),
        )
        self._preloads = start_detached(preloads)

    def stop(self) -> None:
        self._preloads.cancel()
        self._webhook_task.cancel()
        self._retention_task.cancel()
        if self._catalog_task:
            self._catalog_task.cancel()
        self._site_task.cancel()
        self._token_task.cancel()
        self._setting_task.cancel()
        self.index.stop()
        self.log.settings.close()
        for pool in (self.stream_pool, self.report_pool, self.metrics_pool, self.export_pool):
            pool.close()
