import re

import pytest

from spectrum_watch.configuration import Role
from tests.live_cluster import SMALL_CLUSTER, wait_until
from tests.ports import reserve_ports
from tests.procedures import PROCEDURES, SERVER_HOSTS, Deployment


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    options = *SMALL_CLUSTER, "--base-port", reserve_ports()
    with Deployment(tmp_path_factory.mktemp("deployment"), *options) as deployment:
        yield deployment


@pytest.mark.parametrize(
    ("command", "cause"),
    [
        ("remove holder-0", "`servers move` replaces its machine"),
        ("remove solver-1", "belongs to coordinator-1"),
        ("remove receiver-0", "is not a server"),
        ("remove aggregator-3", "no aggregator-3"),
        ("remove aggregator-0 aggregator-1 aggregator-2", "leave 0 of 3 aggregators"),
        ("remove gateway-0 gateway-1 --force", "last gateway cannot be removed"),
        ("move holder-0 holder-1 holder-2 --host 127.0.0.9", "leave 2 of 5 holders"),
        ("move holder-0 holder-1 --host 127.0.0.9 --port 9", "--port applies to one server"),
        ("add solver --host 127.0.0.9 --port 9", "listens on no port"),
        ("add gateway --host https://127.0.0.9", "without a scheme or port"),
        ("add aggregator --host {host} --port {port}", "both use"),
    ],
)
def test_refused_change_writes_nothing(deployment, command, cause):
    configuration = deployment.load_cluster().configuration
    arguments = command.format(host=SERVER_HOSTS[0], port=configuration.holders[0].port).split()
    result = deployment.run_change("servers", *arguments, check=False)
    assert result.returncode == 2
    assert cause in result.stderr
    assert deployment.load_cluster().configuration == configuration
    assert not (deployment.original / "settings.json").exists()


def test_no_procedure_loses_or_changes_a_map(deployment):
    for run_procedure in PROCEDURES:
        run_procedure(deployment)
    deployment.check_maps()
    listed = deployment.run_change("servers", "list").stdout
    assert "aggregator-5" in listed and "aggregator-0" not in listed
    assert "remove aggregator-3" in deployment.run_change("roster", "log").stdout


def test_aggregator_stays_while_receivers_cannot_reach_another(deployment):
    deployment.run_change("servers", "add", "aggregator", "--host", "127.0.0.9")  # Never started.
    *_, working, absent = deployment.load_cluster().configuration.list_nodes(Role.AGGREGATOR)
    problem = f"no link to {absent}"
    wait_until(
        lambda: any(re.match(f"receiver-.*{problem}", p) for p in deployment.get_status().problems)
    )
    assert problem in deployment.run_change("servers", "remove", working, check=False).stderr
    deployment.run_change("servers", "remove", absent)
    deployment.wait_until_healthy()
