"""Assembles the report of a comparison or sweep."""

from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Any

from orbital_rebalancer.experiments.accuracy_table import compare_accuracies
from orbital_rebalancer.experiments.archive import COMPARISON_FILE
from orbital_rebalancer.experiments.grid_table import Row, count_statuses
from orbital_rebalancer.jobs.outputs import read_grid_manifest, read_json
from orbital_rebalancer.report import grid_figures, grid_findings
from orbital_rebalancer.report.content import (
    FigureFormat,
    Report,
    Section,
    build_record_table,
    build_table,
    format_count,
)
from orbital_rebalancer.report.grid_data import (
    PLOTTED_STATUSES,
    GridRun,
    format_axis_name,
    group_runs,
    list_axes,
    read_grid_runs,
)
from orbital_rebalancer.report.grid_figures import ACCURACY, ENERGY, MOVED_SHARE, TIME
from orbital_rebalancer.report.scenario_text import format_shared_settings
from orbital_rebalancer.report.style import Drawing, render_figures

POINT_CAPTIONS = {
    TIME: "Each marker is one run. An arrow marks a run that missed its target, so that its time "
    "is a lower bound.",
    ACCURACY: "Each marker is one run. An arrow marks a run that stopped before its horizon, "
    "or delivered no trained version.",
}
AXIS_CAPTION = (
    "Lines are means, which are geometric for times. The values are evenly spaced, and equal "
    "results coincide."
)
_CURVE_TEXT = (
    "Measured validation accuracy. Each thin line is one seed, and the bold line is the run with "
    "the median"
)
CURVE_CAPTIONS = {
    TIME: f"{_CURVE_TEXT} mission time. A tick on the target line is its predicted time, if in "
    "range.",
    ACCURACY: f"{_CURVE_TEXT} test accuracy.",
}
ACCURACY_CAPTION = (
    "The test accuracy of the model with the best validation accuracy until each time: the mean "
    "over the seeds, with its 95% confidence interval. A difference is that from the first policy "
    "on the same seeds. The column speedup says how many times sooner the first policy had the "
    "row's accuracy and kept it, so it is high for a weak policy. It is empty if the first policy "
    "lacks that accuracy on any seed, or if either policy had it without training."
)


def build_grid_report(directory: Path, figure_format: FigureFormat) -> Report:
    """Return the report of the runs that have finished so far."""
    manifest = read_grid_manifest(directory)
    runs = read_grid_runs(directory, manifest["cells"])
    axes = list_axes(runs)
    plotted = [run for run in runs if run.row["status"] in PLOTTED_STATUSES]
    result = TIME if any(run.target_accuracy for run in plotted) else ACCURACY
    if result is TIME:
        plotted = [run for run in plotted if run.row["mission_time_s"]]
    comparison = _read_current_comparison(directory, runs)
    texts: dict[str, tuple[str, str]] = {}
    drawings: dict[str, dict[str, Drawing]] = {}
    if ratios := [row for row in comparison.get("ratios", ()) if row["ratio"]]:
        texts["ratios"] = "Time ratios", _describe_ratios(ratios, comparison["confidence"])
        draw_ratios = partial(grid_figures.draw_ratios, ratios, comparison["reference"])
        drawings["ratios"] = {"ratios": draw_ratios}
    times_s = _list_compared_times(comparison, runs) if manifest["kind"] == "comparison" else []
    names = list(dict.fromkeys(run.labels.get("policy", "") for run in runs))
    results = [run.result for run in runs]
    tables_by_time = [compare_accuracies(results, names, time_s) for time_s in times_s]
    accuracies = [row for rows, _ in tables_by_time for row in rows if row["run_count"]]
    if accuracies:
        texts["accuracies"] = "Test accuracy", ACCURACY_CAPTION
        drawings["accuracies"] = {"accuracies": partial(grid_figures.draw_accuracies, accuracies)}
    if plotted:
        point_caption = POINT_CAPTIONS[result]
        for axis in axes if manifest["kind"] == "sweep" else ():
            series = _list_series(plotted, [name for name in axes if name != axis])
            texts[name := f"axis-{axis}"] = axis, f"{point_caption} {AXIS_CAPTION}"
            drawings[name] = {
                name + suffix: partial(grid_figures.draw_axis, axis, measure, *series)
                for suffix, measure in (("", result), ("-moved", MOVED_SHARE))
            }
        series = _list_series(plotted, axes)
        texts |= {
            "accuracy": ("Accuracy", CURVE_CAPTIONS[result]),
            "costs": ("Costs", point_caption),
        }
        drawings["accuracy"] = {"accuracy": partial(grid_figures.draw_curves, *series)}
        drawings["costs"] = {
            "costs": partial(grid_figures.draw_costs, result, MOVED_SHARE, *series),
            "costs-energy": partial(grid_figures.draw_costs, result, ENERGY, *series),
        }
    curve_rows = (
        (run.row["run_id"], *run.labels.values(), *point)
        for run in plotted
        for point in zip(run.times_s.tolist(), run.accuracies.tolist(), strict=True)
    )
    curve_columns = ("run_id", *runs[0].labels, "mission_time_s", "validation_accuracy")
    tables = {
        "accuracy": [build_table("accuracy", curve_columns, curve_rows)],
        "accuracies": [build_record_table("accuracies", accuracies, is_expanded=True)],
        "ratios": [build_record_table("ratios", comparison.get("ratios", []), is_expanded=True)],
    }
    sections = [
        Section(name, *texts[name], figures, tables.get(name, ()))
        for name, figures in render_figures(drawings, figure_format).items()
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
        badge=grid_findings.build_badge(runs),
        metrics=[(f"Runs {status}", f"{count:,}") for status, count in counts.items()],
        sections=sections,
        findings=grid_findings.list_accuracy_findings(runs, *tables_by_time[-1])
        if times_s
        else grid_findings.list_findings(runs, manifest["kind"]),
        caveats=grid_findings.list_caveats(runs, times_s),
        scenario_text=format_shared_settings([run.scenario for run in runs if run.scenario]),
    )


def _list_compared_times(comparison: dict[str, Any], runs: Sequence[GridRun]) -> list[float]:
    """Return the times of comparison, or without one the shortest fixed duration of runs."""
    if comparison:
        return sorted({row["mission_time_s"] for row in comparison.get("accuracies", ())})
    return sorted({run.horizon_s for run in runs if run.horizon_s})[:1]


def _list_series(runs: Sequence[GridRun], axes: Sequence[str]) -> tuple[grid_figures.Groups, str]:
    """Return the groups of a figure and the title of its legend."""
    return group_runs(runs, axes), " / ".join(map(format_axis_name, axes))


def _describe_ratios(ratios: Sequence[Row], confidence: float) -> str:
    caption = "The ratio of the mission times on one seed, which gives no confidence interval."
    if any(row["pair_count"] > 1 for row in ratios):
        caption = (
            "Geometric mean of the mission-time ratios of paired seeds, with its "
            f"{confidence:.0%} confidence interval."
        )
    has_bound = any(row["ratio_bound"] != "exact" for row in ratios)
    return caption + " A hollow marker is a bound, because a run missed the accuracy." * has_bound


def _read_current_comparison(directory: Path, runs: Sequence[GridRun]) -> dict[str, Any]:
    """Return comparison.json, or {} if it is absent or describes another set of results."""
    if not (directory / COMPARISON_FILE).exists():
        return {}
    comparison = read_json(directory / COMPARISON_FILE)
    recorded = [(row["run_id"], row["status"]) for row in comparison["runs"]]
    return comparison if recorded == [(r.row["run_id"], r.row["status"]) for r in runs] else {}
