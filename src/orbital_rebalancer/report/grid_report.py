"""Assembles the report of a comparison or sweep."""

from collections.abc import Sequence
from concurrent.futures import Executor
from pathlib import Path
from typing import Any

from orbital_rebalancer.experiments.compare import COMPARISON_FILE
from orbital_rebalancer.experiments.grid_table import count_statuses
from orbital_rebalancer.report import grid_figures
from orbital_rebalancer.report.content import (
    Report,
    Section,
    Verdict,
    build_record_table,
    build_table,
    format_count,
)
from orbital_rebalancer.report.grid_data import (
    PLOTTED_STATUSES,
    GridRun,
    group_runs,
    list_axes,
    read_grid_runs,
)
from orbital_rebalancer.report.style import render_figure
from orbital_rebalancer.runs.outputs import MANIFEST_FILE, read_json

MISSED_CAPTION = "A hollow triangle is a run that missed its target, so its time is a lower bound."
CURVE_CAPTION = (
    "Measured validation accuracy. Each thin line is one seed, and the bold line is the run with "
    "the median mission time. A hollow diamond is that run's predicted time to target."
)
RATIO_CAPTION = (
    "Geometric mean of the mission-time ratios of paired seeds, with its {:.0%} confidence "
    "interval. A hollow marker is a bound, because a run missed the accuracy."
)


def build_grid_report(directory: Path, pool: Executor) -> Report:
    """Return the report of the runs that have finished so far."""
    manifest = read_json(directory / MANIFEST_FILE)
    runs = read_grid_runs(directory, manifest["cells"])
    axes = list_axes(runs)
    plotted = [
        run for run in runs if run.row["status"] in PLOTTED_STATUSES and run.row["mission_time_s"]
    ]
    comparison = _read_current_comparison(directory, runs)
    drawings: list[tuple[str, str, str, tuple[Any, ...]]] = []
    if plotted:
        series = group_runs(plotted, axes), ",\n".join(axes)
        drawings += [("accuracy", "Accuracy", CURVE_CAPTION, (grid_figures.draw_curves, *series))]
        if ratios := [row for row in comparison.get("ratios", ()) if row["ratio"]]:
            caption = RATIO_CAPTION.format(comparison["confidence"])
            arguments = grid_figures.draw_ratios, ratios, comparison["reference"]
            drawings += [("ratios", "Time ratios", caption, arguments)]
        for axis in axes if manifest["kind"] == "sweep" else ():
            others = [name for name in axes if name != axis]
            caption = (
                "Each point is one run. Lines are the geometric mean of the times and the mean "
                f"of the moved shares. Values are evenly spaced. {MISSED_CAPTION}"
            )
            drawing = grid_figures.draw_axis, axis, group_runs(plotted, others), ",\n".join(others)
            drawings += [(f"axis-{axis}", axis, caption, drawing)]
        caption = f"Each point is one run. {MISSED_CAPTION}"
        drawings += [("costs", "Costs", caption, (grid_figures.draw_costs, *series))]
    futures = [pool.submit(render_figure, *drawing[-1]) for drawing in drawings]
    curve_rows = (
        (run.row["run_id"], *run.labels.values(), *point)
        for run in plotted
        for point in zip(run.times_s.tolist(), run.accuracies.tolist(), strict=True)
    )
    curve_columns = ("run_id", *runs[0].labels, "mission_time_s", "validation_accuracy")
    tables = {
        "accuracy": [build_table("accuracy", curve_columns, curve_rows)],
        "ratios": [build_record_table("ratios", comparison.get("ratios", []), is_expanded=True)],
    }
    sections = [
        Section(name, title, caption, future.result(), tables.get(name, ()))
        for (name, title, caption, _), future in zip(drawings, futures, strict=True)
    ]
    rows = [run.row for run in runs]
    caption = (
        "Each run was checked when it ended. Runs that failed the check are not plotted. For the "
        "map, label mix, links and batteries of one run, repeat the grid in a new directory with "
        "--keep-runs and report on runs/RUN_ID."
    )
    sections.append(Section("check", "Runs", caption, tables=[build_record_table("runs", rows)]))
    counts = count_statuses(rows)
    seed_count = len({run.labels["seed"] for run in runs})
    return Report(
        title=f"{manifest['kind'].capitalize()} {directory.resolve().name}",
        subtitle=f"{format_count(len(runs), 'run')} on {format_count(seed_count, 'seed')}"
        + (f", varying {', '.join(axes)}." if axes else "."),
        verdict=_summarize_checks(runs),
        metrics=[(f"Runs {status}", f"{count:,}") for status, count in counts.items()],
        sections=sections,
        notices=["Some runs are unfinished. Repeat the grid's command to continue it."]
        * bool(counts.keys() & {"pending", "failed"}),
    )


def _read_current_comparison(directory: Path, runs: Sequence[GridRun]) -> dict[str, Any]:
    """Return comparison.json, or {} if it is absent or describes another set of results."""
    if not (directory / COMPARISON_FILE).exists():
        return {}
    comparison = read_json(directory / COMPARISON_FILE)
    recorded = [(row["run_id"], row["status"]) for row in comparison["runs"]]
    return comparison if recorded == [(r.row["run_id"], r.row["status"]) for r in runs] else {}


def _summarize_checks(runs: Sequence[GridRun]) -> Verdict:
    counts = [count for run in runs if (count := run.row["violation_count"]) is not None]
    if failed_count := sum(count > 0 for count in counts):
        return Verdict("failed", f"Check failed on {failed_count:,} of {len(runs):,} runs")
    if not counts:
        return Verdict("unchecked", "Not checked")
    return Verdict("passed", f"Check passed on {len(counts):,} of {len(runs):,} runs")
