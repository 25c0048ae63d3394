"""The state that a gateway's request handlers share."""

import asyncio

from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.gateway.alerts import AlertFeed
from spectrum_watch.gateway.index import Index
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.maps import read_events
from spectrum_watch.gateway.pool import WorkerPool


class Gateway:
    def __init__(self, cluster: Cluster, node: NodeId) -> None:
        self.cluster = cluster
        self.node = node
        self.log = MapLog(cluster, node)
        self.subscriber_count = 0
        directory = cluster.get_data_directory(node)
        self.index = Index(self.log, directory)
        # Separate pools, so that an export cannot block a report, nor a report a stream.
        self.stream_pool = WorkerPool(self.log, directory, size=3)
        self.report_pool = WorkerPool(self.log, directory, size=4)
        self.export_pool = WorkerPool(self.log, directory, size=4)
        self.alerts = AlertFeed(self.index, self.stream_pool)

    def start(self) -> None:
        self.log.start()
        self.index.start()
        # An empty job, so that the first request does not wait for a worker's imports.
        self._warm_up = asyncio.create_task(self.stream_pool.call(read_events, 0, 0))

    def stop(self) -> None:
        self.index.stop()
        for pool in (self.stream_pool, self.report_pool, self.export_pool):
            pool.close()
