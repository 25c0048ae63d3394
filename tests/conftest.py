import os

import pytest
from hypothesis import settings

from spectrum_watch.cluster.capacity import count_cores
from tests.live_cluster import LiveCluster

os.environ["OPENBLAS_NUM_THREADS"] = "1"
settings.register_profile("seeded", derandomize=True, deadline=None, database=None)
settings.load_profile("seeded")


def pytest_xdist_auto_num_workers():
    """Two cores per worker, because many tests run a cluster of processes in real time."""
    return min(max(count_cores() // 2, 1), 12)


@pytest.fixture(scope="module")
def live_cluster(tmp_path_factory):
    """A small cluster of real processes that is publishing `ok` maps."""
    with LiveCluster(tmp_path_factory.mktemp("live") / "cluster") as cluster:
        yield cluster
