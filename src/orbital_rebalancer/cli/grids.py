"""The `compare` and `sweep` commands."""

import re
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from orbital_rebalancer.base.durations import parse_duration
from orbital_rebalancer.base.engines import parse_engine
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.cli.options import (
    ENGINE_HELP,
    ENGINE_METAVAR,
    JsonOption,
    PolicyOption,
    ScenarioArgument,
    SeedOption,
    SetOption,
    VariantOption,
    collect_overrides,
)
from orbital_rebalancer.cli.output import (
    EXIT_FAILURE,
    EXIT_INCOMPLETE,
    format_cell,
    print_json,
    print_message,
    print_table,
    print_warnings,
)
from orbital_rebalancer.results.objective import has_only_initial_model

if TYPE_CHECKING:
    from orbital_rebalancer.experiments.grid import CellResult, GridOptions

SeedsOption = Annotated[
    str | None,
    typer.Option(metavar="100-119", help="Seeds and ranges. Each also varies the start time."),
]
FixedStartOption = Annotated[
    bool, typer.Option("--fixed-start", help="Keep the scenario's start time for every seed.")
]
OutputOption = Annotated[
    Path | None,
    typer.Option(metavar="DIRECTORY", help="Finished runs in it are reused. Default: in runs/."),
]
JobsOption = Annotated[
    int | None,
    typer.Option(min=1, help="Most runs at once, if memory and disk allow. Default: one per core."),
]
ShardOption = Annotated[
    str, typer.Option(metavar="I/N", help="Run only part I of N, counted from 0.")
]
KeepRunsOption = Annotated[
    bool, typer.Option("--keep-runs", help="Keep each run's stores, history and commit log.")
]
EngineOption = Annotated[
    str | None, typer.Option(metavar=ENGINE_METAVAR, help=f"{ENGINE_HELP} Default: in-process.")
]
DEFAULT_SEED_COUNT = 5
COMPARISON_COLUMNS = (
    "policy",
    "target",
    "reached",
    "time (s)",
    "ratio",
    "95% interval",
    "moved tiles",
    "energy (Wh)",
    "test accuracy",
    "runs with a recall of 0",
)
SWEEP_COLUMNS = (
    "status",
    "mission_time_s",
    "round_count",
    "test_accuracy",
    "min_class_recall",
    "moved_tile_count",
)
FORECAST_COLUMNS = (
    "status",
    "reaches_target",
    "predicted_mission_time_s",
    "predicted_round_count",
    "moved_tile_count",
    "energy_wh",
)
BOUND_PREFIXES = {"exact": "", "lower": ">= ", "upper": "<= ", "unknown": "? "}


def compare_policies(
    scenario_path: ScenarioArgument = None,
    policies: Annotated[
        str,
        typer.Option(
            metavar="A,B",
            help="Policies, variants or algorithms. The first is the reference. "
            "Default: planned,none,full.",
        ),
    ] = "",
    algorithms: Annotated[
        str,
        typer.Option(
            metavar="A,B",
            help="Training algorithms, each with the scenario's policy or --policies.",
        ),
    ] = "",
    seeds: SeedsOption = None,
    accuracies: Annotated[
        str, typer.Option(metavar="0.75,0.83", help="Also compare the times to these accuracies.")
    ] = "",
    times: Annotated[
        str,
        typer.Option(metavar="6h,24h", help="Compare the accuracies at these mission times."),
    ] = "",
    assignments: SetOption = None,
    variants: VariantOption = None,
    seed: SeedOption = None,
    fixed_start: FixedStartOption = False,
    output: OutputOption = None,
    jobs: JobsOption = None,
    shard: ShardOption = "0/1",
    keep_runs: KeepRunsOption = False,
    engine: EngineOption = None,
    as_json: JsonOption = False,
) -> None:
    """Compare policies, variants or algorithms on paired seeds, and name the winner."""
    try:
        accuracy_values = [float(text) for text in accuracies.split(",") if text.strip()]
    except ValueError as error:
        raise InputError(f"--accuracies {accuracies!r}: expected numbers.") from error
    times_s = [parse_duration("--times", text) for text in times.split(",") if text.strip()]

    from orbital_rebalancer.experiments.compare import ComparisonDesign, run_comparison
    from orbital_rebalancer.scenario.loader import load_scenario, remove_variant_keys

    overrides = collect_overrides(assignments, None, seed)
    scenario = remove_variant_keys(
        load_scenario(scenario_path, overrides, variants or ()), overrides
    )
    default_count = DEFAULT_SEED_COUNT if seed is None else 1
    design = ComparisonDesign(
        names=[name.strip() for name in policies.split(",") if policies],
        algorithms=[name.strip() for name in algorithms.split(",") if algorithms],
        seeds=range(scenario.seed, scenario.seed + default_count) if seeds is None else seeds,
        vary_start_time=not fixed_start,
        accuracies=accuracy_values,
        times_s=times_s,
    )
    options = _build_options(output, jobs, shard, keep_runs, engine, overrides)
    comparison = run_comparison(scenario, design, options)
    if as_json:
        print_json(comparison)
    elif comparison["accuracies"]:
        _print_accuracies(comparison)
    else:
        _print_comparison(comparison)
    _finish_grid(comparison)


def sweep_keys(
    scenario_path: ScenarioArgument = None,
    vary: Annotated[
        list[str] | None,
        typer.Option(metavar="KEY=V1,V2", help="An axis: a key, or `variant`. Repeatable."),
    ] = None,
    seeds: SeedsOption = None,
    assignments: SetOption = None,
    variants: VariantOption = None,
    policy: PolicyOption = None,
    seed: SeedOption = None,
    fixed_start: FixedStartOption = False,
    output: OutputOption = None,
    jobs: JobsOption = None,
    shard: ShardOption = "0/1",
    keep_runs: KeepRunsOption = False,
    engine: EngineOption = None,
    forecast: Annotated[
        bool, typer.Option("--forecast", help="Predict each run as `plan` does, and run none.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Run a grid of settings into one table. Repeat the command to resume it."""
    if not vary and seeds is None:
        raise InputError("sweep needs --vary KEY=V1,V2 or --seeds.")

    from orbital_rebalancer.experiments.forecast_grid import forecast_sweep
    from orbital_rebalancer.experiments.sweep import parse_axes, run_sweep
    from orbital_rebalancer.scenario.loader import load_scenario, remove_variant_keys

    overrides = collect_overrides(assignments, policy, seed)
    scenario = remove_variant_keys(
        load_scenario(scenario_path, overrides, variants or ()), overrides
    )
    axes = parse_axes(vary or ())
    options = _build_options(output, jobs, shard, keep_runs, engine, overrides)
    sweep = (forecast_sweep if forecast else run_sweep)(
        scenario, axes, seeds, not fixed_start, options
    )
    if as_json:
        print_json(sweep)
    else:
        columns = list(
            dict.fromkeys([*axes, "seed", *(FORECAST_COLUMNS if forecast else SWEEP_COLUMNS)])
        )
        print_table(columns, ([row.get(name) for name in columns] for row in sweep["runs"]))
        for point, conclusion in sweep["conclusions"].items():
            print(f"{point}: {conclusion}" if point else conclusion)
    _finish_grid(sweep)


def _build_options(
    output: Path | None,
    job_count: int | None,
    shard: str,
    keep_runs: bool,
    engine: str | None,
    overrides: dict[str, object],
) -> "GridOptions":
    from orbital_rebalancer.experiments.grid import GridOptions

    match = re.fullmatch(r"(\d+)/(\d+)", shard)
    if match is None:
        raise InputError(f"--shard {shard!r}: expected I/N, such as 0/4.")
    return GridOptions(
        output_directory=output,
        job_count=job_count,
        shard_index=int(match[1]),
        shard_count=int(match[2]),
        keep_runs=keep_runs,
        engine=None if engine is None else parse_engine(engine),
        overridden_keys=tuple(overrides),
        on_progress=_print_progress,
    )


def _print_progress(results: "Sequence[CellResult]", index: int | None) -> None:
    done_count = sum(result.status != "pending" for result in results)
    if index is not None:
        print_message(f"[{done_count}/{len(results)}] {_describe_result(results[index])}")
        return
    directory = results[0].directory.parents[1]
    print_message(f"{len(results)} runs in {directory}, {done_count} already finished")
    for result in results:
        if result.status == "infeasible":
            print_message(_describe_result(result))


def _describe_result(result: "CellResult") -> str:
    from orbital_rebalancer.experiments.preflight import format_labels

    status, detail = str(result.status), result.summary.get("reason", "")
    if result.status == "reached":
        detail = f"{result.summary['mission_time_s']:,.0f} s"
        if result.cell.scenario.training.has_fixed_duration:
            status = "reached the horizon"
            detail = f"test accuracy {result.summary['test_accuracy']:.3f}"
    elif result.status == "missed" and has_only_initial_model(result.summary):
        detail = f"no trained version: {detail}"
    elif (
        time_s := result.summary.get("predicted_mission_time_s")
    ) and result.status == "predicted":
        detail = f"{time_s:,.0f} s"
    return f"{format_labels(result.cell.labels)}: {status}, {detail}"


def _print_accuracies(comparison: dict[str, Any]) -> None:
    def format_mean(row: dict[str, Any], key: str, sign: str = "") -> tuple[str | None, ...]:
        value, low, high = (row[key + suffix] for suffix in ("", "_low", "_high"))
        return (
            None if value is None else f"{100 * value:{sign}.2f}",
            None if low == high else f"{100 * low:{sign}.2f} to {100 * high:{sign}.2f}",
        )

    print_table(
        (
            "time (s)",
            "policy",
            "runs",
            "test accuracy (%)",
            "95% interval",
            "difference",
            "95% interval",
            "speedup",
        ),
        (
            (
                row["mission_time_s"],
                row["policy"],
                row["run_count"],
                *format_mean(row, "test_accuracy"),
                *format_mean(row, "difference", "+"),
                row["speedup"] and f"{row['speedup']:.3g}x",
            )
            for row in comparison["accuracies"]
        ),
    )
    print(f"\n{comparison['conclusion']}")
    print(
        "Each accuracy is that of the model with the best validation accuracy until then.\n"
        f"A difference is the row's accuracy minus that of {comparison['reference']} on the same "
        f"seeds.\nA speedup is how many times sooner {comparison['reference']} had the row's "
        "accuracy, so it is high for a weak policy."
    )


def _print_comparison(comparison: dict[str, Any]) -> None:
    print_table(COMPARISON_COLUMNS, map(_format_ratio, comparison["ratios"]))
    print(f"\n{comparison['conclusion']}")
    print(
        f"Times are geometric means. A ratio is the row's time over that of "
        f"{comparison['reference']} on the same seeds."
    )
    if any(row["missed_count"] for row in comparison["ratios"]):
        print(
            "A run that missed the accuracy counts with the time at which it stopped, so >= and "
            "<= mark bounds,\nand ? marks a ratio in which both sides missed."
        )


def _format_ratio(row: dict[str, Any]) -> tuple[Any, ...]:
    has_interval = row["ratio_low"] is not None and row["ratio_low"] != row["ratio_high"]
    return (
        row["policy"],
        row["accuracy"],
        f"{row['run_count'] - row['missed_count']}/{row['run_count']}",
        (">= " if row["missed_count"] else "") + format_cell(row["mission_time_s"]),
        row["ratio"] and f"{BOUND_PREFIXES[row['ratio_bound']]}{row['ratio']:.2f}",
        f"{row['ratio_low']:.2f} to {row['ratio_high']:.2f}" if has_interval else None,
        row["mean_moved_tile_count"],
        row["mean_energy_wh"],
        row["mean_test_accuracy"],
        row["zero_recall_count"],
    )


def _finish_grid(grid: dict[str, Any]) -> None:
    print_message(f"Runs: {format_cell(grid['status_counts'])}. Tables: {grid['directory']}")
    print_warnings(grid["warnings"])
    exit_statuses = set()
    for row in grid["runs"]:
        path = grid["directory"] / "runs" / row["run_id"]
        if row["status"] in ("failed", "violated"):
            print_message(f"{row['status']}: {path if path.exists() else row['reason']}")
            exit_statuses.add(EXIT_FAILURE)
        elif (row["status"], row.get("verdict")) == ("reached", "incomplete"):
            print_message(f"incomplete: {path}")
            exit_statuses.add(EXIT_INCOMPLETE)
    raise typer.Exit(min(exit_statuses, default=0))
