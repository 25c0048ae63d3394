"""`Subscriber` against scripted gateways, named `first` and `second`."""

from functools import partial
from itertools import count, islice, pairwise
from queue import SimpleQueue
from types import SimpleNamespace

import httpx
import msgspec
import pytest

from spectrum_watch import api
from spectrum_watch.client import streams
from spectrum_watch.client import subscriber as subscriber_module
from spectrum_watch.client.errors import RequestRefusedError
from spectrum_watch.client.subscriber import ChainChangedError, GatewayUnavailableError, Subscriber
from spectrum_watch.errors import InputError
from tests.gateway.mock_cluster import BAND, create_record, wait_until

HEADERS = {api.FROM_FRAME_HEADER: "7"}


def create_subscriber(handle_request, **options):
    subscriber = Subscriber(["http://first", "http://second"], **options)
    subscriber._create_client = partial(httpx.Client, transport=httpx.MockTransport(handle_request))
    subscriber._client = subscriber._create_client()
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


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    clock.sleep = lambda duration_s: setattr(clock, "now", clock.now + duration_s)
    monkeypatch.setattr(subscriber_module, "time", clock)
    return clock


def request_archived_frames(clock, archive_host, status, recovery_time):
    """Only `archive_host` has the frames. Until `recovery_time` it answers `status`, or is down."""

    def handle_request(request):
        if request.url.host != archive_host:
            return httpx.Response(410, content=b"truncated")
        if status is None and clock.now < recovery_time:
            raise httpx.ConnectError("connection refused")
        return httpx.Response(status if clock.now < recovery_time else 200)

    subscriber = create_subscriber(handle_request, retry_timeout_s=2)
    return subscriber.open_response("GET", "/v1/exports/csv", timeout_s=60)


@pytest.mark.parametrize("archive_host", ["first", "second"])
@pytest.mark.parametrize(("status", "recovery_time"), [(None, 0.5), (503, 0.5), (503, 30)])
def test_status_410_waits_for_a_gateway_that_may_have_an_archive(
    clock, archive_host, status, recovery_time
):
    assert request_archived_frames(clock, archive_host, status, recovery_time).is_success


@pytest.mark.parametrize(("status", "expected_s"), [(410, 0), (None, 2), (503, 60)])
def test_status_410_is_reported_from_all_gateways_or_at_the_timeout(clock, status, expected_s):
    with pytest.raises(RequestRefusedError) as refusal:
        request_archived_frames(clock, "second", status, 1000)
    assert (refusal.value.body, clock.now) == (b"truncated", expected_s)


def test_retries_back_off_until_the_timeout(clock):
    request_times = []

    def handle_request(request):
        request_times.extend([clock.now] * (request.url.host == "first"))
        return httpx.Response(503)

    with pytest.raises(GatewayUnavailableError):
        create_subscriber(handle_request).get_end_frame()
    delays_s = [second - first for first, second in pairwise(request_times)]
    assert (clock.now, delays_s[0] <= 0.1, min(delays_s[8:-1]) >= 1) == (60, True, True)


def encode_event(item):
    return b"id: %d\ndata: %b\n\n" % (item.frame, msgspec.json.encode(item))


class ScriptedStreams:
    """Each gateway sends what is put in its queue. `second_events` follows its first request."""

    def __init__(self, second_events):
        self.queues = {"first": SimpleQueue(), "second": SimpleQueue()}
        self.requests, self.closed_hosts = [], []
        self._second_events = second_events
        self.maps = create_subscriber(self._handle_request).stream_maps(7)
        self.send_maps("first", 7, 8)
        assert [item.frame for item in islice(self.maps, 2)] == [7, 8]

    def send_maps(self, host, *frames):
        self.queues[host].put(b"".join(encode_event(create_map(frame)) for frame in frames))

    def _handle_request(self, request):
        self.requests.append((request.url.host, request.headers.get("last-event-id")))
        if request.url.host == "second" and (response := self._second_events(self)):
            return response
        chunks = iter(self.queues[request.url.host].get, None)
        response = httpx.Response(200, headers=HEADERS, content=chunks)
        response.stream.close = partial(self.closed_hosts.append, request.url.host)
        return response


@pytest.mark.parametrize("status", [200, 401, 410, 503])
def test_stall_of_the_cluster_keeps_the_connection_whatever_the_next_gateway_answers(status):
    def resume_first(gateways):
        gateways.send_maps("first", 9)
        return None if status == 200 else httpx.Response(status)

    gateways = ScriptedStreams(resume_first)
    assert next(gateways.maps).frame == 9
    gateways.send_maps("first", 10)
    assert next(gateways.maps).frame == 10
    assert [host for host, _ in gateways.requests].count("first") == 1


def test_stream_leaves_a_silent_gateway_and_closes_its_connection_once_steady(monkeypatch):
    gateways = ScriptedStreams(lambda gateways: gateways.send_maps("second", 8, 9, 10))
    assert [item.frame for item in islice(gateways.maps, 2)] == [9, 10]
    assert gateways.requests[1][0] == "second"
    gateways.send_maps("first", 9, 10, 11)
    assert next(gateways.maps).frame == 11
    monkeypatch.setattr(streams, "IDLE_TIMEOUT_S", 0)
    gateways.send_maps("second", 11, 12)
    assert next(gateways.maps).frame == 12
    gateways.send_maps("first", 12)
    assert wait_until(lambda: gateways.closed_hosts) == ["first"]


def test_second_connection_on_another_hash_chain_is_an_error():
    event = encode_event(msgspec.structs.replace(create_map(8), hash="other"))
    gateways = ScriptedStreams(lambda gateways: gateways.queues["second"].put(event))
    with pytest.raises(ChainChangedError):
        next(gateways.maps)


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


def test_reported_outage_keeps_the_position_of_an_idle_stream():
    outages, last_ids = [], []

    def handle_request(request):
        if not last_ids:
            last_ids.append(None)
            return httpx.Response(200, headers=HEADERS, content=b"id: 900-5\n\n")
        if not outages:
            raise httpx.ConnectError("refused")
        last_ids.append(request.headers.get("last-event-id"))
        return httpx.Response(400)

    subscriber = create_subscriber(handle_request, retry_timeout_s=0)
    with pytest.raises(RequestRefusedError):
        next(subscriber.stream_alerts(after_id="7-0", report_outage=outages.append))
    assert isinstance(outages[0], GatewayUnavailableError) and set(last_ids[1:]) == {"900-5"}
