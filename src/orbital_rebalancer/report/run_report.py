"""Assembles the report of one run. The check, the forecasts and the figures run in parallel."""

from concurrent.futures import Executor, Future
from typing import Any

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report import run_figures, run_tables
from orbital_rebalancer.report.analyses import Analyses
from orbital_rebalancer.report.baselines import TimeToTarget, rebuild_world
from orbital_rebalancer.report.content import (
    Report,
    Section,
    Verdict,
    build_record_table,
    build_table,
    format_count,
    format_value,
)
from orbital_rebalancer.report.map_data import build_map_data, find_busiest_time
from orbital_rebalancer.report.map_figure import draw_map
from orbital_rebalancer.report.map_layout import (
    MapLayout,
    build_geographic_layout,
    build_ring_layout,
    compute_positions,
)
from orbital_rebalancer.report.run_data import RunData, read_run
from orbital_rebalancer.report.style import render_figure
from orbital_rebalancer.runs.outputs import read_json

SECTION_TEXTS = {
    "accuracy": (
        "Accuracy",
        "Class-balanced validation accuracy of each committed model. Hollow markers are "
        "fault-free predictions from the initial state, with 90% intervals. Other policies were "
        "not run here; the compare command measures them.",
    ),
    "label-mix": (
        "Label mix",
        "Tiles of each class that each satellite holds at the start and at the end, on a "
        "logarithmic scale, and the share of satellites that hold at least one batch of the class.",
    ),
    "map": (
        "Constellation",
        "Satellites, eclipses and open links at the selected time, with the tiles that crossed "
        "each link and were delivered in that epoch. The bars above the slider show tile traffic.",
    ),
    "link-utilization": (
        "Link utilization",
        "Scheduled transmission time as a share of the time for which a link direction was open. "
        "It includes hops that a fault prevented.",
    ),
    "battery": (
        "Battery levels",
        "Levels of all satellites against the reserve, which no satellite may fall below.",
    ),
    "round-time": (
        "Time per round",
        "Mission time from one committed model to the next, averaged over the satellites that "
        "train. Recovery is repeated collection and coordinator outage. Epochs without a new "
        "model wait, only move tiles, or fail; after the last round they form one more bar.",
    ),
    "faults": (
        "Faults",
        "A tick marks a fault's start and the band its duration. A silent satellite is one that "
        "missed its last plan.",
    ),
}


def build_run_report(directory: RunDirectory, analyses: Analyses, pool: Executor) -> Report:
    """Read a run and return its report."""
    run = read_run(directory)
    notices: list[str] = []
    drawings = {
        "label-mix": run_figures.draw_label_mix,
        "link-utilization": run_figures.draw_link_utilization,
        "battery": run_figures.draw_battery,
        "round-time": run_figures.draw_round_time,
    }
    if run.faults or any(epoch.silent.any() for epoch in run.epochs):
        drawings["faults"] = run_figures.draw_faults
    figures = {name: pool.submit(render_figure, draw, run) for name, draw in drawings.items()}
    layout, positions_deg = _build_layout(directory, run, notices)
    figures["map"] = pool.submit(render_figure, draw_map, run, positions_deg, layout.is_geographic)
    map_data = build_map_data(run, layout)
    tables = {
        "accuracy": [run_tables.build_accuracy_table(run)],
        "label-mix": [run_tables.build_label_table(run)],
        "link-utilization": [run_tables.build_link_table(run)],
        "battery": [run_tables.build_battery_table(run)],
        "round-time": [run_tables.build_phase_table(run)],
        "faults": [run_tables.build_fault_table(run)],
    }
    times = _list_own_times(directory, run) + _collect_baselines(analyses.baselines, notices)
    figures["accuracy"] = pool.submit(render_figure, run_figures.draw_accuracy, run, times)
    tables["accuracy"].append(build_table("time-to-target", TimeToTarget._fields, times))
    sections = [
        Section(
            name,
            title,
            caption,
            figures[name].result(),
            tables.get(name, ()),
            map_data if name == "map" else None,
        )
        for name, (title, caption) in SECTION_TEXTS.items()
        if name in figures
    ]
    if "faults" not in figures:
        sections.append(Section("faults", "Faults", "No fault was recorded."))
    verdict, check_section = _describe_check(analyses.check)
    summary_table = run_tables.build_value_table("summary", run.summary)
    sections += [check_section, Section("summary", "Summary", "", tables=[summary_table])]
    summary = run.summary
    outcome = f"Target of {100 * run.scenario.training.target_accuracy:g}% reached."
    return Report(
        title=f"Run {directory.root.resolve().name}",
        subtitle=f"{format_count(run.satellite_count, 'satellite')}, "
        f"{format_count(summary['tile_count'], 'tile')}, policy {summary['policy']}, "
        f"seed {summary['seed']}. "
        + (outcome if summary["reached_target"] else f"Target missed ({summary['reason']})."),
        verdict=verdict,
        metrics=_list_metrics(summary),
        sections=sections,
        notices=list(dict.fromkeys(notices)),
        scenario_text=directory.scenario.read_text(encoding="utf-8"),
    )


def _build_layout(
    directory: RunDirectory, run: RunData, notices: list[str]
) -> tuple[MapLayout, FloatArray]:
    """Return the layout, and the node positions at find_busiest_time."""
    try:
        world = rebuild_world(directory)
        if world.orbits is not None:
            positions_deg = compute_positions(world, np.array([find_busiest_time(run)[1]]))
            return build_geographic_layout(world, run.end_s), positions_deg[0]
        reason = "the satellites have no orbits."
    except InputError as error:
        reason = str(error)
    notices.append(f"The map is a diagram without geography: {reason}")
    station_count = len(run.node_names) - run.satellite_count
    layout = build_ring_layout(run.satellite_count, station_count, run.end_s)
    return layout, layout.positions_deg[0]


def _list_own_times(directory: RunDirectory, run: RunData) -> list[TimeToTarget]:
    """Return the measured time, and the prediction that the run made before its first round."""
    policy, time_s = run.summary["policy"], run.summary["mission_time_s"]
    times = [TimeToTarget(policy, "measured", time_s, None, None, run.summary["reached_target"])]
    if directory.forecast.exists():
        forecast = read_json(directory.forecast)
        time_s, (low_s, high_s) = forecast["mission_time_s"], forecast["interval_s"]
        times += [
            TimeToTarget(policy, "predicted", time_s, low_s, high_s, forecast["reaches_target"])
        ]
    return times


def _collect_baselines(
    futures: list[Future[TimeToTarget]], notices: list[str]
) -> list[TimeToTarget]:
    times = []
    for future in futures:
        try:
            times.append(future.result())
        except (InputError, InfeasibleError) as error:
            notices.append(f"Predicted baselines are omitted: {error}")
    return times


def _describe_check(check: Future[dict[str, Any]]) -> tuple[Verdict, Section]:
    try:
        result = check.result()
    except InputError as error:
        verdict = Verdict("unchecked", "Not checked")
        return verdict, Section("check", "Checker", f"The checker could not run: {error}")
    violations = result.pop("violations")
    count_text = format_count(result["violation_count"], "violation")
    caption = (
        f"The checker replayed the commit log and {format_count(result['event_count'], 'event')} "
        f"against the satellites' stores, and found {count_text}."
    )
    if unverified_count := result["unverified_count"]:
        caption += f" Evidence for {format_count(unverified_count, 'check')} was lost with a host."
    tables = [run_tables.build_value_table("check", result)]
    verdict = Verdict("passed", "Check passed")
    if result["verdict"] == "incomplete":
        verdict = Verdict("unchecked", "Check incomplete")
        missing_count = result["counts"].get("missing_tile_count", 0)
        caption += f" The stores lack {format_count(missing_count, 'tile')}."
    if violations:
        verdict = Verdict("failed", f"Check failed: {count_text}")
        tables.insert(0, build_record_table("violations", violations, is_expanded=True))
    return verdict, Section("check", "Checker", caption, tables=tables)


def _list_metrics(summary: dict[str, Any]) -> list[tuple[str, str]]:
    test_accuracy = summary["test_accuracy"]
    moved_share = summary["moved_tile_count"] / max(summary["tile_count"], 1)
    return [
        (
            "Time to target" if summary["reached_target"] else "Stopped at",
            f"{format_value(summary['mission_time_s'])} s",
        ),
        ("Rounds", format_value(summary["round_count"])),
        ("Test accuracy", "-" if test_accuracy is None else f"{test_accuracy:.1%}"),
        ("Tiles moved", f"{moved_share:.2%}"),
        ("Energy above idle", f"{format_value(summary['energy_wh'])} Wh"),
        ("Lowest reserve margin", f"{summary['min_reserve_margin_wh']:,.1f} Wh"),
    ]
