"""Runs one node of any role in the current process."""

import gc
import logging
import os
import resource
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from importlib import import_module

from spectrum_watch.cluster.files import lock_directory
from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.logs import configure_logging
from spectrum_watch.transport.stop_signals import exit_on_stop_signal

NICENESS = {
    Role.COORDINATOR: -15,
    **dict.fromkeys((Role.AGGREGATOR, Role.SOLVER, Role.HOLDER, Role.GATEWAY), -8),
}
"""Every frame waits for each of these several times, so they precede a machine's other work."""
SIMULATED_RADIO_NICENESS = -15
"""One process replaces many front ends, which keep real time however busy their receivers are."""
RECEIVER_MIGRATION_MODULE = "spectrum_watch.migrations.receiver_data"
COORDINATOR_MIGRATION_MODULE = "spectrum_watch.migrations.unlisted_frames"
GATEWAY_MIGRATION_MODULE = "spectrum_watch.migrations.gateway_index"


def load_role(role: Role) -> Callable[[Cluster, NodeId], None]:
    """Import a role and its compiled kernels, and return its entry point.

    A process that calls this before it forks lets its children start in milliseconds.
    """
    if role in (Role.RECEIVER, Role.AGGREGATOR):
        import_module("spectrum_watch.recovery.compilation").compile_kernels()
    if role is Role.AGGREGATOR:
        import_module("spectrum_watch.aggregator.server").compile_aggregator_kernels()
    if role is Role.SOLVER:
        import_module("spectrum_watch.recovery.compilation").compile_fusion_kernels()
    if role is Role.COORDINATOR:
        import_module("spectrum_watch.coordinator.similarity").compile_similarity_kernel()
        import_module("spectrum_watch.coordinator.routing").compile_routing_kernel()
    if role is Role.RECEIVER:
        import_module(RECEIVER_MIGRATION_MODULE)
        import_module("spectrum_watch.receiver.levels").compile_level_kernel()
        import_module("spectrum_watch.receiver.server").compile_receiver_kernels()
    run: Callable[..., None] = getattr(
        import_module(f"spectrum_watch.{role}.server"), f"run_{role}"
    )
    if role is Role.COORDINATOR:
        migration = import_module(COORDINATOR_MIGRATION_MODULE)
        return partial(run, machine_class=migration.MigratingCoordinator)
    if role is Role.GATEWAY:
        return partial(run, migration=import_module(GATEWAY_MIGRATION_MODULE).MIGRATION)
    return run


def run_node(
    cluster: Cluster, node: NodeId, run: Callable[[Cluster, NodeId], None] | None = None
) -> None:
    """Serve until SIGTERM. `run` is the result of an earlier `load_role`."""
    configure_logging(str(node), logging.getLogger().level)
    cluster.configuration.get_machine(node)
    if node.role is not Role.SOLVER:  # A solver must also start where it cannot create a directory.
        lock_directory(cluster.get_data_directory(node))
    raise_descriptor_limit()
    if run is None:
        gc.disable()  # Loading creates almost no garbage, and collections would slow it by 10%.
        with exit_on_stop_signal():
            run = load_role(node.role)
    if node.role is Role.RECEIVER:
        import_module(RECEIVER_MIGRATION_MODULE).migrate_receiver_data(
            cluster.configuration, node.number, cluster.get_data_directory(node)
        )
        # On a shared machine a woken receiver must not preempt the aggregator that is still
        # sending to the others, nor a holder in the middle of a commit.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    else:
        raise_priority(NICENESS[node.role])
    gc.freeze()  # A collection that visits the imported modules takes tens of milliseconds.
    gc.enable()
    run(cluster, node)


def parse_node(cluster: Cluster, name: str) -> NodeId:
    role, _, number = name.partition("-")
    if role not in set(Role) or not number.isdecimal():
        raise InputError(f"{name!r} is not ROLE-ID with role {', '.join(Role)}")
    listed_role = Role.RECEIVER if role == Role.RADIO else Role(role)
    cluster.configuration.get_machine(NodeId(listed_role, int(number)))  # Refuses an unknown id.
    return NodeId(Role(role), int(number))


def raise_priority(niceness: int) -> None:
    with suppress(PermissionError):  # It needs root, CAP_SYS_NICE or RLIMIT_NICE.
        os.nice(niceness)


def raise_descriptor_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
