"""Which sets of holders may elect a leader, and which may save a record."""

from collections.abc import Iterable

from spectrum_watch.protocol.replication import PreVote, Promise


def compute_majority(holder_count: int) -> int:
    return holder_count // 2 + 1


def is_quorum(replies: Iterable[PreVote | Promise], holder_count: int) -> bool:
    """Return whether `replies` come from a majority that is not recovering, or from all holders.

    Among all holders, a majority must be writable: one of their promises then outlasts any
    minority of old disks, and denies an earlier leader both kinds of quorum.
    """
    majority, replies = compute_majority(holder_count), list(replies)
    recovering = [reply.recovering for reply in replies if reply.is_writable]
    has_every_log = len(replies) == holder_count and len(recovering) >= majority
    return has_every_log or recovering.count(False) >= majority
