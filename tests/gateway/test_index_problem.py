"""The index's problem, which `status` reports, while the indexer is restarted."""

import asyncio
from unittest.mock import Mock

import pytest

from spectrum_watch.gateway.errors import CorruptIndexError, UnavailableError
from spectrum_watch.gateway.index import Index

SAVED_END_FRAME = 100


def list_problems(monkeypatch, *runs):
    """Return the problem after each reported end frame. A run is (end frames, final error)."""
    monkeypatch.setattr("spectrum_watch.gateway.index.RESTART_DELAY_S", 0)
    index, problems = Index(Mock(**{"log.follower.saved_end_frame": SAVED_END_FRAME})), []
    remaining_runs = iter(runs)

    async def iterate_progress(*_):
        end_frames, error = next(remaining_runs)
        for end_frame in end_frames:
            yield end_frame, (), b"", None
            problems.append(index.problem)
        raise error

    monkeypatch.setattr("spectrum_watch.gateway.index.WorkerPool.iterate", iterate_progress)
    with pytest.raises(EOFError):
        asyncio.run(index._run_indexer(must_rebuild=False))
    return problems


def test_write_error_is_reported_until_a_batch_is_committed(monkeypatch):
    error = UnavailableError("disk is full")
    problems = list_problems(monkeypatch, ([10], error), ([10], error), ([10, 20], EOFError))
    assert problems == [None, "disk is full", "disk is full", None]


@pytest.mark.parametrize(
    ("error", "end_frame"),
    [(UnavailableError("a worker failed"), SAVED_END_FRAME), (CorruptIndexError("damaged"), 1)],
    ids=["current", "rebuilt"],
)
def test_current_or_new_index_has_no_problem(monkeypatch, error, end_frame):
    assert list_problems(monkeypatch, ([], error), ([end_frame], EOFError)) == [None]
