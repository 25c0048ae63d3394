"""Reads the receivers' locations from a CSV file, one receiver per row in id order."""

import csv
import io
from collections.abc import Mapping
from pathlib import Path

from spectrum_watch.cluster.provisioning import Location
from spectrum_watch.errors import InputError

COLUMNS = ("latitude", "longitude", "region")


def read_locations(path: Path) -> list[Location]:
    try:
        text = path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError:
        raise InputError(f"{path} is not UTF-8; save the file as 'CSV UTF-8'") from None
    delimiter = max(",;\t", key=text.partition("\n")[0].count)
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        header = [name.strip().lower() for name in next(reader, [])]
        if any(header.count(name) != 1 for name in COLUMNS):
            raise InputError(f"the header needs each of {', '.join(COLUMNS)} once")
        locations: list[Location] = []
        for cells in reader:
            if not "".join(cells).strip():
                continue
            if len(cells) != len(header):  # An unquoted decimal comma shifts every later column.
                raise InputError(f"the row has {len(cells)} cells, the header {len(header)}")
            locations.append(_parse_row(dict(zip(header, cells, strict=True)), len(locations)))
    except (csv.Error, InputError) as error:
        raise InputError(f"{path}, line {reader.line_num or 1}: {error}") from None
    return locations


def _parse_row(row: Mapping[str, str], receiver_id: int) -> Location:
    if row.get("id", str(receiver_id)).strip() != str(receiver_id):
        raise InputError(f"id is {row['id']!r}, expected {receiver_id}: ids count up from 0")
    region = row["region"].strip() or "default"
    return _parse_degrees(row, "latitude", 90), _parse_degrees(row, "longitude", 180), region


def _parse_degrees(row: Mapping[str, str], column: str, limit: int) -> float:
    try:
        value = float(row[column].replace(",", "."))
        if abs(value) <= limit:
            return value
    except ValueError:
        pass
    raise InputError(f"{column} {row[column][:80]!r} is not decimal degrees within ±{limit}")
