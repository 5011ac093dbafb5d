"""The parts of a report, independent of the page that shows them."""

import tempfile
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, NamedTuple

from orbital_rebalancer.scenario.tables import write_table

FigureFormat = Literal["svg", "pdf"]
FigureFiles = dict[FigureFormat, bytes]
PREVIEW_ROW_COUNT = 40


class ReportTable(NamedTuple):
    """A table's CSV file, and its first rows as display text."""

    name: str
    column_names: Sequence[str]
    preview_rows: list[list[str]]
    row_count: int
    csv: bytes
    is_expanded: bool


@dataclass(frozen=True)
class Section:
    """A heading with at most one figure. name is the anchor and the figure's file name."""

    name: str
    title: str
    caption: str
    figure: FigureFiles | None = None
    tables: Sequence[ReportTable] = ()
    map_data: dict[str, Any] | None = None
    """If set, the page shows the interactive map, and figure only as a download."""


class Verdict(NamedTuple):
    """The checker's result."""

    state: Literal["passed", "failed", "unchecked"]
    text: str


@dataclass(frozen=True)
class Report:
    """Everything on the page. metrics holds (label, value) pairs."""

    title: str
    subtitle: str
    verdict: Verdict
    metrics: Sequence[tuple[str, str]]
    sections: Sequence[Section]
    notices: Sequence[str] = field(default_factory=tuple)
    scenario_text: str = ""


def format_value(value: object) -> str:
    """Return display text, with thousands separators and about four significant digits."""
    if value is None:
        return ""
    if isinstance(value, bool):
        return "yes" if value else "no"
    if isinstance(value, int):
        return f"{value:,}"
    if isinstance(value, float):
        return f"{value:,.0f}" if 1e3 <= abs(value) < 1e9 else f"{value:.4g}"
    return str(value)


def format_count(count: int, noun: str) -> str:
    """Return count with noun in the singular or the regular plural."""
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def build_table(
    name: str,
    column_names: Sequence[str],
    rows: Iterable[Sequence[object]],
    is_expanded: bool = False,
) -> ReportTable:
    """Encode rows as CSV at full precision, and format the first PREVIEW_ROW_COUNT."""
    rows = list(rows)
    with tempfile.NamedTemporaryFile() as file:
        write_table(Path(file.name), column_names, rows)
        csv = Path(file.name).read_bytes()
    preview_rows = [[format_value(cell) for cell in row] for row in rows[:PREVIEW_ROW_COUNT]]
    return ReportTable(name, column_names, preview_rows, len(rows), csv, is_expanded)


def build_record_table(
    name: str, records: Sequence[Mapping[str, object]], is_expanded: bool = False
) -> ReportTable:
    """Return a table with the union of the records' keys as its columns."""
    ordered = sorted(records, key=len, reverse=True)
    column_names = list(dict.fromkeys(key for record in ordered for key in record))
    rows = ([record.get(key) for key in column_names] for record in records)
    return build_table(name, column_names, rows, is_expanded)
