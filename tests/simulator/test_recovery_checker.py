"""The recovery checker follows a retired receiver's quarantine from its start to its end."""

from collections import defaultdict
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.protocol.ingest import Acknowledgement
from spectrum_watch.protocol.records import Exclusion, MapRecord, Status
from tests.simulator.checkers import recovery
from tests.simulator.world import ViolationError

OPEN = {"unrecovered": ((0, 1),)}
QUARANTINE = {"retired_quarantined": ((4, 4),)}
DISCARD = {"discarded": ((4, 4),)}


def check_log(monkeypatch, *later_fields):
    """Of receivers 0 to 4, only 2 to 4 acknowledge frame 0, so its quorum needs receiver 4."""
    world = Mock(send_observers=defaultdict(list))
    saved_maps = SimpleNamespace(record_observers=[], end_frame=1)
    checker = recovery.RecoveryChecker(SimpleNamespace(world=world), saved_maps)
    (observe,), (check_record,) = world.send_observers[Acknowledgement], saved_maps.record_observers
    for number in 2, 3, 4:
        observe(NodeId(Role.RECEIVER, number), None, Acknowledgement([0]))
    check_record(MapRecord(0, 1, Status.INSUFFICIENT, (), ((Exclusion.LATE, ((0, 4),)),), **OPEN))
    for frame, fields in enumerate(later_fields, 1):
        check_record(replace(MapRecord(frame, 1, Status.OK, ((0, 3),), ()), **fields))
    monkeypatch.setattr(recovery, "wait_until", Mock(side_effect=ViolationError("frame 0 is due")))
    checker.wait_for_recovered_maps()


@pytest.mark.parametrize(
    "later_fields",
    [
        pytest.param([OPEN | QUARANTINE, OPEN], id="added_again_while_open"),
        pytest.param([{}, QUARANTINE], id="closed_before_the_quarantine"),
        pytest.param([OPEN | QUARANTINE, QUARANTINE], id="closed_during_the_quarantine"),
        pytest.param([OPEN | DISCARD, OPEN], id="added_again_after_a_discard"),
        pytest.param([{}, DISCARD], id="closed_before_the_discard"),
    ],
)
def test_frame_is_due_despite_a_quarantine(monkeypatch, later_fields):
    with pytest.raises(ViolationError, match="frame 0 is due"):
        check_log(monkeypatch, *later_fields)


def test_frame_that_closed_after_a_discard_is_not_due(monkeypatch):
    check_log(monkeypatch, OPEN | DISCARD, DISCARD, {})


def test_receiver_contributes_only_after_its_quarantine_has_ended(monkeypatch):
    item = MapRecord(0, 1, Status.OK, ((2, 4),), ((Exclusion.LATE, ((0, 1),)),))
    check_log(monkeypatch, OPEN | QUARANTINE, {"recovered": (item,)})
    with pytest.raises(ViolationError, match="another frame's roster"):
        check_log(monkeypatch, QUARANTINE | {"recovered": (item,)})
