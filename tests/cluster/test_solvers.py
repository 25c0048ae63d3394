"""A cluster directory without `solvers` gets them from its coordinators."""

import os
import signal
import tarfile
from contextlib import ExitStack
from pathlib import Path

import pytest
from msgspec.structs import replace

from spectrum_watch.cluster.packaging import write_package
from spectrum_watch.configuration import Cluster, Machine, NodeId, Role
from spectrum_watch.errors import InputError, ProtocolError
from spectrum_watch.protocol import session
from spectrum_watch.simulation.harness import connect_subscriber
from tests.live_cluster import SMALL_CLUSTER, run_command, start_command, stop_command, wait_until
from tests.peers import COORDINATOR, create_tiny_cluster
from tests.ports import reserve_ports


def list_owners(configuration):
    return [str(configuration.get_owner(node)) for node in configuration.list_nodes(Role.SOLVER)]


def list_children(pid):
    return [int(item) for item in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def test_solver_ids_start_with_those_of_the_coordinators(tmp_path):
    small = create_tiny_cluster(tmp_path).configuration
    coordinators = [f"coordinator-{number}" for number in range(3)]
    assert list_owners(small) == coordinators
    sites = tuple(replace(small.receivers[0], port=1 + number) for number in range(256))
    assert list_owners(replace(small, receivers=sites)) == 2 * coordinators
    listed = replace(small, solvers=(Machine("127.0.0.2"),))
    assert list_owners(listed) == ["solver-0"]
    assert list_owners(replace(listed, solvers_per_coordinator=1)) == [*coordinators, "solver-3"]
    with pytest.raises(InputError, match="at least one host"):
        replace(small, solvers_per_coordinator=0)


@pytest.mark.parametrize("name", ["receiver-0", "aggregator-0", "gateway-0", "solver-1"])
def test_only_its_own_or_a_coordinators_certificate_authenticates_a_solver(tmp_path, name):
    configuration, solver = create_tiny_cluster(tmp_path).configuration, NodeId(Role.SOLVER, 0)
    hello = session.create_hello(configuration, solver, 1, Role.COORDINATOR)
    own = session.create_hello(configuration, COORDINATOR, 2, Role.SOLVER)
    for accepted_name in ("solver-0", "coordinator-2"):
        assert session.accept_hello(session.create_reader(), hello, own, accepted_name) == solver
    with pytest.raises(ProtocolError, match="claims to be solver-0"):
        session.accept_hello(session.create_reader(), hello, own, name)


def test_a_coordinators_service_runs_and_restarts_its_solver(tmp_path):
    options = "--tls", "--coordinators", 1, "--holders", 1, "--base-port", reserve_ports()
    run_command("init", tmp_path / "original", *SMALL_CLUSTER, *options)
    cluster, server = Cluster.load(tmp_path / "original"), tmp_path / "server"
    nodes = cluster.configuration.list_nodes(Role.COORDINATOR, Role.AGGREGATOR)
    write_package(cluster, nodes, tmp_path / "server.tar")
    with tarfile.open(tmp_path / "server.tar") as archive:
        archive.extractall(server, filter="data")
    assert "solver" not in (server / "cluster.toml").read_text()
    assert not list(server.glob("tls/solver*"))
    with ExitStack() as stack:
        processes = [start_command("node", server, node) for node in nodes]
        others = ["holder-0", "gateway-0"]
        processes += [start_command("node", cluster.directory, name) for name in others]
        for process in processes:
            stack.callback(stop_command, process)
        subscriber = stack.enter_context(connect_subscriber(cluster, 120))
        wait_until(lambda: subscriber.get_status().usable_solvers == [0])
        (monitor,) = list_children(processes[0].pid)
        (solver,) = list_children(monitor)
        os.kill(solver, signal.SIGSTOP)
        wait_until(lambda: "no usable solver" in str(subscriber.get_status().problems))
        os.kill(solver, signal.SIGKILL)
        wait_until(lambda: subscriber.get_status().usable_solvers == [0])
        os.kill(monitor, signal.SIGKILL)
        assert processes[0].wait(60) == 0
