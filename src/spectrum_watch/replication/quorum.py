"""Which sets of holders may elect a leader, and which may save a record."""

from collections.abc import Iterable

from spectrum_watch.protocol.replication import PreVote, Promise


def compute_majority(holder_count: int) -> int:
    return holder_count // 2 + 1


def is_quorum(replies: Iterable[PreVote | Promise], holder_count: int) -> bool:
    """Return whether `replies` come from a majority that is not recovering, or from all holders."""
    recovering = [reply.recovering for reply in replies]
    has_majority = recovering.count(False) >= compute_majority(holder_count)
    return has_majority or len(recovering) == holder_count
