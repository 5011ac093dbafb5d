"""Reads CCSDS orbit mean-elements messages as XML, as KVN, and as the CSV and JSON of CelesTrak."""

import math
import re
from contextlib import suppress
from datetime import datetime, timedelta
from pathlib import Path
from typing import Annotated, Any
from xml.etree import ElementTree

import msgspec
from sgp4.earth_gravity import wgs72

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_legacy_reading
from orbital_rebalancer.constellation.formats.element_set import ElementSet
from orbital_rebalancer.constellation.formats.json_file import read_json
from orbital_rebalancer.constellation.geometry import DAY_S
from orbital_rebalancer.constellation.notices import format_column_notice
from orbital_rebalancer.scenario.table_headers import MISSING_VALUES
from orbital_rebalancer.scenario.tables import normalize_name, read_table, read_text

_FIELDS = msgspec.structs.fields(ElementSet)
_KEYWORDS = {field.encode_name for field in _FIELDS} | {"SEMI_MAJOR_AXIS", "GM"}
_UNUSED_KEYWORDS = (
    "CCSDS_OMM_VERS", "CREATION_DATE", "ORIGINATOR", "OBJECT_ID", "CLASSIFICATION_TYPE",
    "ELEMENT_SET_NO", "REV_AT_EPOCH", "MEAN_MOTION_DOT", "MEAN_MOTION_DDOT",
)  # fmt: skip
"""Standard keywords that SGP4 does not need."""
_UNITS = {
    "MEAN_MOTION": ("rev/day",),
    "SEMI_MAJOR_AXIS": ("km",),
    "GM": ("km**3/s**2",),
    "BSTAR": ("1/er", "1/[earth radii]"),
    **dict.fromkeys(
        ("INCLINATION", "RA_OF_ASC_NODE", "ARG_OF_PERICENTER", "MEAN_ANOMALY"), ("deg",)
    ),
}
"""The only units that CCSDS 502.0 allows, in lower case."""
_NUMERIC_KEYWORDS = (*_UNITS, "ECCENTRICITY", "NORAD_CAT_ID", "EPHEMERIS_TYPE")
_ENUMERATED_KEYWORDS = ("MEAN_ELEMENT_THEORY", "CENTER_NAME", "REF_FRAME", "TIME_SYSTEM")


class _OrbitSize(msgspec.Struct, rename="upper"):
    """What a message may state in place of MEAN_MOTION."""

    semi_major_axis: Annotated[float, msgspec.Meta(ge=1, le=1e9)]
    gm: Annotated[float, msgspec.Meta(gt=0, le=1e9)] = wgs72.mu

    def compute_mean_motion(self) -> float:
        return math.sqrt(self.gm / self.semi_major_axis**3) * DAY_S / math.tau


def read_omm_json(path: Path) -> list[ElementSet]:
    """Return the element sets of a JSON object, or an array of them. Numbers may be quoted."""
    content = read_json(path, object)
    records: list[Any] = content if isinstance(content, list) else [content]
    if not all(isinstance(record, dict) for record in records):
        raise InputError(f"{path}: expected an array of objects, one per element set.")
    return [
        _convert_record(record, f"{path}, entry {number}")
        for number, record in enumerate(records, 1)
    ]


def read_omm_csv(path: Path, notices: list[str]) -> list[ElementSet]:
    """Return the element sets of a table with one row per satellite."""
    required = [field.encode_name for field in _FIELDS if field.required]
    table = read_table(path, required, ["BSTAR"])
    known = set(map(normalize_name, _KEYWORDS))
    unknown = [name for name in table.list_unknown_columns() if normalize_name(name) not in known]
    for name in unknown:
        if _is_drag_name(name) and not is_legacy_reading():
            raise InputError(f"{path}: the column {name!r} may be the drag term. Name it BSTAR.")
    unused = set(map(normalize_name, _UNUSED_KEYWORDS))
    unknown = [name for name in unknown if normalize_name(name) not in unused]
    notices += format_column_notice(path, unknown)

    def read_column(keyword: str) -> list[Any]:
        if keyword not in (*_UNITS, "ECCENTRICITY"):
            cells = table.get_text(keyword)
            return ["" if cell.lower() in MISSING_VALUES else cell for cell in cells]
        values = table.get_numbers(keyword, allow_empty=keyword not in required)
        return [None if math.isnan(value) else value for value in values.tolist()]

    columns = {
        field.encode_name: read_column(field.encode_name)
        for field in _FIELDS
        if table.has_column(field.encode_name)
    }
    return [
        _convert_record(dict(zip(columns, cells, strict=True)), f"{path}, row {number}")
        for number, *cells in zip(table.row_numbers, *columns.values(), strict=True)
    ]


def read_omm_xml(path: Path) -> list[ElementSet]:
    """Return the element sets of an <omm> or <ndm> document, in any XML namespace."""
    try:
        root = ElementTree.fromstring(read_text(path).lstrip())
    except ElementTree.ParseError as error:
        raise InputError(f"{path}: not well-formed XML: {error}.") from error
    messages = root.findall(".//{*}omm") or [root]
    omm_segments = {segment for omm in messages for segment in omm.iterfind(".//{*}segment")}
    element_sets = []
    for number, segment in enumerate(root.iterfind(".//{*}segment"), 1):
        if segment not in omm_segments:  # An <ndm> may also hold other kinds of message.
            continue
        location, record = f"{path}, segment {number}", {}
        for element in segment.iter():
            keyword = element.tag.rpartition("}")[2]
            _check_unit(_normalize_keyword(keyword), element.get("units", ""), location)
            record[keyword] = (element.text or "").strip()
        element_sets.append(_convert_record(record, location))
    return element_sets


def read_omm_kvn(path: Path) -> list[ElementSet]:
    """Return the element sets of messages that each start with a CCSDS_OMM_VERS line."""
    records: dict[int, dict[str, str]] = {}
    record: dict[str, str] = {}
    for number, line in enumerate(read_text(path).split("\n"), 1):
        keyword, _, value = map(str.strip, line.partition("="))
        keyword = _normalize_keyword(keyword)
        if keyword == "CCSDS_OMM_VERS":
            record = records[number] = {}
        elif keyword in _KEYWORDS:
            if keyword in record or not records:
                raise InputError(
                    f"{path}, line {number}: expected CCSDS_OMM_VERS before {keyword}."
                )
            if keyword != "OBJECT_NAME":
                value, _, unit = value.removesuffix("]").partition("[")
                _check_unit(keyword, unit, f"{path}, line {number}")
            record[keyword] = value.strip()
        elif _is_drag_name(keyword) and keyword[0].isalpha():  # not a line that is commented out
            record[keyword] = value.strip()
    return [
        _convert_record(record, f"{path}, message at line {number}")
        for number, record in records.items()
    ]


def _is_drag_name(name: str) -> bool:
    return re.fullmatch(r"b(star)?(1er)?", normalize_name(name)) is not None


def _normalize_keyword(keyword: str) -> str:
    return keyword if is_legacy_reading() else keyword.upper()


def _normalize_record(record: dict[str, Any], location: str) -> dict[str, Any]:
    """Return the non-empty values by keyword. A key in upper case takes precedence."""
    fields = {key: value for key, value in record.items() if value not in ("", None)}
    normalized = {_normalize_keyword(key): value for key, value in fields.items()} | fields
    if "BSTAR" not in normalized and not is_legacy_reading():
        for key in filter(_is_drag_name, fields):
            raise InputError(f"{location}: the key {key!r} may be the drag term. Name it BSTAR.")
    return normalized


def _check_unit(keyword: str, unit: str, location: str) -> None:
    if keyword in _UNITS and unit.strip().lower() not in ("", *_UNITS[keyword]):
        raise InputError(f"{location}: {keyword} is in {unit!r}; expected {_UNITS[keyword][0]}.")


def _convert_ordinal_date(match: re.Match[str]) -> str:
    date = datetime.strptime(match[0], "%Y-%j").date().isoformat()
    return date if date[:4] == match[0][:4] else match[0]


def _parse_epoch(epoch: str) -> datetime:
    """Parse a calendar date or a day of the year, with a time that may be in a leap second."""
    try:
        text = re.sub(r"^\d{4}-\d{3}(?=T)", _convert_ordinal_date, epoch)
        text, leap_second_count = re.subn(r"(?<=T23:59:)60", "59", text)
        return msgspec.convert(text, datetime) + timedelta(seconds=leap_second_count)
    except (ValueError, OverflowError):
        raise ValueError(f"EPOCH = {epoch!r}: expected YYYY-MM-DDThh:mm:ss") from None


def _convert_record(record: dict[str, Any], location: str) -> ElementSet:
    fields = _normalize_record(record, location)
    epoch = fields.get("EPOCH", "")
    if not isinstance(epoch, str) or (epoch and not re.match(r"\d{4}-.*:", epoch)):
        # Lax conversion would read a spreadsheet's serial date as a Unix time.
        raise InputError(f"{location}: EPOCH = {epoch!r}: expected YYYY-MM-DDThh:mm:ss.")
    # msgspec converts only JSON's numbers, but CCSDS also allows .5, +1 and leading zeros.
    for keyword in _NUMERIC_KEYWORDS:
        if isinstance(fields.get(keyword), str):
            with suppress(ValueError):  # reported with its keyword below
                number = float(fields[keyword])
                fields[keyword] = int(number) if number.is_integer() else number
    # A text value may be in lower case, and an underscore or several blanks equal one blank.
    for keyword in fields.keys() & _ENUMERATED_KEYWORDS:
        fields[keyword] = " ".join(str(fields[keyword]).replace("_", " ").upper().split())
    if "OBJECT_NAME" in fields:
        fields["OBJECT_NAME"] = str(fields["OBJECT_NAME"])
    try:
        if epoch:
            fields["EPOCH"] = _parse_epoch(epoch)
        if "MEAN_MOTION" not in fields and "SEMI_MAJOR_AXIS" in fields:
            fields["MEAN_MOTION"] = msgspec.convert(fields, _OrbitSize).compute_mean_motion()
        return msgspec.convert(fields, ElementSet, strict=False)
    except ValueError as error:
        raise InputError(f"{location}: {error}.") from error
