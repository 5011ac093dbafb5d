"""The tidy table of a grid: one row per run."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from orbital_rebalancer.experiments.grid import CellResult
from orbital_rebalancer.jobs.output_files import write_output
from orbital_rebalancer.results.class_recalls import (
    list_grid_recall_warnings,
    list_zero_recall_classes,
)
from orbital_rebalancer.scenario.reference import format_value
from orbital_rebalancer.scenario.tables import write_table

Row = dict[str, Any]


def format_label_values(labels: Row) -> Row:
    return {
        name: format_value(value) if isinstance(value, tuple) else value
        for name, value in labels.items()
    }


def build_result_row(result: CellResult) -> Row:
    """Return the cell's labels, its status and the scalar values of its summary."""
    row = format_label_values(result.cell.labels)
    row |= {"status": result.status, "violation_count": result.violation_count}
    row["verdict"] = result.verdict
    for name, value in result.summary.items():
        if not isinstance(value, list | dict) and name != "format_version":
            row.setdefault(name, value)
    if "test_recalls" in result.summary:
        row["zero_recall_classes"] = ";".join(list_zero_recall_classes(result.summary))
    return row | {"run_id": result.directory.name}


def list_warnings(results: Sequence[CellResult]) -> list[str]:
    return list_grid_recall_warnings((result.cell.labels, result.summary) for result in results)


def write_rows(path: Path, rows: Sequence[Row]) -> None:
    """Write rows as a CSV with the union of their columns."""
    column_names = list(dict.fromkeys(name for row in sorted(rows, key=len)[::-1] for name in row))
    with write_output(path) as temporary_path:
        write_table(temporary_path, column_names, (map(row.get, column_names) for row in rows))


def count_statuses(rows: Sequence[Row]) -> dict[str, int]:
    return dict(Counter(row["status"] for row in rows))


def format_axis_value(value: object) -> str:
    return f"{value:,.12g}" if isinstance(value, float) else str(value)
