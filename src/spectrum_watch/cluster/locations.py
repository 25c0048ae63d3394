"""Reads the receivers' locations from a CSV file, one receiver per row in id order.

A row's index is its receiver's id, so a row that cannot be read refuses the file.
"""

import csv
import logging
import re
import unicodedata
from collections.abc import Mapping, Sequence
from pathlib import Path

from spectrum_watch.cluster.provisioning import Location
from spectrum_watch.errors import InputError

COLUMNS = ["id", "latitude", "longitude", "region", "calibration_db"]
MAX_TITLE_ROW_COUNT = 50

_COLUMN_ALIASES = {
    "lat": "latitude",
    **dict.fromkeys(("lon", "long", "lng"), "longitude"),
    **dict.fromkeys(("calibration db", "calibration (db)"), "calibration_db"),
}
_DEGREE_UNIT = re.compile(r"[ _(\[]{0,2}(?:°|deg|degrees)[)\]]?$")

logger = logging.getLogger(__name__)


def read_locations(path: Path) -> list[Location]:
    try:
        with path.open(encoding="utf-8-sig") as file:
            lines = list(file)
    except UnicodeDecodeError:
        raise InputError(f"{path} is not UTF-8; save the file as 'CSV UTF-8'") from None
    header_line, delimiter, header = _find_header(path, lines)
    if ignored := [name for name in header if name not in (*COLUMNS, "")]:
        logger.warning("%s: ignored columns %s; the known ones are %s", path, ignored, COLUMNS)
    reader = csv.reader(
        lines[header_line:], delimiter=delimiter, skipinitialspace=True, strict=True
    )
    locations: list[Location] = []
    region_spellings: dict[str, str] = {}
    try:
        for cells in reader:
            if not "".join(cells).strip():
                continue
            if len(cells) != len(header):  # An unquoted decimal comma shifts every later column.
                raise InputError(f"the row has {len(cells)} cells, the header {len(header)}")
            locations.append(_parse_row(dict(zip(header, cells, strict=True)), len(locations)))
            _check_region(locations[-1][2], region_spellings)
    except (csv.Error, InputError) as error:
        raise InputError(f"{path}, line {header_line + reader.line_num}: {error}") from None
    return locations


def _find_header(path: Path, lines: Sequence[str]) -> tuple[int, str, list[str]]:
    """Return the line number, delimiter and column names of the header, below any title rows."""
    for number, line in enumerate(lines[:MAX_TITLE_ROW_COUNT], 1):
        text, delimiter = line[: csv.field_size_limit()], max(",;\t", key=line.count)
        cells = next(csv.reader([text], delimiter=delimiter, skipinitialspace=True))
        names = [_DEGREE_UNIT.sub("", cell.strip().lower()) for cell in cells]
        header = [_COLUMN_ALIASES.get(name, name) for name in names]
        if header.count("latitude") == header.count("longitude") == 1 >= header.count("region"):
            return number, delimiter, header
    raise InputError(
        f"{path} has no header row with one latitude, one longitude and at most one region column"
    )


def _parse_row(row: Mapping[str, str], receiver_id: int) -> Location:
    if "id" in row and not re.fullmatch(rf"0*{receiver_id}([.,]0+)?", row["id"].strip()):
        raise InputError(f"id is {row['id']!r}, expected {receiver_id}: ids count up from 0")
    region = row.get("region", "").strip() or "default"
    latitude = _parse_number(row, "latitude", 90, "decimal degrees")
    location = latitude, _parse_number(row, "longitude", 180, "decimal degrees"), region
    if not row.get("calibration_db", "").strip():
        return location
    return *location, _parse_number(row, "calibration_db", 1000, "a number of dB")


def _check_region(region: str, spellings: dict[str, str]) -> None:
    """A misspelled region has one receiver, whose absence would make every map partial."""
    if any(unicodedata.category(character) == "Cc" for character in region):
        raise InputError(f"region {region!r} has a control character")
    key = re.sub(r"[\s._-]", "", unicodedata.normalize("NFKC", region).casefold())
    if (spelling := spellings.setdefault(key, region)) != region:
        raise InputError(f"region {region!r} is spelled {spelling!r} in an earlier row")


def _parse_number(row: Mapping[str, str], column: str, limit: int, expected: str) -> float:
    text = row[column].strip().removesuffix("°").replace(",", ".").replace("\N{MINUS SIGN}", "-")
    try:
        if abs(value := float(text)) <= limit:
            return value
    except ValueError:
        pass
    raise InputError(f"{column} {row[column][:80]!r} is not {expected} within ±{limit}")
