"""Frames that stay open for long: resends after `log_full`, and thousands of ranges."""

from spectrum_watch.protocol.fusion import MAX_OPEN_RANGE_COUNT, OpenFrames, Outcome
from spectrum_watch.protocol.ingest import Acknowledgement, Refusal
from spectrum_watch.receiver.slot_index import SlotIndex
from tests.receiver.ingest_driver import IngestDriver


def test_omitted_frame_closes_no_earlier_one_that_was_refused_as_log_full():
    driver = IngestDriver(measurement_log_frames=10)
    driver.send_frames(*range(100, 120))
    replies = driver.commit() + driver.commit()
    assert Refusal(115, "log_full") in replies
    driver.restart()
    driver.observe_cluster(closed_end_frame=110, saved_end_frame=120)
    driver.send_frames(121)
    assert driver.get_outcome(120) is driver.get_outcome(112) is Outcome.SKIPPED
    assert driver.send_frames(112, 115, 120) == [Refusal(n, "frame_closed") for n in (112, 120)]
    assert driver.commit() == [Acknowledgement([121, 115])]
    assert driver.has_frames(115)


def test_commit_visits_only_the_ranges_that_have_closed_since_the_last(monkeypatch):
    driver, step = IngestDriver(), 2 * MAX_OPEN_RANGE_COUNT
    pages = [
        OpenFrames(start, start + step, tuple((n, n + 1) for n in range(start, start + step, 2)))
        for start in range(0, 8 * step, step)
    ]
    driver.send_frames(*range(8 * step))
    driver.commit()
    for page in pages:
        driver.ingest.observe_open_frames(page)
    driver.commit()
    visited, remove_frames = [], SlotIndex.remove_frames

    def record_visit(index, *bounds):
        visited.append(bounds)
        return remove_frames(index, *bounds)

    monkeypatch.setattr(SlotIndex, "remove_frames", record_visit)
    for page in *pages, OpenFrames(100, 101, ()):
        driver.ingest.observe_open_frames(page)
    driver.commit()
    assert visited == [(100, 101)]
    assert [frame for frame in range(97, 104) if driver.has_frames(frame)] == [98, 102]


def test_reported_skip_survives_a_restart():
    driver = IngestDriver()
    driver.send_frames(100, 102)
    assert driver.get_outcome(101) is Outcome.SKIPPED
    driver.commit()
    driver.restart()
    assert driver.send_frames(101) == [Refusal(101, "frame_closed")]
