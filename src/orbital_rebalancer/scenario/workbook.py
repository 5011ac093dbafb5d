"""Converts the sheets of an Excel workbook to CSV text, so that one reader serves both."""

import csv
import io
import re
import warnings
import zipfile
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_legacy_reading
from orbital_rebalancer.scenario.table_headers import is_total_label

WORKBOOK_SUFFIXES = (".xlsx", ".xlsm")
MAX_UNPACKED_WORKBOOK_BYTES = 32 * 2**20
UNCALCULATED_PREFIX = "#UNCALCULATED!"
"""Starts the text of a formula without a valid saved value. The cell's address follows."""
MERGED_PREFIX = "#MERGED!"
"""Starts the text of each cell but the first of a merged range, whose address follows."""
_OLE_SIGNATURE = b"\xd0\xcf\x11\xe0"
_TRANSITIONAL_NAMESPACE = rb"http://schemas.openxmlformats.org/\1/2006/\2"
_STRICT_NAMESPACE = re.compile(rb"http://purl\.oclc\.org/ooxml/(\w+)/(\w+)")
_ERROR_VALUES = (
    "#DIV/0!",
    "#NAME?",
    "#NULL!",
    "#NUM!",
    "#REF!",
    "#SPILL!",
    "#VALUE!",
    "#N/A",
    "#CALC!",
)


def describe_cell_error(text: str) -> str | None:
    """Return why the text of a cell is not a value, or None if it is one."""
    if text.startswith(UNCALCULATED_PREFIX):
        address, _, formula = text.removeprefix(UNCALCULATED_PREFIX).partition(" ")
        return (
            f"{formula!r}: the formula in cell {address} has no calculated value. Recalculate and "
            "save the workbook in Excel or LibreOffice, or write values in place of formulas."
        )
    if text.startswith(MERGED_PREFIX):
        return (
            f"'': ambiguous: the cells {text.removeprefix(MERGED_PREFIX)} are merged. Unmerge "
            "them, and give each its value."
        )
    return f"{text!r}: the result of a formula that failed." if text in _ERROR_VALUES else None


def read_sheets(path: Path) -> dict[str, str]:
    """Return each visible sheet as comma-separated text, by title."""
    import openpyxl

    try:
        file, needs_calculation = _read_package(path)
        with (
            warnings.catch_warnings(action="ignore"),  # about styles and extensions
            closing(openpyxl.load_workbook(file, read_only=True, data_only=True)) as values,
            closing(openpyxl.load_workbook(file, read_only=True)) as formulas,
        ):
            return {
                sheet.title: _format_sheet(sheet, formulas[sheet.title], needs_calculation)
                for sheet in values.worksheets
                if sheet.sheet_state == "visible"
            }
    except Exception as error:  # openpyxl raises many unrelated types on corrupt input
        raise InputError(f"{path}: cannot read the workbook: {error}.") from error


def _read_package(path: Path) -> tuple[io.BytesIO, bool]:
    """Return the workbook with the namespaces that openpyxl knows, in place of Strict Open XML's.

    Also return whether it sets fullCalcOnLoad, with which Excel discards the saved values.
    """
    with path.open("rb") as source_file:
        if source_file.read(len(_OLE_SIGNATURE)) == _OLE_SIGNATURE:
            raise ValueError("it has a password or the .xls format. Save it as plain .xlsx or CSV")
    file, needs_calculation = io.BytesIO(), False
    with zipfile.ZipFile(path) as source, zipfile.ZipFile(file, "w") as target:
        byte_count = sum(member.file_size for member in source.infolist())
        if byte_count > MAX_UNPACKED_WORKBOOK_BYTES:
            raise ValueError(
                f"it unpacks to {byte_count} bytes, above the limit of "
                f"{MAX_UNPACKED_WORKBOOK_BYTES}. Save it as CSV"
            )
        for name in set(source.namelist()):
            content = _STRICT_NAMESPACE.sub(_TRANSITIONAL_NAMESPACE, source.read(name))
            target.writestr(name, content)
            if name.endswith("workbook.xml"):  # openpyxl reports an absent attribute as true.
                needs_calculation = any(
                    element.get("fullCalcOnLoad") in ("1", "true")
                    for element in ElementTree.fromstring(content).iterfind("{*}calcPr")
                )
    return file, needs_calculation


def _iterate_cells(sheet: Any) -> Iterator[dict[str, Any]]:
    """Yield the cells that the file has. sheet.rows would also create each absent one."""
    from openpyxl.worksheet._reader import WorkSheetParser

    book = sheet.parent
    formats = book.epoch, book._date_formats, book._timedelta_formats
    with sheet._get_source() as source:
        for _, cells in WorkSheetParser(
            source, sheet._shared_strings, book.data_only, *formats
        ).parse():
            yield from cells


def _format_sheet(values: Any, formulas: Any, needs_calculation: bool) -> str:
    cells = {  # A cell that has only a format does not enlarge the table.
        (cell["row"], cell["column"]): value
        for cell, formula_cell in zip(_iterate_cells(values), _iterate_cells(formulas), strict=True)
        if (value := _format_cell(cell, formula_cell, needs_calculation))
    }
    row_count, column_count = (max((key[axis] for key in cells), default=0) for axis in (0, 1))
    if row_count * column_count > MAX_UNPACKED_WORKBOOK_BYTES:
        raise ValueError(f"sheet {values.title!r} spans {row_count} x {column_count} cells")
    rows, text = [[""] * column_count for _ in range(row_count)], io.StringIO()
    for (row, column), value in cells.items():
        rows[row - 1][column - 1] = value
    if not is_legacy_reading():
        _mark_merged_cells(values, rows)
    csv.writer(text, lineterminator="\n").writerows(rows)
    return text.getvalue()


def _mark_merged_cells(sheet: Any, rows: list[list[str]]) -> None:
    """Mark the cells that another's value covers, unless that is a comment or a total's label."""
    from openpyxl.utils.cell import range_boundaries

    with sheet._get_source() as source:  # A read-only sheet does not list its merged ranges.
        elements = (element for _, element in ElementTree.iterparse(source))
        addresses = []
        for element in elements:
            if element.tag.endswith("}mergeCell"):
                addresses.append(element.attrib["ref"])
            element.clear()
    filled_indices = [index for index, row in enumerate(rows) if any(row)]  # Others are skipped.
    for address in addresses:
        left, top, right, bottom = (bound or 1 for bound in range_boundaries(address))
        value = "".join(rows[top - 1][left - 1 : left]) if top <= len(rows) else ""
        if not value:
            continue
        is_label = value.startswith("#") or is_total_label(value)
        first, stop = (bisect_left(filled_indices, end) for end in (top - 1 + is_label, bottom))
        for row in map(rows.__getitem__, filled_indices[first:stop]):
            cells = row[left - 1 : right]
            if any(cell.startswith(MERGED_PREFIX) for cell in cells):
                raise ValueError(f"the merged range {address} overlaps another")
            row[left - 1 : right] = [MERGED_PREFIX + address] * len(cells)
        rows[top - 1][left - 1] = value


def _format_cell(
    cell: dict[str, Any], formula_cell: dict[str, Any], needs_calculation: bool
) -> str:
    """Return the value on one line, and a number with the 15 digits that Excel displays."""
    value = cell["value"]
    is_unsaved = value is None and cell["data_type"] == "n"
    if formula_cell["data_type"] == "f" and (needs_calculation or is_unsaved):
        from openpyxl.utils.cell import get_column_letter

        formula = getattr(formula_cell["value"], "text", formula_cell["value"])  # of an array
        value = f"{UNCALCULATED_PREFIX}{get_column_letter(cell['column'])}{cell['row']} {formula}"
    elif isinstance(value, float):
        value = float(f"{value:.15g}")
    return "" if value is None else " ".join(str(value).splitlines())
