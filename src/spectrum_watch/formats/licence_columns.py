"""Assigns each column of a licence register a field, by its name or by an operator's choice."""

import re
from collections.abc import Iterator, Mapping, Sequence
from functools import lru_cache
from itertools import combinations
from typing import NamedTuple

from spectrum_watch.api.licences import IGNORE, UNRECOGNIZED_PROBLEM
from spectrum_watch.errors import InputError
from spectrum_watch.formats.cells import DISTANCE_KM, FREQUENCY_HZ
from spectrum_watch.formats.licence_terms import Glossary

MAX_COLUMN_COUNT = 500
SAMPLE_COUNT = 4
MAX_SAMPLE_LENGTH = 40

# Header names, in lower case without units, punctuation or spaces. A column that matches a field's
# earlier pattern takes precedence over one that matches a later pattern.
_LICENCE, _FREQUENCY = "(licen[cs]e|lic)", "(freq|frequency|f)"
_HOLDER = "(holder|licen[cs]ee)"
_FREQUENCY_PATTERNS = {
    "low": [f"{_FREQUENCY}?(low|lower|min|minimum|start|from){_FREQUENCY}?(edge)?"],
    "high": [f"{_FREQUENCY}?(high|upper|max|maximum|end|stop|to){_FREQUENCY}?(edge)?"],
    "range": [f"{_FREQUENCY}?range", f"{_FREQUENCY}band"],
    "centre": [
        f"{_FREQUENCY}|{_FREQUENCY}?(centre|center|assigned|carrier){_FREQUENCY}?",
        f"(channel|operating|working|nominal|licen[cs]ed|authori[sz]ed){_FREQUENCY}|frequencies",
    ],
    "bandwidth": ["(channel|necessary|occupied)?(bandwidth|width|bw)"],
    "designator": ["(classof|designationof)?emissions?(code|designator|designation|class)?"],
}
_PATTERNS = {
    "id": [f"{_LICENCE}|{_LICENCE}?(id|no|nr|number|ref|reference)"],
    "holder": [
        f"{_LICENCE}?{_HOLDER}(name)?",
        f"({_LICENCE}|{_HOLDER})?(operator|owner|company|organi[sz]ation)(name)?",
        "(lic|client|entity)name",
    ],
    "first_name": [f"{_HOLDER}?(first|given)name"],
    "surname": [f"{_HOLDER}?(sur|last|family)name"],
    "valid_from": [
        f"{_LICENCE}?(validfrom|effective(date|from)?|dateofeffect|(start|from)date)",
        f"{_LICENCE}?((issue|grant)date|(date)?issued|dateofissue)",
    ],
    "valid_until": [
        f"{_LICENCE}?(valid(until|till?|to|through|thru)|(dateof)?expir(es|ed|y|ation)(date|on)?"
        "|(end|to)date)"
    ],
    "cancelled": [
        f"{_LICENCE}?(date(of)?)?(cancell?(ed|ation)|revoked|revocation|terminat(ed|ion)"
        "|surrender(ed)?)(date|on)?"
    ],
    "status": [f"{_LICENCE}?status(desc|description|text)", f"{_LICENCE}?status(code)?"],
    "latitude": ["(site|station)?(lat|latitude)(deg|degrees)?"],
    "longitude": ["(site|station)?(lon|long|lng|longitude)(deg|degrees)?"],
    "radius": ["(service|coverage|area)?radius(ofoperation)?"],
    **_FREQUENCY_PATTERNS,
}
# Marks the frequency columns of one range of a pair, as in `UP_FREQUENCY_START` or `Rx (MHz)`.
_QUALIFIER = re.compile(
    r"uplink|downlink|upper|lower|up|down|ul|dl|lw|tx|rx|transmit|receive|paired|base|mobile|[1-9]"
)
_UNIT = "(?:(?:in)?(?P<unit>[kmg]?hz|utc|k?m))?"
_TRAILING_UNIT = re.compile(r"[\W_]([kmg]?hz|utc|k?m)\W*$")
_LAYOUTS: tuple[tuple[str, ...], ...] = (("low", "high"), ("range",), ("centre",))
_LAYOUT_FIELDS = ("low", "high", "range", "centre")
WIDTH_FIELDS = ("bandwidth", "designator")
AREA_FIELDS = ("latitude", "longitude", "radius")
DATE_FIELDS = ("valid_from", "valid_until", "cancelled")
LIMIT_FIELDS = (*DATE_FIELDS, "status")
"""Several columns can be chosen for one of these. Each of them then limits the licence."""
_QUANTITY_UNITS = {
    **dict.fromkeys((*_LAYOUT_FIELDS, "bandwidth"), FREQUENCY_HZ.exponents),
    "radius": DISTANCE_KM.exponents,
}
_UNITS = {**_QUANTITY_UNITS, **dict.fromkeys(DATE_FIELDS, ("utc",))}
_LABELS = {"designator": "emission designator"}
USUAL_MEANINGS = [
    IGNORE,
    *("id", "holder", "first name", "surname", "status", "valid from", "valid until", "cancelled"),
    *("latitude", "longitude", "radius (km)", "radius (m)", "emission designator"),
    *(
        f"{name} ({unit})"
        for name in (*_LAYOUT_FIELDS, "bandwidth", *(f"paired {field}" for field in _LAYOUT_FIELDS))
        for unit in ("Hz", "kHz", "MHz", "GHz")
    ),
]


class ColumnMeaning(NamedTuple):
    qualifier: str
    field: str
    precedence: int
    unit: str | None


class Column(NamedTuple):
    position: int
    name: str
    field: str
    qualifier: str
    unit: str | None
    choice: str | None
    """The recognized name that an operator chose for it."""

    def format_meaning(self) -> str:
        """Return a recognized name with this qualifier, field and unit."""
        name = f"{self.qualifier} {_LABELS.get(self.field, self.field.replace('_', ' '))}".strip()
        units = {"hz": "Hz", "khz": "kHz", "mhz": "MHz", "ghz": "GHz", "utc": "UTC"}
        return f"{name} ({units.get(self.unit, self.unit)})" if self.unit else name


class Columns(NamedTuple):
    fields: dict[str, Column]
    """The fields that describe neither frequencies nor limits."""
    limits: dict[str, list[Column]]
    ranges: list[dict[str, Column]]
    """The frequency fields of each range that a row can hold."""

    def list_columns(self) -> list[Column]:
        groups = [self.fields.values(), *self.limits.values(), *map(dict.values, self.ranges)]
        return list(dict.fromkeys(column for group in groups for column in group))


@lru_cache(maxsize=MAX_COLUMN_COUNT)
def classify_column(name: str) -> ColumnMeaning | None:
    letters = re.sub(r"[\W_]", "", name.lower())[:80]
    candidates = [("", letters, _PATTERNS)]
    for match in _QUALIFIER.finditer(letters):
        rest = letters[: match.start()] + letters[match.end() :]
        candidates.append((match[0], re.sub("^(?=[kmg]?hz$)", "f", rest), _FREQUENCY_PATTERNS))
    for qualifier, text, fields in candidates:
        for field, patterns in fields.items():
            for precedence, pattern in enumerate(patterns):
                found = re.fullmatch(f"(?:{pattern}){_UNIT}", text)
                if found and found["unit"] in (None, *_UNITS.get(field, ())):
                    return ColumnMeaning(qualifier, field, precedence, found["unit"])
    return None


def list_named_columns(header: Sequence[str], choices: Mapping[str, str]) -> list[Column]:
    """Return the columns with a recognized or chosen field, by descending precedence."""
    ranked = []
    for position, name in enumerate(header):
        choice = choices.get(name.lower())
        if meaning := classify_column(name if choice is None else choice):
            unit = meaning.unit or _find_unit(name, meaning.field)
            column = Column(position, name, meaning.field, meaning.qualifier, unit, choice)
            ranked.append((_rank_column(column), column))
        elif choice not in (None, IGNORE):
            raise InputError(
                f"{choice!r}, chosen for column {name!r}, is not a field; choose one of "
                + ", ".join(map(repr, dict.fromkeys(m.split(" (")[0] for m in USUAL_MEANINGS)))
            )
    return [column for _, column in sorted(ranked)]


def _find_unit(name: str, field: str) -> str | None:
    """Return the unit at the end of a column's `name`, in any language, if `field` can have it."""
    suffix = _TRAILING_UNIT.search(name.lower())
    return suffix[1] if suffix and suffix[1] in _UNITS.get(field, ()) else None


def _rank_column(column: Column) -> int:
    meaning = classify_column(column.name)
    return meaning.precedence if meaning and not column.choice else -1


def group_columns(named: Sequence[Column]) -> Columns:
    """Return the columns that are read. Of several with one meaning, that is the first."""
    groups: dict[str, dict[str, Column]] = {"": {}}
    limits: dict[str, list[Column]] = {field: [] for field in LIMIT_FIELDS}
    for column in named:
        if column.field not in limits:
            groups.setdefault(column.qualifier, {}).setdefault(column.field, column)
        elif column.choice or not limits[column.field]:
            limits[column.field].append(column)
    common = groups[""]
    ranges = []
    for group in groups.values():
        for field in group.keys() & common.keys():  # A pair's unit may be named only once.
            group[field] = group[field]._replace(unit=group[field].unit or common[field].unit)
        for layout in (item for item in _LAYOUTS if group.keys() >= set(item)):
            names = (*layout, *WIDTH_FIELDS) if "centre" in layout else layout
            ranges.append({name: item for name, item in (common | group).items() if name in names})
    unused = {*_FREQUENCY_PATTERNS, *(() if common.keys() >= set(AREA_FIELDS) else AREA_FIELDS)}
    fields = {field: column for field, column in common.items() if field not in unused}
    return Columns(fields, limits, ranges)


def map_columns(
    header: Sequence[str],
    texts: Sequence[Sequence[str]],
    first_lines: Mapping[int, int],
    glossary: Glossary,
) -> Columns:
    """Add a term for each non-empty column, and return the columns that need no further choice.

    `texts` holds each column's cells, and `first_lines` the line of the first non-empty one, by
    position. An empty column is read only if no other has its meaning.
    """
    named = list_named_columns(header, glossary.get_meanings("column"))
    named.sort(key=lambda column: not any(texts[column.position]))
    columns = group_columns(named)
    problems = dict(_find_problems(named, columns, texts))
    read = {column.position: column for column in (*named, *columns.list_columns())}
    for position, name in enumerate(header):
        if line := first_lines.get(position):
            column = read.get(position)
            recognized = column.format_meaning() if column else None
            term = glossary.add_term("column", name, line, recognized, UNRECOGNIZED_PROBLEM)
            term.samples = _list_samples(texts[position])
            if position in problems:
                term.meaning, term.problem = None, problems[position]
    return group_columns([column for column in named if column.position not in problems])


def _list_samples(texts: Sequence[str]) -> list[str]:
    samples: dict[str, None] = {}
    for text in filter(None, texts):
        samples[text[:MAX_SAMPLE_LENGTH]] = None
        if len(samples) == SAMPLE_COUNT:
            break
    return list(samples)


def _find_problems(
    named: Sequence[Column], columns: Columns, texts: Sequence[Sequence[str]]
) -> Iterator[tuple[int, str]]:
    """Yield the position of each non-empty column that has a field but needs a choice, and why."""
    read = {column.position: column for column in columns.list_columns()}
    for column in (item for item in read.values() if any(texts[item.position])):
        has_bare_number = (text[-1:].isdigit() and text != "0" for text in texts[column.position])
        if column.field in _QUANTITY_UNITS and not column.unit and any(has_bare_number):
            yield column.position, "has no unit"
        if column.choice and _find_unit(column.name, column.field) not in (None, column.unit):
            yield column.position, f"has another unit in its name than {column.choice!r}"
    for column in named:
        if column.position in read or not any(texts[column.position]):
            continue
        first = next(x for x in named if (x.field, x.qualifier) == (column.field, column.qualifier))
        if first != column:
            yield column.position, f"has the same meaning as {first.name!r}"
            if _rank_column(first) == _rank_column(column):
                yield first.position, f"has the same meaning as {column.name!r}"
        elif column.field in AREA_FIELDS:
            yield column.position, "needs a latitude, a longitude and a radius column"
        else:
            partner = {"low": "high", "high": "low"}.get(column.field, "centre")
            yield column.position, f"cannot be read without a {partner!r} column"
    layouts = [
        [column for field, column in group.items() if field not in WIDTH_FIELDS]
        for group in columns.ranges
    ]
    for pair in combinations(layouts, 2):
        rows = zip(*(texts[layout[0].position] for layout in pair), strict=True)
        is_same_layout = {item.field for item in pair[0]} == {item.field for item in pair[1]}
        if not is_same_layout and any(map(all, rows)):
            for layout, other in (pair, pair[::-1]):
                for column in (item for item in layout if not item.choice):
                    yield (
                        column.position,
                        f"gives the frequencies of the same rows as {other[0].name!r}",
                    )
