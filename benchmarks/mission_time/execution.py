"""Execution of a list of runs on one machine, each followed by `check`."""

import os
import shutil
import sys
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import pandas as pd
from design import Run, build_scenario
from result_tables import COUNTED_STATUSES, Outcome, Results, write_results
from sharding import count_reserved_cores, estimate_cost_s, group_by_tiles

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.cache import DIRECTORY_VARIABLE
from orbital_rebalancer.experiments.cells import DisturbedRunError, read_cell_record
from orbital_rebalancer.experiments.grid import MAX_ATTEMPT_COUNT
from orbital_rebalancer.experiments.worker import POLL_INTERVAL_S, Worker, WorkerError
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fingerprint import Fingerprinter

MAX_CACHE_COUNT = 2
"""The sets of tiles that are on disk at a time. One of 600 satellites takes 9.3 GB."""


class Attempt(NamedTuple):
    worker: Worker
    directory: Path
    start_s: float


def start_attempt(run: Run, data_directory: Path, directory: Path, cache_name: str) -> Attempt:
    scenario = build_scenario(run, data_directory)
    run_directory = directory / Fingerprinter().compute_fingerprint(scenario)
    os.environ[DIRECTORY_VARIABLE] = str(directory / cache_name)
    return Attempt(Worker("run_cell", [scenario], run_directory), run_directory, time.monotonic())


def execute_runs(
    runs: Sequence[Run], data_directory: Path, results_path: Path, core_count: int
) -> None:
    """Execute runs beside results_path, longest first, and rewrite that file after each of them.

    The runs that provision the same tiles share a cache, which is deleted after the last of them.
    """
    directory = results_path.absolute().with_suffix("")
    directory.mkdir(parents=True, exist_ok=True)
    groups = {f"cache{index}": group for index, group in enumerate(group_by_tiles(runs))}
    cache_names = {run: name for name, group in groups.items() for run in group}
    reserved_counts = {run: count_reserved_cores(run, core_count) for run in runs}
    attempts: dict[Run, Attempt] = {}
    attempt_counts: Counter[Run] = Counter()
    results: Results = {}
    while groups:
        cached_groups = list(groups.values())[:MAX_CACHE_COUNT]
        pending = [run for group in cached_groups for run in group if run not in attempts]
        for run in sorted(pending, key=estimate_cost_s, reverse=True):
            if sum(reserved_counts[other] for other in (run, *attempts)) > core_count:
                continue
            attempts[run] = start_attempt(run, data_directory, directory, cache_names[run])
            attempt_counts[run] += 1
        time.sleep(POLL_INTERVAL_S)
        for run in [run for run, attempt in attempts.items() if not attempt.worker.is_running()]:
            outcome = collect_outcome(attempts.pop(run))
            results[run] = outcome._replace(core_count=reserved_counts[run])
            write_results(results_path, results)
            print(f"{len(results)}/{len(runs)}", *results[run][:3], *run, file=sys.stderr)
            if results[run].status == "disturbed" and attempt_counts[run] < MAX_ATTEMPT_COUNT:
                continue
            groups[cache_names[run]].remove(run)
            if not groups[cache_names[run]]:
                del groups[cache_names[run]]
                shutil.rmtree(directory / cache_names[run], ignore_errors=True)


def collect_outcome(attempt: Attempt) -> Outcome:
    try:
        with attempt.worker as worker:
            worker.wait_for_result()
    except (InputError, WorkerError, DisturbedRunError) as error:
        print(f"{attempt.directory}: {error}", file=sys.stderr)
        is_disturbed = isinstance(error, DisturbedRunError) or attempt.worker.was_killed()
        return Outcome("disturbed" if is_disturbed else "failed")
    finally:
        shutil.rmtree(RunDirectory(attempt.directory).satellites, ignore_errors=True)
    return build_outcome(attempt.directory, time.monotonic() - attempt.start_s)


def build_outcome(directory: Path, wall_time_s: float) -> Outcome:
    record = read_cell_record(directory)
    if record["status"] not in COUNTED_STATUSES:
        return Outcome(record["status"])
    summary = record["summary"]
    algorithms = pd.read_csv(directory / "rounds.csv")["algorithm"].unique()
    predicted_low_s, predicted_high_s = summary["predicted_interval_s"] or (None, None)

    def round_optional(value: float | None, digit_count: int = 1) -> float | None:
        return None if value is None else round(value, digit_count)

    return Outcome(
        status=record["status"],
        mission_time_s=round(summary["mission_time_s"], 2),
        round_count=summary["round_count"],
        trained_sample_count=summary["trained_sample_count"],
        validation_accuracy=round_optional(summary["validation_accuracy"], 4),
        test_accuracy=round(summary["test_accuracy"], 4),
        moved_share=round(summary["moved_tile_count"] / summary["tile_count"], 5),
        transfer_energy_wh=round(summary["transfer_energy_wh"], 2),
        energy_wh=round(summary["energy_wh"], 1),
        predicted_time_s=round_optional(summary["predicted_mission_time_s"]),
        predicted_low_s=round_optional(predicted_low_s),
        predicted_high_s=round_optional(predicted_high_s),
        algorithms=" ".join(algorithms),
        max_planning_wall_s=round(summary["max_planning_wall_s"], 2),
        max_plan_age_s=round(summary["max_plan_age_s"]),
        model_sha256_prefix=summary["model_sha256"][:8],
        wall_time_s=round(wall_time_s),
    )
