"""No change is saved after a signed setting that its gateway has not checked it against."""

import pytest
from msgspec.structs import replace

from spectrum_watch.coordinator.changes import ChangeSchedule
from spectrum_watch.protocol.records import FRAME_LIMIT
from tests.coordinator.test_changes import FRAME, GATEWAY, create_change, create_record
from tests.simulator.cluster import create_configuration


@pytest.mark.parametrize(
    ("is_setting", "settings_end_frame", "is_saved"),
    [
        (True, FRAME + 5, False),
        (True, FRAME + 6, True),
        (True, None, True),
        (False, FRAME, True),
        (False, FRAME - 1, False),  # An earlier term may have saved a setting.
    ],
)
def test_change_follows_only_checked_settings(is_setting, settings_end_frame, is_saved):
    schedule = ChangeSchedule(create_configuration(1, 1), create_record(FRAME - 1))
    schedule.accept(GATEWAY, replace(create_change(1), is_setting=is_setting), FRAME + 5)
    change = replace(create_change(2), settings_end_frame=settings_end_frame)
    schedule.accept(GATEWAY, change, FRAME + 5)
    request_ids = [result.request_id for _, result in schedule.confirm_changes(FRAME_LIMIT)]
    assert request_ids == ([1, 2] if is_saved else [1])
