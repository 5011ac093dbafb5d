"""Results go to standard output; settings, progress and errors to standard error."""

import errno
import io
import os
import sys
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, TextIO

from orbital_rebalancer.base.durations import format_hours
from orbital_rebalancer.cli.heartbeat import HEARTBEAT
from orbital_rebalancer.results.class_recalls import list_zero_recall_classes
from orbital_rebalancer.results.objective import has_fixed_duration

EXIT_FAILURE = 1
EXIT_BAD_INPUT = 2
EXIT_NOT_REACHED = 3
EXIT_INCOMPLETE = 4
VERDICT_EXIT_STATUSES = {"passed": 0, "violated": EXIT_FAILURE, "incomplete": EXIT_INCOMPLETE}
MAX_PRINTED_NAME_COUNT = 10
MAIN_SUMMARY_KEYS = (
    "state", "directory", "policy", "reached_target", "reason", "mission_time_s",
    "predicted_mission_time_s", "wall_time_s", "round_count", "model_version", "test_accuracy",
    "min_class_recall", "tile_count", "moved_tile_count", "energy_wh", "min_reserve_margin_wh",
    "model_sha256",
)  # fmt: skip
TARGET_KEYS = ("reached_target", "predicted_mission_time_s")
NONZERO_SUMMARY_KEYS = (
    "leader_change_count", "abandoned_round_count", "energy_after_target_wh", "ground_training_s",
    "paused_satellite_s", "refused_action_count", "fault_count", "failed_round_count",
    "unscheduled_fault_count", "lost_tile_count", "returned_tile_count", "restored_tile_count",
    "restoration_s", "restoration_energy_wh", "silent_satellites", "missing_tile_counts",
    "recoverable_tile_count", "unverified_tile_count", "zero_recall_classes",
    "has_unknown_initial_split", "corrupted_update_count", "repaired_update_count",
)  # fmt: skip


class _TerminalFile(io.FileIO):
    """Discards the output once the terminal is closed, so that the exit status stays the job's."""

    def write(self, data: Any, /) -> int:
        try:
            return super().write(data)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return len(data)


def configure_standard_streams() -> None:
    """Make each write to standard output and standard error complete."""
    if sys.__stdout__ is None:  # The caller has closed it, so a later file would get its number.
        os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
        sys.stdout = os.fdopen(1, "w")
    sys.stdout, sys.stderr = _add_line_buffer(sys.stdout), _add_line_buffer(sys.stderr)
    if isinstance(sys.stdout, io.TextIOWrapper):  # A file name need not be valid text.
        sys.stdout.reconfigure(errors="surrogateescape")


def _add_line_buffer(stream: TextIO) -> TextIO:
    """Under PYTHONUNBUFFERED, a stream drops the rest of a write that a signal interrupts."""
    if isinstance(stream, io.TextIOWrapper) and stream.isatty():
        buffer = io.BufferedWriter(_TerminalFile(stream.fileno(), "w", closefd=False))
        return io.TextIOWrapper(buffer, stream.encoding, stream.errors, line_buffering=True)
    if not isinstance(getattr(stream, "buffer", None), io.FileIO):
        return stream
    return open(stream.fileno(), "w", 1, stream.encoding, stream.errors, closefd=False)


def print_json(value: Any) -> None:
    from orbital_rebalancer.jobs.outputs import format_json

    print(format_json(value), end="")


def print_message(message: str) -> None:
    HEARTBEAT.record_output()
    print(message, file=sys.stderr, flush=True)


def print_warnings(warnings: Iterable[str]) -> None:
    for warning in warnings:
        print_message(f"Warning: {warning}")


def format_cell(value: Any) -> str:
    match value:
        case None:
            return "-"
        case bool():
            return "yes" if value else "no"
        case int():
            return f"{value:,}"
        case float():
            return f"{value:,.0f}" if 1000 <= abs(value) < 1e9 else f"{value:.4g}"
        case list() | tuple():
            return ", ".join(map(format_cell, value)) or "-"
        case dict():
            return ", ".join(f"{name} {format_cell(cell)}" for name, cell in value.items()) or "-"
    return str(value)


def print_fields(fields: Mapping[str, Any]) -> None:
    """Print one name and value a line."""
    width = max(map(len, fields), default=0)
    for name, value in fields.items():
        hours = format_hours(value) if name.endswith("time_s") and value else ""
        print(f"{name:<{width}}  {format_cell(value)}{hours}")


def select_summary_fields(summary: Mapping[str, Any]) -> dict[str, Any]:
    """Return the main keys of a run's summary, and the optional ones that are not zero.

    A run with a fixed duration has no target, so the keys about the target are omitted.
    """
    summary = {**summary, "zero_recall_classes": list_zero_recall_classes(summary)}
    if has_fixed_duration(summary):
        summary = {name: value for name, value in summary.items() if name not in TARGET_KEYS}
    if ground_s := summary.get("ground_training_s"):
        summary |= {"ground_training_s": f"{format_cell(ground_s)} (predicted, not measured)"}
    if (count := len(names := summary.get("silent_satellites") or ())) > MAX_PRINTED_NAME_COUNT:
        listed = format_cell(names[:MAX_PRINTED_NAME_COUNT])
        summary |= {"silent_satellites": f"{listed} and {count - MAX_PRINTED_NAME_COUNT:,} more"}
    return {name: summary[name] for name in MAIN_SUMMARY_KEYS if name in summary} | {
        name: summary[name] for name in NONZERO_SUMMARY_KEYS if summary.get(name)
    }


def print_table(column_names: Sequence[str], rows: Iterable[Iterable[Any]]) -> None:
    """Print a table. A cell is plain text, and is never cut short."""
    from rich import box
    from rich.console import Console
    from rich.table import Table

    table = Table(box=box.SIMPLE_HEAD, show_edge=False, pad_edge=False)
    for index, name in enumerate(column_names):
        table.add_column(name, justify="right" if index else "left", overflow="fold")
    for row in rows:
        table.add_row(*map(format_cell, row))
    width = None if sys.stdout.isatty() else 1000
    Console(markup=False, emoji=False, highlight=False, width=width).print(table)
