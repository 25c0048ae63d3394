"""Checks a history against the promises in docs/guarantees.md. It shares no code with any role.

`accuracy.py` checks the two promises that need the measurements' values, and `connectivity.py` the
reasons `late` and `offline`.
"""

import math
from collections.abc import Iterator
from enum import StrEnum
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from spectrum_watch.chaos.history import (
    ACKNOWLEDGED,
    DELAY_UNIT_S,
    PUNCTUAL,
    SENT,
    VALID,
    History,
    Roster,
    SavedMap,
    expand_ranges,
)

UNUSABLE_REASONS = ("no_measurement", "radio_silent", "invalid")
REASONS = (*UNUSABLE_REASONS, "offline", "late", "quarantined", "unproven_time")

CLOCK_SKEW_S = 0.01
"""How far the recording machine's clock may be behind the cluster's."""
ACKNOWLEDGEMENT_SLACK_S = 0.3
"""An acknowledgement takes up to two group commits and this. A later one means that the receiver
or its link was down or paused meanwhile."""
RESUMPTION_S = 0.05
"""How long after a punctual measurement was sent its receiver may still call the radio silent."""


class Promise(StrEnum):
    IMMUTABLE = "a saved map never changes or disappears"
    ORDERED = "every client gets every map once, in frame order"
    NOT_EARLY = "no frame is closed before it ends"
    PARTITION = "contributors and excluded partition the roster"
    QUORUM = "a map is insufficient exactly when under 60% contribute"
    CONTRIBUTORS = "every contributor's radio sent a valid measurement"
    REASONS = "an excluded measurement has a true reason"
    PROVEN = "only a reboot or a suspension leaves a time label unproven"
    ACKNOWLEDGEMENTS = "only a correctly stamped measurement is acknowledged"
    RECOVERED = "a frame with 60% of its measurements acknowledged gets a map"
    VERIFIABLE = "the recorded radios show that a frame without a map was due none"
    RECOVERED_ONCE = "only an insufficient frame has a recovered map, and at most one"


class Violation(NamedTuple):
    promise: Promise
    frame: int
    detail: str


def check_history(history: History) -> Iterator[Violation]:
    for client, rows in history.deliveries.items():
        yield from _check_order(history, client, rows)
    yield from _check_agreement(history.deliveries)
    yield from _check_recovered_reads(history)
    expected_frame = history.frames.start
    for item in history.iterate_maps(history.frames):
        if item.frame != expected_frame:
            yield Violation(Promise.IMMUTABLE, expected_frame, "the log lacks this map")
        expected_frame = item.frame + 1
        yield from _check_map(item, history)
        yield from _check_recovery(item, history)
    if expected_frame != history.frames.stop:
        yield Violation(Promise.IMMUTABLE, expected_frame, "the log ends before this map")
    for index in np.flatnonzero(history.radios.stray_results[:, 1]):
        detail = f"receiver-{history.radios.receiver_ids[index]} acknowledged an unsent frame"
        yield Violation(Promise.ACKNOWLEDGEMENTS, history.frames.start, detail)


def _check_map(item: SavedMap, history: History) -> Iterator[Violation]:
    if problem := _find_partition_problem(item, history.roster):
        yield Violation(Promise.PARTITION, item.frame, problem)
    else:
        yield from _check_quorum(item, len(history.roster.members))
        yield from _check_measurements(item, history)
    unproven = item.excluded.get("unproven_time") or item.unproven_contributors
    if unproven and history.outages is not None:  # No injected fault stops or restarts a clock.
        yield Violation(Promise.PROVEN, item.frame, f"receivers {unproven[:8]} are unproven")


def _check_recovery(item: SavedMap, history: History) -> Iterator[Violation]:
    is_insufficient = item.status == "insufficient"
    if recovered := history.recovered_maps.get(item.frame):
        yield from _check_map(recovered, history)
        if not is_insufficient or recovered.status == "insufficient":
            detail = f"it is {item.status}, and its recovered map is {recovered.status}"
            yield Violation(Promise.RECOVERED_ONCE, item.frame, detail)
    elif is_insufficient:
        yield from _check_missing_map(item, history)


def _check_missing_map(item: SavedMap, history: History) -> Iterator[Violation]:
    """Require proof that under 60% of the roster acknowledged valid measurements.

    An unrecorded radio counts as acknowledged, unless the record says that it had no valid
    measurement. A recorder that sees such a reason overtaken by an acknowledgement trusts none of
    them. So if a map was due, at least one of the recorders that share the radios fails.
    """
    roster, radios = history.roster, history.radios
    acknowledged = set(radios.list_acknowledged_receivers(item.frame))
    unrecorded = roster.enabled.difference(radios.receiver_ids)
    unusable = expand_ranges(sum((item.excluded.get(name, ()) for name in UNUSABLE_REASONS), ()))
    if acknowledged.isdisjoint(unusable):
        unrecorded = unrecorded.difference(unusable)
    if roster.has_quorum(acknowledged):
        yield Violation(Promise.RECOVERED, item.frame, "it is insufficient and not recovered")
    elif roster.has_quorum(acknowledged | unrecorded):
        detail = f"{len(acknowledged)} acknowledged, and {len(unrecorded)} unrecorded radios may be"
        yield Violation(Promise.VERIFIABLE, item.frame, detail)


def _check_recovered_reads(history: History) -> Iterator[Violation]:
    yield from _check_agreement(history.recovered_deliveries)
    for client, rows in history.recovered_deliveries.items():
        frames, counts = np.unique(rows["frame"], return_counts=True)
        for frame in frames[counts > 1].tolist():
            yield Violation(Promise.RECOVERED_ONCE, frame, f"{client} got several")
        for frame in sorted(history.recovered_maps.keys() ^ frames.tolist()):
            yield Violation(Promise.IMMUTABLE, frame, f"{client} differs on its recovery")


def _check_order(history: History, client: str, rows: NDArray[Any]) -> Iterator[Violation]:
    frames = np.concatenate(([history.frames.start - 1], rows["frame"]))
    for index in np.flatnonzero(np.diff(frames) != 1):
        detail = f"{client} got frame {frames[index + 1]} in its place"
        yield Violation(Promise.ORDERED, int(frames[index]) + 1, detail)
    if frames[-1] + 1 < history.frames.stop:
        yield Violation(Promise.ORDERED, int(frames[-1]) + 1, f"{client} stopped before this map")
    is_early = rows["time"] < (rows["frame"] + 1) * history.frame_period_s - CLOCK_SKEW_S
    for frame in rows["frame"][is_early]:
        yield Violation(Promise.NOT_EARLY, int(frame), f"{client} got its map early")


def _check_agreement(deliveries: dict[str, NDArray[Any]]) -> Iterator[Violation]:
    first_seen: dict[int, tuple[int, str]] = {}
    for client, rows in deliveries.items():
        for frame, digest in zip(rows["frame"].tolist(), rows["digest"].tolist(), strict=True):
            expected, other = first_seen.setdefault(frame, (digest, client))
            if digest != expected:
                yield Violation(Promise.IMMUTABLE, frame, f"{client} and {other} differ")


def _find_partition_problem(item: SavedMap, roster: Roster) -> str | None:
    if unknown := item.excluded.keys() - set(REASONS):
        return f"unknown reasons {sorted(unknown)}"
    ranges = sum(item.excluded.values(), item.contributors)
    ids = expand_ranges(ranges)
    if difference := roster.members.symmetric_difference(ids):
        return f"receiver-{min(difference)} is missing or not on the roster"
    if len(ids) > len(roster.members) or any(last < first for first, last in ranges):
        return "a receiver is listed twice, or a range is reversed"
    if used := roster.quarantined.difference(expand_ranges(item.excluded.get("quarantined", ()))):
        return f"receiver-{min(used)} is not listed as quarantined"
    return None


def _check_quorum(item: SavedMap, roster_size: int) -> Iterator[Violation]:
    count = sum(last - first + 1 for first, last in item.contributors)
    is_short = 100 * count < 60 * roster_size
    if {item.status == "insufficient", item.channels is None, item.scores is None} != {is_short}:
        detail = f"status {item.status}, channels {item.channels}, {count} contributors"
        yield Violation(Promise.QUORUM, item.frame, detail)


def _find_timely(history: History, row: int) -> NDArray[np.bool_]:
    """Return which radios' measurements cannot have been delayed on the way to their receivers."""
    radios, required = history.radios, VALID | PUNCTUAL | ACKNOWLEDGED
    limit_s = 2 * history.group_commit_s + ACKNOWLEDGEMENT_SLACK_S
    is_timely: NDArray[np.bool_] = radios.acknowledgement_delays[row] * DELAY_UNIT_S <= limit_s
    is_timely &= radios.flags[row] & required == required
    return is_timely


def _check_measurements(item: SavedMap, history: History) -> Iterator[Violation]:
    radios = history.radios
    row = item.frame - radios.base_frame
    flags = radios.flags[row]

    def select(ranges: tuple[tuple[int, int], ...], condition: NDArray[np.bool_]) -> list[int]:
        """Return the recorded radios that are in `ranges` and meet `condition`."""
        candidates = (np.flatnonzero(condition) + radios.receiver_ids.start).tolist()
        return [n for n in candidates if any(first <= n <= last for first, last in ranges)]

    if ids := select(item.contributors, flags & VALID == 0):
        yield Violation(Promise.CONTRIBUTORS, item.frame, f"receivers {ids[:8]} contribute")
    for reason, ranges in item.excluded.items():
        if reason == "invalid":
            is_false = flags & (SENT | VALID) != SENT
        elif reason == "no_measurement":
            is_false = flags & ACKNOWLEDGED != 0
        elif reason == "radio_silent":
            # A radio's first measurements after a silence can arrive just after the task.
            earlier_row = max(row - math.ceil(RESUMPTION_S / history.frame_period_s), 0)
            is_false = _find_timely(history, row) & _find_timely(history, earlier_row)
        elif reason == "unproven_time":
            is_false = flags & VALID == 0
        elif reason == "quarantined":
            is_false = ~np.isin(radios.receiver_ids, list(history.roster.quarantined))
        else:
            continue
        if ids := select(ranges, is_false):
            yield Violation(Promise.REASONS, item.frame, f"receivers {ids[:8]} are {reason}")
