"""`Subscriber` against scripted gateways, named `first` and `second`."""

from itertools import count, islice
from types import SimpleNamespace

import httpx
import msgspec
import pytest

from spectrum_watch import api
from spectrum_watch.client import subscriber as subscriber_module
from spectrum_watch.client.subscriber import MAX_STALL_TIMEOUT_S, MIN_STALL_TIMEOUT_S, Subscriber
from spectrum_watch.errors import InputError
from tests.gateway.mock_cluster import BAND, create_record

HEADERS = {api.FROM_FRAME_HEADER: "7"}


def create_subscriber(handle_request):
    subscriber = Subscriber(["http://first", "http://second"])
    subscriber._client = httpx.Client(transport=httpx.MockTransport(handle_request))
    return subscriber


def create_map(frame):
    (item,) = api.expand_record(BAND, create_record(frame), bytes(32), frame, frame + 1)
    return item


def create_response(body):
    return httpx.Response(200, content=msgspec.json.encode(body))


def test_pages_continue_at_the_gateway_that_has_them():
    request_numbers = count()

    def handle_request(request):
        assert next(request_numbers) < 10
        end_frame = 5 if request.url.host == "first" else 10
        frames = range(int(request.url.params["from_frame"]), end_frame)
        page = api.MapPage(list(map(create_map, frames)), end_frame)
        return create_response(page) if frames else httpx.Response(503)

    assert create_subscriber(handle_request).get_maps(0, 10) == list(map(create_map, range(10)))


@pytest.mark.parametrize("serving_host", ["first", "second", None])
def test_report_comes_from_a_serving_gateway_if_there_is_one(serving_host):
    def handle_request(request):
        return create_response(api.Fleet(1, 0, 0, 0, 0, [], [], request.url.host == serving_host))

    assert create_subscriber(handle_request).get_fleet().serving == bool(serving_host)


def test_change_keeps_its_id_across_gateways():
    change_ids = []

    def handle_request(request):
        if request.method == "POST":
            change_ids.append(request.headers[api.CHANGE_ID_HEADER])
        return httpx.Response(503 if len(change_ids) == 1 else 200, headers=HEADERS)

    subscriber = create_subscriber(handle_request)
    for _ in range(2):
        subscriber.open_response("POST", "/v1/roster")
    assert change_ids[0] == change_ids[1] != change_ids[2]
    assert change_ids[0].startswith("7-")


def test_invalid_certificate_is_an_error_only_if_every_gateway_has_one():
    invalid_hosts = {"first"}

    def handle_request(request):
        if request.url.host in invalid_hosts:
            raise httpx.ConnectError("CERTIFICATE_VERIFY_FAILED")
        return httpx.Response(200, headers=HEADERS)

    subscriber = create_subscriber(handle_request)
    assert subscriber.get_end_frame() == 7
    invalid_hosts.add("second")
    with pytest.raises(InputError, match="authority_path"):
        subscriber.get_end_frame()


def test_stream_returns_to_the_short_timeout_after_a_stall(monkeypatch):
    clock = SimpleNamespace(now=0.0, sleep=lambda _: None, monotonic=lambda: clock.now)
    monkeypatch.setattr(subscriber_module, "time", clock)
    timeouts_s = []

    def generate_events(last_frame):
        for frame in count(last_frame + 1):
            clock.now += 0.1
            yield b"id: %d\ndata: %b\n\n" % (frame, msgspec.json.encode(create_map(frame)))

    def handle_request(request):
        timeouts_s.append(request.extensions["timeout"]["read"])
        if len(timeouts_s) <= 2:
            raise httpx.ReadTimeout("stalled")
        events = generate_events(int(request.headers.get("last-event-id", 6)))
        return httpx.Response(200, headers=HEADERS, content=events)

    maps = islice(create_subscriber(handle_request).stream_maps(7), 200)
    assert [item.frame for item in maps] == list(range(7, 207))
    assert timeouts_s[2:] == [MAX_STALL_TIMEOUT_S, MIN_STALL_TIMEOUT_S]


@pytest.mark.parametrize("method", [Subscriber.stream_maps, Subscriber.stream_alerts])
def test_live_stream_starts_at_the_call(method):
    log = SimpleNamespace(end_frame=7)

    def handle_request(request):
        if request.url.path == "/readyz":
            return httpx.Response(200, headers={api.FROM_FRAME_HEADER: str(log.end_frame)})
        from_frame = request.url.params.get("from_frame", log.end_frame)
        return httpx.Response(400, json={"detail": f"started at {from_frame}"})

    items = method(create_subscriber(handle_request))
    log.end_frame = 9
    with pytest.raises(InputError, match="started at 7"):
        next(items)
