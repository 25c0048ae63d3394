"""Each non-empty column, status and placeholder of a register is recognized or has a choice."""

import csv
import io
import pickle
from datetime import UTC, datetime

import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st

from spectrum_watch.api import Licence, RegisterChoices, SavedChoice
from spectrum_watch.errors import InputError
from spectrum_watch.formats.licence_columns import USUAL_MEANINGS, classify_column
from spectrum_watch.formats.licence_terms import RegisterError
from spectrum_watch.formats.licences import parse_register

LIMIT_COLUMNS = {
    "id": ["A", "B", "C", "D"],
    "holder": ["Firm", "Café", "", "Port"],
    "status": ["active", "revoked", "", "active"],
    "valid from": ["2020-01-01", "", "2090-01-01", ""],
    "valid until": ["2098-12-31", "2098-12-31", "", "2020-12-31"],
    "cancelled": ["2021-06-30", "", "", ""],
    "latitude": ["", "", "51.5", ""],
    "longitude": ["", "", "-0.25", ""],
    "radius (km)": ["", "", "5", ""],
}
FREQUENCY_COLUMNS = [
    {"low (MHz)": ["1", "2", "3", "4"], "high (MHz)": ["1.5", "2.5", "3.5", "4.5"]},
    {"range (kHz)": ["1-2", "2-3", "3-4", "4-5"], "paired range (kHz)": ["7-8", "", "", ""]},
    {
        "centre (MHz)": ["1", "2", "3", "4"],
        "bandwidth (kHz)": ["25", "", "", "10"],
        "emission designator": ["", "", "12K5G7W", ""],
    },
]
WORDS = st.text("abcdefghijklmnopqrstuvwxyzäöüßжλ日=',;", min_size=1, max_size=12).filter(
    lambda word: not classify_column(word) and word.strip("=',;")
)
CELLS = st.one_of(
    st.sampled_from(["revoked", "2020-12-31", "2090-01-01", "1900-01-01", "no", "kHz", "id", "-"]),
    st.text("0129.-/ abéMHz", max_size=12),
)


def format_register(columns, delimiter=","):
    """`columns` are pairs of a name and its cells."""
    stream = io.StringIO()
    rows = zip(*([name, *cells] for name, cells in columns), strict=True)
    csv.writer(stream, delimiter=delimiter).writerows(rows)
    return stream.getvalue().encode()


def parse_licences(text, columns=None, **choices):
    return parse_register(text.encode(), RegisterChoices(columns or {}, **choices)).licences


def list_problems(data, columns=None, layouts=(), **choices):
    """Return the kind and text of each term for which `data` is refused."""
    data = data.encode() if isinstance(data, str) else data
    with pytest.raises(RegisterError) as caught:
        parse_register(data, RegisterChoices(columns or {}, **choices), "", layouts)
    return [(term.kind, term.text) for term in caught.value.terms if term.problem]


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.data(), st.sampled_from(FREQUENCY_COLUMNS), st.sampled_from(",;\t|"))
def test_no_cell_is_ignored_without_consent(data, frequency_columns, delimiter):
    columns = data.draw(st.permutations(list((LIMIT_COLUMNS | frequency_columns).items())))
    expected = parse_register(format_register(columns, delimiter)).licences
    assert {item.id for item in expected} == {"A", "C", "D"}

    names = [name for name, _ in columns]
    renamed = data.draw(st.one_of(st.just(names), st.lists(st.sampled_from(names), unique=True)))
    count = len(renamed)
    words = data.draw(st.lists(WORDS, min_size=count + 1, max_size=count + 3, unique=True))
    new_names = dict(zip(renamed, words, strict=False))
    columns = [(new_names.get(name, name), cells) for name, cells in columns]
    for word in words[count:]:
        cells = data.draw(st.lists(CELLS, min_size=4, max_size=4))
        assume(any(map(str.strip, cells)))
        columns.insert(data.draw(st.integers(1, len(columns))), (word, cells))
    register = format_register(columns, delimiter)
    choices = dict.fromkeys(words, "ignore") | {word: name for name, word in new_names.items()}

    assert set(list_problems(register)) >= {("column", word) for word in words}
    omitted = data.draw(st.sampled_from(words))
    partial_choices = {word: meaning for word, meaning in choices.items() if word != omitted}
    assert ("column", omitted) in list_problems(register, partial_choices)
    loaded = parse_register(register, RegisterChoices(choices))
    assert loaded.licences == expected
    assert parse_register(register, layouts=[loaded.layout]).licences == expected


@pytest.mark.parametrize(
    ("name", "text", "field", "validity"),
    [
        ("Päättymispäivä", "2020-12-31", "valid until", (None, datetime(2021, 1, 1, tzinfo=UTC))),
        ("Peruutettu", "2020-12-31", "cancelled", (None, datetime(2021, 1, 1, tzinfo=UTC))),
        ("Alkupvm", "2090-01-01", "valid from", (datetime(2090, 1, 1, tzinfo=UTC), None)),
        ("Customer ID", "20981231", "ignore", (None, None)),
        ("Tarkastus", "2098-12-31", "ignore", (None, None)),
        ("Licence period", "2040-12-31 - renewable", "ignore", (None, None)),
        ("Licensed to", "3 Telecom 2000", "ignore", (None, None)),
    ],
)
def test_unrecognized_column_is_read_as_chosen(name, text, field, validity):
    register = f"id,f MHz,{name}\nA,1,{text}\n"
    assert list_problems(register) == [("column", name)]
    (licence,) = parse_licences(register, {name: field})
    assert (licence.valid_from, licence.valid_until) == validity


def test_date_with_an_unknown_month_is_refused_in_a_chosen_column():
    register = "id,f MHz,Päättymispäivä\nA,1,31 joulukuuta 2020\nB,2,31 joulukuuta 2098\n"
    assert list_problems(register) == [("column", "Päättymispäivä")]
    with pytest.raises(InputError, match=r"line 2, column 'Päättymispäivä'.* is not a date"):
        parse_licences(register, {"Päättymispäivä": "valid until"})


def test_foreign_status_needs_its_column_and_each_value():
    register = "id,f MHz,valid until,Zustand\nA,1,2098-12-31,widerrufen\nB,2,2098-12-31,Gültig\n"
    assert list_problems(register) == [("column", "Zustand")]
    columns, statuses = {"Zustand": "status"}, {"Widerrufen": "cancelled", "gültig": "active"}
    assert list_problems(register, columns) == [("status", "widerrufen"), ("status", "gültig")]
    assert [item.id for item in parse_licences(register, columns, statuses=statuses)] == ["B"]


def test_one_refusal_has_every_problem_and_its_samples():
    register = (
        "id,f MHz,status,cancelled,Ort,,Ort,Leer\nA,1,A,1900-01-01,Bonn,x,y,\nB,2,n/a,,Ulm,,,\n"
    )
    with pytest.raises(RegisterError) as caught:
        parse_licences(register)
    terms = pickle.loads(pickle.dumps(caught.value)).terms
    assert [(term.text, term.samples) for term in terms if term.problem] == [
        ("Ort", ["Bonn", "Ulm"]),
        ("column 6", ["x"]),
        ("Ort (column 7)", ["y"]),
        ("a", ["status"]),
        ("n/a", ["status"]),
        ("1900-01-01", ["cancelled"]),
    ]
    assert len(str(caught.value).splitlines()) == 6


def test_cell_far_down_an_otherwise_empty_column_needs_a_choice():
    rows = "".join(f"L{number},1,\n" for number in range(2500))
    register = f"id,f MHz,Zustand\n{rows}X,1,widerrufen\n"
    with pytest.raises(InputError, match="line 2502: column 'Zustand', with 'widerrufen'"):
        parse_licences(register)
    with pytest.raises(InputError, match="line 2502: status 'widerrufen'"):
        parse_licences(register, {"Zustand": "status"})


def test_header_without_known_names_is_found_below_a_title():
    register = (
        "Licence\nLuvat;1.1.2027\n\nLupa;Haltija;Ala (MHz);Ylä (MHz)\n7;Owner;1,5;2,5\n8;Oy;3;4\n"
    )
    columns = {"Lupa": "id", "Haltija": "holder", "Ala (MHz)": "low", "Ylä (MHz)": "high"}
    assert list_problems(register) == [("column", name) for name in columns]
    assert parse_licences(register, columns)[0] == Licence("7", "Owner", 1.5e6, 2.5e6)


@pytest.mark.parametrize(
    ("names", "texts", "problem_names"),
    [
        ("status,status code", "active,C", ["status", "status code"]),
        ("valid from,issue date", "2020-01-01,2090-01-01", ["issue date"]),
        ("lat,lon", "1,2", ["lat", "lon"]),
        ("start MHz", "5", ["start MHz"]),
        ("range km", "5", ["range km"]),
        ("bandwidth", "25", ["bandwidth"]),
        ("frequency band MHz", "450-470", ["f MHz", "frequency band MHz"]),
        ("tx low MHz,tx high MHz", "450,470", ["f MHz", "tx low MHz", "tx high MHz"]),
    ],
)
def test_recognized_column_that_would_not_be_read_needs_a_choice(names, texts, problem_names):
    register = f"id,f MHz,{names}\nA,455.5,{texts}\n"
    assert list_problems(register) == [("column", name) for name in problem_names]
    licences = parse_licences(register, dict.fromkeys(names.split(","), "ignore"))
    assert licences == [Licence("A", "", 455.5e6, 455.5e6 + 1)]


def test_two_layouts_both_apply_only_if_each_is_chosen():
    register = "id,range MHz,f MHz,bandwidth MHz\nA,406-407,463.5,1\nB,400-470,463.5,1\n"
    assert list_problems(register, {"range MHz": "range"}) == [("column", "f MHz")]
    choices = RegisterChoices({"range MHz": "range", "f MHz": "centre"})
    loaded = parse_register(register.encode(), choices)
    assert [item.low_hz for item in loaded.licences] == [406e6, 463e6, 400e6, 463e6]
    assert loaded.warnings == [
        "1 of 2 rows license both 'f MHz' and 'range MHz' around it (first: line 3)"
    ]


def test_band_beside_paired_frequencies_licenses_nothing():
    register = "id,frequency band MHz,tx MHz,rx MHz,bandwidth MHz\nA,450-470,455.5,465.5,1\n"
    assert ("column", "frequency band MHz") in list_problems(register)
    licences = parse_licences(register, {"frequency band MHz": "ignore"})
    assert [(item.low_hz, item.high_hz) for item in licences] == [(455e6, 456e6), (465e6, 466e6)]


def test_layouts_of_different_rows_need_no_choice():
    licences = parse_licences("id,range MHz,f MHz\nA,1-2,\nB,,3\n")
    assert [item.low_hz for item in licences] == [1e6, 3e6]


def test_each_of_several_chosen_columns_limits_the_licence():
    register = (
        "id,f MHz,status,Revoked?,expiry,Ende\nA,1,active,yes,,\nB,2,expired,no,,\n"
        "C,3,active,no,2098-12-31,2050-12-31\nD,4,active,no,2040-12-31,2050-12-31\n"
    )
    columns = {"status": "status", "Revoked?": "status", "expiry": "expiry", "Ende": "expiry"}
    licences = parse_licences(register, columns, statuses={"yes": "revoked", "no": "active"})
    assert {item.id: item.valid_until.year for item in licences} == {"C": 2051, "D": 2041}


@pytest.mark.parametrize("name", ["valid from", "valid until", "cancelled"])
@pytest.mark.parametrize(
    "text",
    ["1900-01-01", "30/12/1899", "0001-01-01 00:00:00", "1970-01-01", "0000-00-00", "0", "offen"],
)
def test_placeholder_date_is_empty_only_by_choice(name, text):
    register = f"id,f MHz,status,{name}\nA,1,active,{text}\nB,2,cancelled,{text}\n"
    assert list_problems(register) == [("placeholder", text)]
    assert parse_licences(register, placeholders={text: "empty"}) == [
        Licence("A", "", 1e6, 1e6 + 1)
    ]


def test_ordinary_date_can_be_chosen_as_a_placeholder():
    register = "id,f MHz,status,cancelled\nA,1,cancelled,2099-12-31\n"
    assert parse_licences(register, placeholders={"2099-12-31": "empty"}) == []


def test_placeholder_can_be_chosen_as_a_date():
    register = "id,f MHz,status,valid until\nA,1,active,1900-01-01\n"
    (licence,) = parse_licences(register, placeholders={"1900-01-01": "date"})
    assert licence.valid_until == datetime(1900, 1, 2, tzinfo=UTC)


@pytest.mark.parametrize(
    ("name", "text"),
    [("cancelled", "9999-12-31"), ("cancelled", "indefinite"), ("valid from", "never")],
)
def test_value_for_no_expiry_needs_a_choice_in_another_date_column(name, text):
    assert len(parse_licences(f"id,f MHz,valid until\nA,1,{text}\n")) == 1
    assert list_problems(f"id,f MHz,{name}\nA,1,{text}\n") == [("placeholder", text)]


def test_status_in_two_columns_needs_a_choice_for_each():
    register = "id,f MHz,Erteilt,Widerrufen\nA,1,ja,ja\nB,2,ja,\n"
    columns = {"Erteilt": "status", "Widerrufen": "status"}
    statuses = {"Erteilt: ja": "active", "Widerrufen: ja": "revoked"}
    expected = [("status", text) for text in statuses]
    assert list_problems(register, columns, statuses={"ja": "active"}) == expected
    assert [item.id for item in parse_licences(register, columns, statuses=statuses)] == ["B"]


def test_saved_status_is_not_reused_in_another_column():
    header, columns = b"id,f MHz,Erteilt,Widerrufen\n", {"Widerrufen": "status"}
    choices = RegisterChoices({"Erteilt": "status"}, {"ja": "active"})
    layouts = [parse_register(header + b"A,1,ja,\n", choices).layout]
    register = header + b"A,1,active,ja\nB,2,active,\n"
    assert list_problems(register, columns, layouts) == [("status", "Widerrufen: ja")]
    choices = RegisterChoices(columns, {"Widerrufen: ja": "revoked"})
    layouts = [parse_register(register, choices, "", layouts).layout]
    licences = parse_register(header + b"A,1,ja,ja\nB,2,ja,\n", layouts=layouts).licences
    assert [item.id for item in licences] == ["B"]


def test_saved_placeholder_is_not_reused_in_another_column():
    header = b"id,f MHz,valid from,valid until\n"
    choices = RegisterChoices(placeholders={"offen": "empty"})
    layouts = [parse_register(header + b"A,1,2020-01-01,offen\n", choices).layout]
    register = header + b"A,1,2020-01-01,offen\nB,2,offen,offen\n"
    assert list_problems(register, layouts=layouts) == [("placeholder", "valid from: offen")]


def test_empty_cell_beside_a_chosen_active_status_needs_a_choice():
    register, columns = "id,f MHz,Gültig\nA,1,x\nB,2,\n", {"Gültig": "status"}
    statuses = {"x": "active"}
    assert list_problems(register, columns, statuses=statuses) == [("status", "(empty)")]
    statuses["(empty)"] = "expired"
    assert [item.id for item in parse_licences(register, columns, statuses=statuses)] == ["A"]


def test_choices_keep_their_authors_and_apply_only_to_the_same_header():
    data = b"id,f MHz,Ort,Zustand\nA,1,Bonn,aktiv\n"
    choices = RegisterChoices({"Ort": "ignore", "Zustand": "status"}, {"aktiv": "active"})
    first = parse_register(data, choices, "first").layout
    second = parse_register(data, RegisterChoices({"Ort": "holder"}), "second", [first])
    assert second.layout.choices == [
        SavedChoice("column", "Ort", "holder", "second"),
        SavedChoice("column", "Zustand", "status", "first"),
        SavedChoice("status", "aktiv", "active", "first", ("zustand",)),
    ]
    assert [term.text for term in second.terms if term.is_reused] == ["Zustand", "aktiv"]
    assert parse_register(data, layouts=[second.layout, first]).licences[0].holder == "Bonn"
    assert len(parse_register(data.upper(), layouts=[first]).licences) == 1
    assert list_problems(data + b"B,2,Ulm,ruht\n", layouts=[first]) == [("status", "ruht")]
    assert len(list_problems(data.replace(b"id,", b"licence,"), layouts=[first])) == 2


@pytest.mark.parametrize("meaning", USUAL_MEANINGS[1:])
def test_offered_meaning_is_a_field(meaning):
    assert classify_column(meaning)


@pytest.mark.parametrize(
    ("choices", "message"),
    [
        (RegisterChoices({"Orte": "ignore"}), "has no column 'orte'"),
        (RegisterChoices({"Ort": "place"}), "'place', chosen for column 'Ort', is not a field"),
        (RegisterChoices({"Ort": "status"}), "over 50 values that are not recognized"),
        (RegisterChoices({"f MHz": "centre (kHz)"}), "another unit in its name"),
        (RegisterChoices({}, {"x": "gone"}), "'gone', chosen for status 'x', is not a status"),
        (RegisterChoices({}, {"x": "active", "X": "expired"}), "two different choices"),
        (RegisterChoices({}, {"x" * 300: "active"}), "exceeds 256 characters"),
    ],
)
def test_wrong_choice_names_the_cause(choices, message):
    rows = "".join(f"L{number},1,Site {number}\n" for number in range(60))
    with pytest.raises(InputError, match=message):
        parse_register(f"id,f MHz,Ort\n{rows}".encode(), choices)


HEADER = "id,low (MHz),high (MHz),valid from,status\n"


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("A,1,2,,\n# Revoked licences\nB,3,4,,\n", "line 3 could be a heading"),
        ("A,1,2,,active\nA,1,2,,revoked\n", "line 3.*delete the outdated row"),
        ("A,1,2,2020-01-01,suspended\nA,1,2,2020-01-01,active\n", "line 2.*outdated row"),
    ],
)
def test_row_that_another_line_may_revoke_is_refused(rows, message):
    with pytest.raises(InputError, match=message):
        parse_register((HEADER + rows).encode())


@pytest.mark.parametrize(
    "rows",
    [
        "# Exported today\nA,1,2,,\n# End of the list\n",
        "A,1,2,,expired\nA,1,2,,active\nA,1,2,,pending\nA,3,4,,revoked\n",
        "A,1,2,2010-01-01,revoked\nA,1,2,2020-01-01,active\n",
    ],
)
def test_comments_around_the_rows_and_other_terms_of_a_licence_are_skipped(rows):
    (licence,) = parse_register((HEADER + rows).encode()).licences
    assert (licence.id, licence.low_hz) == ("A", 1e6)
