"""The shipped alert rules and Grafana dashboard, against promtool and a gateway's real metrics."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from spectrum_watch.cluster.certificates import issue_certificates
from spectrum_watch.gateway.event_metrics import LINK_EVENTS, ROLE_EVENTS
from spectrum_watch.protocol.records import Status
from tests.gateway.mock_cluster import MockCluster, create_record, wait_until
from tests.gateway.test_http import create_client

ROOT = Path(__file__).parents[2]
RULES_PATH = ROOT / "deploy/monitoring/alerts.yml"
CASES_PATH = Path(__file__).with_name("alert_cases.yml")
DASHBOARD = json.loads((ROOT / "deploy/monitoring/grafana-dashboard.json").read_text())
QUERIES = [target["expr"] for panel in DASHBOARD["panels"] for target in panel["targets"]]


def run_promtool(*arguments, text=None):
    if not shutil.which("promtool"):
        pytest.skip("no promtool on PATH")
    result = subprocess.run(["promtool", *arguments], input=text, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def parse_samples(text):
    return {
        (sample.name.removeprefix("spectrum_watch_"), *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }


@pytest.fixture(scope="module")
def metrics(tmp_path_factory):
    """The gateway starts after 3 `insufficient` frames, and then sees 5 more and one recovery."""
    directory = tmp_path_factory.mktemp("cluster")
    with MockCluster(directory) as mock, create_client(mock.urls[0]) as client:

        def scrape_when_current():
            text = client.get("/metrics").text
            return parse_samples(text).get(("last_saved_frame",)) == log.end_frame - 1 and text

        issue_certificates(mock.cluster, [])
        log = mock.log
        log.append(status=Status.INSUFFICIENT, frame_count=3)
        log.append()
        mock.start_gateways(0)
        wait_until(scrape_when_current)
        frame = log.append(status=Status.INSUFFICIENT, frame_count=5).frame
        log.append(recovered=(create_record(frame),), unrecovered=((frame + 1, frame + 5),))
        return wait_until(scrape_when_current)


def test_rules_fire_in_their_cases_and_each_has_one():
    pattern = r"SpectrumWatch\w+"
    assert set(re.findall(pattern, RULES_PATH.read_text())) == set(
        re.findall(pattern, CASES_PATH.read_text())
    )
    run_promtool("test", "rules", CASES_PATH)


def test_dashboard_queries_are_valid(tmp_path):
    rules = [{"record": "q", "expr": item.replace("$__rate_interval", "1m")} for item in QUERIES]
    path = tmp_path / "queries.json"
    path.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    run_promtool("check", "rules", "--lint=none", path)


def test_metrics_follow_the_conventions(metrics):
    run_promtool("check", "metrics", text=metrics)


def test_rules_and_dashboard_name_only_existing_metrics_and_labels(metrics):
    text = "\n".join([RULES_PATH.read_text(), *QUERIES, json.dumps(DASHBOARD["templating"])])
    names = {name + "_total" * (kind == "counter") for name, kind in list_families(metrics)}
    names |= {name + "_bucket" for name, kind in list_families(metrics) if kind == "histogram"}
    assert set(re.findall(r"spectrum_watch_\w+", text)) <= names
    groups = ", ".join(re.findall(r"\b(?:by|on) \((.*?)\)", text)).split(", ")
    labels = {*groups, *re.findall(r"\$labels\.(\w+)", text), *re.findall(r"(\w+)=~?\"", text)}
    # Prometheus adds `job` and `instance`. The mock cluster has no faulty radio.
    assert labels - set(re.findall(r"(\w+)=\"", metrics)) == {"job", "instance", "fault"}
    (alternatives,) = re.findall(r'"(\(read.*)"', text)
    assert len(set(re.findall(f'event="({alternatives})"', metrics))) == 7


def list_families(metrics):
    return [(item.name, item.type) for item in text_string_to_metric_families(metrics)]


def test_new_frames_recovery_and_certificates_are_reported(metrics):
    samples = parse_samples(metrics)
    counts = [samples["frames_total", status] for status in ("ok", "saturated", "insufficient")]
    assert counts == [1, 0, 5]
    assert (samples["recovered_maps_total",], samples["awaiting_recovery_frames",]) == (1, 4)
    assert (samples["coordinator_reachable", "0"], samples["standby_coordinators",]) == (1, 0)
    name = "certificate_expiry_timestamp_seconds"
    assert 0 < samples[name, "gateway-0"] < samples[name, "authority"]


def test_events_start_at_zero_for_the_nodes_whose_counts_are_known(metrics):
    samples = parse_samples(metrics)
    assert samples["events_total", "receiver_refusals", "receiver-3"] == 2
    for event, node in [
        ("receiver_refused_log_full", "receiver-38"),
        ("coordinator_refused_connections", "coordinator-0"),
        ("write_errors", "holder-2"),
        ("request_timeouts", "gateway-0"),
    ]:
        assert samples["events_total", event, node] == 0
    assert ("events_total", "receiver_refused_log_full", "receiver-39") not in samples


@pytest.mark.parametrize("package", [*ROLE_EVENTS, "replication", "transport"])
def test_each_counted_event_is_declared(package):
    paths = (ROOT / "src/spectrum_watch" / package).rglob("*.py")
    source = "".join(path.read_text() for path in paths)
    counted = set(re.findall(r'counters\["(\w+)"\] \+=', source))
    role = "coordinator" if package == "replication" else package
    assert counted
    assert counted <= {*LINK_EVENTS, *ROLE_EVENTS.get(role, ())}
