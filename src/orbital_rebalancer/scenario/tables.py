"""The CSV reader and writer behind every table. docs/tables.md lists the accepted forms."""

import contextlib
import csv
import functools
import io
import itertools
import math
import re
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import NoReturn

import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario.keys import suggest_name
from orbital_rebalancer.scenario.number_formats import find_decimal_mark, parse_number

MAX_TABLE_BYTES = 256 * 2**20
MAX_TITLE_LINE_COUNT = 50
MAX_INTEGER = 2**53
NOTE_COLUMNS = ("comment", "description", "note", "remark")
DELIMITERS = ",;\t|"
UNKNOWN_SATELLITE_HINT = " If constellation.contacts is set, each satellite needs a row there."
_FORMULA_PATTERN = re.compile(r"'*[=+\-@\t\r]")


def normalize_name(name: str) -> str:
    """Drop letter case, spaces and punctuation, so that 'Start (s)' equals 'start_s'."""
    return re.sub(r"[\W_]+", "", name).casefold()


def fold_name(name: str) -> str:
    """Drop letter case and spaces. Ids keep their punctuation: sat1-11 is not sat11-1."""
    return "".join(name.split()).casefold()


def escape_text(text: str) -> str:
    """Prefix an apostrophe to text that a spreadsheet would evaluate as a formula."""
    return "'" + text if _FORMULA_PATTERN.match(text) else text


def write_table(path: Path, column_names: Sequence[str], rows: Iterable[Iterable[object]]) -> None:
    """Write a CSV in which text stays text. read_table removes the escapes."""
    with path.open("w", encoding="utf-8", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(
            [escape_text(cell) if isinstance(cell, str) else cell for cell in row]
            for row in itertools.chain([column_names], rows)
        )


def unescape_text(cell: str) -> str:
    """Undo escape_text."""
    return cell[1:] if cell.startswith("'") and _FORMULA_PATTERN.match(cell) else cell


class CsvTable:
    """The cells of a table by column. Column names match as in normalize_name."""

    def __init__(
        self, path: Path, delimiter: str, columns: dict[str, list[str]], row_numbers: list[int]
    ) -> None:
        self.path = path
        self.column_names = tuple(columns)
        self.row_numbers = row_numbers
        """The line of the file on which each data row ends."""
        self._delimiter = delimiter
        self._columns = columns
        self._matched_columns: dict[str, str] = {}

    def __len__(self) -> int:
        return len(self.row_numbers)

    def reject_row(self, row_index: int, cause: str) -> NoReturn:
        raise InputError(f"{self.path}, row {self.row_numbers[row_index]}: {cause}")

    def require(self, is_valid: NDArray[np.bool_], column: str, cause: str) -> None:
        """Reject the first row where is_valid is false, quoting its cell in column."""
        if not np.all(is_valid):
            row_index = int(np.argmin(is_valid))
            self.reject_row(row_index, f"{column} = {self.get_text(column)[row_index]!r}: {cause}")

    def match_columns(self, names: Sequence[str]) -> list[str]:
        """Return those of names that are columns. Any other is an error, except for notes."""
        indices = find_names(self.column_names, names, normalize_name)
        matches: dict[str, str] = {}
        for column, index in zip(self.column_names, indices.tolist(), strict=True):
            if index < 0 and normalize_name(column).removesuffix("s") in NOTE_COLUMNS:
                continue
            if index < 0:
                suggestion = suggest_name(column, names) or f" Expected: {', '.join(names)}."
                raise InputError(f"{self.path}: unknown column {column!r}.{suggestion}")
            if matches.setdefault(names[index], column) != column:
                raise InputError(f"{self.path}: column {names[index]!r} appears twice.")
        self._matched_columns = matches  # Keeps apart classes such as "C" and "C++".
        return [name for name in names if name in matches]

    def has_column(self, column: str) -> bool:
        return normalize_name(column) in map(normalize_name, self._columns)

    def get_text(self, column: str) -> list[str]:
        """Return the column's cells without surrounding spaces."""
        if column in self._matched_columns:
            return self._columns[self._matched_columns[column]]
        matches = [name for name in self._columns if normalize_name(name) == normalize_name(column)]
        if len(matches) != 1:
            cause = "appears twice" if matches else "is missing"
            raise InputError(f"{self.path}: column {column!r} {cause}.")
        return self._columns[matches[0]]

    def get_numbers(
        self, column: str, minimum: float = -math.inf, allow_empty: bool = False
    ) -> NDArray[np.float64]:
        """Return finite numbers >= minimum. With allow_empty, an empty cell gives NaN."""
        cells = self.get_text(column)
        values = self._parse_numbers(column, cells)
        is_valid = np.isfinite(values)
        if allow_empty:
            is_valid |= np.array([not cell for cell in cells], bool)
        self.require(is_valid, column, "expected a finite number.")
        self.require(~(values < minimum), column, f"expected a number >= {minimum:g}.")
        return values

    def get_integers(
        self, column: str, minimum: int = 0, default: int | None = None
    ) -> NDArray[np.int64]:
        """Return integers >= minimum. An empty cell gives default, if there is one."""
        values = self.get_numbers(column, minimum, allow_empty=default is not None)
        values = np.nan_to_num(values, nan=default or 0)
        self.require(values == np.rint(values), column, "expected an integer.")
        self.require(np.abs(values) <= MAX_INTEGER, column, f"above the limit of {MAX_INTEGER}.")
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
            self.require(indices >= 0, column, f"unknown {column}.{suggestion}{hint}")
        if unique:
            is_first = np.zeros(len(cells), bool)
            is_first[np.unique(indices, return_index=True)[1]] = True
            self.require(is_first, column, "an earlier row has the same value.")
        return indices

    @functools.cached_property
    def _decimal_mark(self) -> str | None:
        return find_decimal_mark(itertools.chain.from_iterable(self._columns.values()))

    def _parse_numbers(self, column: str, cells: list[str]) -> NDArray[np.float64]:
        text = "".join(cells)
        if "," not in text and ("." not in text or self._delimiter == ","):
            marks = "."
        else:
            marks = self._decimal_mark or (".," if "," in text or self._delimiter == ";" else ".")
        if marks == "." and "_" not in text:
            with contextlib.suppress(ValueError):  # The slower path handles the other forms.
                return np.array(cells, np.float64)
        readings = [np.array([parse_number(cell, mark) for cell in cells]) for mark in marks]
        self.require(
            (readings[0] == readings[-1]) | np.isnan(readings[0]),
            column,
            "ambiguous: the mark may be a decimal mark or a thousands separator. Write the "
            "number without thousands separators, or with another number of decimals.",
        )
        return readings[0]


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
        raise InputError(f"{path}: not UTF-8 text (byte {error.start}). Save as UTF-8.") from error


def read_table(path: Path | str, required_columns: Sequence[str]) -> CsvTable:
    """Read the table whose header row has required_columns. Rows above that row are titles."""
    path = Path(path)
    text = read_text(path)
    header_number, delimiter = _find_header(path, text, required_columns)
    lines = itertools.islice(io.StringIO(text), header_number - 1, None)
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    cells: list[str] = []
    row_numbers = []
    try:
        header = next(reader)
        column_count = len(header)
        for row in reader:
            if not (content := "".join(row).strip()) or row == header:
                continue
            if content[0] == "#" and not "".join(row[1:]).strip():
                continue
            if len(row) != column_count:
                if "".join(row[column_count:]).strip():
                    raise csv.Error(f"{len(row)} cells, but the header has {column_count}")
                row = (row + [""] * column_count)[:column_count]
            cells += row
            row_numbers.append(reader.line_num + header_number - 1)
    except csv.Error as error:
        raise InputError(f"{path}, row {reader.line_num + header_number - 1}: {error}.") from error
    columns: dict[str, list[str]] = {}
    has_escapes = "'" in text
    for index, name in enumerate(unescape_text(name.strip()) for name in header):
        column = list(map(str.strip, cells[index::column_count]))
        if name in columns:
            raise InputError(f"{path}, row {header_number}: column {name!r} appears twice.")
        if name:
            columns[name] = list(map(unescape_text, column)) if has_escapes else column
        elif index > 0 and any(column):  # An unnamed first column is a pandas or R index.
            raise InputError(f"{path}, row {header_number}: column {index + 1} has no name.")
    return CsvTable(path, delimiter, columns, row_numbers)


def _find_header(path: Path, text: str, required_columns: Sequence[str]) -> tuple[int, str]:
    """Return the header's line number and delimiter, or name the columns that it lacks."""
    required = {normalize_name(name): name for name in required_columns}
    fewest_missing = list(required_columns)
    candidates = []
    lines = text[: 2**22].split("\n", MAX_TITLE_LINE_COUNT + 1)[: MAX_TITLE_LINE_COUNT + 1]
    for (number, line), delimiter in itertools.product(enumerate(lines, 1), DELIMITERS):
        try:
            row = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])
        except csv.Error:
            continue
        names = set(map(normalize_name, row)) - {""}
        missing = [name for normalized, name in required.items() if normalized not in names]
        fewest_missing = min(fewest_missing, missing, key=len)
        if not missing:
            if len(names) > 1:
                return number, delimiter
            candidates.append((number, delimiter))  # A one-column table, or else a title.
    if candidates:
        return candidates[0]
    raise InputError(
        f"{path}: no header row with the columns {', '.join(required_columns)} "
        f"(missing: {', '.join(fewest_missing)})."
    )
