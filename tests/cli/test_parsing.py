from datetime import UTC, datetime

import pytest

from spectrum_watch.cli.fleet import parse_receiver_ids
from spectrum_watch.cli.parsing import parse_duration, parse_frequency, parse_instant
from spectrum_watch.cli.tables import format_percent
from spectrum_watch.errors import InputError

NOW = datetime(2027, 1, 8, 12, tzinfo=UTC)


@pytest.mark.parametrize("text", ["433.92MHz", "433920 kHz", "0.43392ghz", "433920000Hz"])
def test_frequency_units(text):
    assert parse_frequency(text) == 433_920_000


@pytest.mark.parametrize(
    "text",
    ["-15m", "now-900s", "0.25h ago", "2027-01-08T12:45:00+01:00", "2027-01-08 11:45 UTC"],
)
def test_time_forms(text):
    instant = datetime.fromisoformat(parse_instant(text, now=NOW)["time"])
    assert instant == datetime(2027, 1, 8, 11, 45, tzinfo=UTC)


def test_receiver_id_ranges():
    assert parse_receiver_ids(["7,3-5", "4"]) == [3, 4, 5, 7]


def test_percent_never_rounds_to_an_extreme():
    texts = [format_percent(value) for value in (None, 0, 1e-9, 1 - 1e-9, 1)]
    assert texts == ["unknown", "0.000%", "<0.001%", ">99.999%", "100.000%"]


@pytest.mark.parametrize(
    ("parse", "text", "message"),
    [
        (parse_frequency, "433.92", "with a unit"),
        (parse_duration, "5", "not a duration"),
        (parse_instant, "2027-01-08T12:00:00", "no time zone"),
        (parse_instant, "2027-01-08", "no time zone"),
        (parse_instant, "1799390334", "frame:N|no time zone"),
        (parse_instant, "-999999999999d", "not a time"),
        (parse_receiver_ids, ["9-3"], "ascending range"),
        (parse_receiver_ids, ["0-99999"], "not a receiver id"),
    ],
)
def test_ambiguous_text_is_refused(parse, text, message):
    with pytest.raises(InputError, match=message):
        parse(text)
