import pytest
from msgspec.structs import replace

from spectrum_watch.configuration import NodeId, Role
from spectrum_watch.coordinator.changes import MAX_RESULT_COUNT, ChangeSchedule
from spectrum_watch.protocol.control import Change, ChangeResult, RosterAction
from spectrum_watch.protocol.records import FRAME_LIMIT, MapRecord, Status
from tests.simulator.cluster import create_configuration

GATEWAY = NodeId(Role.GATEWAY, 0)
FRAME = 1000


def create_record(frame):
    return MapRecord(frame, 1, Status.OK, ((0, 99),), ())


def create_change(request_id, action=None, checked_end_frame=FRAME):
    return Change(request_id, str(request_id).encode(), checked_end_frame, action, (7,))


@pytest.fixture
def schedule():
    return ChangeSchedule(create_configuration(1, 1), create_record(FRAME - 1))


def test_changes_apply_in_order_and_not_to_the_backlog(schedule):
    schedule.accept(GATEWAY, create_change(1, RosterAction.QUARANTINE), 1500)
    schedule.accept(GATEWAY, create_change(2, RosterAction.RELEASE), 1500)
    frames = 1499, 1500, 1501
    assert [schedule.get_roster(frame).quarantined for frame in frames] == [0, 1 << 7, 0]
    assert list(map(schedule.get_next_change_frame, frames)) == [1500, 1501, FRAME_LIMIT]
    records = [schedule.annotate_record(create_record(frame)) for frame in frames]
    assert [record.attachments for record in records] == [(), (b"1",), (b"2",)]
    assert schedule.confirm_changes(1500) == []
    assert schedule.confirm_changes(1501) == [(GATEWAY, ChangeResult(1, 1500))]


@pytest.mark.parametrize("later_change_count", [0, 1, MAX_RESULT_COUNT])
def test_repeated_change_does_not_undo_a_later_one(schedule, later_change_count):
    release = create_change(1, RosterAction.RELEASE)
    schedule.accept(GATEWAY, release, FRAME)
    schedule.accept(GATEWAY, create_change(2, RosterAction.QUARANTINE), FRAME)
    for frame in range(FRAME + 2, FRAME + 2 + later_change_count):
        schedule.accept(GATEWAY, create_change(frame, None, frame), frame)
        assert schedule.confirm_changes(frame + 1)
    schedule.accept(GATEWAY, release, FRAME)
    assert schedule.get_roster(FRAME_LIMIT).quarantined == 1 << 7


def test_change_that_an_earlier_term_may_have_saved_is_ignored(schedule):
    schedule.accept(GATEWAY, create_change(1, checked_end_frame=FRAME - 1), FRAME + 1)
    assert schedule.confirm_changes(FRAME_LIMIT) == []


def test_refused_change_stays_refused(schedule):
    release = create_change(2, RosterAction.RELEASE)
    for change in create_change(1, RosterAction.RETIRE), create_change(3, RosterAction.ADD):
        schedule.accept(GATEWAY, change, FRAME)
        schedule.accept(GATEWAY, release, FRAME)
        ((_, result),) = schedule.confirm_changes(FRAME)
        assert result.error == "receiver 7 is not in the roster"


@pytest.mark.parametrize(("max_frame_count", "count"), [(None, 30), (29, 30), (30, None)])
def test_discard_needs_the_count_of_the_frames_that_it_may_close(schedule, max_frame_count, count):
    counts = [(1 << 7, 10), (1 << 8, 500), (0b11 << 7, 20)]
    discard = replace(create_change(2, RosterAction.DISCARD), max_frame_count=max_frame_count)
    schedule.accept(GATEWAY, create_change(1, RosterAction.RETIRE), FRAME)
    schedule.accept(GATEWAY, discard, FRAME, counts[:1])
    assert schedule.confirm_changes(FRAME + 2) == [(GATEWAY, ChangeResult(1, FRAME))]
    schedule.accept(GATEWAY, discard, FRAME + 2, counts)
    ((_, result),) = schedule.confirm_changes(FRAME + 3)
    assert result.affected_frame_count == count
    assert schedule.get_roster(FRAME_LIMIT).discarded == (count is None) << 7


def request_ticket(schedule, change):
    schedule.accept(GATEWAY, replace(change, ticket=()), FRAME)
    ((_, reply),) = schedule.confirm_changes(FRAME)
    return replace(change, ticket=reply.ticket)


def test_copies_from_two_gateways_are_saved_once(schedule):
    other_gateway = NodeId(Role.GATEWAY, 1)
    first, second = (replace(create_change(number), id=b"id") for number in (1, 2))
    schedule.accept(GATEWAY, first, FRAME)
    schedule.accept(other_gateway, second, FRAME)
    assert schedule.confirm_changes(FRAME + 9) == [(GATEWAY, ChangeResult(1, FRAME))]
    schedule.accept(other_gateway, second, FRAME + 9)
    assert schedule.confirm_changes(FRAME_LIMIT) == [(other_gateway, ChangeResult(2, FRAME))]


@pytest.mark.parametrize("has_new_term", [False, True])
def test_delayed_change_does_not_overtake_a_later_one(schedule, has_new_term):
    for _ in range(2):
        delayed = request_ticket(schedule, create_change(1, RosterAction.RELEASE))
    if has_new_term:
        schedule = ChangeSchedule(create_configuration(1, 1), create_record(FRAME - 1), (2, 0))
    later = request_ticket(schedule, create_change(2, RosterAction.QUARANTINE))
    request_ticket(schedule, create_change(3))
    for change in later, delayed:
        schedule.accept(GATEWAY, change, FRAME)
    assert schedule.get_roster(FRAME_LIMIT).quarantined == 1 << 7


def test_long_frame_carries_several_changes():
    configuration = create_configuration(1, 1)
    band = replace(configuration.band, frame_period_ms=3000)
    schedule = ChangeSchedule(replace(configuration, band=band), create_record(FRAME - 1))
    for number in range(4):
        schedule.accept(GATEWAY, create_change(number), FRAME)
    records = [schedule.annotate_record(create_record(frame)) for frame in (FRAME, FRAME + 1)]
    assert [record.attachments for record in records] == [(b"0", b"1", b"2"), (b"3",)]


@pytest.mark.parametrize("is_redeemed", [False, True])
def test_overtaken_change_precedes_new_ones_for_a_bounded_time(schedule, is_redeemed):
    slow, fast = (request_ticket(schedule, create_change(number)) for number in (1, 2))
    new = replace(create_change(3), ticket=())
    for change in fast, slow, new:
        schedule.accept(GATEWAY, change, FRAME)
    ((_, reply),) = schedule.confirm_changes(FRAME)
    if is_redeemed:
        schedule.accept(GATEWAY, replace(slow, ticket=reply.ticket), FRAME)
    else:
        schedule.accept(GATEWAY, new, FRAME + 1000)
    assert [reply.request_id for _, reply in schedule.confirm_changes(FRAME)] == [3]
