"""The result tables, which have one row for each run."""

import csv
from pathlib import Path
from typing import NamedTuple

import msgspec
from design import Run

from orbital_rebalancer.scenario.tables import write_table

COUNTED_STATUSES = ("reached", "missed")
"""Both mean that the run passed `check`."""


class Outcome(NamedTuple):
    status: str
    mission_time_s: float | None = None
    round_count: int | None = None
    trained_sample_count: int | None = None
    validation_accuracy: float | None = None
    test_accuracy: float | None = None
    moved_share: float | None = None
    transfer_energy_wh: float | None = None
    energy_wh: float | None = None
    predicted_time_s: float | None = None
    predicted_low_s: float | None = None
    predicted_high_s: float | None = None
    algorithms: str | None = None
    max_planning_wall_s: float | None = None
    max_plan_age_s: float | None = None
    model_sha256_prefix: str | None = None
    wall_time_s: float | None = None
    """Of the run and its check, beside the machine's other runs."""


Results = dict[Run, Outcome]


def read_results(path: Path) -> Results:
    results = {}
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            run = msgspec.convert([row[name] for name in Run._fields], Run, strict=False)
            values = [row[name] or None for name in Outcome._fields]
            results[run] = msgspec.convert(values, Outcome, strict=False)
    return results


def write_results(path: Path, results: Results) -> None:
    rows = ([*run, *outcome] for run, outcome in sorted(results.items()))
    temporary_path = path.with_suffix(".tmp")
    write_table(temporary_path, [*Run._fields, *Outcome._fields], rows)
    temporary_path.replace(path)


def is_counted(run: Run, results: Results) -> bool:
    return run in results and results[run].status in COUNTED_STATUSES
