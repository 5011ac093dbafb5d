"""The progress display of a run: a live line on a terminal, and plain lines elsewhere."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from rich.console import Console, Group
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table

from orbital_rebalancer.base.durations import format_hours
from orbital_rebalancer.cli.heartbeat import HEARTBEAT
from orbital_rebalancer.cli.output import print_message
from orbital_rebalancer.runs.run import Progress
from orbital_rebalancer.scenario.schema import TrainingSettings

PLAIN_LINE_INTERVAL_S = 1.0


def describe_progress(progress: Progress, training: TrainingSettings) -> str:
    target = "" if training.has_fixed_duration else f"/{training.target_accuracy:g}"
    accuracy = "-" if progress.accuracy is None else f"{progress.accuracy:.3f}"
    silent = f"  silent {progress.silent_count}" if progress.silent_count else ""
    missing = f"  missing {progress.missing_tile_count:,}" if progress.missing_tile_count else ""
    warnings = "".join(f"  [{warning}]" for warning in progress.warnings)
    is_orbit = progress.leader or progress.model_version != progress.round_count
    leader = f"version {progress.model_version}  leader {progress.leader or 'ground'}  "
    return (
        f"round {progress.round_count}  {leader if is_orbit else ''}"
        f"mission time {progress.mission_time_s:,.0f} s{format_hours(progress.mission_time_s)}  "
        f"accuracy {accuracy}{target}  moved {progress.moved_tile_count:,}{silent}"
        f"{missing}{warnings}"
    )


@contextmanager
def display_progress(training: TrainingSettings) -> Iterator[Callable[[Progress], None]]:
    """Yield the on_progress callback. The display has no thread, so the caller may fork."""
    if not sys.stderr.isatty():
        next_line_s = 0.0
        warnings: tuple[str, ...] = ()

        def print_line(progress: Progress) -> None:
            nonlocal next_line_s, warnings
            HEARTBEAT.record_output()
            if time.monotonic() >= next_line_s or progress.warnings != warnings:
                warnings = progress.warnings
                next_line_s = time.monotonic() + PLAIN_LINE_INTERVAL_S
                print_message(describe_progress(progress, training))

        yield print_line
        return
    console = Console(stderr=True, markup=False, highlight=False)
    with Live(
        "Provisioning tiles and starting satellites ...",
        console=console,
        auto_refresh=False,
        transient=True,  # The summary replaces the line, which lacks the last commit.
        redirect_stdout=False,
        redirect_stderr=False,
    ) as live:
        latest_line = live.renderable

        def update_line(progress: Progress) -> None:
            nonlocal latest_line
            HEARTBEAT.record_output()
            line = Table.grid(padding=(0, 2))
            bar = ProgressBar(training.target_accuracy, progress.accuracy or 0, width=16)
            if training.has_fixed_duration:
                bar.update(progress.mission_time_s, training.horizon_s)
            line.add_row(bar, describe_progress(progress, training))
            live.update(line, refresh=True)
            latest_line = line

        live.refresh()
        show_line = HEARTBEAT.show_line
        HEARTBEAT.show_line = lambda text: live.update(Group(latest_line, text), refresh=True)
        try:
            yield update_line
        finally:
            HEARTBEAT.show_line = show_line
