from spectrum_watch.protocol.frame_set import FrameSet
from tests.coordinator.test_backfill import BackfillDriver


def test_new_maps_are_announced_within_a_second_beside_thousands_of_open_ranges():
    driver, closed = BackfillDriver(), FrameSet()
    for frame in range(6000):
        driver.run_frame(frame % 2 == 1, lambda _: False)
        if message := driver.backfill.take_announcement(frame - 2, frame / 100):
            closed.add_range(message.start_frame, message.end_frame)
            for bounds in message.ranges:
                closed.remove_range(*bounds)
        if frame > 100:
            assert (frame - 100) | 1 in closed
    assert not any(frame in closed for frame in range(0, 6000, 2))
