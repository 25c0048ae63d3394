"""Reads the receivers' locations from a CSV file, one receiver per row.

A row's index can be its receiver's id, so a row that cannot be read refuses the file.
"""

import csv
import logging
import re
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

from spectrum_watch.api.sites import SiteEntry, check_region_name
from spectrum_watch.cluster.provisioning import Location
from spectrum_watch.configuration import ReceiverSite
from spectrum_watch.errors import InputError
from spectrum_watch.formats.sites import normalize_region

COLUMNS = ["id", "latitude", "longitude", "region", "calibration_db"]
MAX_TITLE_ROW_COUNT = 50

_COLUMN_ALIASES = {
    "lat": "latitude",
    **dict.fromkeys(("lon", "long", "lng"), "longitude"),
    **dict.fromkeys(("calibration db", "calibration (db)"), "calibration_db"),
}
_DEGREE_UNIT = re.compile(r"[ _(\[]{0,2}(?:°|deg|degrees)[)\]]?$")

T = TypeVar("T")

logger = logging.getLogger(__name__)


def read_locations(path: Path) -> list[Location]:
    return _read_rows(path, _parse_location_row)


def read_new_locations(path: Path, existing: Sequence[ReceiverSite]) -> list[Location]:
    """Refuse a file that may repeat `existing` receivers, since an id can never be deleted.

    Receivers may share a location, which an id column then confirms.
    """
    ids = {(site.latitude, site.longitude): number for number, site in enumerate(existing)}

    def parse_row(row: Mapping[str, str], index: int) -> Location:
        location = _parse_location_row(row, len(existing) + index, len(existing))
        if "id" not in row and location[:2] in ids:
            raise InputError(
                f"receiver {ids[location[:2]]} already has this location; list only new "
                f"receivers, or confirm them with an id column that starts at {len(existing)}"
            )
        return location

    if not (locations := _read_rows(path, parse_row)):
        raise InputError(f"{path} lists no receiver")
    return locations


def read_site_entries(path: Path, receiver_count: int) -> list[SiteEntry]:
    """A column that the file lacks, or an empty region, changes nothing."""
    rows = _read_rows(
        path, lambda row, index: ("id" in row, _parse_entry(row, index, receiver_count))
    )
    if not rows:
        raise InputError(f"{path} lists no receiver")
    if not rows[0][0] and len(rows) != receiver_count:
        raise InputError(
            f"{path} has {len(rows)} rows for {receiver_count} receivers; add an id column"
        )
    return [entry for _, entry in rows]


def _read_rows(path: Path, parse_row: Callable[[Mapping[str, str], int], T]) -> list[T]:
    try:
        with path.open(encoding="utf-8-sig") as file:
            lines = list(file)
    except UnicodeDecodeError:
        raise InputError(f"{path} is not UTF-8; save the file as 'CSV UTF-8'") from None
    header_line, delimiter, header = _find_header(path, lines)
    if repeated := [name for name in COLUMNS if header.count(name) > 1]:
        raise InputError(f"{path} has several columns for {repeated[0]}; keep one")
    if ignored := [name for name in header if name not in (*COLUMNS, "")]:
        logger.warning("%s: ignored columns %s; the known ones are %s", path, ignored, COLUMNS)
    reader = csv.reader(
        lines[header_line:], delimiter=delimiter, skipinitialspace=True, strict=True
    )
    items: list[T] = []
    rows: list[dict[str, str]] = []
    region_spellings: dict[str, str] = {}
    try:
        for cells in reader:
            if not "".join(cells).strip():
                continue
            if len(cells) != len(header):  # An unquoted decimal comma shifts every later column.
                raise InputError(f"the row has {len(cells)} cells, the header {len(header)}")
            row = dict(zip(header, cells, strict=True))
            rows.append(row)
            items.append(parse_row(row, len(items)))
            _check_region(row.get("region", "").strip() or "default", region_spellings)
    except (csv.Error, InputError) as error:
        raise InputError(f"{path}, line {header_line + reader.line_num}: {error}") from None
    for name in () if "id" in header else ignored:
        if _is_shuffled_index([row[name] for row in rows]):
            raise InputError(
                f"{path} has no id column, and its column {name!r} numbers the rows in another "
                "order; rename that column to id, or delete it"
            )
    return items


def _is_shuffled_index(texts: list[str]) -> bool:
    matches = [re.fullmatch(r"\D*([0-9]{1,9})([.,]0+)?", text.strip()) for text in texts]
    numbers = [int(match[1]) for match in matches if match]
    if len(numbers) < len(texts) or numbers == sorted(numbers):
        return False
    return sorted(numbers) == list(range(min(numbers), min(numbers) + len(numbers)))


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


def _parse_id(row: Mapping[str, str], index: int) -> int | None:
    match = re.fullmatch(r"0*([0-9]{1,9})([.,]0+)?", row.get("id", str(index)).strip())
    return int(match[1]) if match else None


def _parse_location_row(row: Mapping[str, str], receiver_id: int, first_id: int = 0) -> Location:
    if _parse_id(row, receiver_id) != receiver_id:
        raise InputError(
            f"id is {row['id']!r}, expected {receiver_id}: ids count up from {first_id}"
        )
    return _parse_location(row)


def _parse_entry(row: Mapping[str, str], index: int, receiver_count: int) -> SiteEntry:
    if (receiver_id := _parse_id(row, index)) is None or receiver_id >= receiver_count:
        text = row.get("id", str(index))[:80]
        raise InputError(f"no receiver has id {text!r}: ids are 0 to {receiver_count - 1}")
    location = _parse_location(row)
    calibrated = len(location) > 3 if "calibration_db" in row else None
    return SiteEntry(receiver_id, *location[:2], row.get("region", "").strip() or None, calibrated)


def _parse_location(row: Mapping[str, str]) -> Location:
    region = row.get("region", "").strip() or "default"
    latitude = _parse_number(row, "latitude", 90, "decimal degrees")
    location = latitude, _parse_number(row, "longitude", 180, "decimal degrees"), region
    if not row.get("calibration_db", "").strip():
        return location
    return *location, _parse_number(row, "calibration_db", 1000, "a number of dB")


def _check_region(region: str, spellings: dict[str, str]) -> None:
    check_region_name(region)
    if (spelling := spellings.setdefault(normalize_region(region), region)) != region:
        raise InputError(f"region {region!r} is spelled {spelling!r} in an earlier row")


def _parse_number(row: Mapping[str, str], column: str, limit: int, expected: str) -> float:
    text = row[column].strip().removesuffix("°").replace(",", ".").replace("\N{MINUS SIGN}", "-")
    try:
        if abs(value := float(text)) <= limit:
            return value
    except ValueError:
        pass
    raise InputError(f"{column} {row[column][:80]!r} is not {expected} within ±{limit}")
