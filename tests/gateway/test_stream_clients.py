"""How third-party event stream clients resume, through a real gateway process."""

import pytest

from tests.gateway.mock_cluster import FIRST_FRAME, MockCluster
from tests.gateway.test_http import create_client, get_when_available


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with MockCluster(tmp_path_factory.mktemp("cluster")) as mock:
        mock.start_gateways(0)
        for _ in range(10):
            mock.log.append([5])
        with create_client(mock.urls[0]) as client:
            get_when_available(client, "/v1/occupancy", from_frame=mock.log.end_frame - 1)
            yield client


@pytest.mark.parametrize(("name", "suffix"), [("maps", ""), ("alerts", "-9999999")])
@pytest.mark.parametrize(
    ("parameter", "header", "expected"), [(3, None, 4), (3, 6, 7), (3, "", 4), ("", "", 1)]
)
def test_header_precedes_parameter_and_an_empty_id_is_absent(
    client, name, suffix, parameter, header, expected
):
    def format_id(offset):
        return offset and f"{FIRST_FRAME + offset}{suffix}"

    parameters = {"from_frame": FIRST_FRAME + 1, "lastEventId": format_id(parameter)}
    headers = {} if header is None else {"last-event-id": format_id(header)}
    with client.stream("GET", f"/v1/{name}/stream", params=parameters, headers=headers) as response:
        assert int(response.headers["spectrum-from-frame"]) == FIRST_FRAME + expected


@pytest.mark.parametrize("name", ["maps", "alerts", "recovered-maps"])
def test_malformed_event_id_is_named(client, name):
    response = client.get(f"/v1/{name}/stream?lastEventId=-1")
    assert response.status_code == 400
    assert response.json()["detail"].startswith("lastEventId: '-1'")


@pytest.mark.parametrize("accept", ["text/event-stream, application/json", "Text/Event-Stream;q=1"])
def test_any_accept_header_that_lists_events_gets_a_position(client, accept):
    with client.stream("GET", "/v1/alerts/stream", headers={"accept": accept}) as response:
        lines = response.iter_lines()
        assert [next(lines), next(lines)][1] == "event: position"


def test_trailing_slash_is_not_redirected(client):
    assert client.get("/v1/status/").status_code == 404
