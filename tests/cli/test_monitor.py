"""`watch` across an outage of every gateway."""

from types import SimpleNamespace

import httpx

from spectrum_watch.cli.monitor import watch_maps
from spectrum_watch.gateway.maps import encode_events
from tests.client.test_subscriber_failover import HEADERS, create_map, create_subscriber


def test_watch_reports_an_outage_and_resumes_without_a_gap(capsys, monkeypatch):
    outages, starts = [], []

    def handle_request(request):
        """Each outage lasts until it is reported, and two maps follow it."""
        outages.extend(capsys.readouterr().err.splitlines())
        if len(starts) == len(outages):
            raise httpx.ConnectError("refused")
        last_id = request.headers.get("last-event-id")
        starts.append(int(last_id) + 1 if last_id else int(request.url.params["from_frame"]))
        maps = map(create_map, range(starts[-1], starts[-1] + 2))
        return httpx.Response(200, headers=HEADERS, content=encode_events(maps))

    subscriber = create_subscriber(handle_request, retry_timeout_s=0)
    subscriber.get_status = lambda: SimpleNamespace(serving=True, last_saved_frame=9)
    lines = []
    monkeypatch.setattr("sys.stdout", SimpleNamespace(write=lines.append, flush=bool))
    watch_maps.__wrapped__(subscriber, count=3)
    assert starts == [10, 11]  # A new connection repeats the last map.
    assert [line.split()[0] for line in "".join(lines).splitlines()] == ["10", "11", "12"]
    assert len(outages) == 2 and all(line.startswith("retrying: no gateway") for line in outages)
