"""The `plan` command."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from orbital_rebalancer.base.durations import format_hours
from orbital_rebalancer.cli.options import (
    JsonOption,
    PolicyOption,
    ScenarioArgument,
    SeedOption,
    SetOption,
    VariantOption,
    resolve_scenario,
)
from orbital_rebalancer.cli.output import (
    EXIT_NOT_REACHED,
    print_json,
    print_message,
    print_table,
)
from orbital_rebalancer.cli.user_code import isolate_user_code

SHOWN_MOVE_COUNT = 10
TIME_USE_NAMES = {
    "arithmetic_s": "on arithmetic",
    "link_s": "on links",
    "contact_wait_s": "waiting for contacts",
    "energy_wait_s": "waiting for energy",
    "store_and_forward_s": "on leases, leadership transfers and the last checkpoints",
}


def plan_moves(
    scenario_path: ScenarioArgument = None,
    assignments: SetOption = None,
    variants: VariantOption = None,
    policy: PolicyOption = None,
    seed: SeedOption = None,
    output: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Save the moves, for `run --policy table:FILE`."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Print the proposed moves and the predicted time and energy. Starts no cluster."""
    scenario = resolve_scenario(scenario_path, variants, assignments, policy, seed)

    from orbital_rebalancer.jobs.inputs import load_inputs
    from orbital_rebalancer.jobs.preview.plan import build_plan_report

    with isolate_user_code() as convert_path:
        report = build_plan_report(load_inputs(scenario), output and convert_path(output))
    for notice in report["notices"]:
        print_message(f"Notice: {notice}")
    training = scenario.training
    if as_json:
        print_json(report)
    elif training.is_asynchronous:
        _print_fedbuff_plan(report)
    elif training.has_fixed_duration:
        _print_fixed_duration_plan(report)
    else:
        _print_plan(report)
    if output is not None:
        print_message(f"Execute the saved moves with: run --policy table:{report['moves_file']}")
    has_no_target = training.has_fixed_duration or training.is_asynchronous
    reaches_horizon = has_no_target and report["forecast_end_s"] >= training.horizon_s
    if not (report["reaches_target"] or reaches_horizon):
        print_message(f"Stopped: {report['reason']}")
        raise typer.Exit(EXIT_NOT_REACHED)


def _print_plan(report: dict[str, Any]) -> None:
    print(f"{report['satellite_count']:,} satellites, {report['tile_count']:,} tiles\n")
    if report["limit"] == "target":
        print("The target is not reachable with any policy.")
        return
    columns = ("time (s)", "90% interval", "rounds", "moved tiles", "share", "energy (Wh)")
    print_table(
        ("policy", *columns, "algorithm", "leader"), map(_format_forecast, report["forecasts"])
    )
    _print_time_use(report)
    _print_alternatives(report["alternatives"])
    if report["algorithms"]:
        best_s = min(row.mission_time_s for row in report["algorithms"])
        print("\nA rough estimate for each algorithm, if the whole job trained on one placement:")
        print_table(
            ("algorithm", "placement", "samples", "rounds", "round (s)", "relative time"),
            (
                (*msgspec.structs.astuple(row)[:-1], row.mission_time_s / best_s)
                for row in report["algorithms"]
            ),
        )
    print("\nPredicted time against the moved share:")
    print_table(
        ("policy", "share", "time (s)", "energy (Wh)"),
        (
            (
                point["policy"],
                f"{point['moved_share']:.2%}",
                _format_time(point["mission_time_s"], point["reaches_target"]),
                point["energy_wh"],
            )
            for point in report["curve"]
        ),
    )
    print("\nPredicted time against training.energy_budget_wh:")
    print_table(
        ("budget (Wh)", "energy (Wh)", "time (s)"),
        (
            (
                point.energy_budget_wh,
                point.energy_wh if point.reaches_target else None,
                _format_time(point.mission_time_s, True) if point.reaches_target else "not reached",
            )
            for point in report["energy_curve"]
        ),
    )
    print(f"\nThe move is limited by: {report['limit']}.")
    if report["move_reasons"]:
        reason = report["move_reasons"][0]
        print(
            f"From {_format_seconds(reason.time_s)} on, the planner supplies the trainers of "
            f"{reason.algorithm} with up to {reason.floor_count:,} tiles a class."
        )
    if report["moves"]:
        _print_moves(report["moves"])


def _print_fedbuff_plan(report: dict[str, Any]) -> None:
    print(f"{report['satellite_count']:,} satellites, {report['tile_count']:,} tiles\n")
    columns = {
        "policy": "policy",
        "time (s)": "forecast_end_s",
        "steps": "predicted_round_count",
        "updates": "update_count",
        "samples each": "samples_per_round",
        "mean staleness": "mean_staleness",
        "moved tiles": "moved_tile_count",
        "energy (Wh)": "energy_wh",
    }
    print_table(tuple(columns), [[report[key] for key in columns.values()]])
    print("\nThis is FedBuff's schedule if no target ends the job. Its accuracy is not predicted.")
    if report["scheduled_s"] < report["forecast_end_s"]:
        print(f"It is extrapolated from the first {_format_seconds(report['scheduled_s'])}.")


def _print_fixed_duration_plan(report: dict[str, Any]) -> None:
    print(f"{report['satellite_count']:,} satellites, {report['tile_count']:,} tiles\n")
    keys = (
        "policy",
        "forecast_end_s",
        "predicted_round_count",
        "moved_tile_count",
        "energy_wh",
        "algorithm",
        "aggregator",
    )
    print_table(
        ("policy", "time (s)", "rounds", "moved tiles", "energy (Wh)", "algorithm", "leader"),
        ([forecast[key] for key in keys] for forecast in report["forecasts"]),
    )
    _print_time_use(report)
    _print_alternatives(report["alternatives"])
    print(
        "Each time is when the accuracy is predicted to level off. If that is after the horizon, "
        "the candidate wins that delivers the most training before it."
    )
    if report["moves"]:
        _print_moves(report["moves"])


def _print_alternatives(alternatives: Sequence[Any]) -> None:
    print("\nThe planner has scheduled these candidates. The earliest wins:")
    print_table(
        ("leader", "algorithm", "move", "time (s)", "moved tiles", "energy (Wh)", "chosen"),
        (
            (
                row.aggregator,
                row.algorithm,
                row.move,
                _format_time(row.mission_time_s, row.reaches_target),
                row.moved_tile_count,
                row.energy_wh,
                _format_choice(row),
            )
            for row in sorted(
                alternatives,
                key=lambda row: (not row.reaches_target, row.mission_time_s, not row.is_chosen),
            )
        ),
    )


def _format_choice(alternative: Any) -> str:
    if alternative.is_chosen:
        return "yes"
    if not alternative.fits_budget:
        return "no: exceeds the budget"
    return "no: may skip the table" if alternative.skips_table else "no"


def _print_time_use(report: dict[str, Any]) -> None:
    parts = (
        f"{_format_seconds(report['time_use'][key])} {name}" for key, name in TIME_USE_NAMES.items()
    )
    print(f"\nWhere the mission time goes: {', '.join(parts)}.")
    ground_s, time_s = report["ground_training_s"], report["predicted_mission_time_s"]
    if ground_s is not None and (time_s is None or ground_s < time_s - 1e-6):
        print(
            "Training on the ground would be sooner: downlinking enough tiles and training there "
            f"takes about {_format_seconds(ground_s)}."
        )


def _format_seconds(time_s: float) -> str:
    return f"{time_s:,.0f} s{format_hours(time_s)}"


def _print_moves(moves: list[dict[str, Any]]) -> None:
    class_counts: Counter[str] = Counter()
    for move in moves:
        class_counts[move["class"]] += move["tile_count"]
    totals = (f"{name} {count:,}" for name, count in class_counts.most_common())
    print(f"Moved tiles by class: {', '.join(totals)}.")
    moves = _sum_moves(moves)
    largest = sorted(moves, key=lambda move: -move["tile_count"])[:SHOWN_MOVE_COUNT]
    print(f"\nThe largest {len(largest)} of {len(moves):,} moves, each summed over the epochs:")
    columns = ("class", "tile_count", "start_s", "end_s", "gain_s", "cost_s", "energy_wh")
    print_table(
        ("route", *columns),
        ((" > ".join(move["route"]), *(move[name] for name in columns)) for move in largest),
    )


def _sum_moves(moves: list[dict[str, Any]]) -> list[dict[str, Any]]:
    """Merge the moves that have the same route and class."""
    sums: dict[tuple[str, ...], dict[str, Any]] = {}
    for move in map(dict, moves):
        if (total := sums.setdefault((move["class"], *move["route"]), move)) is not move:
            total["start_s"] = min(total["start_s"], move["start_s"])
            total["end_s"] = max(total["end_s"], move["end_s"])
            for name in "tile_count", "gain_s", "cost_s", "energy_wh":
                if move[name] is not None:
                    total[name] = (total[name] or 0) + move[name]
    return list(sums.values())


def _format_time(time_s: float, is_reached: bool) -> str:
    return f"{'' if is_reached else '> '}{time_s:,.0f}{format_hours(time_s)}"


def _format_forecast(forecast: dict[str, Any]) -> tuple[Any, ...]:
    low_s = forecast["predicted_mission_time_low_s"]
    high_s = forecast["predicted_mission_time_high_s"]
    is_reached = forecast["reaches_target"]
    return (
        forecast["policy"],
        _format_time(forecast["forecast_end_s"], is_reached),
        f"{low_s:,.0f} to {high_s:,.0f}" if is_reached else None,
        forecast["predicted_round_count"],
        forecast["moved_tile_count"],
        f"{forecast['moved_share']:.2%}",
        forecast["energy_wh"],
        forecast["algorithm"],
        forecast["aggregator"],
    )
