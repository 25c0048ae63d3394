"""A row that revokes a licence is compared with every other row of it."""

import pytest

from spectrum_watch.errors import InputError
from tests.formats.test_licences import parse_licences


def parse_rows(rows, date_column="revocation date"):
    header = f"id,low (MHz),high (MHz),valid from,valid until,status,{date_column}\n"
    return parse_licences((header + "".join(f"A,1,2,{row}\n" for row in rows)).encode())


@pytest.mark.parametrize(
    "rows",
    [
        ["2020-01-01,,active,", "2020-01-01,,revoked,2021-06-01"],
        ["2020-01-01,,active,", "2020-01-01,,revoked,2090-06-01"],
        ["2020-01-01,,active,", "2020-01-01,,,2021-06-01"],
        ["2020-01-01,,active,", "2020-01-01,2021-06-01,cancelled,"],
        [",,active,", ",,revoked,2021-06-01"],
        ["2020-01-01,,revoked,2026-06-01", "2022-01-01,,active,"],
        ["2022-01-01,,revoked,", "2022-01-01,,active,", "2019-01-01,,revoked,"],
    ],
)
def test_row_that_keeps_a_revoked_licence_in_force_is_refused(rows):
    for ordered_rows in rows, rows[::-1]:
        with pytest.raises(InputError, match="delete the outdated row"):
            parse_rows(ordered_rows)


@pytest.mark.parametrize(
    "rows",
    [
        ["2020-01-01,,revoked,2090-06-01", "2020-01-01,,revoked,2090-06-01"],
        ["2020-01-01,,revoked,2021-06-01", "2022-01-01,,active,"],
        [",,revoked,2021-06-01", "2021-06-01,,active,"],
        ["2020-01-01,2021-06-01,suspended,", "2020-01-01,,active,"],
        [",2021-06-01,expired,", ",,active,"],
        ["2020-01-01,2089-12-31,active,", "2090-01-01,2099-12-31,withdrawn,2026-06-01"],
    ],
)
def test_reissued_or_continued_licence_is_loaded(rows):
    assert parse_rows(rows)


def test_one_of_two_sites_can_be_revoked():
    rows = [",,revoked,2021-06-01,50,8,10", ",,active,,52,13,10"]
    columns = "revocation date,latitude,longitude,radius (km)"
    assert [item.valid_until is None for item in parse_rows(rows, columns)] == [False, True]
    with pytest.raises(InputError, match="delete the outdated row"):
        parse_rows([rows[0], ",,active,,50,8,10"], columns)


def test_termination_date_can_end_an_earlier_term():
    assert len(parse_rows([",,,2021-06-01", ",,active,"], "termination date")) == 2
