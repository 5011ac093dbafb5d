"""Execution of a list of runs on the in-process engine, each followed by `check`."""

import shutil
import sys
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

import pandas as pd
from design import Run, build_scenario
from result_tables import COUNTED_STATUSES, Outcome, is_counted, read_results, write_results

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.experiments.cells import DisturbedRunError, read_cell_record
from orbital_rebalancer.experiments.worker import Worker, WorkerError
from orbital_rebalancer.jobs.fingerprint import Fingerprinter


def execute_runs(
    runs: Sequence[Run], data_directory: Path, results_path: Path, job_count: int
) -> None:
    """Execute the runs that results_path lacks, and rewrite that file after each of them."""
    results = read_results(results_path) if results_path.exists() else {}
    pending = [run for run in runs if not is_counted(run, results)]
    with ThreadPoolExecutor(job_count) as executor:
        futures = {executor.submit(execute_run, run, data_directory): run for run in pending}
        for count, future in enumerate(as_completed(futures), 1):
            run = futures[future]
            results[run] = future.result()
            write_results(results_path, results)
            print(f"{count}/{len(pending)}", *results[run][:3], *run, file=sys.stderr)


def execute_run(run: Run, data_directory: Path) -> Outcome:
    """The run's temporary directory is kept only if the run does not count."""
    grid_directory, start_s = Path(tempfile.mkdtemp(prefix="mission-time-")), time.monotonic()
    scenario = build_scenario(run, data_directory)
    directory = grid_directory / "runs" / Fingerprinter().compute_fingerprint(scenario)
    directory.parent.mkdir()
    try:
        with Worker("run_cell", [scenario], directory, engine="in-process") as worker:
            worker.wait_for_result()
    except (InputError, WorkerError, DisturbedRunError) as error:
        print(f"{directory}: {error}", file=sys.stderr)
        return Outcome("failed")
    outcome = build_outcome(directory, time.monotonic() - start_s)
    if outcome.status in COUNTED_STATUSES:
        shutil.rmtree(grid_directory)
    else:
        print(f"{directory}: {outcome.status}", file=sys.stderr)
    return outcome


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
