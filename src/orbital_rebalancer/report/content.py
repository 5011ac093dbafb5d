"""The parts of a report, independent of the page that shows them."""

import tempfile
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec

from orbital_rebalancer.base.durations import format_hours
from orbital_rebalancer.scenario.tables import write_table

FigureFormat = Literal["svg", "pdf"]
FigureFiles = dict[FigureFormat, bytes]
State = Literal["passed", "warning", "failed", "neutral"]
BYTE_UNITS = ("B", "kB", "MB", "GB", "TB", "PB")
SYNTHETIC_CAVEAT = "The images are synthetic. Set data.source for results on real ones."


class ReportTable(NamedTuple):
    """A table as a CSV file, and as the JSON that assets/tables.js shows."""

    name: str
    row_count: int
    csv: bytes
    json: bytes
    """The column names, and then the rows."""
    is_expanded: bool


@dataclass(frozen=True)
class Section:
    """A heading, whose anchor is name. figures are keyed by the stems of their file names."""

    name: str
    title: str
    caption: str
    figures: Mapping[str, FigureFiles] = field(default_factory=dict)
    tables: Sequence[ReportTable] = ()
    map_data: dict[str, Any] | None = None
    """If set, the page shows the interactive map, and the figures only as downloads."""


class Badge(NamedTuple):
    """The result in a few words. Its state is "passed" only if nothing was missed or missing."""

    state: State
    text: str


class Finding(NamedTuple):
    """One answer on the first screen."""

    label: str
    answer: str
    detail: str
    state: State = "neutral"


@dataclass(frozen=True)
class Report:
    """Everything on the page. metrics holds (label, value) pairs."""

    title: str
    subtitle: str
    badge: Badge
    metrics: Sequence[tuple[str, str]]
    findings: Sequence[Finding]
    caveats: Sequence[str]
    sections: Sequence[Section]
    scenario_text: str


def format_number(value: float) -> str:
    """Return value with thousands separators and at least three significant digits."""
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def format_duration(time_s: float) -> str:
    """Return seconds, and from one hour on also hours and minutes."""
    return f"{format_number(time_s)} s{format_hours(time_s)}"


def format_share(part: float, total: float) -> str:
    """Return a percentage that is 0% only if part is 0."""
    percent = 100 * part / total if total else 0
    return "under 0.01%" if 0 < percent < 0.01 else f"{format_number(percent)}%"


def format_bytes(byte_count: float) -> str:
    index = min((len(f"{byte_count:.0f}") - 1) // 3, len(BYTE_UNITS) - 1)
    return f"{format_number(byte_count / 1000**index)} {BYTE_UNITS[index]}"


def format_count(count: int, noun: str) -> str:
    """Return count with noun in the singular or the regular plural."""
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def build_table(
    name: str,
    column_names: Sequence[str],
    rows: Iterable[Sequence[object]],
    is_expanded: bool = False,
) -> ReportTable:
    """Encode rows at full precision."""
    rows = list(rows)
    with tempfile.TemporaryDirectory() as directory:
        write_table(path := Path(directory) / "table.csv", column_names, rows)
        csv = path.read_bytes()
    json = msgspec.json.encode([column_names, *rows], enc_hook=lambda scalar: scalar.item())
    return ReportTable(name, len(rows), csv, json, is_expanded)


def build_record_table(
    name: str, records: Sequence[Mapping[str, object]], is_expanded: bool = False
) -> ReportTable:
    """Return a table with the union of the records' keys as its columns."""
    ordered = sorted(records, key=len, reverse=True)
    column_names = list(dict.fromkeys(key for record in ordered for key in record))
    rows = ([record.get(key) for key in column_names] for record in records)
    return build_table(name, column_names, rows, is_expanded)
