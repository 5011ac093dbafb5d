"""Matches a table's header cells to column names, and converts the units that they state."""

import re
import unicodedata
from decimal import Decimal

from orbital_rebalancer.base.legacy_readers import is_legacy_reading

NOTE_COLUMNS = ("comment", "description", "note", "remark")
MISSING_VALUES = frozenset(("", "na", "n/a", "nan", "<na>", "null", "none"))
"""In lower case, what R, pandas and databases write for an empty cell."""
_ALIASES = {
    "satellite": ("sat", "satid", "satelliteid", "satellitename", "rowlabels"),
    "start": ("starttime",),
    "end": ("endtime", "stop", "stoptime"),
    "rate": ("datarate",),
    "light": ("lighttime", "owlt"),
    "latitude_deg": ("latitude", "lat", "latdeg"),
    "longitude_deg": ("longitude", "lon", "long", "lng", "londeg"),
}
_PREFIXES = {"": 1, "k": 10**3, "m": 10**6, "g": 10**9, "t": 10**12}
_PREFIXES |= {"ki": 2**10, "mi": 2**20, "gi": 2**30, "ti": 2**40}
_MILLI = Decimal("0.001")
_UNITS: dict[str, dict[str, Decimal | int]] = {
    "_per_s": {"(?i:(1?/|per )s(ec)?)": 1},
    "_s": {
        "(?i:s|sec(ond)?s?)": 1,
        "(?i:ms|msec|milliseconds?)": _MILLI,
        "(?i:min(ute)?s?)": 60,
        "(?i:h|hrs?|hours?)": 3600,
    },
    "_w": {"(?i:w|watts?)": 1, "mW": _MILLI, "(?i:kw)": 1000},
    "_wh": {"(?i:wh)": 1, "mWh": _MILLI, "(?i:kwh)": 1000},
    "_wh_per_orbit": {"(?i:wh((/| per )orbit)?)": 1, "(?i:kwh((/| per )orbit)?)": 1000},
    "_bps": {},
    "_bytes": {},
    "": {"(?i:tiles|count|-)": 1},
}
"""For each suffix of a column name, unit patterns and their factors. Data units are parsed."""
_DATA_UNIT = re.compile(r"(?i)([kmgt]i?|)(bits?|bytes?|b)(ps|/s|/sec|)")
_BRACKETED_UNIT = re.compile(r"(.+)[(\[]([^()\[\]]+)[)\]]")
_TRAILING_UNIT = re.compile(r"(.+)[\s_.](\S+)")


def get_empty_id_texts() -> frozenset[str]:
    """Return, in lower case, the texts that are no name. Up to format version 3, NA was one."""
    return frozenset([""]) if is_legacy_reading() else MISSING_VALUES


def normalize_name(name: str) -> str:
    """Drop letter case, spaces and punctuation, so that 'Start (s)' equals 'start_s'."""
    return re.sub(r"[\W_]+", "", unicodedata.normalize("NFC", name)).casefold()


def is_note_column(header: str) -> bool:
    return normalize_name(header).removesuffix("s") in NOTE_COLUMNS


def is_total_label(cell: str) -> bool:
    return normalize_name(cell) in ("total", "totals", "grandtotal", "totaltiles", "sum")


def names_column(header: str, column: str) -> bool:
    """Whether header is column in another spelling or unit, as 'Rate (Mbps)' is rate_bps."""
    return _find_unit(header, column) is not None or normalize_name(header) in (
        normalize_name(column),
        *_ALIASES.get(column, ()),
    )


def compute_unit_factor(header: str, column: str, is_title_case: bool) -> Decimal:
    """Return the factor from header's unit to column's. Raise ValueError if it is unknown.

    is_title_case says that the table capitalizes units, so that a B may stand for a b.
    """
    if "%" in header and "%" not in column:
        raise ValueError("percentages are not accepted. Write the values themselves")
    name, unit = _find_unit(header, column) or ("", "")
    is_respelled = normalize_name(header) == normalize_name(column)
    if not unit or (is_respelled and is_title_case and not _BRACKETED_UNIT.fullmatch(header)):
        return Decimal(1)
    factor = _parse_unit(unit, _get_suffix(column), is_title_case)
    if factor is None:
        raise ValueError(f"unknown unit {unit!r}. Convert the values to {column}")
    if factor != 1 and normalize_name(name) == normalize_name(column):
        raise ValueError("the name and the brackets state different units")
    return factor


def _get_suffix(column: str) -> str:
    return next(filter(column.endswith, _UNITS))


def _find_unit(header: str, column: str) -> tuple[str, str] | None:
    """Split header into a name of column and a unit. Any text in brackets counts as a unit."""
    suffix = _get_suffix(column)
    bracketed = _BRACKETED_UNIT.fullmatch(header)
    if (match := bracketed or _TRAILING_UNIT.fullmatch(header.rstrip("."))) is None:
        return None
    stem, unit = column.removesuffix(suffix), match[2].strip()
    names = normalize_name(column), normalize_name(stem), *_ALIASES.get(stem, ())
    if normalize_name(match[1]) not in names:
        return None
    patterns = _UNITS[suffix] or [_DATA_UNIT.pattern]
    is_unit = (bracketed and suffix) or any(re.fullmatch(pattern, unit) for pattern in patterns)
    return (match[1], unit) if is_unit else None


def _parse_unit(unit: str, suffix: str, is_title_case: bool) -> Decimal | None:
    if factors := _UNITS[suffix]:
        return next((Decimal(factors[key]) for key in factors if re.fullmatch(key, unit)), None)
    match = _DATA_UNIT.fullmatch(unit)
    if match is None or bool(match[3]) != (suffix == "_bps"):
        return None
    prefix, symbol, per_second = match.groups()
    is_byte = symbol == "B" or symbol.lower().startswith("byte")
    if per_second == "PS" and symbol == "B":  # MBPS is Mbps in upper case.
        is_byte = False
    elif (symbol == "B" and (per_second.isupper() or (is_title_case and unit == "Bps"))) or (
        symbol == "b" and per_second.lower() != "ps" and (not per_second or prefix in ("m", "g"))
    ):
        raise ValueError(f"ambiguous: {unit!r} may count bits or bytes. Write 'bit' or 'byte'")
    return Decimal(_PREFIXES[prefix.lower()] * (8 if is_byte else 1)) / (1 if per_second else 8)
