"""Converts the sheets of an Excel workbook to CSV text, so that one reader serves both."""

import csv
import io
import warnings
import zipfile
from contextlib import closing
from pathlib import Path
from typing import Any

from orbital_rebalancer.base.errors import InputError

WORKBOOK_SUFFIXES = (".xlsx", ".xlsm")
MAX_UNPACKED_WORKBOOK_BYTES = 32 * 2**20


def read_sheets(path: Path) -> dict[str, str]:
    """Return each visible sheet as comma-separated text, by title."""
    import openpyxl

    try:
        with zipfile.ZipFile(path) as archive:
            byte_count = sum(member.file_size for member in archive.infolist())
        if byte_count > MAX_UNPACKED_WORKBOOK_BYTES:
            raise ValueError(
                f"it unpacks to {byte_count} bytes, above the limit of "
                f"{MAX_UNPACKED_WORKBOOK_BYTES}. Save it as CSV"
            )
        with (
            warnings.catch_warnings(action="ignore"),  # about styles and extensions
            closing(openpyxl.load_workbook(path, read_only=True, data_only=True)) as values,
            closing(openpyxl.load_workbook(path, read_only=True)) as formulas,
        ):
            return {
                sheet.title: _format_sheet(sheet, formulas[sheet.title])
                for sheet in values.worksheets
                if sheet.sheet_state == "visible"
            }
    except Exception as error:  # openpyxl raises many unrelated types on corrupt input
        raise InputError(f"{path}: cannot read the workbook: {error}.") from error


def _format_sheet(values: Any, formulas: Any) -> str:
    values.reset_dimensions()  # Some writers state a range that omits cells.
    formulas.reset_dimensions()
    rows = [list(map(_format_cell, *pair)) for pair in zip(values.rows, formulas.rows, strict=True)]
    column_count = max(map(len, rows), default=0)
    if len(rows) * column_count > MAX_UNPACKED_WORKBOOK_BYTES:
        raise ValueError(f"sheet {values.title!r} spans {len(rows)} x {column_count} cells")
    text = io.StringIO()
    padded_rows = (row + [""] * (column_count - len(row)) for row in rows)
    csv.writer(text, lineterminator="\n").writerows(padded_rows)
    return text.getvalue()


def _format_cell(cell: Any, formula_cell: Any) -> str:
    """Return the value on one line. A formula that was never evaluated stays a formula."""
    value = formula_cell.value if cell.value is None and cell.data_type == "n" else cell.value
    return "" if value is None else " ".join(str(value).splitlines())
