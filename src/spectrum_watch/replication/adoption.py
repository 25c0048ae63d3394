"""Which log a candidate adopts.

A recovering holder's disk may hold any log, such as one that a full restore superseded. Its log
epoch is then not comparable with the others'.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

from spectrum_watch.protocol.log_window import LogWindow
from spectrum_watch.protocol.replication import NO_EPOCH, Position, Promise


def select_log(replies: Mapping[int, Promise], majority: int) -> Promise | None:
    """Return the reply to adopt from a quorum's `replies`, which are keyed by holder id.

    Return None if saved records conflict and no majority decides between them, or if damage has
    left at most a partly refilled log: continuing it would give saved frames other maps.
    """
    has_whole_log = any(
        reply.log_epoch != NO_EPOCH and (reply.records or reply.last_saved_record)
        for reply in replies.values()
    )
    if not has_whole_log and sum(reply.has_lost_log for reply in replies.values()) >= majority:
        return None
    trusted = _list_trusted_replies(replies, majority)
    if not trusted:
        return None
    saved = max(list_saved_positions(trusted, majority))
    trusted.sort(key=lambda item: (item.log_epoch, item.end.frame, -item.saved.frame), reverse=True)
    return next(item for item in trusted if LogWindow(item.saved, item.records).includes(saved))


def list_saved_positions(replies: Iterable[Promise], majority: int) -> list[Position]:
    """Return, for each of `replies`, its last position that is known to be saved.

    Stored commit indexes lag, so this includes what a majority has stored in one log epoch. Only an
    edited disk can have a later log epoch or commit index without those records.
    """
    logs = [(reply, LogWindow(reply.saved, reply.records).positions) for reply in replies]
    counts = Counter(
        (reply.log_epoch, position)
        for reply, positions in logs
        if reply.is_writable
        for position in positions
    )
    stored = {position for (_, position), count in counts.items() if count >= majority}
    return [max(stored.intersection(positions), default=reply.saved) for reply, positions in logs]


def find_outvoted_holders(conflicts: set[frozenset[int]], majority: int) -> set[int]:
    """`conflicts` are the pairs of holders whose saved records differ."""
    counts = Counter(holder for pair in conflicts for holder in pair)
    return {holder for holder, count in counts.items() if count >= majority}


def _list_trusted_replies(replies: Mapping[int, Promise], majority: int) -> list[Promise]:
    recovered = [reply for reply in replies.values() if not reply.recovering]
    if len(recovered) >= majority:
        return recovered
    conflicts = {
        frozenset((holder, other)) for holder, reply in replies.items() for other in reply.conflicts
    }
    recovering = {holder for holder, reply in replies.items() if reply.recovering}
    outvoted = find_outvoted_holders(conflicts, majority) & recovering
    if any(pair.isdisjoint(outvoted) for pair in conflicts):
        return []
    return [reply for holder, reply in replies.items() if holder not in outvoted]
