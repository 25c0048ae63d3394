from msgspec.structs import replace

from spectrum_watch.gateway.follower import HolderView
from spectrum_watch.gateway.log_problems import list_log_problems
from spectrum_watch.protocol.reads import EndReport, HolderStatus

UNIX_TIME = 1.8e9


def create_view(recovering=False, clock_offset_s=0):
    status = HolderStatus(
        recovering, 0, 0, 0, None, {"completed_scrubs": 1}, 5, UNIX_TIME + clock_offset_s
    )
    return HolderView(status, heard_at=10, status_received_at=10, status_created_after=9.9)


def list_problems(holders):
    return list_log_problems(holders, 10.9, UNIX_TIME + 0.9)


def test_shortened_holder_list_is_reported():
    (problem,) = list_problems([create_view()] * 3)
    assert "has 5 holders, but this gateway's cluster.toml lists 3" in problem


def test_holder_with_another_holder_list_is_named():
    holders = [create_view(recovering=number == 1) for number in range(5)]
    holders[1].status = replace(holders[1].status, holder_count=6, signs_checkpoints=False)
    (problem,) = list_problems(holders)
    assert problem.startswith("holder-1: its cluster.toml lists 6 holders instead of 5")


def test_wrong_holder_list_that_the_local_holder_shares_is_reported():
    holders = [create_view(recovering=number == 1) for number in range(4)]
    holders[1].status = replace(holders[1].status, holder_count=4)
    (problem,) = list_problems(holders)
    assert "has 5 holders, but this gateway's cluster.toml lists 4" in problem


def test_clock_step_is_reported():
    problems = list_problems([create_view()] * 2 + [create_view(clock_offset_s=30)] * 3)
    assert [text[:36] for text in problems] == [
        f"holder-{number}: its clock is 30 s ahead of" for number in (2, 3, 4)
    ]


def test_missing_holder_is_a_stall_only_after_a_restart_of_the_others():
    assert list_problems([create_view()] * 4 + [HolderView()]) == []
    (problem,) = list_problems([create_view(recovering=True)] * 4 + [HolderView()])
    assert "spectrum-watch replace-holder CLUSTER 4" in problem


def test_unreachable_majority_is_not_taken_for_an_outage():
    (problem,) = list_problems([create_view()] * 2 + [HolderView()] * 3)
    assert "holder-2, holder-3, holder-4" in problem
    assert "no map" not in problem and "restore" not in problem


def test_holder_with_a_leader_rules_out_a_stall():
    holder = create_view()
    holder.end_report = EndReport(10, 0, True)
    assert list_problems([holder] + [HolderView()] * 4) == []


def test_delayed_status_is_not_a_clock_offset():
    holders = [create_view(clock_offset_s=-3)] + [create_view()] * 4
    assert "3 s behind" in list_problems(holders)[0]
    holders[0].status_created_after = 6.9
    assert list_problems(holders) == []


def test_holder_is_listed_until_its_first_scrub_ends():
    holders = [create_view() for _ in range(5)]
    holders[1].status.counters.clear()
    assert list_problems(holders) == ["holder-1 has not verified its whole log since its start"]
