"""A new leader gets the results of the frames that were in flight, if they are still right."""

import pytest
from msgspec.structs import replace

from spectrum_watch.protocol.bitmaps import encode_bitmap
from spectrum_watch.protocol.replies import Replies
from spectrum_watch.protocol.solving import Solve, Solved
from spectrum_watch.solver.unsaved_results import UnsavedResults

ORDER = Solve(1, 100, 1, encode_bitmap(0b1111), 3, 0.01, False, False, [])
RESULT = Solved(1, Replies(0b1000, 0b0111).encode(), b"map", b"hint", 2, [])
NEXT_ORDER = replace(ORDER, attempt=7, end_delay_s=-0.3)


@pytest.fixture
def results():
    results = UnsavedResults()
    results.add_result(ORDER, RESULT)
    return results


def test_result_serves_the_next_term_once(results):
    assert results.take_result(NEXT_ORDER, 0b1111, 0) is None
    results.end_term()
    results.end_term()  # The leader's link closes, and then a new epoch starts.
    assert replace(results.take_result(NEXT_ORDER, 0b0111, 0), spans=[]) == replace(
        RESULT, attempt=7
    )
    assert results.take_result(NEXT_ORDER, 0b1111, 0) is None


@pytest.mark.parametrize(
    ("changes", "connected"),
    [
        ({"enabled": encode_bitmap(0b1110)}, 0b1111),
        ({"quorum": 4}, 0b1111),
        ({"end_delay_s": None}, 0b1111),
        ({}, 0b1110),
    ],
)
def test_result_does_not_serve_another_order_or_an_uninformed_leader(results, changes, connected):
    results.end_term()
    assert results.take_result(replace(NEXT_ORDER, **changes), connected, 0) is None


def test_saved_result_is_removed(results):
    results.remove_saved_results(100)
    assert set(results.frames) == {100}
    results.end_term()
    results.remove_saved_results(101)
    assert not results.frames
