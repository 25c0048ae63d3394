"""Truncation under random faults, and with each node killed or wiped at each of its steps."""

from itertools import product
from unittest.mock import patch

import pytest

from spectrum_watch.configuration import Role
from spectrum_watch.holder import machine as holder
from spectrum_watch.holder.log import HolderLog
from spectrum_watch.replication import proposer
from tests.simulator.checkers.liveness import wait_until
from tests.simulator.checkers.saved_maps import SavedMapChecker
from tests.simulator.cluster import GATEWAY, Settings, SimulatedCluster
from tests.simulator.simulation import run_seed
from tests.simulator.truncation import STEPS, Truncation
from tests.simulator.world import ViolationError

SETTINGS = Settings(holder_count=3, coordinator_count=2, append_interval_s=0.02)
FAULTS = ("crash", "power loss", "empty disk")


def run_fault_at_step(step, victim_index, fault):
    """The last holder is cut off at first, so that it falls behind the cut."""
    cluster = SimulatedCluster(victim_index, SETTINGS)
    world, saved_maps = cluster.world, SavedMapChecker(cluster)
    truncation, reached = Truncation(cluster, saved_maps), []
    servers = cluster.list_processes(Role.HOLDER, Role.COORDINATOR)
    victim = [*servers, world.processes[GATEWAY]][victim_index]

    def inject_fault():
        victim.stop(is_power_loss=fault != "crash")
        if fault == "empty disk" and victim.node.role is Role.HOLDER:
            victim.store.image = victim.store.empty_image
        world.schedule(world.now + 0.1, victim.start)

    def observe_step(name):
        if name == step and not reached:
            reached.append(name)
            world.schedule(world.now, inject_fault)

    truncation.step_observers.append(observe_step)
    cluster.start_processes()
    wait_until(world, lambda: len(saved_maps.saved) > 3, "no record was saved")
    for peer in list(servers[2].links):
        world.stall(peer, servers[2].node, 2.0)
        servers[2].cut_link(peer, 0)
    world.run_for(2.0)
    wait_until(world, lambda: reached, f"the step {step!r} was not reached")
    world.run_for(0.5)
    truncation.check_liveness()


@pytest.fixture
def _small_blocks():
    with patch.object(holder, "BLOCK_RECORD_COUNT", 4), patch.object(proposer, "RETAINED_COUNT", 8):
        yield


@pytest.mark.usefixtures("_small_blocks")
@pytest.mark.parametrize("step", STEPS)
def test_no_record_is_lost_when_a_node_fails_at_a_step(step):
    for victim_index, fault in product(range(6), FAULTS):
        try:
            run_fault_at_step(step, victim_index, fault)
        except Exception as error:
            error.add_note(f"node {victim_index}: {fault}")
            raise


@pytest.mark.parametrize("first_seed", (0, 20))
def test_truncated_log_keeps_its_promise_under_random_faults(first_seed):
    for seed in range(first_seed, first_seed + 20):
        run_seed("truncation", seed)


@pytest.mark.usefixtures("_small_blocks")
def test_checker_catches_a_holder_that_gives_up_blocks_after_the_cut():
    def get_last_frame(log):
        return log._stored_start_frame - 1 if log.cut.start_frame else 0

    mutant = patch.object(HolderLog, "_get_kept_frame", get_last_frame)
    with mutant, pytest.raises(ViolationError, match="promise 1"):
        run_fault_at_step("cut saved", 0, "crash")


def lose_archive_at_step(step):
    cluster = SimulatedCluster(0, SETTINGS)
    truncation, lost_at = Truncation(cluster, SavedMapChecker(cluster)), []
    world = cluster.world

    def observe_step(name):
        if name == step and not lost_at:
            lost_at.append(world.now)
        if lost_at and world.now < lost_at[0] + 1.0:
            truncation.lose_archive()

    truncation.is_active = False  # The first cut then removes many blocks.
    cluster.start_processes()
    world.run_for(3.0)
    truncation.is_active = True
    truncation.step_observers.append(observe_step)
    wait_until(world, lambda: lost_at, f"the step {step!r} was not reached")
    world.run_for(1.0)
    cut = truncation.cut
    wait_until(world, lambda: truncation.cut > cut, "no cut followed the archive's return")
    truncation.check_liveness()


@pytest.mark.usefixtures("_small_blocks")
@pytest.mark.parametrize("step", STEPS[:5])
def test_no_record_is_lost_when_the_archive_is_lost_at_a_step(step):
    lose_archive_at_step(step)


@pytest.mark.usefixtures("_small_blocks")
def test_checker_catches_a_cut_without_a_second_verification():
    mutant = patch.object(Truncation, "is_archived", lambda *_: True)
    with mutant, pytest.raises(ViolationError, match="not in the archive"):
        lose_archive_at_step("part saved")
