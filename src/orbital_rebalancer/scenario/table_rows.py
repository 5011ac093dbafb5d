"""Finds a table's header in CSV text, and its data rows among titles, comments and totals."""

import csv
import io
import itertools
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_legacy_reading
from orbital_rebalancer.scenario.table_headers import (
    get_empty_id_texts,
    is_note_column,
    is_total_label,
    names_column,
    normalize_name,
)
from orbital_rebalancer.scenario.workbook import MERGED_PREFIX

MAX_TITLE_LINE_COUNT = 50
DELIMITERS = ",;\t|"
_MAX_HEADER_CELL_LENGTH = 300
_COMMENT_PATTERN = re.compile(r" *#(?!N/A|[A-Z/0]+[!?])")
"""A spreadsheet's error value, such as #REF!, does not start a comment."""
_INDEX_HEADER_PATTERN = re.compile(r"|#|Unnamed: 0|\.\.\.1")
"""What pandas and R call a column of row numbers or row names."""
RowTest = Callable[[Mapping[str, str]], bool]
"""Gets the cells, by column, of a line that starts with #. True if its path names a real file."""


class Header(NamedTuple):
    line_number: int
    delimiter: str
    names: list[str]
    """Without spaces around them. The name of an index column is empty."""


class Rows(NamedTuple):
    cells: list[str]
    """Row by row, with as many cells in each as the header has."""
    line_numbers: list[int]
    first_short_rows: dict[int, int]
    """For a number of cells below the header's, the index of the first row that had so few."""


def find_header(path: Path, text: str, required_columns: Sequence[str]) -> Header:
    """Return the first line that has required_columns, or name the columns that it lacks."""
    fewest_missing = list(required_columns)
    header: Header | None = None
    fallbacks = []
    previous_counts = dict.fromkeys(DELIMITERS, 0)
    lines = text[: 2**22].split("\n", MAX_TITLE_LINE_COUNT + 1)[: MAX_TITLE_LINE_COUNT + 1]
    for (number, line), delimiter in itertools.product(enumerate(lines, 1), DELIMITERS):
        try:
            row = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), []) or [""]
        except csv.Error:
            continue
        names = [name.strip() for name in row]
        if max(map(len, names)) > _MAX_HEADER_CELL_LENGTH:
            continue
        if _INDEX_HEADER_PATTERN.fullmatch(names[0]):
            names[0] = ""
        is_comment = names[0].startswith("#")  # numpy.savetxt writes its header as one.
        missing = [c for c in required_columns if not any(names_column(n, c) for n in names)]
        fewest_missing = min(fewest_missing, missing, key=len)
        own_names = {name for name in names if not name.startswith(MERGED_PREFIX)}
        name_count = len(set(map(normalize_name, own_names)) - {""})
        if header is not None:  # It is a title if the next line is a wider header.
            if number == header.line_number or delimiter != header.delimiter or not any(names):
                continue
            if missing or is_comment or name_count <= len(set(header.names) - {""}):
                return header
        if not missing and name_count > 1 and not is_comment:
            header = Header(number, delimiter, names)
            continue
        if not missing:  # A comment or a title, unless no better line follows.
            fallbacks.append((name_count, Header(number, delimiter, names)))
        elif missing == ["satellite"] and not names[0] and name_count > previous_counts[delimiter]:
            # A pivot table, whose row names have no header.
            fallbacks.append((name_count + 1, Header(number, delimiter, missing + names[1:])))
        previous_counts[delimiter] = 0 if is_comment else name_count
    if header is not None:
        return header
    if fallbacks:
        return max(fallbacks, key=lambda fallback: fallback[0])[1]
    raise InputError(
        f"{path}: no header row with the columns {', '.join(required_columns)} "
        f"(missing: {', '.join(fewest_missing)})."
    )


def split_rows(
    path: Path, text: str, header: Header, is_workbook: bool, is_data_row: RowTest | None = None
) -> Rows:
    """Return the data rows below header."""
    lines: Iterator[str] = itertools.islice(io.StringIO(text), header.line_number - 1, None)
    header_line = next(lines)
    comments: dict[str, int] = {}
    row_end = 0
    """The reader's line_num after its last complete row."""

    def blank_comments(lines: Iterable[str]) -> Iterator[str]:
        """Replace comments with empty lines, and record each one's first cell and line number."""
        for number, line in enumerate(lines, header.line_number + 1):
            is_row_start = number == header.line_number + row_end  # and not inside quotes
            if is_row_start and _is_comment(line, header):
                first_cell, *others = map(str.strip, line.split(header.delimiter))
                is_known = is_data_row is not None and is_data_row(_split_line(line, header))
                if is_known and names_column(header.names[0], "path"):
                    yield line
                    continue
                has_values = is_known or (is_workbook and any(others))
                if has_values and re.match(r"#\w", first_cell) and not is_legacy_reading():
                    raise InputError(
                        f"{path}, row {number}: ambiguous: {first_cell!r} may be a value or start "
                        "a comment. Remove the #, or put a space after it for a comment."
                    )
                comments.setdefault(first_cell, number)
                line = "\n"
            yield line

    reader = csv.reader(
        itertools.chain([header_line], blank_comments(lines) if "#" in text else lines),
        delimiter=header.delimiter,
        skipinitialspace=True,
        strict=True,
    )
    rows, column_count, empty_texts = Rows([], [], {}), len(header.names), get_empty_id_texts()
    try:
        header_row = next(reader)
        row_end = reader.line_num
        for row in reader:
            row_end = reader.line_num
            if row == header_row or all(cell.strip().lower() in empty_texts for cell in row):
                continue
            is_marked = _COMMENT_PATTERN.match(row[0]) or (
                is_legacy_reading() and row[0].lstrip().startswith("#")
            )
            if is_marked and not "".join(row[1:]).strip():
                continue  # quoted by a spreadsheet
            if len(row) != column_count:
                if "".join(row[column_count:]).strip():
                    raise csv.Error(f"{len(row)} cells, but the header has {column_count}")
                rows.first_short_rows.setdefault(len(row), len(rows.line_numbers))
                row = (row + [""] * column_count)[:column_count]
            rows.cells.extend(row)
            rows.line_numbers.append(reader.line_num + header.line_number - 1)
    except csv.Error as error:
        line_number = reader.line_num + header.line_number - 1
        raise InputError(f"{path}, row {line_number}: {error}.") from error
    if comments and (names := comments.keys() & map(str.strip, rows.cells)):
        raise InputError(
            f"{path}, row {comments[min(names)]}: ambiguous: {min(names)!r} may be a name or start "
            "a comment. Put such names in double quotes."
        )
    if _is_total_row(rows.cells[-column_count:], header):
        del rows.cells[-column_count:], rows.line_numbers[-1]
    return rows


def _split_line(line: str, header: Header) -> dict[str, str]:
    cells = next(csv.reader([line], delimiter=header.delimiter, skipinitialspace=True))
    return dict(zip(header.names, map(str.strip, cells), strict=False))


def _is_comment(line: str, header: Header) -> bool:
    """A complete row whose first column has notes is data."""
    if not _COMMENT_PATTERN.match(line):
        return False
    is_complete = line.count(header.delimiter) + 1 == len(header.names)
    return not (is_complete and is_note_column(header.names[0]))


def _is_total_row(row: list[str], header: Header) -> bool:
    """Whether row has a label such as Total, and no other name outside the note columns."""
    labels = [
        cell.strip()
        for name, cell in zip(header.names, row, strict=False)
        if cell.strip()[:1].isalpha()
        and cell.strip().lower() not in get_empty_id_texts()
        and not is_note_column(name)
    ]
    is_pandas_margin = labels == header.names[-1:] == ["All"]
    return is_pandas_margin or (len(labels) == 1 and is_total_label(labels[0]))
