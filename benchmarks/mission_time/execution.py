"""Execution of one shard of a list of runs, each followed by `check`."""

import itertools
import sys
from collections.abc import Sequence
from pathlib import Path

import pandas as pd
from design import Run, build_scenario, estimate_cost
from result_tables import COUNTED_STATUSES, Outcome, Results, write_results

from orbital_rebalancer.experiments.grid import Cell, CellResult, GridOptions, run_grid

MAX_BATCH_COST = 4.0


def select_shard(runs: Sequence[Run], shard_index: int, shard_count: int) -> list[Run]:
    """Return one of shard_count parts of similar cost. Runs with equal tiles stay in batches."""

    def get_tile_key(run: Run) -> tuple[str, int]:
        return run.scenario, run.seed

    batches: list[list[Run]] = []
    for _, group in itertools.groupby(sorted(sorted(runs), key=get_tile_key), get_tile_key):
        batches.append([])
        for run in group:
            if sum(map(estimate_cost, batches[-1])) >= MAX_BATCH_COST:
                batches.append([])
            batches[-1].append(run)
    shards: list[list[Run]] = [[] for _ in range(shard_count)]
    costs = [0.0] * shard_count
    for batch in sorted(batches, key=lambda batch: -sum(map(estimate_cost, batch))):
        index = costs.index(min(costs))
        shards[index] += batch
        costs[index] += sum(map(estimate_cost, batch))
    return shards[shard_index]


def execute_runs(
    runs: Sequence[Run], data_directory: Path, results_path: Path, job_count: int | None
) -> None:
    """Execute runs in a grid beside results_path, and rewrite that file after each of them."""
    # With the seed as the only label, the grid validates one scenario instead of all of them.
    cells = [Cell({"seed": run.seed}, build_scenario(run, data_directory)) for run in runs]
    results: Results = {}

    def record_progress(cell_results: Sequence[CellResult], index: int | None) -> None:
        for run, result in zip(runs, cell_results, strict=True):
            if result.status != "pending" and run not in results:
                results[run] = build_outcome(result)
                reason = "" if result.status == "reached" else result.summary.get("reason", "")
                print(f"{len(results)}/{len(runs)}", result.status, *run, reason, file=sys.stderr)
        write_results(results_path, results)

    options = GridOptions(
        output_directory=results_path.with_suffix(""),
        job_count=job_count,
        on_progress=record_progress,
    )
    run_grid("sweep", cells, options, ())


def build_outcome(result: CellResult) -> Outcome:
    if result.status not in COUNTED_STATUSES:
        return Outcome(result.status)
    summary = result.summary
    algorithms = pd.read_csv(result.directory / "rounds.csv")["algorithm"].unique()
    predicted_low_s, predicted_high_s = summary["predicted_interval_s"] or (None, None)

    def round_optional(value: float | None, digit_count: int = 1) -> float | None:
        return None if value is None else round(value, digit_count)

    return Outcome(
        status=result.status,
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
    )
