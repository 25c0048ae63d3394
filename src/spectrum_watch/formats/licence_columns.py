"""Recognizes the columns of a licence register by their names."""

import re
from functools import lru_cache
from typing import NamedTuple

from spectrum_watch.errors import InputError

MAX_COLUMN_COUNT = 500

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
_LAYOUTS: tuple[tuple[str, ...], ...] = (("low", "high"), ("range",), ("centre",))
WIDTH_FIELDS = ("bandwidth", "designator")
AREA_FIELDS = ("latitude", "longitude", "radius")
# Ignoring a column with such a name, when none of these fields exists, keeps a licence in force.
_VALIDITY_WORDS = {
    "expir|valid|until": ("valid_until",),
    "status|cancel|revo[ck]|terminat|surrender|suspen": ("status", "cancelled"),
}


class Column(NamedTuple):
    position: int
    name: str
    unit: str | None


class Columns(NamedTuple):
    fields: dict[str, Column]
    """Every field that does not describe frequencies."""
    ranges: list[dict[str, Column]]
    """The frequency fields of each range that a row can hold."""
    ignored_names: list[str]
    edge_indexes: dict[int, int]
    """For each of `ranges` that is given beside `low` and `high`, the index of those."""


class ColumnMeaning(NamedTuple):
    qualifier: str
    field: str
    precedence: int
    unit: str | None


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
                if found := re.fullmatch(f"(?:{pattern}){_UNIT}", text):
                    return ColumnMeaning(qualifier, field, precedence, found["unit"])
    return None


def map_columns(line: int, header: list[str]) -> Columns:
    if len(header) > MAX_COLUMN_COUNT:
        raise InputError(f"line {line} exceeds the limit of {MAX_COLUMN_COUNT} columns")
    groups = _group_columns(line, header)
    common = groups[""]
    _drop_band_columns(groups)
    ranges: list[dict[str, Column]] = []
    edge_indexes = {}
    for group in groups.values():
        for field in group.keys() & common.keys():  # A pair's unit may be named only once.
            group[field] = group[field]._replace(unit=group[field].unit or common[field].unit)
        for offset, layout in enumerate(layouts := _select_layouts(group)):
            if offset and "low" in layouts[0]:
                edge_indexes[len(ranges)] = len(ranges) - offset
            names = (*layout, *WIDTH_FIELDS) if "centre" in layout else layout
            ranges.append({name: item for name, item in (common | group).items() if name in names})
    if not ranges or "id" not in common:
        raise InputError(
            f"line {line}: the header needs 'id', and either 'low (MHz)' and 'high (MHz)', or "
            f"'range (MHz)', or 'frequency (MHz)'; found {str(header)[:200]}"
        )
    unused = {*_FREQUENCY_PATTERNS, *(() if common.keys() >= set(AREA_FIELDS) else AREA_FIELDS)}
    fields = {field: column for field, column in common.items() if field not in unused}
    positions = {column.position for group in (fields, *ranges) for column in group.values()}
    ignored = [name[:80] for index, name in enumerate(header) if name and index not in positions]
    for words, alternatives in _VALIDITY_WORDS.items():
        for name in ignored if fields.keys().isdisjoint(alternatives) else ():
            if re.search(words, name, re.IGNORECASE) and not classify_column(name):
                expected = " or ".join(repr(field.replace("_", " ")) for field in alternatives)
                raise InputError(
                    f"line {line}: column {name!r} is not recognized, but may end a licence; "
                    f"rename it to {expected}, or delete it"
                )
    return Columns(fields, ranges, ignored, edge_indexes)


def _has_assigned_frequency(group: dict[str, Column]) -> bool:
    """A bare `carrier` or `centre` without a bandwidth may also name an operator or a site."""
    bare_names = "carrier", "centre", "center", "assigned"
    has_width = not group.keys().isdisjoint(WIDTH_FIELDS)
    return "centre" in group and (has_width or group["centre"].name.lower() not in bare_names)


def _select_layouts(group: dict[str, Column]) -> list[tuple[str, ...]]:
    """Return every layout that fits, since any one of them could be only the band of another."""
    layouts = [item for item in _LAYOUTS if group.keys() >= set(item)]
    if len(layouts) > 1 and "centre" in group and not _has_assigned_frequency(group):
        layouts.pop()
    if len(layouts) > 1 and "range" in group and group["range"].unit in ("m", "km"):
        layouts.remove(("range",))
    return layouts


def _drop_band_columns(groups: dict[str, dict[str, Column]]) -> None:
    """Beside an assignment, a `frequency band` only names the allocation that holds it."""
    for qualifier, group in groups.items():
        others = [group] if qualifier else groups.values()
        is_band = "range" in group and "band" in group["range"].name.lower()
        if is_band and any(
            _has_assigned_frequency(item) or {"low", "high"} <= item.keys() for item in others
        ):
            del group["range"]


def _group_columns(line: int, header: list[str]) -> dict[str, dict[str, Column]]:
    """Return each field's column of highest precedence, by qualifier."""
    groups: dict[str, dict[str, Column]] = {"": {}}
    precedences = {}
    meanings = [
        (item, index) for index, name in enumerate(header) if (item := classify_column(name))
    ]
    for meaning, index in sorted(meanings, key=lambda pair: pair[0].precedence):
        column = Column(index, header[index], meaning.unit)
        chosen = groups.setdefault(meaning.qualifier, {}).setdefault(meaning.field, column)
        precedences[column] = meaning.precedence
        if chosen != column and precedences[chosen] == meaning.precedence:
            raise InputError(
                f"line {line}: columns {chosen.name!r} and {column.name!r} both mean "
                f"{meaning.field!r}; rename or delete one"
            )
    return groups
