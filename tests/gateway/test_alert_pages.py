"""Paging through alerts while the log grows, or across gateways, lists each alert once."""

import asyncio
import json
from unittest.mock import AsyncMock, Mock

import pytest

from spectrum_watch.gateway.history.changes import encode_attachment
from spectrum_watch.gateway.routes.history import AlertParameters, get_alerts
from tests.gateway.mock_cluster import MockCluster
from tests.gateway.test_history import build_index
from tests.gateway.test_http import create_client, get_when_available
from tests.gateway.test_incident_rules import add_frames
from tests.gateway.test_recovery_order import RecoveringLog, list_alerts


def get_page(reader, saved_end_frame, **parameters):
    """The index is ahead of `saved_end_frame`, as it is when a request has waited for a worker."""

    async def run_job(pool, end_frame, job, *arguments):
        return job(reader, *arguments)

    log = Mock(configuration=reader.configuration, wait_for_frame=AsyncMock())
    log.follower.saved_end_frame = saved_end_frame
    log.oldest_frame = reader.configuration.first_frame
    gateway = Mock(log=log, index=Mock(query=run_job, wait_for_end=AsyncMock()))
    return json.loads(asyncio.run(get_alerts(gateway, AlertParameters(**parameters))).body)


@pytest.mark.parametrize("limit", [1, 2, 3])
@pytest.mark.parametrize("has_future_end", [False, True])
def test_open_ended_pages_are_a_prefix_of_the_log(tmp_path, limit, has_future_end):
    log = RecoveringLog()
    add_frames(log, 1, [1])
    add_frames(log, 1, [3, 5], is_outage=True)
    add_frames(log, 1)
    first_end_frame = log.end_frame
    add_frames(log, 1, [20])
    add_frames(log, 1, recovered=list(log.awaited))
    add_frames(log, 1, [30])
    reader = build_index(log, tmp_path)
    parameters = {"limit": limit, "to_frame": log.end_frame if has_future_end else None}
    page = get_page(reader, first_end_frame, **parameters)
    listed = page["alerts"]
    while page["next_cursor"]:
        page = get_page(reader, log.end_frame, cursor=page["next_cursor"], **parameters)
        listed += page["alerts"]
    expected = list_alerts(reader)
    assert [item["first_channel"] for item in expected] == [1, 20, 3, 5, 30]
    assert listed == [item for item in expected if item["log_frame"] < page["interval"]["to_frame"]]
    closed = get_page(reader, log.end_frame, to_frame=first_end_frame)["alerts"]
    assert [item["first_channel"] for item in closed] == [1, 3, 5]


def test_cursor_of_a_gateway_that_is_ahead_does_not_end_the_list(tmp_path):
    with MockCluster(tmp_path) as mock, create_client(mock.urls[0]) as client:
        mock.log.append(attachments=[encode_attachment(licences=[])])
        mock.start_gateways(0)
        get_when_available(client, "/v1/alerts")
        cursor = f"{mock.log.end_frame}-5"
        for name in "alerts", "emissions":
            assert client.get(f"/v1/{name}", params={"cursor": cursor}).status_code == 503
        mock.log.append([5])
        for name in "alerts", "emissions":
            page = get_when_available(client, f"/v1/{name}", cursor=cursor)
            assert [item["first_channel"] for item in page[name]] == [5]
        assert get_when_available(client, f"/v1/incidents/alert-{cursor}")["first_channel"] == 5
