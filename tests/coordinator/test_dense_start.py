"""The quiet level of a cluster whose first maps are all `saturated`."""

import numpy as np

from spectrum_watch.coordinator.quiet_levels import QuietLevelKeeper
from spectrum_watch.protocol.records import MapRecord, Method, Status
from spectrum_watch.recovery.query import LEVEL_CODES_PER_DB
from spectrum_watch.recovery.receiver_levels import ReceiverLevels
from tests.coordinator.test_lasting_defects import create_cluster


def test_jammer_after_a_dense_band_is_not_learned_as_the_quiet_level():
    keeper, ids = QuietLevelKeeper(create_cluster().configuration, None), np.arange(8, dtype="u2")

    def process_frame(frame, status, method, level_db):
        record = MapRecord(frame, 1, status, ((0, 7),), (), method=method)
        levels = ReceiverLevels(ids, 0 * ids, np.full(8, level_db * LEVEL_CODES_PER_DB, np.int32))
        return keeper.process_record(record, levels, ()).status

    for frame in range(20):
        process_frame(frame, Status.SATURATED, Method.COVARIANCE, 18)
    statuses = {process_frame(frame, Status.OK, Method.SOMP, 58) for frame in range(20, 200)}
    assert (statuses, keeper.levels.level_db) == ({Status.SATURATED}, 18)
