"""`watch` across an outage of every gateway."""

from types import SimpleNamespace
from unittest.mock import Mock

from spectrum_watch.cli.monitor import watch_maps
from spectrum_watch.client.subscriber import GatewayUnavailableError


def stream_until_outage(*frames):
    for frame in frames:
        yield SimpleNamespace(
            single_receiver_channels=[],
            frame=frame,
            time="",
            status="ok",
            method="somp",
            channels=[],
            contributor_count=1,
        )
    raise GatewayUnavailableError("no gateway is available")


def test_watch_reports_an_outage_and_resumes_without_a_gap(capsys):
    subscriber = Mock()
    subscriber.get_status.return_value.last_saved_frame = 9
    streams = stream_until_outage(), stream_until_outage(10, 11), stream_until_outage(12)
    subscriber.stream_maps.side_effect = streams
    watch_maps.__wrapped__(subscriber, count=3)
    calls = subscriber.stream_maps.call_args_list
    assert [item.args for item in calls[:2]] == [(10,), (10,)]
    assert calls[-1].kwargs["after"].frame == 11
    output, errors = capsys.readouterr()
    assert [line.split()[0] for line in output.splitlines()] == ["10", "11", "12"]
    assert errors == "retrying: no gateway is available\n" * 2
