"""Frames that await absent receivers cost few queries, and still get their maps."""

import pytest
from msgspec.structs import replace

from spectrum_watch.coordinator.blocked_ranges import MAX_RETRY_COUNT, RETRY_DELAY_S
from spectrum_watch.protocol.fusion import Outcome
from tests.coordinator.test_lasting_defects import (
    RECEIVER_COUNT,
    create_cluster,
    list_recovered_maps,
    run_outage,
)


def set_sending(cluster, number, is_sending):
    cluster.healths[number] = replace(cluster.healths[number], is_radio_sending=is_sending)


def block_frames(frame_count, absence):
    """Receiver 0 skips alternate frames, which only receiver 12 and the later ones can complete."""
    cluster, queried, resent = create_cluster(), [], set()
    frames = range(cluster.current_frame + 1, cluster.current_frame + 1 + 2 * frame_count, 2)
    cluster.set_connected(range(12 if absence == "receiver" else 13))
    if absence == "radio":
        set_sending(cluster, 12, False)

    def get_outcome(number, frame):
        if number == 0 and frame in frames:
            queried.append(frame)
            return Outcome.SKIPPED
        is_absent = absence == "radio" and number == 12 and frame not in resent
        return Outcome.WAITING if is_absent else Outcome.STORED

    cluster.get_outcome = get_outcome
    cluster.run_for(4 + frame_count / 40)
    queried.clear()
    return cluster, frames, queried, resent


def list_recovered_frames(cluster):
    return {item.frame for item in list_recovered_maps(cluster)}


@pytest.mark.parametrize("absence", ["receiver", "radio"])
def test_blocked_frames_are_recovered_once_an_awaited_receiver_returns(absence):
    cluster, frames, queried, resent = block_frames(50, absence)
    cluster.run_for(1.5)
    assert queried == []
    resent.update(frames)
    cluster.set_connected(range(13))
    cluster.run_for(2)
    assert list_recovered_frames(cluster) >= set(frames)


def test_blocked_frames_are_retried_at_a_bounded_rate_until_they_have_maps():
    """The radio's resend changes no `Health`, so nothing unblocks the frames."""
    cluster, frames, queried, resent = block_frames(20, "radio")
    resent.update(frames)
    for _ in range(int(RETRY_DELAY_S) + len(frames) // MAX_RETRY_COUNT):
        queried.clear()
        cluster.run_for(0.9)
        assert len(set(queried)) <= MAX_RETRY_COUNT
    assert list_recovered_frames(cluster) >= set(frames)


def test_later_outage_does_not_wait_for_blocked_frames():
    cluster, frames, queried, _ = block_frames(100, "receiver")
    outage = run_outage(cluster, 1.5)
    cluster.set_connected(range(12))
    cluster.run_for(2)
    assert list_recovered_frames(cluster) >= set(outage)
    assert len(set(queried)) <= 2 * MAX_RETRY_COUNT
    cluster.set_connected(range(RECEIVER_COUNT))
    cluster.run_for(2)
    assert list_recovered_frames(cluster) >= set(frames)


def test_blocked_frames_are_recovered_once_a_radio_advances_without_being_seen_sending():
    cluster, frames, queried, resent = block_frames(50, "radio")
    cluster.healths[12] = replace(cluster.healths[12], idle_radio_end_frame=frames[0])
    cluster.run_for(3)
    queried.clear()
    cluster.run_for(1.5)
    assert queried == []
    resent.update(frames)
    cluster.healths[12] = replace(cluster.healths[12], idle_radio_end_frame=frames[-1] + 1)
    cluster.run_for(2)
    assert list_recovered_frames(cluster) >= set(frames)
