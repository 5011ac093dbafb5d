"""Reads and writes every table. docs/reference/input-formats.md lists the accepted forms."""

import contextlib
import csv
import functools
import itertools
import math
import re
import unicodedata
from collections.abc import Callable, Iterable, Sequence
from decimal import Decimal
from pathlib import Path
from typing import NoReturn, TextIO

import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import (
    is_format_8_reading,
    is_legacy_reading,
    is_resuming,
)
from orbital_rebalancer.scenario.keys import suggest_name
from orbital_rebalancer.scenario.number_formats import (
    compute_resolution,
    compute_zero_resolution,
    find_decimal_mark,
    parse_numbers,
)
from orbital_rebalancer.scenario.table_headers import (
    MISSING_VALUES,
    compute_unit_factor,
    is_note_column,
    is_total_label,
    names_column,
)
from orbital_rebalancer.scenario.table_headers import normalize_name as normalize_name
from orbital_rebalancer.scenario.table_rows import Header, Rows, RowTest, find_header, split_rows
from orbital_rebalancer.scenario.workbook import WORKBOOK_SUFFIXES, describe_cell_error, read_sheets

MAX_TABLE_BYTES = 256 * 2**20
MAX_INTEGER = 2**53
ID_COLUMNS = (
    "satellite", "source", "target", "class", "kind", "EPOCH", "OBJECT_NAME",
    "path", "label", "split", "region",
)  # fmt: skip
"""Their cells are text even if they look like numbers, as the node id 1.1 does."""
UNKNOWN_SATELLITE_HINT = " If constellation.contacts is set, each satellite needs a row there."
_ROUNDING_TOLERANCE = 0.005
"""The relative error of three significant digits, as in a spreadsheet's 1.23E+09."""
_TIMESTAMP_COLUMNS = ("start_s", "end_s", "time_s")
_TIMESTAMP_TOLERANCE = 4 * 2.0**-24
"""Only four roundings to float32: a timestamp's magnitude does not indicate its precision."""
_BINARY_SUFFIXES = (*WORKBOOK_SUFFIXES, ".xls", ".ods", ".numbers", ".parquet", ".gz", ".zip")
_NUMBER_PATTERN = re.compile(r"\W*+\d[\d\s.,'eE+-]*")
_PATH_PATTERN = re.compile(r".*[./\\][\w-]+")
_FORMULA_PATTERN = re.compile(r"'*[=+\-@#\t\r]")


def fold_name(name: str) -> str:
    """Drop letter case and spaces. Ids keep their punctuation: sat1-11 is not sat11-1."""
    return "".join(unicodedata.normalize("NFC", name).split()).casefold()


def escape_text(text: str) -> str:
    """Prefix an apostrophe to text that would be read as a formula or a comment."""
    return "'" + text if _FORMULA_PATTERN.match(text) else text


def require_text_suffix(path: Path) -> None:
    """Raise InputError if text under this name would be read back as a workbook."""
    if path.suffix.lower() in WORKBOOK_SUFFIXES:
        raise InputError(f"{path}: tables are written as CSV. Choose a name that ends in .csv.")


class _LineFeedWriter:
    """Ends each row with LF. Before Python 3.13, csv quotes only its terminator's line breaks."""

    def __init__(self, file: TextIO) -> None:
        self._file = file

    def write(self, row: str) -> int:
        return self._file.write(row.removesuffix("\r\n") + "\n")


def write_table(path: Path, column_names: Sequence[str], rows: Iterable[Iterable[object]]) -> None:
    """Write a CSV in which text stays text. read_table removes the escapes."""
    require_text_suffix(path)
    with path.open("w", encoding="utf-8", errors="backslashreplace", newline="") as file:
        csv.writer(_LineFeedWriter(file), lineterminator="\r\n").writerows(
            [escape_text(cell) if isinstance(cell, str) else cell for cell in row]
            for row in itertools.chain([column_names], rows)
        )


def unescape_text(cell: str) -> str:
    """Undo escape_text."""
    return cell[1:] if cell.startswith("'") and _FORMULA_PATTERN.match(cell) else cell


class CsvTable:
    """The cells of a table by column. Column names match as in table_headers.names_column."""

    def __init__(
        self, path: Path, header: Header, rows: Rows, known_columns: Sequence[str]
    ) -> None:
        self.path, self._known_columns = path, known_columns
        self.row_numbers = rows.line_numbers
        """The line of the file on which each data row ends."""
        self._header = header._replace(names=list(map(unescape_text, header.names)))
        self._first_short_rows = rows.first_short_rows
        self._columns: dict[str, list[str]] = {}
        location = f"{path}, row {header.line_number}"
        for index, name in enumerate(self._header.names):
            cells = list(map(str.strip, rows.cells[index :: len(header.names)]))
            if name in self._columns:
                raise InputError(f"{location}: column {name!r} appears twice.")
            if name:
                has_escapes = "'" in "".join(cells)
                self._columns[name] = list(map(unescape_text, cells)) if has_escapes else cells
            elif index > 0 and any(cells):  # An unnamed first column is a pandas or R index.
                raise InputError(f"{location}: column {index + 1} has no name.")
        self.column_names = tuple(self._columns)
        self._matched_columns: dict[str, str] = {}

    def __len__(self) -> int:
        return len(self.row_numbers)

    def reject_row(self, row_index: int, cause: str) -> NoReturn:
        raise InputError(f"{self.path}, row {self.row_numbers[row_index]}: {cause}")

    def require_valid(self, is_valid: NDArray[np.bool_], column: str, cause: str) -> None:
        """Reject the first row where is_valid is false, quoting its cell in column."""
        if not np.all(is_valid):
            row_index = int(np.argmin(is_valid))
            self.reject_row(row_index, f"{column} = {self.get_text(column)[row_index]!r}: {cause}")

    def match_columns(self, names: Sequence[str]) -> list[str]:
        """Return those of names that are columns. Any other but notes and totals is an error."""
        indices = find_names(self.column_names, names, normalize_name)
        matches: dict[str, str] = {}
        for column, index in zip(self.column_names, indices.tolist(), strict=True):
            if index < 0 and (is_note_column(column) or is_total_label(column) or column == "All"):
                continue
            if index < 0:
                found = [i for i, name in enumerate(names) if names_column(column, name)]
                index = found[0] if len(found) == 1 else -1
            if index < 0:
                suggestion = suggest_name(column, names) or f" Expected: {', '.join(names)}."
                raise InputError(f"{self.path}: unknown column {column!r}.{suggestion}")
            if matches.setdefault(names[index], column) != column:
                raise InputError(f"{self.path}: column {names[index]!r} appears twice.")
        self._matched_columns = matches  # Keeps apart classes such as "C" and "C++".
        return [name for name in names if name in matches]

    def list_unknown_columns(self) -> list[str]:
        """Return the names that are neither required nor optional columns, nor notes or totals."""
        known = {name for column in self._known_columns for name in self._list_matches(column)}
        return [
            name
            for name in self._columns
            if not (is_note_column(name) or is_total_label(name) or name in known)
        ]

    def has_column(self, column: str) -> bool:
        return any(names_column(name, column) for name in self._columns)

    def get_text(self, column: str) -> list[str]:
        """Return the column's cells without surrounding spaces. Every row must reach it."""
        name, names = self._find_column(column), self._header.names
        for cell_count, row_index in self._first_short_rows.items():
            if cell_count <= names.index(name) and row_index < len(self):
                self.reject_row(
                    row_index,
                    f"{column} = '': the row ends after {cell_count} of {len(names)} cells. "
                    "An empty cell needs its delimiter.",
                )
        cells = self._columns[name]
        for row_index, cell in enumerate(cells if "#" in "".join(cells) else ()):
            if cause := describe_cell_error(cell):
                self.reject_row(row_index, f"{column} = {cause}")
        return cells

    def get_numbers(
        self, column: str, minimum: float = -math.inf, allow_empty: bool = False
    ) -> NDArray[np.float64]:
        """Return finite numbers >= minimum, in the unit of column whichever the header states.

        With allow_empty, an empty cell gives NaN.
        """
        return self._parse_numbers(column, self._list_decimal_marks(column), minimum, allow_empty)

    def get_integers(
        self, column: str, minimum: int = 0, default: int | None = None
    ) -> NDArray[np.int64]:
        """Return integers >= minimum. An empty cell gives default, if there is one."""
        marks = self._list_decimal_marks(column)
        if len(marks) > 1:
            marks = self._decimal_mark or self._integer_decimal_mark or marks
        values = self._parse_numbers(column, marks, minimum, allow_empty=default is not None)
        values = np.nan_to_num(values, nan=default or 0)
        self.require_valid(values == np.rint(values), column, "expected an integer.")
        self.require_valid(
            np.abs(values) <= MAX_INTEGER, column, f"above the limit of {MAX_INTEGER}."
        )
        return values.astype(np.int64)

    def get_indices(
        self,
        column: str,
        names: Sequence[str],
        unique: bool = False,
        normalize: Callable[[str], str] = fold_name,
    ) -> NDArray[np.int64]:
        """Return each cell's index in names. With unique, a repeated name is an error."""
        hint = UNKNOWN_SATELLITE_HINT if column == "satellite" else ""
        cells = self.get_text(column)
        indices = find_names(cells, names, normalize)
        if np.any(indices < 0):
            suggestion = suggest_name(cells[int(np.argmin(indices))], names)
            self.require_valid(indices >= 0, column, f"unknown {column}.{suggestion}{hint}")
        if unique:
            is_first = np.zeros(len(cells), bool)
            is_first[np.unique(indices, return_index=True)[1]] = True
            self.require_valid(is_first, column, "an earlier row has the same value.")
        return indices

    def _list_matches(self, column: str) -> list[str]:
        """Return the headers that respell column, or else those with an alias or another unit."""
        matches = [name for name in self._columns if normalize_name(name) == normalize_name(column)]
        return matches or [name for name in self._columns if names_column(name, column)]

    def _find_column(self, column: str) -> str:
        if column in self._matched_columns:
            return self._matched_columns[column]
        matches = self._list_matches(column)
        if len(matches) != 1:
            cause = "appears twice" if matches else "is missing"
            raise InputError(f"{self.path}: column {column!r} {cause}.")
        return matches[0]

    def _iterate_values(self) -> Iterable[str]:
        """Yield the cells of the columns that are read as numbers."""
        known = [column for column in self._known_columns if column not in ID_COLUMNS]
        matched = [name for column, name in self._matched_columns.items() if column != "satellite"]
        if is_legacy_reading():
            matched = [name for name in self._columns if not is_note_column(name)]
        columns = (
            cells
            for name, cells in self._columns.items()
            if name in matched or any(names_column(name, column) for column in known)
        )
        return itertools.chain.from_iterable(columns)

    @functools.cached_property
    def _has_commas(self) -> bool:
        return "," in "".join(self._iterate_values())

    @functools.cached_property
    def _decimal_mark(self) -> str | None:
        return find_decimal_mark(self._iterate_values(), math.isfinite)

    @functools.cached_property
    def _integer_decimal_mark(self) -> str | None:
        """The decimal mark if the numbers are counts, where 1,250 can only be 1250."""
        if self._header.delimiter == ",":
            return "."
        return find_decimal_mark(self._iterate_values(), float.is_integer)

    def _list_decimal_marks(self, column: str) -> str:
        """Return the one or two decimal marks that the column may have."""
        text = "".join(self.get_text(column))
        if column not in (*self._known_columns, *self._matched_columns):
            self._known_columns = [*self._known_columns, column]
            for name in ("_has_commas", "_decimal_mark", "_integer_decimal_mark"):
                vars(self).pop(name, None)
        if "," not in text and "." not in text:
            return "."
        if "," not in text and self._header.delimiter == ",":
            return ".," if self._has_commas and self._decimal_mark == "," else "."
        return self._decimal_mark or ".,"

    def _parse_numbers(
        self, column: str, marks: str, minimum: float, allow_empty: bool
    ) -> NDArray[np.float64]:
        cells = self.get_text(column)
        readings = [parse_numbers(cells, mark) for mark in marks]
        self.require_valid(
            (readings[0] == readings[-1]) | np.isnan(readings[0]) | np.isnan(readings[-1]),
            column,
            "ambiguous: the mark may be a decimal mark or a thousands separator. Write the "
            "number without thousands separators, or with another number of decimals.",
        )
        values = self._convert_unit(column, readings[0])
        is_valid = np.isfinite(values)
        if allow_empty and not is_valid.all():
            is_valid |= np.array([cell.lower() in MISSING_VALUES for cell in cells], bool)
        self.require_valid(is_valid, column, "expected a finite number.")
        self.require_valid(~(values < minimum), column, f"expected a number >= {minimum:g}.")
        for name in self._columns if not (self._matched_columns or is_resuming()) else ():
            if name != self._find_column(column) and names_column(name, column):
                self._require_equal_values(column, values, name, marks[0])
        return values

    def _require_equal_values(
        self, column: str, values: NDArray[np.float64], name: str, decimal_mark: str
    ) -> None:
        """Reject a row in which the second header of column, name, differs beyond rounding."""
        try:
            factor = float(self._compute_unit_factor(name, column))
        except ValueError:  # Not comparable, as 'Start (UTC)'. list_unknown_columns has it.
            return
        first_cells, cells = self.get_text(column), self._columns[name]
        tolerance = _TIMESTAMP_TOLERANCE if column in _TIMESTAMP_COLUMNS else _ROUNDING_TOLERANCE
        readings = np.column_stack([parse_numbers(cells, mark) for mark in ".,"])
        is_close = np.isclose(readings * factor, values[:, None], rtol=tolerance).any(1)
        zero_resolution = compute_zero_resolution(first_cells, decimal_mark)
        for row_index in np.flatnonzero(np.isfinite(readings).any(1) & ~is_close).tolist():
            value, first_cell, cell = values[row_index], first_cells[row_index], cells[row_index]
            is_zero_amount = value == 0 and column not in _TIMESTAMP_COLUMNS
            if math.isnan(value) or all(
                abs(other * factor - value)
                >= max(
                    compute_resolution(cell, mark) * factor,
                    zero_resolution
                    if is_zero_amount
                    else compute_resolution(first_cell, decimal_mark),
                )
                for other, mark in zip(readings[row_index], ".,", strict=True)
                if math.isfinite(other)
            ):
                self.reject_row(
                    row_index,
                    f"{column} = {first_cell!r}: ambiguous: the column "
                    f"{name!r} states another value, {cell!r}. Remove one of the two.",
                )

    def _compute_unit_factor(self, name: str, column: str) -> Decimal:
        is_title_case = any(re.search(r"[\W_]S(ec)?\W?$", other) for other in self._columns)
        return compute_unit_factor(name, column, is_title_case)

    def _convert_unit(self, column: str, values: NDArray[np.float64]) -> NDArray[np.float64]:
        name = self._find_column(column)
        try:
            factor = self._compute_unit_factor(name, column)
        except ValueError as error:
            raise InputError(f"{self.path}: column {name!r}: {error}.") from error
        if factor == 1:
            return values
        # Decimal arithmetic makes 1.1 Gbps the same float as 1.1e9.
        return np.array([Decimal(repr(value)) * factor for value in values.tolist()], np.float64)


def find_names(
    cells: Sequence[str], names: Sequence[str], normalize: Callable[[str], str] = fold_name
) -> NDArray[np.int64]:
    """Return each cell's index in names, or -1: an exact match, else a unique normalized one."""
    normalized: dict[str, int] = {}
    for index, name in enumerate(map(normalize, names)):
        normalized[name] = -1 if name in normalized or not name else index
    exact = {name: index for index, name in enumerate(names)}
    found = {cell: exact.get(cell, normalized.get(normalize(cell), -1)) for cell in set(cells)}
    return np.fromiter(map(found.__getitem__, cells), np.int64, len(cells))


def read_text(path: Path | str, max_bytes: int = MAX_TABLE_BYTES) -> str:
    """Read a UTF-8 file with universal newlines. Raise InputError above max_bytes."""
    try:
        if (byte_count := Path(path).stat().st_size) > max_bytes:
            raise InputError(f"{path}: {byte_count} bytes is above the limit of {max_bytes}.")
        return Path(path).read_text(encoding="utf-8-sig")
    except OSError as error:
        raise InputError(f"{path}: cannot read the file: {error.strerror}.") from error
    except UnicodeDecodeError as error:
        if (suffix := Path(path).suffix.lower()) in _BINARY_SUFFIXES:
            raise InputError(
                f"{path}: {suffix} files are not supported here. Save it as text; a table as CSV."
            ) from error
        advice = ', which Excel calls "CSV UTF-8"' if suffix == ".csv" else ""
        raise InputError(
            f"{path}: not UTF-8 text (byte {error.start}). Save as UTF-8{advice}."
        ) from error


def read_table(
    path: Path | str,
    required_columns: Sequence[str],
    optional_columns: Sequence[str] = (),
    is_data_row: RowTest | None = None,
) -> CsvTable:
    """Read the table whose header row has required_columns. Rows above that row are titles."""
    path = Path(path)
    header, rows = read_rows(path, required_columns, is_data_row)
    return CsvTable(path, header, rows, [*required_columns, *optional_columns])


def read_rows(
    path: Path, required_columns: Sequence[str], is_data_row: RowTest | None = None
) -> tuple[Header, Rows]:
    """Return the header and the cells of read_table."""
    if is_workbook := path.suffix.lower() in WORKBOOK_SUFFIXES:
        text = _select_sheet(path, required_columns)
    else:
        text = read_text(path).replace("\n\ufeff", "\n")  # Concatenated files have several marks.
    header = find_header(path, text, required_columns)
    return header, split_rows(path, text, header, is_workbook, is_data_row)


def _has_only_text(path: Path, text: str, required_columns: Sequence[str]) -> bool:
    """Whether a sheet has text beside its first column, but neither a number nor a file's path."""
    header = find_header(path, text, required_columns)
    with contextlib.suppress(InputError):
        cells = [cell.strip() for cell in split_rows(path, text, header, True).cells]
        if any(_NUMBER_PATTERN.fullmatch(cell) or describe_cell_error(cell) for cell in cells):
            return False
        has_paths = "path" in required_columns and any(map(_PATH_PATTERN.fullmatch, cells))
        if has_paths and not is_format_8_reading():
            return False
        return any(cell for index, cell in enumerate(cells) if index % len(header.names))
    return False


def _select_sheet(path: Path, required_columns: Sequence[str]) -> str:
    """Return the text of the one sheet that has required_columns, or else of the first."""
    sheets = read_sheets(path)
    titles = []
    for title, text in sheets.items():
        with contextlib.suppress(InputError):
            find_header(path, text, required_columns)
            titles.append(title)
    if len(titles) > 1:  # A sheet of notes may mention the columns, or start in column B.
        titles = [
            t for t in titles if not _has_only_text(path, sheets[t], required_columns)
        ] or titles
    if len(titles) > 1:
        raise InputError(
            f"{path}: ambiguous: the sheets {', '.join(map(repr, titles))} all have the columns "
            f"{', '.join(required_columns)}. Save the table as a file of its own."
        )
    return sheets[titles[0]] if titles else next(iter(sheets.values()), "")
