"""The figures of a comparison or sweep."""

from collections.abc import Mapping, Sequence
from statistics import fmean, geometric_mean

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.lines import Line2D

from orbital_rebalancer.experiments.grid_table import Row
from orbital_rebalancer.report import style
from orbital_rebalancer.report.grid_data import GridRun, format_axis_value

Groups = Mapping[str, Sequence[GridRun]]
BOUND_SYMBOLS = {"exact": "", "lower": "≥ ", "upper": "≤ ", "unknown": "? "}
LOG_SCALE_RATIO = 8
"""A time axis is logarithmic if its largest value exceeds its smallest by this factor."""


def draw_curves(figure: Figure, groups: Groups, legend_title: str) -> None:
    """Draw every run's accuracy. Each group's run with the median mission time is bold."""
    figure.set_figheight(4.2)
    axes = figure.subplots()
    for index, runs in enumerate(groups.values()):
        series_style = style.get_series_style(index, len(groups))
        for run in runs:
            axes.plot(run.times_s, 100 * run.accuracies, lw=0.6, alpha=0.3, **series_style)
        median = sorted(runs, key=lambda run: run.row["mission_time_s"])[len(runs) // 2]
        axes.plot(
            median.times_s,
            100 * median.accuracies,
            marker="o",
            markevery=[-1] if len(median.times_s) else None,
            zorder=3,
            **series_style,
        )
        if median.predicted_s and median.target_accuracy:
            target, color = 100 * median.target_accuracy, series_style["color"]
            axes.plot(median.predicted_s, target, "D", color=color, mfc="white", zorder=4)
    all_runs = [run for runs in groups.values() for run in runs]
    for accuracy in sorted({run.target_accuracy for run in all_runs if run.target_accuracy}):
        axes.axhline(100 * accuracy, color=style.GRAY, lw=0.9, ls="--")
    axes.set(xlabel=style.TIME_LABEL, ylabel="Validation accuracy (%)", ylim=(0, 100))
    _scale_time_axis(axes, "x", all_runs)
    _add_legend(figure, groups, legend_title)


def draw_ratios(figure: Figure, ratios: Sequence[Row], reference: str) -> None:
    """Draw each policy's paired time ratio with its confidence interval."""
    figure.set_figheight(1.1 + 0.36 * len(ratios))
    axes = figure.subplots()
    for index, row in enumerate(ratios):
        color = style.GRAY if row["policy"] == reference else style.BLUE
        bounds = [row["ratio_low"] or row["ratio"], row["ratio_high"] or row["ratio"]]
        axes.plot(bounds, [index] * 2, color=color)
        face_color = color if row["ratio_bound"] == "exact" else "white"
        axes.plot(row["ratio"], index, "o", color=color, mfc=face_color)
        text = f"{BOUND_SYMBOLS[row['ratio_bound']]}{row['ratio']:.2f}"
        axes.annotate(text, (bounds[1], index), (8, 0), textcoords="offset points", va="center")
    axes.axvline(1, color=style.GRAY, lw=0.9, ls="--", zorder=1)
    labels = [
        f"{style.format_label(row['policy'])} to {100 * row['accuracy']:g}%" for row in ratios
    ]
    axes.set_yticks(range(len(ratios)), labels)
    axes.set(xscale="log", ylim=(len(ratios) - 0.5, -0.5))
    axes.set_xlim(min(axes.get_xlim()[0], 0.7), axes.get_xlim()[1] * 1.4)
    axes.set_xlabel(f"Mission time relative to {style.format_label(reference)} (ratio)")
    style.format_log_axis(axes.xaxis)


def draw_costs(figure: Figure, groups: Groups, legend_title: str) -> None:
    """Draw each run's mission time against its moved tiles and its energy."""
    moved, energy = figure.subplots(1, 2, sharey=True)
    for index, runs in enumerate(groups.values()):
        color = style.get_series_style(index, len(groups))["color"]
        _draw_times(moved, [_get_moved_percent(run) for run in runs], runs, color)
        _draw_times(energy, [run.row["energy_wh"] for run in runs], runs, color)
    moved.set(xlabel="Tiles moved (% of all tiles)", ylabel=style.TIME_LABEL)
    energy.set_xlabel("Energy above idle (Wh)")
    _scale_time_axis(moved, "y", [run for runs in groups.values() for run in runs])
    _add_legend(figure, groups, legend_title)


def draw_axis(figure: Figure, axis: str, groups: Groups, legend_title: str) -> None:
    """Draw mission time and moved tiles against one swept key, with a line per group."""
    times, moved = figure.subplots(1, 2)
    all_runs = [run for runs in groups.values() for run in runs]
    values = list(dict.fromkeys(run.labels[axis] for run in all_runs))
    is_numeric = all(type(value) in (int, float) for value in values)
    values = sorted(values) if is_numeric else values
    for index, runs in enumerate(groups.values()):
        series_style = style.get_series_style(index, len(groups))
        if not is_numeric:
            series_style |= {"linestyle": "", "marker": "_", "ms": 16, "mew": 2}
        offset = 0.5 * (index - (len(groups) - 1) / 2) / len(groups) * (not is_numeric)
        positions = np.array([values.index(run.labels[axis]) for run in runs]) + offset
        times_s = np.array([run.row["mission_time_s"] for run in runs])
        percents = np.array([_get_moved_percent(run) for run in runs])
        _draw_times(times, positions.tolist(), runs, series_style["color"])
        moved.plot(positions, percents, "o", ms=4, alpha=0.6, color=series_style["color"])
        unique = np.unique(positions)
        means_s = [geometric_mean(times_s[positions == value]) for value in unique]
        times.plot(unique, means_s, **series_style)
        moved.plot(
            unique, [fmean(percents[positions == value]) for value in unique], **series_style
        )
    labels = [style.format_label(format_axis_value(value)) for value in values]
    for axes in (times, moved):
        is_crowded = sum(map(len, labels)) > 36
        rotation = {"rotation": 30, "ha": "right"} if is_crowded else {}
        axes.set_xticks(range(len(values)), labels, minor=False, **rotation)
        axes.set(xlabel=axis, xlim=(-0.5, len(values) - 0.5))
    times.set_ylabel(style.TIME_LABEL)
    moved.set(ylabel="Tiles moved (% of all tiles)", ylim=(0, None))
    _scale_time_axis(times, "y", all_runs)
    _add_legend(figure, groups, legend_title)


def _get_moved_percent(run: GridRun) -> float:
    return float(100 * run.row["moved_tile_count"] / max(run.row["tile_count"], 1))


def _draw_times(axes: Axes, x_values: list[float], runs: Sequence[GridRun], color: str) -> None:
    """Draw one point per run. A run that missed its target is a hollow triangle."""
    points = np.array([x_values, [run.row["mission_time_s"] for run in runs]])
    is_reached = np.array([run.row["status"] == "reached" for run in runs])
    axes.plot(*points[:, is_reached], "o", ms=5, alpha=0.7, color=color, mew=0)
    axes.plot(*points[:, ~is_reached], "^", ms=6, color=color, mfc="white")


def _scale_time_axis(axes: Axes, dimension: str, runs: Sequence[GridRun]) -> None:
    times_s = [run.row["mission_time_s"] for run in runs]
    if max(times_s) > LOG_SCALE_RATIO * min(times_s):
        axes.set(**{f"{dimension}scale": "log"})
        style.format_log_axis(axes.xaxis if dimension == "x" else axes.yaxis)
    else:
        high = (axes.get_xlim() if dimension == "x" else axes.get_ylim())[1]
        axes.set(**{f"{dimension}lim": (0, max(high, 1.06 * max(times_s)))})


def _add_legend(figure: Figure, groups: Groups, title: str) -> None:
    if not 1 < len(groups) <= style.MAX_SERIES_COUNT:
        return
    figure.set_figheight(max(figure.get_figheight(), 0.8 + 0.21 * len(groups)))
    handles = [Line2D([], [], **style.get_series_style(i, len(groups))) for i in range(len(groups))]
    # Before version 3.10, matplotlib drops a label that starts with an underscore.
    labels = [f" {style.format_label(name)}" for name in groups]
    figure.legend(handles, labels, loc="outside right upper", title=title, alignment="left")
