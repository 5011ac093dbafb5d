"""Assembles the report of one run. The check, the forecasts and the figures run in parallel."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np
from msgspec.structs import astuple

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report import (
    fleet_figures,
    leaders,
    run_findings,
    run_tables,
    training_figures,
)
from orbital_rebalancer.report.analyses import Analyses
from orbital_rebalancer.report.baselines import TimeToTarget
from orbital_rebalancer.report.content import (
    Badge,
    FigureFormat,
    Report,
    ReportTable,
    Section,
    build_record_table,
    build_table,
    format_count,
)
from orbital_rebalancer.report.fault_effects import FaultEffect, build_schedule, list_fault_effects
from orbital_rebalancer.report.map_data import build_map_data, find_busiest_time
from orbital_rebalancer.report.map_figure import draw_map
from orbital_rebalancer.report.map_layout import (
    MapLayout,
    build_geographic_layout,
    build_ring_layout,
    compute_positions,
)
from orbital_rebalancer.report.run_data import RunData, read_run
from orbital_rebalancer.report.run_statistics import (
    LinkUsage,
    compute_epoch_utilization,
    compute_link_usage,
)
from orbital_rebalancer.report.scenario_text import list_job_properties
from orbital_rebalancer.report.style import Drawing, render_figures
from orbital_rebalancer.report.time_findings import (
    TimeByCause,
    compare_with_forecast,
    describe_time_use,
    list_times_by_cause,
)
from orbital_rebalancer.results.forks import UncommittedEpoch
from orbital_rebalancer.results.log_tables import EpochRow, RoundRow

PREDICTION_CAPTION = (
    " Hollow markers are fault-free predictions from the initial state, with 90% intervals. Other "
    "policies were not run here; the compare command measures them."
)
SECTION_TEXTS = {
    "accuracy": (
        "Accuracy",
        "Class-balanced validation accuracy of each committed model.",
    ),
    "time-use": ("Time by cause", ""),
    "round-time": (
        "Rounds",
        "The duration of each round, and the satellites whose updates it contains. A round "
        "includes the time since the previous one: epochs that waited, only moved tiles or failed, "
        "and any outage or change of the leader. Time after the last round has one more bar. The "
        "server's step is shown with the collection here, but counts as arithmetic above. An epoch "
        "is one plan and its commit. A version is a round whose model the ground has evaluated.",
    ),
    "leaders": (
        "Leaders",
        "The rounds that a satellite leads are provisional until they reach the ground. Abandoned "
        "rounds were on a fork that lost. Surplus rounds were trained after the last version's "
        "checkpoint had left. Both cost energy, and neither is in any model version.",
    ),
    "label-mix": (
        "Label mix",
        "Tiles of each class that each satellite holds at the start and at the end. White is none.",
    ),
    "map": (
        "Constellation",
        "Satellites, eclipses, open links and delivered tiles at the selected time. Click the map, "
        "then scroll to zoom and drag to pan. Click or search for a satellite to see only its "
        "flows. The bars above the slider show tile traffic.",
    ),
    "link-utilization": (
        "Receivers and links",
        "The busiest receivers and links. Utilization is scheduled transmission time over the time "
        "for which a link direction was open. It includes hops that a fault prevented. The "
        "figure shows the mean over all open links, which can be low while one of them is full.",
    ),
    "battery": (
        "Energy",
        "Levels of all satellites against the reserve, which no satellite may fall below. The "
        "table energy-use divides the energy above the idle load by its use, within the "
        "mission time and after it.",
    ),
    "faults": (
        "Faults",
        "A fault affects the rounds from its start until it has ended and its targets can train. "
        "added_s is its part of the fault recovery; it omits any further rounds that missed "
        "updates made necessary. Each cost goes to the faults that hit the leader or satellite "
        "that bore it, or else in equal shares to those that were active. A silent satellite is "
        "one that missed its last plan.",
    ),
}


def build_run_report(
    directory: RunDirectory, analyses: Analyses, figure_format: FigureFormat
) -> Report:
    """Read a run and return its report."""
    try:
        run = read_run(directory)
    except InputError as error:
        return _build_unreadable_report(directory, analyses, error)
    layout, positions_deg, map_notice = _build_layout(analyses.world, run)
    usage, effects = compute_link_usage(run), list_fault_effects(run)
    tables, map_data = _build_tables(run, usage, effects), build_map_data(run, layout)
    drawings = _list_drawings(run, usage, effects)
    drawings["map"] = {"map": partial(draw_map, run, positions_deg, layout.is_geographic)}
    leader_findings = []
    if run.uncommitted_epochs or any(epoch.leader is not None for epoch in run.epochs):
        intervals = leaders.list_leader_intervals(run)
        leader_findings.append(leaders.describe_leaders(run, intervals))
        drawings["leaders"] = {"leaders": partial(leaders.draw_leaders, run, intervals)}
        tables["leaders"] = [
            build_table("leaders", leaders.LeaderInterval._fields, intervals),
            build_table("uncommitted-epochs", UncommittedEpoch._fields, run.uncommitted_epochs),
        ]
    figures = render_figures(drawings, figure_format)  # while the baselines are predicted
    baselines, notices = _collect_baselines(analyses)
    times = _list_own_times(run) + baselines
    notes = {"map": map_notice, "time-use": compare_with_forecast(run)}
    if not run.scenario.training.has_fixed_duration:
        tables["accuracy"].append(build_table("time-to-target", TimeToTarget._fields, times))
        drawing = {"time-to-target": partial(training_figures.draw_time_to_target, times)}
        figures["accuracy"] |= render_figures({"accuracy": drawing}, figure_format)["accuracy"]
        notes["accuracy"] = PREDICTION_CAPTION
    sections = [
        Section(
            name,
            title,
            caption + notes.get(name, ""),
            figures[name],
            tables.get(name, ()),
            map_data if name == "map" else None,
        )
        for name, (title, caption) in SECTION_TEXTS.items()
        if name in figures
    ]
    if "faults" not in figures:
        sections.append(Section("faults", "Faults", "No fault was recorded."))
    check, check_section = _collect_check(analyses.check)
    summary_table = run_tables.build_value_table("summary", run.summary)
    sections += [check_section, Section("summary", "Summary", "", tables=[summary_table])]
    summary = run.summary
    algorithms = " then ".join(dict.fromkeys(row.algorithm for row in run.rounds))
    return Report(
        title=f"Run {directory.root.resolve().name}",
        subtitle=f"{', '.join(list_job_properties(run.scenario, summary))}, "
        f"algorithm {algorithms or run.scenario.training.algorithm}, "
        f"policy {summary['policy']}, seed {summary['seed']}.",
        badge=run_findings.build_badge(run, check),
        metrics=run_findings.list_metrics(summary),
        findings=[
            run_findings.describe_target(run),
            run_findings.describe_moves(run),
            run_findings.describe_move_benefit(run, times),
            *run_findings.describe_promises(run, check),
            *leader_findings,
            describe_time_use(run),
        ],
        caveats=[*run_findings.list_caveats(run, check), *notices],
        sections=sections,
        scenario_text=directory.scenario.read_text(encoding="utf-8"),
    )


def _build_unreadable_report(
    directory: RunDirectory, analyses: Analyses, error: InputError
) -> Report:
    """Return only the check's verdict. Raise error if the checker cannot read the run either."""
    check, check_section = _collect_check(analyses.check)
    if check is None:
        raise error
    return Report(
        title=f"Run {directory.root.resolve().name}",
        subtitle="The run's records are damaged.",
        badge=Badge("failed", f"Records unreadable · Check {check['verdict']}"),
        metrics=[],
        findings=[],
        caveats=[f"The results are omitted: {error}"],
        sections=[check_section],
        scenario_text=directory.scenario.read_text(encoding="utf-8"),
    )


def _list_drawings(
    run: RunData, usage: LinkUsage, effects: Sequence[FaultEffect]
) -> dict[str, dict[str, Drawing]]:
    """Return the figures of each section but the map, by their file names."""
    drawings: dict[str, dict[str, Drawing]] = {
        "accuracy": {"accuracy": partial(training_figures.draw_accuracy, run)},
        "time-use": {"time-use": partial(training_figures.draw_time_use, run)},
        "round-time": {
            "round-time": partial(training_figures.draw_round_time, run),
            "contributors": partial(training_figures.draw_contributors, run, effects),
        },
        "label-mix": {
            "label-mix": partial(fleet_figures.draw_label_mix, run),
            "class-coverage": partial(fleet_figures.draw_class_coverage, run),
        },
        "link-utilization": {
            "busiest-links": partial(fleet_figures.draw_busiest_links, run, usage),
            "link-utilization": partial(
                fleet_figures.draw_link_utilization, run, compute_epoch_utilization(run)
            ),
        },
        "battery": {"battery": partial(fleet_figures.draw_battery, run)},
    }
    if any(row.training_loss for row in run.rounds):
        drawings["accuracy"]["loss"] = partial(training_figures.draw_loss, run)
    if run.tiles.received_tile_count.any():
        receivers = {"receivers": partial(fleet_figures.draw_receivers, run)}
        drawings["link-utilization"] = {**receivers, **drawings["link-utilization"]}
    if effects or any(epoch.silent.any() for epoch in run.epochs):
        drawings["faults"] = {"faults": partial(fleet_figures.draw_faults, run)}
    return drawings


def _build_tables(
    run: RunData, usage: LinkUsage, effects: Sequence[FaultEffect]
) -> dict[str, list[ReportTable]]:
    return {
        "accuracy": [run_tables.build_accuracy_table(run), *run_tables.build_region_tables(run)],
        "time-use": [
            build_table("time-use", TimeByCause._fields, list_times_by_cause(run), is_expanded=True)
        ],
        "round-time": [
            run_tables.build_phase_table(run),
            build_table("rounds", RoundRow._fields, run.rounds),
            build_table("versions", RoundRow._fields, run.versions),
            build_table("epochs", EpochRow._fields, run.epoch_rows),
        ],
        "label-mix": [
            run_tables.build_label_table(run),
            run_tables.build_tile_table(run),
            build_table(
                "move-reasons", MoveReason.__struct_fields__, map(astuple, run.move_reasons)
            ),
        ],
        "link-utilization": [
            run_tables.build_receiver_table(run),
            run_tables.build_link_table(run, usage),
        ],
        "battery": [run_tables.build_energy_table(run), run_tables.build_battery_table(run)],
        "faults": [
            build_table("fault-effects", FaultEffect._fields, effects, is_expanded=bool(effects)),
            build_table("faults", *build_schedule(run, effects)),
        ],
    }


def _build_layout(world: World | InputError, run: RunData) -> tuple[MapLayout, FloatArray, str]:
    """Return the layout, the node positions at find_busiest_time, and a note for the caption."""
    if isinstance(world, World) and world.orbits is not None:
        positions_deg = compute_positions(world, np.array([find_busiest_time(run)[1]]))
        return build_geographic_layout(world, run.end_s), positions_deg[0], ""
    reason = "the satellites have no orbits." if isinstance(world, World) else world
    station_count = len(run.node_names) - run.satellite_count
    layout = build_ring_layout(run.satellite_count, station_count, run.end_s)
    return layout, layout.positions_deg[0], f" The map is a diagram without geography: {reason}"


def _list_own_times(run: RunData) -> list[TimeToTarget]:
    """Return the measured time, and the prediction that the run made before its first round."""
    policy, time_s = run.summary["policy"], run.summary["mission_time_s"]
    times = [TimeToTarget(policy, "measured", time_s, None, None, run.summary["reached_target"])]
    if forecast := run.forecast:
        time_s, (low_s, high_s) = forecast["mission_time_s"], forecast["interval_s"]
        times += [
            TimeToTarget(policy, "predicted", time_s, low_s, high_s, forecast["reaches_target"])
        ]
    return times


def _collect_baselines(analyses: Analyses) -> tuple[list[TimeToTarget], list[str]]:
    """Return the forecasts, and why any are absent."""
    times = []
    causes = [str(analyses.world)] if isinstance(analyses.world, InputError) else []
    for await_result in analyses.baselines:
        try:
            times.append(await_result())
        except (InputError, InfeasibleError) as error:
            causes.append(str(error))
    return times, [f"Predicted baselines are omitted: {cause}" for cause in dict.fromkeys(causes)]


def _collect_check(
    await_result: Callable[[], dict[str, Any]],
) -> tuple[dict[str, Any] | None, Section]:
    try:
        check = await_result()
    except InputError as error:
        return None, Section("check", "Checker", f"The checker could not run: {error}")
    violations = check.pop("violations")
    caption = (
        f"The checker replayed the commit log and {format_count(check['event_count'], 'event')} "
        "against the satellites' stores, and found "
        f"{format_count(check['violation_count'], 'violation')}."
    )
    tables = [run_tables.build_value_table("check", check)]
    if violations:
        tables.insert(0, build_record_table("violations", violations, is_expanded=True))
    return check, Section("check", "Checker", caption, tables=tables)
