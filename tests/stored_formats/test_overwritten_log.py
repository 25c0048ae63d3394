"""`overwritten-log` is one 0.1.0 receiver's log after half of the fleet was upgraded for 10 s.

The 0.1.0 coordinator was still running. All 32 receivers had acknowledged `ACKNOWLEDGED_FRAMES`.
"""

from pathlib import Path

import pytest

from spectrum_watch.migrations.receiver_data import read_version_1_log

ACKNOWLEDGED_FRAMES = range(17_995_226_834, 17_995_226_876)
MEASUREMENT_BYTES = 256


@pytest.fixture
def frames():
    paths = (Path(__file__).parent / "overwritten-log").iterdir()
    return set(
        read_version_1_log({path.name: path.read_bytes() for path in paths}, MEASUREMENT_BYTES)
    )


def test_frames_before_and_after_are_read(frames):
    assert {ACKNOWLEDGED_FRAMES.start - 3, ACKNOWLEDGED_FRAMES.stop + 1} <= frames


def test_overwritten_frames_are_absent_instead_of_read_from_reused_slots(frames):
    """The upgrade guide stops the coordinators of 0.1.0 first because of this loss."""
    assert frames.isdisjoint(ACKNOWLEDGED_FRAMES)
