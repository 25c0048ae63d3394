"""After faults stop, the cluster recovers unaided and every holder serves the whole log."""

from spectrum_watch.configuration import Role
from spectrum_watch.protocol.records import Exclusion, Status
from tests.simulator.checkers.accuracy import MAX_LATENCY_S
from tests.simulator.cluster import READER
from tests.simulator.world import ViolationError

TIMEOUT_S = 15.0
POLL_PERIOD_S = 0.05


def wait_until(world, predicate, description):
    deadline = world.now + TIMEOUT_S
    while not predicate():
        if world.now > deadline:
            raise ViolationError(f"liveness: {description} within {TIMEOUT_S} s")
        world.run_for(POLL_PERIOD_S)


def check_log_liveness(cluster, saved_maps):
    world, end_frame = cluster.world, saved_maps.end_frame
    wait_until(world, lambda: saved_maps.end_frame > end_frame, "no new record was saved")
    reader = world.processes[READER].machine
    reader.start_audit(saved_maps.end_frame)
    wait_until(world, lambda: not reader.audit_frames, "a holder did not serve the whole log")


def check_latency(cluster, saved_maps, accuracy):
    end_frame = saved_maps.end_frame

    def is_timely():
        return saved_maps.end_frame > end_frame and accuracy.latency_s <= MAX_LATENCY_S

    wait_until(cluster.world, is_timely, "latency did not return to normal")


def check_map_liveness(cluster, saved_maps, order, accuracy):
    radios = cluster.list_processes(Role.RADIO)
    exempt_receivers = sum(1 << radio.node.number for radio in radios if radio.clock_step_s)

    def has_timely_complete_map():
        record = saved_maps.saved[-1].record
        absent = sum(record.get_excluded(item) for item in Exclusion if item.name != "QUARANTINED")
        is_complete = not absent & ~exempt_receivers and (
            record.status is not Status.INSUFFICIENT or exempt_receivers
        )
        return is_complete and accuracy.latency_s <= MAX_LATENCY_S

    wait_until(cluster.world, has_timely_complete_map, "no timely map had every receiver")
    end_frame = saved_maps.end_frame
    wait_until(cluster.world, lambda: order.check_gateway() >= end_frame, "the gateway lagged")
