"""An action applies to the incident that the officer saw, also after recovery has merged that."""

import pytest
from playwright.sync_api import expect

from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.protocol.records import Status
from tests.gateway.dashboard_steps import click_button, store_admin_token
from tests.gateway.mock_cluster import MockCluster, create_record, wait_until
from tests.gateway.test_dashboard_forms import lose_response
from tests.gateway.test_http import ADMIN, create_client, get_when_available

HOP_CHANNEL, OUTAGE_OFFSET = 20, 41
"""The hop on that channel starts one frame before the outage, which keeps it on the air."""


@pytest.fixture
def mock(tmp_path):
    with MockCluster(tmp_path) as mock:
        mock.log.append(attachments=[encode_attachment(licences=[])])
        for offset in range(OUTAGE_OFFSET):
            mock.log.append([offset // 2])
        mock.log.append(status=Status.INSUFFICIENT, frame_count=60)
        mock.log.append()
        mock.start_gateways(0)
        yield mock


@pytest.fixture
def client(mock):
    with create_client(mock.urls[0]) as client:
        yield client


@pytest.fixture
def ids(client):
    """Return the ids of the hop's own incident and of the hopping incident."""
    incidents = get_when_available(client, "/v1/incidents")["incidents"]
    (hop_id,) = [item["id"] for item in incidents if item["first_channel"] == HOP_CHANNEL]
    (hopping_id,) = [item["id"] for item in incidents if item["hop_channel_count"]]
    return hop_id, hopping_id


def recover_outage(log):
    (outage,) = [item for item in log.records if item.status is Status.INSUFFICIENT]
    log.append(recovered=tuple(map(create_record, range(outage.frame, outage.end_frame))))


def list_suppressed_ids(client):
    page = client.get("/v1/incidents", params={"state": "suppressed"}).json()
    return [item["id"] for item in page["incidents"]]


def wait_for_merge(client, hop_id, hopping_id):
    wait_until(lambda: client.get(f"/v1/incidents/{hop_id}").json().get("id") == hopping_id)


def test_suppressing_a_merged_hop_does_not_hide_the_hopper(mock, client, ids):
    recover_outage(mock.log)
    wait_for_merge(client, *ids)
    path = f"/v1/incidents/{ids[0]}/actions"
    incident = client.post(path, json={"action": "suppress"}, headers=ADMIN).json()
    assert (incident["id"], incident["state"]) == (ids[0], "suppressed")
    assert list_suppressed_ids(client) == [ids[0]]


def test_action_on_an_alert_id_applies_to_its_incident(client, ids):
    alerts = client.get("/v1/alerts").json()["alerts"]
    (alert_id,) = [item["id"] for item in alerts if item["first_channel"] == 12]
    path = f"/v1/incidents/{alert_id}/actions"
    assert client.post(path, json={"action": "suppress"}, headers=ADMIN).json()["id"] == ids[1]
    assert list_suppressed_ids(client) == [ids[1]]


def test_dashboard_acts_on_the_incident_that_it_shows(page, mock, client, ids):
    store_admin_token(page)
    page.goto(f"/#incidents?id={ids[0]}")
    expect(page.get_by_text(f"Incident {ids[0]}")).to_be_visible()
    recover_outage(mock.log)
    expect(page.get_by_text(f"Incident {ids[1]}")).to_be_visible()
    click_button(page, "Suppress")
    expect(page.locator("output")).to_contain_text("Saved: suppress")
    assert list_suppressed_ids(client) == [ids[1]]


def test_note_repeated_after_a_merge_is_saved_once(page, mock, ids):
    store_admin_token(page)
    page.goto(f"/#incidents?id={ids[0]}")
    page.route("**/actions", lose_response, times=1)
    page.get_by_label("Note").fill("called the operator")
    click_button(page, "Add note")
    expect(page.locator("output")).to_contain_text("If it was saved")
    recover_outage(mock.log)
    expect(page.get_by_text(f"Incident {ids[1]}")).to_be_visible()
    click_button(page, "Add note")
    expect(page.locator("output")).to_contain_text("Saved: note")
    assert len(mock.coordinator.changes) == 1


@pytest.mark.parametrize("is_merged", [False, True])
def test_draft_follows_its_incident_into_a_merge(page, mock, client, ids, is_merged):
    page.goto(f"/#incidents?id={ids[0]}")
    page.get_by_label("Note").fill("team 2")
    page.get_by_role("link", name="Activity").click()
    if is_merged:
        recover_outage(mock.log)
        wait_for_merge(client, *ids)
    page.goto(f"/#incidents?id={ids[1]}")
    expect(page.get_by_text(f"Incident {ids[1]}")).to_be_visible()
    expect(page.get_by_label("Note")).to_have_value("team 2" * is_merged)
