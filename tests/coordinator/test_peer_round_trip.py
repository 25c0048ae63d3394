"""Only answers lengthen a coordinator's link timeout, so one that is cut off hands over."""

import pytest

from spectrum_watch.coordinator.silence import SilenceDetector


def test_round_trip_grows_with_late_answers_but_not_with_silence():
    detector = SilenceDetector(0.2)
    for peer in range(3):
        detector.add_peer(peer)
        detector.record_answer(peer, 0.0)
    detector.start_poll(0.0)
    for step in range(1, 150):
        detector.judge_peers(step / 100)
    assert detector.get_usual_round_trip_s() == 0
    for peer in range(3):
        detector.record_answer(peer, 1.5)
    assert detector.get_usual_round_trip_s() == pytest.approx(1.5)
