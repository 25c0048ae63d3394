"""A receiver's directory with a manifest, and with skipped and lost frames. Never regenerate it.

Frames 100 to 110 were acknowledged, except the skipped 103. Frame 110 took the damaged slot of 105.
"""

from pathlib import Path

from spectrum_watch.protocol.fusion import Outcome
from spectrum_watch.protocol.ingest import Refusal
from spectrum_watch.receiver.data_files import LOG_FILE
from tests.receiver.ingest_driver import IngestDriver

SAMPLE = Path(__file__).parent / "absent-frames"


def test_sample_has_its_skipped_lost_and_listed_frames():
    files = {path.name: path.read_bytes() for path in SAMPLE.iterdir()}
    driver = IngestDriver(files | {LOG_FILE: files[LOG_FILE][:-1]})
    assert driver.send_frames(103, 120) == [Refusal(103, "frame_closed")]
    assert driver.has_frames(100, 101, 102, 104, 106, 107, 108)
    assert [driver.get_outcome(frame) for frame in (105, 109)] == [Outcome.INVALID] * 2
