"""The figures of a comparison or sweep."""

import math
import textwrap
from collections.abc import Callable, Collection, Mapping, Sequence
from statistics import fmean, geometric_mean
from typing import Any, NamedTuple

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.lines import Line2D

from orbital_rebalancer.experiments.grid_table import Row, format_axis_value
from orbital_rebalancer.report import style
from orbital_rebalancer.report.grid_data import GridRun, format_axis_name

Groups = Mapping[str, Sequence[GridRun]]
BOUND_SYMBOLS = {"exact": "", "lower": "≥ ", "upper": "≤ ", "unknown": "? "}
MAX_TICK_LINE_COUNT = 20
CHARACTER_INCHES = 0.06
LOG_SCALE_RATIO = 8
"""A time axis is logarithmic if its largest value exceeds its smallest by this factor."""


class Measure(NamedTuple):
    """A quantity of a run that an axis shows."""

    label: str
    get_value: Callable[[Row], float]


TIME = Measure(style.TIME_LABEL, lambda row: row["mission_time_s"])
ENERGY = Measure("Energy above idle (Wh)", lambda row: row["energy_wh"])
ACCURACY = Measure("Test accuracy (%)", lambda row: 100 * row["test_accuracy"])
MOVED_SHARE = Measure(
    "Tiles moved (% of all tiles)",
    lambda row: 100 * row["moved_tile_count"] / max(row["tile_count"], 1),
)


def draw_curves(groups: Groups, legend_title: str, figure: Figure) -> None:
    """Draw every run's accuracy. Each group's run with the median mission time is bold."""
    axes = figure.subplots()
    for index, runs in enumerate(groups.values()):
        series_style = style.get_series_style(index, len(groups))
        color = series_style["color"]
        for run in runs:
            axes.plot(run.times_s, 100 * run.accuracies, lw=0.5, alpha=0.3, color=color)
        result = TIME if runs[0].target_accuracy else ACCURACY
        median = sorted(runs, key=lambda run: result.get_value(run.row))[len(runs) // 2]
        last = [-1] if len(median.times_s) else None
        axes.plot(median.times_s, 100 * median.accuracies, markevery=last, zorder=3, **series_style)
        if median.predicted_s and median.target_accuracy:
            point = [median.predicted_s], [100 * median.target_accuracy]
            axes.add_artist(Line2D(*point, marker="|", color=color, markersize=8))
    all_runs = [run for runs in groups.values() for run in runs]
    for accuracy in sorted({run.target_accuracy for run in all_runs if run.target_accuracy}):
        axes.axhline(100 * accuracy, color=style.GRAY, lw=0.9, ls="--")
    axes.set(xlabel=style.TIME_LABEL, ylabel="Validation accuracy (%)", ylim=(0, 100))
    _scale_time_axis(axes, "x", groups)
    _add_legend(figure, groups, legend_title)


def draw_ratios(ratios: Sequence[Row], reference: str, figure: Figure) -> None:
    """Draw each policy's paired time ratio, with its value above it and its confidence interval."""
    axes = figure.subplots()
    for index, row in enumerate(ratios):
        color = style.GRAY if row["policy"] == reference else style.BLUE
        if row["ratio_low"] is not None:
            axes.plot([row["ratio_low"], row["ratio_high"]], [index] * 2, color=color)
        face_color = color if row["ratio_bound"] == "exact" else "white"
        axes.plot(row["ratio"], index, "o", color=color, mfc=face_color, ms=5)
        text = f"{BOUND_SYMBOLS[row['ratio_bound']]}{row['ratio']:.2f}"
        label = axes.annotate(text, (row["ratio"], index), (0, 6), textcoords="offset points")
        label.set(ha="center", bbox={"facecolor": "white", "lw": 0, "pad": 0.5})
    axes.axvline(1, color=style.GRAY, lw=0.9, ls="--", zorder=1)
    labels = [
        f"{style.format_label(row['policy'])}\nto {100 * row['accuracy']:g}%" for row in ratios
    ]
    style.label_rows(axes, labels, 0.36)
    axes.set(xscale="log", ylim=(len(ratios) - 0.5, -0.7))
    axes.set_xlim(axes.get_xlim()[0] / 1.25, axes.get_xlim()[1] * 1.25)
    axes.set_xlabel(f"Mission time over that of\n{style.format_label(reference, 30)} (ratio)")
    style.format_log_axis(axes.xaxis)


def draw_accuracies(rows: Sequence[Row], figure: Figure) -> None:
    """Draw each policy's mean test accuracy at each compared time, with its confidence interval."""
    axes = figure.subplots()
    names, times_s = (
        list(dict.fromkeys(row[key] for row in rows)) for key in ("policy", "mission_time_s")
    )
    for row in rows:
        index = names.index(row["policy"])
        series_style = style.get_series_style(index, len(names))
        position = times_s.index(row["mission_time_s"]) + 0.7 * ((index + 0.5) / len(names) - 0.5)
        if row["test_accuracy_low"] is not None:
            bounds = [100 * row["test_accuracy_low"], 100 * row["test_accuracy_high"]]
            axes.plot([position] * 2, bounds, color=series_style["color"])
        axes.plot(position, 100 * row["test_accuracy"], **series_style)
    labels = [f"{time_s:,.0f}" for time_s in times_s]
    axes.set_xticks(range(len(times_s)), labels, rotation=90 * (len(labels) > 6))
    axes.set(xlabel=style.TIME_LABEL, ylabel=ACCURACY.label, xlim=(-0.5, len(times_s) - 0.5))
    _add_legend(figure, names, "Policy")


def draw_costs(
    result: Measure, measure: Measure, groups: Groups, legend_title: str, figure: Figure
) -> None:
    """Draw each run's result against measure."""
    axes = figure.subplots()
    for index, runs in enumerate(groups.values()):
        values = [measure.get_value(run.row) for run in runs]
        _draw_runs(axes, values, result, runs, style.get_series_style(index, len(groups)))
    axes.set(xlabel=measure.label, ylabel=result.label)
    if result is TIME:
        _scale_time_axis(axes, "y", groups)
    _add_legend(figure, groups, legend_title)


def draw_axis(
    axis: str, measure: Measure, groups: Groups, legend_title: str, figure: Figure
) -> None:
    """Draw measure against one swept key. Equal results of two groups coincide."""
    axes = figure.subplots()
    values = list(dict.fromkeys(run.labels[axis] for runs in groups.values() for run in runs))
    is_numeric = all(type(value) in (int, float) for value in values)
    values = sorted(values) if is_numeric else values
    for index, runs in enumerate(groups.values()):
        series_style = style.get_series_style(index, len(groups))
        positions = np.array([values.index(run.labels[axis]) for run in runs])
        _draw_runs(axes, positions.tolist(), measure, runs, series_style)
        results, unique = (
            np.array([measure.get_value(run.row) for run in runs]),
            np.unique(positions),
        )
        parts = [results[positions == position] for position in unique]
        means = [geometric_mean(part) if measure is TIME else fmean(part) for part in parts]
        (line,) = axes.plot(unique, means, **series_style)
        line.set_marker("")
        if not is_numeric:
            line.set(linestyle="", marker="_", markersize=12)
    labels = [style.format_label(format_axis_value(value)) for value in values]
    is_crowded = len(labels) * max(map(len, labels)) > 40
    step = math.ceil(len(labels) * style.count_lines(labels) / MAX_TICK_LINE_COUNT)
    axes.set_xticks(range(0, len(values), step), labels[::step], rotation=90 * is_crowded)
    if is_crowded:
        length = min(max(map(len, labels)), style.MAX_LABEL_LENGTH)
        figure.set_figheight(figure.get_figheight() + CHARACTER_INCHES * length)
    axes.set(xlabel=textwrap.fill(format_axis_name(axis), 44), ylabel=measure.label)
    axes.set_xlim(-0.5, len(values) - 0.5)
    if measure is TIME:
        _scale_time_axis(axes, "y", groups)
    elif measure is not ACCURACY:
        axes.set_ylim(bottom=0)
    _add_legend(figure, groups, legend_title)


def _draw_runs(
    axes: Axes,
    positions: list[float],
    measure: Measure,
    runs: Sequence[GridRun],
    series_style: dict[str, Any],
) -> None:
    """Draw one marker per run. A run that missed its target has an arrow above it."""
    points = np.array([positions, [measure.get_value(run.row) for run in runs]])
    axes.plot(*points, clip_on=False, **series_style)[0].set_linestyle("")
    for point, run in zip(points.T, runs, strict=True):
        if run.row["status"] != "reached":
            arrow = axes.annotate("↑", point, (0, 4), textcoords="offset points")
            arrow.set(ha="center", color=series_style["color"])


def _scale_time_axis(axes: Axes, dimension: str, groups: Groups) -> None:
    times_s = [run.row["mission_time_s"] for runs in groups.values() for run in runs]
    if not (times_s := [time_s for time_s in times_s if time_s]):
        return
    if max(times_s) > LOG_SCALE_RATIO * min(times_s):
        axes.set(**{f"{dimension}scale": "log"})
        style.format_log_axis(axes.xaxis if dimension == "x" else axes.yaxis)
    else:
        high = (axes.get_xlim() if dimension == "x" else axes.get_ylim())[1]
        axes.set(**{f"{dimension}lim": (0, max(high, 1.1 * max(times_s)))})


def _add_legend(figure: Figure, groups: Collection[str], title: str) -> None:
    if not 1 < len(groups) <= style.MAX_SERIES_COUNT:
        return
    # Before version 3.10, matplotlib drops a label that starts with an underscore.
    labels = [f" {style.format_label(name, 48)}" for name in groups]
    for index, label in enumerate(labels):
        series_style = style.get_series_style(index, len(groups))
        figure.axes[0].add_line(Line2D([], [], label=label, **series_style))
    column_count = max(56 // (max(map(len, labels)) + 7), 1)
    style.add_legend(figure, column_count, textwrap.fill(title, 50))
