from datetime import UTC, datetime

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spectrum_watch.api import Licence, RegisterChoices
from spectrum_watch.configuration import Band
from spectrum_watch.errors import InputError
from spectrum_watch.formats.licence_table import LicenceTable
from spectrum_watch.formats.licences import parse_register

START, END = datetime(2027, 1, 2, tzinfo=UTC), datetime(2028, 1, 1, tzinfo=UTC)
HEADER = "id,holder,low (MHz),high (MHz),valid from,valid until\n"


def parse_ignoring(data, *names):
    return parse_register(data, RegisterChoices(dict.fromkeys(names, "ignore")))


def parse_licences(data, *ignored_names):
    return parse_ignoring(data, *ignored_names).licences


@pytest.mark.parametrize(
    "text",
    [
        HEADER + "007,Café,1805,1805.2,2027-01-02,2027-12-31",
        HEADER + "007,Café,1805,1805.2,02/01/2027,31/12/2027\n\n,,,,,\n",
        HEADER + "007,\x1b[32mCafé\0,1805,1805.2,2027/1/2,2027/12/31\nTotal,,1805,1805.2,,",
        HEADER + "007,Café,1805,1805.2,1/2/2027,12/31/2027",
        HEADER + '007,Café,"1,805","1,805.20",2-Jan-2027,"December 31, 2027"',
        HEADER + "007,Café,1.805 GHz,1805200 kHz,2027-01-02 00:00:00,2028-01-01T01:00+01:00",
        "\ufeffRegister, May\r\n\r\nLicence No.;Licensee;Start [MHz];Stop [MHz];Effective;Expiry"
        "\r\n007;Café;1.805;1.805,2;02.01.2027;31.12.2027\r\n",
        "ID\tHolder\tCentre frequency (MHz)\tBandwidth_kHz\tNotes\tvalidFrom\tvalidTo\n"
        '007\t Café \t1805.1\t200\t"two\nlines"\t20270102\t20271231\n',
        "id|holder|range|valid from (UTC)|valid until (UTC)\n"
        "007|Café|1805 \N{EN DASH} 1805.2 MHz|2027-01-02|2027-12-31",
    ],
)
def test_saved_forms_give_the_same_licence(text):
    licences = parse_licences(text.encode(), *["Notes"] * ("Notes" in text))
    assert licences == [Licence("007", "Café", 1805e6, 1805.2e6, START, END)]


def test_licence_with_the_id_total_is_not_dropped():
    text = "id,holder,low MHz,high MHz\nTotal,Total Energies,1,2\nTotal,1 licence,,"
    assert parse_licences(text.encode()) == [Licence("Total", "Total Energies", 1e6, 2e6)]


@pytest.mark.parametrize("designator", ["20MG7W", "11K0F3E 12K50F3E"])
def test_malformed_designator_is_refused_unless_the_row_has_a_bandwidth(designator):
    header = "id,f MHz,bandwidth kHz,emission\n"
    assert parse_licences(f"{header}A,100,25,{designator}\nB,200,,F3E\n".encode())
    with pytest.raises(InputError, match=r"line 2.*three digits"):
        parse_licences(f"{header}A,100,,{designator}\n".encode())


def test_holder_called_total_is_a_licence():
    text = "holder,id,low MHz,high MHz,status,expiry\nTotal,A,1,2,Active,2027-12-31\nTotal,,1,2"
    assert parse_licences(text.encode()) == [Licence("A", "Total", 1e6, 2e6, None, END)]


def test_dates_and_holder_are_optional():
    text = b"id,low_hz,high_hz,expires\nA,1e6,2e6,\nA,3e6,4e6,n/a\nB,5e6,6e6,9999-12-31"
    assert [item.valid_until and item.valid_until.year for item in parse_licences(text)] == [
        None,
        None,
        9999,
    ]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "header needs"),
        ("id,holder\nA,Firm", "header needs"),
        ("id,bandwidth (MHz)\nA,100", "without a 'centre' column"),
        ("id,low,high\nA,100,101", "column 'low', with '100', has no unit"),
        ("id;low kHz;high kHz\nA;1.805;1.880", "line 2.*'1.805' could be 1805 Hz or 1805000 Hz"),
        ("id,low MHz,start MHz,high MHz\nA,1,1,2", "has the same meaning as"),
        ("id,low MHz,high MHz\nA,100,5,101,5", "line 2 has more than"),
        ("id,low MHz,high MHz,status code\nA,1,2,C", "'c', in 'status code', does not show"),
        ("id,low MHz,high MHz,Cancel Dt\nA,1,2,2020-01-01", "'Cancel Dt'.* is not recognized"),
        ("id,f MHz,lat,lon,radius km\nA,1,,,5", "needs a latitude"),
        ("id,f MHz,lat,lon,radius km\nA,1,91,0,5", "'91' is not in decimal degrees"),
        ("id,f MHz,lat,lon,radius\nA,1,9,0,5", "'5', has no unit"),
        ("id,low MHz,high MHz\nA,1,", "'high MHz': '' is empty"),
        ("id,low MHz,high MHz,Expiry Dt\nA,1,2,2020-01-01", "'Expiry Dt'.* is not recognized"),
        (HEADER + "A,B,1,2,01/02/2027,", "'01/02/2027' could be 2027-02-01 or 2027-01-02"),
        (HEADER + "A,B,1,2,2027-01-01 08:00,", "no time zone"),
        (HEADER + "A,B,1,2,,2027-02-30", "is not a date"),
        (HEADER + "A,B,1,2,2027-02-01,2027-01-01", "before the start"),
        (HEADER + "\nA,B,2,1,,", "line 3.*above the lower edge"),
        (HEADER + "A,B,nan,1,,", "not a frequency"),
        (HEADER + "A,B,433050000,434790000,,", "not a frequency from 0 to 300 GHz"),
        (HEADER + ",B,1,2,,", "column 'id'.*is empty"),
        (HEADER + 'A,"B,1,2,,\nC,D,3,4,,\n', "line 2.*quotation"),
        (HEADER + 'A,"B,1,2,,\nC,D,3,4,,\nE,Dish 12",5,6,,\n', "line 2.*unclosed quotation"),
        (HEADER + "A,B,1,2,0001-01-01T00:00+05:00,", "is not a date"),
        pytest.param(HEADER[:-1] + "," * 500, "limit of 500 columns", id="wide"),
        pytest.param(HEADER + "\n" * 2_000_000, "limit of 2000000 lines", id="long"),
    ],
)
def test_ambiguous_or_malformed_file_names_the_cause(text, message):
    with pytest.raises(InputError, match=message):
        parse_licences(text.encode())


@pytest.mark.parametrize(
    ("limit", "unit"),
    [("licences.MAX_FILE_BYTES", "bytes"), ("licence_rows.MAX_ROW_COUNT", "rows")],
)
def test_file_over_a_limit_is_refused(monkeypatch, limit, unit):
    monkeypatch.setattr(f"spectrum_watch.formats.{limit}", 1)
    with pytest.raises(InputError, match=f"limit of 1 {unit}"):
        parse_licences(b"id,f MHz\nA,1\nB,2")


def test_cancelled_licences_end_and_other_ended_ones_are_skipped():
    register = parse_ignoring(
        b"id,f MHz,expiry,Cancellation_Date,Status Code,Status Desc\n"
        b"A,1,2099-01-01,2027-12-31,C,Canceled\nB,1,2099-01-01,,T,Terminated\n"
        b"C,1,2001-01-01,,E,Expired\nD,1,,,A,Active",
        "Status Code",
    )
    ends = {item.id: item.valid_until for item in register.licences}
    assert ends == {"A": END, "C": datetime(2001, 1, 2, tzinfo=UTC), "D": None}
    assert "1 of 4 rows skipped for the status 'terminated' (first: line 3)" in register.warnings


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (
            "id,low Hz,high Hz,UP_FREQ_START,UP_FREQ_END\nA,1,2,5,6\nB,3,4,,",
            [(1, 2), (5, 6), (3, 4)],
        ),
        ("id,Tx (Hz),Rx (Hz),bandwidth Hz\nA,10,20,2\nB,30,30,2", [(9, 11), (19, 21), (29, 31)]),
        ("id,uplink range,downlink range\nA,1-2 Hz,5-6 Hz", [(1, 2), (5, 6)]),
        (
            "id,f kHz,width Hz,Emission\nA,50,-,8K50F3E\nB,1,2,8K50F3E",
            [(45750, 54250), (999, 1001)],
        ),
        ("id,f kHz,Emission designator\nA,1,100HA1AAN", [(950, 1050)]),
        ("id,frequency (kHz)\nA,7", [(7000, 7001)]),
    ],
)
def test_frequency_layouts(text, expected):
    assert [(item.low_hz, item.high_hz) for item in parse_licences(text.encode())] == expected


def test_holder_falls_back_to_a_person_and_areas_are_read():
    register = parse_ignoring(
        "id;f MHz;Licencee Surname;Licencee First Name;Licencee Company;lat;lon;radius (m);Site\n"
        "A;1;-;-;Firm;51,5;0,25° W;1500;x\nB;1;Last;First;-;;;;".encode(),
        "Site",
    )
    rows = [
        (item.holder, item.latitude, item.longitude, item.radius_km) for item in register.licences
    ]
    assert rows == [("Firm", 51.5, -0.25, 1.5), ("First Last", None, None, None)]


def test_other_encoding_is_refused():
    with pytest.raises(InputError, match="line 2 is not UTF-8"):
        parse_licences((HEADER + "A,Café,1,2,,").encode("cp1252"))


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.lists(st.text('0129.,-/: eT"MHzjan\n\0', max_size=12), min_size=4, max_size=4))
def test_arbitrary_cells_raise_only_input_error(cells):
    try:
        licences = parse_licences((HEADER + "A,B," + ",".join(cells)).encode())
    except InputError:
        return
    assert all(0 <= item.low_hz < item.high_hz for item in licences)


def test_licence_covers_the_channels_it_overlaps_while_valid():
    band = Band(start_hz=100e6, width_hz=128e6, channel_count=128)
    wide = Licence("wide", "", 101e6, 103e6, START, END)
    narrow = Licence("narrow", "", 110.2e6, 110.2125e6)
    table = LicenceTable([wide, narrow], band)
    start, end = band.get_frame(START.timestamp()), band.get_frame(END.timestamp())
    assert [channel for channel in range(128) if table.find_licences(channel, start)] == [1, 2, 10]
    frames = (start - 1, start, end - 1, end)
    assert [table.find_licences(1, frame) for frame in frames] == [[], [wide], [wide], []]
    assert LicenceTable([], band).find_licences(1, start) == []


@pytest.mark.parametrize("status", ["revoked", "pending", "terminated", "expired"])
def test_future_termination_date_does_not_override_the_status(status):
    text = f"id,f MHz,status,termination date\nA,1,{status},2099-12-31\nB,2,active,2099-12-31\n"
    assert [item.id for item in parse_licences(text.encode())] == ["B"]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("id,f MHz,current status,cancellation date\nA,1,expired,\n", "'current status'"),
        ("id,f MHz,state\nA,1,Pending\n", "'state'"),
        ("id,f MHz,status,remarks\nA,1,issued,REVOKED\n", "'remarks'"),
        ("id,f MHz,status,status text\nA,1,pending,active\n", "'status'"),
        ("id,f MHz,licence end\nA,1,2099-12-31\n", "'licence end'"),
        ("id,f MHz,expiry,status,suspendedOn\nA,1,2099-12-31,,2020-01-01\n", "'suspendedOn'"),
        ("id,f MHz,commencement\nA,1,2099-12-31\n", "'commencement'"),
        ("id,f MHz,is_active\nA,1,FALSE\n", "'is_active'"),
        ("id,f MHz,status,revoked?\nA,1,issued,yes\n", "'revoked"),
        ("id,f MHz,unit\nA,455.5,kHz\n", "'unit'"),
        ("id,low MHz,high MHz,expiry\nA,1,2,2099-12-31\nB,3,4.", "line 3 .* cut"),
        ("id,low MHz,high MHz,expiry\nA,1,2,2099-12-31\nB,3,4,", "line 3 .* cut"),
        ("id,low MHz,high MHz\nA,1,2\nid,low MHz,high MHz,expiry\nB,3,4,\n", "line 1 .* above"),
        ("A,1,2\nid,low MHz,high MHz\nL,3,4\n", "line 1 .* above"),
        ('id\tholder\tf MHz\nA\tFirm\t1\nB\t"\t2\nC\t"\t3\n', "line 3.* ditto"),
        ('id,f MHz,holder,site,expiry\nA,1,",",2020-01-01\n', "line 2.* ditto"),
        ("id,range MHz,assigned frequency MHz\nA,440-470,450\n", "of the same rows"),
        ("id,f MHz,bandwidth MHz,bandwidth unit\nA,450,250,kHz\n", "'bandwidth unit'"),
        ("id,f MHz,status,current status\nA,1,granted,inactive\n", "'current status'"),
        ("id,range MHz,f MHz,bandwidth kHz\nA,1-3,2,25\n", "of the same rows"),
        ("id,down frequency band MHz,low MHz,high MHz\nA,791-821,791,801\n", "of the same rows"),
        ("A,,,5,6\nid,up low Hz,up high Hz,down low Hz,down high Hz\nL,1,2,,\n", "line 1 .* above"),
        ("id,f MHz\nA,1\n#B,2\n", "line 3 .* comment"),
        ("id,f MHz\n#A,1\n#B,2\n", "line 2 .* comment"),
        ("id,f MHz\n# 1,1\n", "line 2 .* comment"),
        ("#id,f MHz\n#1,1\n#2,2\n", "line 2 .* comment"),
        ("holder,id,f MHz\n#Firm,A,1\n", "line 2 .* comment"),
        ("id,f MHz\n// A,1\n", "line 2 .* comment"),
        ("id,f MHz\nA,1\n-- B,1\n", "line 3 .* comment"),
        *(
            (f"id,f MHz,licence end\nA,1,{text}\n", "'licence end'")
            for text in ("2020", "2020.0", "2020-12", "Q4 2020", "31/12/20", "Dec-20", "44196")
        ),
        ("id,f MHz,expiry,year ended\nA,1,2099-12-31,2020\n", "'year ended'"),
        ("id,f MHz,commencement\nA,1,2099\n", "'commencement'"),
        *(
            (f"id,f MHz,{name}\nA,1,31-Dec-25\n", f"column {name!r}")
            for name in ("Effective to", "To", "Date to", "Exp. date", "Stop date", "Last day")
        ),
        ("id,f MHz,Date from\nA,1,2099-01-01\n", "'Date from'"),
        ("id,f MHz,State\nA,1,Licence revoked\n", "'State'"),
        ("id,f MHz,State\nA,1,Pending approval\n", "'State'"),
        ("id,f MHz,Licence active\nA,1,No\n", "'Licence active'"),
        ("id,min MHz,max MHz,assigned MHz,bw kHz\nA,406,470,433.5,12.5\n", "of the same rows"),
        ("id,low MHz,high MHz,assigned frequency\nA,406,470,433.5\n", "of the same rows"),
        ("id,low MHz,high MHz,f MHz\nA,406,470,433.5 433.7\n", "of the same rows"),
        ("id,low MHz,high MHz,tx low MHz,tx high MHz\nA,406,470,433,434\n", "lies within"),
        ("id,low MHz,high MHz,frequency\nA,,,433.5\n", "has no unit"),
        ("id,f MHz,Licensed to\nA,1,December 2020\n", "'Licensed to'"),
        ("id,f MHz,Licensed to\nA,1,31 décembre 2020\n", "'Licensed to'"),
        ("id,f MHz,Site licence end\nA,1,2020\n", "'Site licence end'"),
        ("id,f MHz,State\nA,1,No longer valid\n", "'State'"),
        ("id,f MHz,Deleted\nA,1,yes\n", "'Deleted'"),
        ("id,f MHz,Licence period\nA,1,2015-01-01 - 2020-12-31\n", "'Licence period'"),
        ("id,f MHz,Term\nA,1,2015-2020\n", "'Term'"),
        ("id,f MHz,Station end date\nA,1,2020\n", "'Station end date'"),
        ("id,low MHz,high MHz,range MHz\nA,406,470,433.5-433.6\n", "of the same rows"),
        ("id,range MHz,frequency MHz\nA,87.5-108,97.9\n", "of the same rows"),
        ("id,range MHz,tx MHz,rx MHz\nA,450-470,455.5,465.5\n", "of the same rows"),
        ('id,f kHz,lat,lon,radius m\nA,"100.012,5",1,2,80.000\n', "'80.000' could be"),
    ],
)
def test_file_that_could_license_too_much_or_too_little_is_refused(text, message):
    with pytest.raises(InputError, match=message):
        parse_licences(text.encode())


@pytest.mark.parametrize(
    "text",
    [
        "id,f MHz,,\nA,1,,\n",
        "id,low MHz,high MHz,f MHz,start MHz\nA,1,2,,\n",
        "Records,1,\nid,f MHz,holder\n#1,1,\n",
        "id,f MHz,notes\nA,1\n",
        "id,up frequency band MHz,down centre MHz\nA,1-2,\n",
        "Register;Exported;09.01.2027\nid;holder;f MHz\nA;;1\n",
        "Register,Rows:,1,\nid,holder,low MHz,high MHz\nA,,1,2\n",
    ],
)
def test_empty_columns_and_title_rows_need_no_choice(text):
    assert [item.low_hz for item in parse_licences(text.encode())] == [1e6]


def test_serial_numbers_are_no_comments():
    assert len(parse_licences(b"#,id,f MHz\n#1,A,1\n", "#")) == 1


def test_holder_that_starts_with_a_number_sign_is_no_comment():
    assert len(parse_licences(b"holder,id,f MHz\n#1 Taxi,A,1\nFirm,B,2\n")) == 2


def test_midnight_is_an_instant_in_a_column_of_times():
    text = b"id,f MHz,valid until (UTC)\nA,1,2028-01-01 00:00:00\nB,2,2028-01-01 12:00:00"
    assert parse_licences(text)[0].valid_until == END


@pytest.mark.parametrize("separator", "|+&")
def test_widest_of_several_designators_applies(separator):
    (licence,) = parse_licences(f"id,f MHz,emission\nA,1,11K0F3E{separator}20K0F3E".encode())
    assert licence.high_hz - licence.low_hz == 20e3


def test_licence_that_ends_at_a_channel_edge_covers_no_further_channel():
    band = Band(start_hz=0, width_hz=2e9, channel_count=3000)
    coverage = LicenceTable([Licence("A", "", 64e6, 66e6)], band).compute_coverage(0)
    assert [channel for channel in range(3000) if coverage[channel]] == [96, 97, 98]
