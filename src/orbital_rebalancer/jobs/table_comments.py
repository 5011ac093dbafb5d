"""Removes from an input file the comments that its reader skips."""

import contextlib
import re
from pathlib import Path
from typing import AnyStr

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_legacy_reading
from orbital_rebalancer.constellation.contact_table import detect_contact_format
from orbital_rebalancer.constellation.formats.contact_list import CSV_COLUMNS
from orbital_rebalancer.datasets import image_manifest
from orbital_rebalancer.planning.policies.table import COLUMN_NAMES
from orbital_rebalancer.scenario.faults import FAULT_COLUMNS
from orbital_rebalancer.scenario.table_rows import find_header, split_rows
from orbital_rebalancer.scenario.tables import read_rows
from orbital_rebalancer.scenario.workbook import WORKBOOK_SUFFIXES

REQUIRED_COLUMNS = {
    "constellation.contacts": CSV_COLUMNS,
    "constellation.elements": ("MEAN_MOTION", "ECCENTRICITY", "INCLINATION"),
    "constellation.overrides": ("satellite",),
    "constellation.sunlight": ("satellite", "start_s", "end_s"),
    "data.label_counts": ("satellite",),
    "data.manifest": image_manifest.REQUIRED_COLUMNS,
    "faults.schedule": FAULT_COLUMNS,
    "planner.policy": COLUMN_NAMES,
}
"""By scenario key, the columns that identify the header of its table."""

_COMMENT_PATTERN = re.compile(r' *"?#')
_ELEMENT_COMMENT_PATTERN = re.compile(r"\s*#")
_KVN_COMMENT_PATTERN = re.compile(r"\s*(#|COMMENT\b)")
_XML_START_PATTERN = re.compile(rb"(\xef\xbb\xbf)?\s*<[?!A-Za-z]")
_XML_COMMENT_PATTERN = re.compile(
    rb"(<!\[CDATA\[.*?(?:]]>|\Z)|<\?.*?(?:\?>|\Z)|<!--(?!.*?-->).*)|<!--.*?-->", re.DOTALL
)
"""The group is text in which <!-- starts no complete comment."""


def _fold_case(text: AnyStr) -> AnyStr:
    return text if is_legacy_reading() else text.upper()


def remove_comments(key: str, path: Path, data: bytes) -> bytes:
    """Return data, the content of path, without comments. key is its scenario key.

    Of a workbook, only the cells of the table remain.
    """
    if key in REQUIRED_COLUMNS and path.suffix.lower() in WORKBOOK_SUFFIXES:
        with contextlib.suppress(InputError):
            header, rows = read_rows(path, REQUIRED_COLUMNS[key])
            table = header.delimiter, header.names, rows.cells, rows.first_short_rows
            return msgspec.json.encode(table)
        return data
    if key == "constellation.elements" and _XML_START_PATTERN.match(data):
        return _XML_COMMENT_PATTERN.sub(rb"\1", data)
    if key not in REQUIRED_COLUMNS or not (b"#" in data or b"COMMENT" in _fold_case(data)):
        return data
    with contextlib.suppress(InputError, UnicodeDecodeError):  # a malformed table
        text = data.decode("utf-8-sig").replace("\r\n", "\n").replace("\n\ufeff", "\n")
        if "\r" not in text:
            return "\n".join(_list_content_lines(key, path, text)).encode()
    return data


def _list_content_lines(key: str, path: Path, text: str) -> list[str]:
    lines = text.split("\n")
    if key == "constellation.contacts" and detect_contact_format(path) == "ion":
        return [line.partition("#")[0].rstrip() if "#" in line else line for line in lines]
    try:
        header = find_header(path, text, REQUIRED_COLUMNS[key])
    except InputError:
        if key != "constellation.elements":
            raise
        is_kvn = "CCSDS_OMM_VERS" in text.upper()
        pattern = _KVN_COMMENT_PATTERN if is_kvn else _ELEMENT_COMMENT_PATTERN
        return [line for line in lines if not pattern.match(_fold_case(line))]
    # A header, a row and a line inside a quoted cell can all start with a number sign.
    rows = split_rows(path, text, header, is_workbook=False)
    cells, column_count, numbers = rows.cells, len(header.names), {header.line_number}
    for index, last_number in enumerate(rows.line_numbers):
        newline_count = "".join(cells[index * column_count : (index + 1) * column_count]).count(
            "\n"
        )
        numbers.update(range(last_number - newline_count, last_number + 1))
    return [
        line
        for number, line in enumerate(lines, 1)
        if number in numbers or not _COMMENT_PATTERN.match(line)
    ]
