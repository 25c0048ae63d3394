"""The state that a gateway's request handlers share."""

from spectrum_watch.configuration import Cluster, NodeId
from spectrum_watch.gateway.log import MapLog
from spectrum_watch.gateway.pool import WorkerPool


class Gateway:
    def __init__(self, cluster: Cluster, node: NodeId) -> None:
        self.cluster = cluster
        self.node = node
        self.log = MapLog(cluster, node)
        self.subscriber_count = 0
        self.indexed_end_frame = cluster.configuration.first_frame
        directory = cluster.get_data_directory(node)
        self.map_pool = WorkerPool(self.log, directory, size=2)

    def start(self) -> None:
        self.log.start()

    async def stop(self) -> None:
        self.map_pool.close()
