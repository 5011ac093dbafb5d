"""Executes and checks one run, and stores the results in a table with one row for each run."""

import csv
import os
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from cases import Run, build_scenario

import orbital_rebalancer
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_reader import LogReader
from orbital_rebalancer.scenario.tables import write_table


class Options(NamedTuple):
    data_directory: Path
    output_directory: Path
    is_small: bool
    overrides: Sequence[str]
    keeps_runs: bool


class Outcome(NamedTuple):
    status: str
    """reached, missed, or violated if `check` found a violation."""
    mission_time_s: float
    round_count: int
    trained_sample_count: int
    energy_wh: float
    test_accuracy: float
    fault_count: int
    mean_epoch_s: float
    """From the start of a committed epoch that has a round to its commit."""
    p95_gap_s: float
    max_gap_s: float
    """The gaps are between the commits of consecutive rounds."""
    cpu_s: float
    """Of the run and its child processes, without `check`."""


Results = dict[Run, Outcome]


def measure_rounds(directory: Path) -> tuple[float, float, float]:
    """Return mean_epoch_s, p95_gap_s and max_gap_s."""
    intervals_s = [
        (epoch.plans[0].schedule.start_s, epoch.commit.time_s)
        for epoch in LogReader(RunDirectory(directory)).read_epochs()
        if epoch.is_in_results and epoch.commit.get_round() is not None
    ]
    if len(intervals_s) < 2:
        return np.nan, np.nan, np.nan
    starts_s, ends_s = np.transpose(intervals_s)
    gaps_s = np.diff(ends_s)
    return np.mean(ends_s - starts_s), np.quantile(gaps_s, 0.95), gaps_s.max()


def execute_run(run: Run, options: Options) -> Outcome:
    """Keep the run's directory if it has a violation, or if options say so."""
    directory = options.output_directory / "-".join(map(str, run))
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    scenario = build_scenario(
        run, options.data_directory, directory, options.is_small, options.overrides
    )
    started_s = sum(os.times()[:4])
    result = orbital_rebalancer.run(scenario, directory / "run", engine="in-process")
    cpu_s, summary = sum(os.times()[:4]) - started_s, result.summary
    status = "reached" if result.reached_target else "missed"
    if orbital_rebalancer.check(result).violations:
        status = "violated"
    outcome = Outcome(
        status,
        round(summary["mission_time_s"], 2),
        summary["round_count"],
        summary["trained_sample_count"],
        round(summary["energy_wh"], 1),
        round(summary["test_accuracy"] or 0.0, 4),
        summary["fault_count"],
        *(round(float(value), 2) for value in measure_rounds(directory / "run")),
        round(cpu_s),
    )
    if status != "violated" and not options.keeps_runs:
        shutil.rmtree(directory)
    return outcome


def read_results(path: Path) -> Results:
    if not path.exists():
        return {}
    with path.open(newline="") as file:
        rows, width = list(csv.reader(file))[1:], len(Run._fields)
    pairs = [(row[:width], [cell or "nan" for cell in row[width:]]) for row in rows]
    return dict(msgspec.convert(pairs, list[tuple[Run, Outcome]], strict=False))


def write_results(path: Path, results: Results) -> None:
    temporary_path = path.with_suffix(".tmp")
    rows = ([*run, *outcome] for run, outcome in sorted(results.items()))
    write_table(temporary_path, [*Run._fields, *Outcome._fields], rows)
    temporary_path.replace(path)
