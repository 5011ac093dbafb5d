"""The figures of one run."""

from collections.abc import Sequence

import numpy as np
from matplotlib.axes import Axes
from matplotlib.colors import LogNorm
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator

from orbital_rebalancer.report import style
from orbital_rebalancer.report.baselines import TimeToTarget
from orbital_rebalancer.report.run_data import RunData, get_active_duration
from orbital_rebalancer.report.run_statistics import (
    compute_epoch_utilization,
    compute_link_usage,
    compute_lowest_levels,
    compute_round_phases,
)

MAX_NAMED_CLASS_COUNT = 50
PHASE_STYLES = (
    ("Model distribution", style.SKY_BLUE),
    ("Training", style.BLUE),
    ("Collection", style.ORANGE),
    ("Fault recovery", style.VERMILION),
    ("Epochs without a new model", style.LIGHT_GRAY),
)


def draw_accuracy(figure: Figure, run: RunData, times: Sequence[TimeToTarget]) -> None:
    """Draw the validation curve, and the measured time to target beside the predicted ones."""
    curve, bars = figure.subplots(1, 2, width_ratios=(5, 3))
    rounds = [(item.end_s, item.accuracy, item.min_class_recall) for item in run.epochs]
    times_s, accuracies, recalls = (
        np.array([row for row in rounds if row[1] is not None]).reshape(-1, 3).T
    )
    target = 100 * run.scenario.training.target_accuracy
    marker = "o" if len(times_s) <= 60 else ""
    curve.plot(times_s, 100 * accuracies, color=style.BLUE, marker=marker, ms=2.5, label="Measured")
    curve.plot(times_s, 100 * recalls, color=style.SKY_BLUE, lw=1, label="Lowest class recall")
    curve.axhline(target, color=style.GRAY, lw=0.9, ls="--", label=f"Target, {target:g}%")
    for time in times:
        is_own_prediction = (time.policy, time.source) == (times[0].policy, "predicted")
        if is_own_prediction and time.reaches_target:
            _draw_prediction(curve, time, target, style.VERMILION, "Predicted, 90% interval")
    curve.set(xlabel=style.TIME_LABEL, ylabel="Validation accuracy (%)", ylim=(0, 100))
    curve.set(title="Accuracy", xlim=(0, max(run.end_s * 1.02, curve.get_xlim()[1])))
    figure.legend(loc="outside lower left", ncols=4)

    for index, time in enumerate(times):
        if time.source == "measured":
            bars.barh(index, time.mission_time_s, 0.4, color=style.BLUE)
        else:
            color = style.VERMILION if time.policy == times[0].policy else style.GRAY
            _draw_prediction(bars, time, index, color)
        text = f"{'' if time.reaches_target else '> '}{time.mission_time_s:,.0f} s"
        position = (time.mission_time_s, index - 0.24)
        bars.text(*position, text, ha="center", va="bottom", fontsize=9)
    labels = [f"{style.format_label(time.policy)}\n({time.source})" for time in times]
    bars.set_yticks(range(len(times)), labels)
    bars.set(title="Time to target", xlabel=style.TIME_LABEL, ylim=(len(times) - 0.5, -0.7))
    bars.set_xlim(0, 1.1 * bars.get_xlim()[1])
    bars.xaxis.set_major_locator(MaxNLocator(4))
    bars.grid(axis="y", visible=False)


def _draw_prediction(axes: Axes, time: TimeToTarget, y: float, color: str, label: str = "") -> None:
    if time.reaches_target:
        axes.plot(np.array([time.low_s, time.high_s]), [y, y], color=color, lw=1.3, marker="|")
    marker = "D" if time.reaches_target else ">"
    axes.plot(time.mission_time_s, y, marker=marker, color=color, mfc="white", label=label, lw=1.3)


def draw_label_mix(figure: Figure, run: RunData) -> None:
    """Draw tiles per satellite and class before and after, and each class's coverage."""
    initial, final, class_count = run.initial_counts, run.final_counts, len(run.class_names)
    figure.set_figheight(1.5 + 0.22 * min(max(class_count, 6), MAX_NAMED_CLASS_COUNT))
    before, after, coverage = figure.subplots(1, 3, sharey=True, width_ratios=(3, 3, 2))
    order = np.lexsort((-initial.max(1) / np.maximum(initial.sum(1), 1), initial.argmax(1)))
    norm = LogNorm(1, max(initial.max(), final.max(), 10))
    for axes, counts, title in ((before, initial, "Before"), (after, final, "After")):
        pixels = np.ma.masked_equal(counts[order].T, 0)
        image = axes.imshow(pixels, "viridis_r", norm, aspect="auto", interpolation="none")
        axes.set(title=title, xlabel="Satellite (rank by largest class)")
        axes.xaxis.set_major_locator(MaxNLocator(5, integer=True, min_n_ticks=1))
        axes.grid(False)
    colorbar = figure.colorbar(image, ax=after, label="Tiles held (white: 0)", aspect=25)
    style.format_log_axis(colorbar.ax.yaxis)

    batch_size, rows = run.scenario.training.batch_size, np.arange(class_count)
    first, last = (100 * (counts >= batch_size).mean(0) for counts in (initial, final))
    coverage.hlines(rows, first, last, color=style.LIGHT_GRAY)
    coverage.plot(first, rows, "o", color=style.GRAY, mfc="white", ms=7, label="Before")
    coverage.plot(last, rows, "o", color=style.BLUE, ms=4.5, label="After")
    coverage.set(xlabel=f"Satellites with ≥ {batch_size} tiles (%)", xlim=(-5, 105))
    coverage.legend(loc="lower center", bbox_to_anchor=(0.5, 0.97), ncols=2, handletextpad=0)
    if class_count <= MAX_NAMED_CLASS_COUNT:
        before.set_yticks(rows, [style.format_label(name) for name in run.class_names])
    else:
        before.set_ylabel("Class (index)")


def draw_link_utilization(figure: Figure, run: RunData) -> None:
    """Draw utilization per epoch, and per link over the run."""
    timeline, ranking = figure.subplots(1, 2, width_ratios=(5, 3))
    tiles, models, ground = 100 * compute_epoch_utilization(run).T
    if run.epochs:
        label = "Inter-satellite: models and control"
        timeline.stairs(models + tiles, run.times_s, fill=True, color=style.VERMILION)
        timeline.patches[-1].set_label("Inter-satellite: tiles")
        timeline.stairs(models, run.times_s, fill=True, color=style.SKY_BLUE, label=label)
        timeline.stairs(ground, run.times_s, baseline=None, color=style.INK, label="Ground links")
        timeline.legend()
        timeline.margins(y=0.35)
    timeline.set(xlabel=style.TIME_LABEL, ylabel="Share of open link time (%)", title="Per epoch")
    timeline.set(xlim=(0, run.end_s), ylim=(0, None))
    usage = compute_link_usage(run)
    for is_ground, label, color in ((0, "Inter-satellite", style.BLUE), (1, "Ground", style.INK)):
        if len(values := 100 * usage.utilization[usage.is_ground == is_ground]):
            edges = np.linspace(0, 100, len(values) + 1)
            ranking.plot(edges, [*values, values[-1]], ds="steps-post", color=color, label=label)
            ranking.legend()
    ranking.set(xlabel="Link directions, busiest first (%)", ylabel="Utilization (%)")
    ranking.set(title="Per link, whole run", xlim=(-1, 100), ylim=(0, None))


def draw_battery(figure: Figure, run: RunData) -> None:
    """Draw the spread of levels. If the reserves differ, levels are relative to the reserve."""
    timeline, histogram = figure.subplots(1, 2, sharey=True, width_ratios=(4, 1))
    reserves_wh = run.world.reserve_wh
    is_uniform = np.ptp(reserves_wh) == 0
    offsets_wh = 0.0 if is_uniform else reserves_wh
    levels_wh = np.array([run.world.initial_wh, *(item.levels_wh for item in run.epochs)])
    bounds = np.percentile(levels_wh - offsets_wh, (0, 10, 50, 90, 100), axis=1)
    for low, high, alpha, label in ((0, 4, 0.15, "All satellites"), (1, 3, 0.3, "Middle 80%")):
        timeline.fill_between(
            run.times_s, bounds[low], bounds[high], color=style.BLUE, alpha=alpha, lw=0, label=label
        )
    timeline.plot(run.times_s, bounds[2], color=style.BLUE, label="Median")
    if run.epochs:
        minima_wh = [(epoch.min_levels_wh - offsets_wh).min() for epoch in run.epochs]
        label = "Lowest level within the epoch"
        timeline.stairs(minima_wh, run.times_s, baseline=None, color=style.INK, label=label)
    histogram.hist(
        compute_lowest_levels(run) - offsets_wh, 20, orientation="horizontal", color=style.GRAY
    )
    for axes in (histogram, timeline):
        line = axes.axhline(reserves_wh[0] * is_uniform, color=style.VERMILION, lw=1.2, ls="--")
    line.set_label("Reserve")
    label = "Battery level (Wh)" if is_uniform else "Battery level above the reserve (Wh)"
    timeline.set(xlabel=style.TIME_LABEL, ylabel=label, xlim=(0, run.end_s), title="At each commit")
    histogram.set(xlabel="Satellites (count)", title="Lowest in the run")
    histogram.xaxis.set_major_locator(MaxNLocator(3, integer=True))
    figure.legend(loc="outside lower left", ncols=5)


def draw_round_time(figure: Figure, run: RunData) -> None:
    """Draw each round's duration, stacked by phase."""
    axes = figure.subplots()
    phases_s = compute_round_phases(run)
    edges = np.arange(len(phases_s) + 1) + 0.5
    for tops_s, values_s, (label, color) in zip(
        phases_s.cumsum(1).T, phases_s.T, PHASE_STYLES, strict=True
    ):
        if values_s.sum() > 1e-6:
            label = f"{label}, {values_s.sum() / run.end_s:.0%}"
            axes.stairs(
                tops_s, edges, baseline=tops_s - values_s, fill=True, color=color, label=label
            )
    if len(phases_s) <= 120:
        axes.vlines(edges, 0, 1, transform=axes.get_xaxis_transform(), color="white", lw=1.2)
    axes.set(xlabel="Round (number)", ylabel=style.TIME_LABEL, xlim=(0.5, max(edges[-1], 1.5)))
    axes.set_ylim(bottom=0)
    axes.xaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))
    axes.grid(axis="x", visible=False)
    if run.epochs:
        figure.legend(loc="outside lower left", ncols=5, columnspacing=1, handlelength=1)


def draw_faults(figure: Figure, run: RunData) -> None:
    """Draw the injected faults by kind, above the count of silent satellites."""
    kinds = sorted({fault.kind for fault in run.faults})
    figure.set_figheight(2.4 + 0.25 * len(kinds))
    timeline, silent = figure.subplots(2, sharex=True, height_ratios=(len(kinds) + 1, 5))
    for row, kind in enumerate(kinds):
        faults = [fault for fault in run.faults if fault.kind == kind]
        spans_s = [(item.time_s, min(get_active_duration(item), run.end_s)) for item in faults]
        timeline.broken_barh(spans_s, (row - 0.25, 0.5), color=style.VERMILION, alpha=0.2, lw=0)
        timeline.vlines([span[0] for span in spans_s], row - 0.3, row + 0.3, color=style.VERMILION)
    timeline.set_yticks(range(len(kinds)), kinds)
    timeline.set(ylim=(max(len(kinds), 1) - 0.5, -0.5), title="Injected faults")
    counts = [0, *(int(epoch.silent.sum()) for epoch in run.epochs)]
    silent.fill_between(run.times_s, counts, step="post", color=style.GRAY, lw=0)
    silent.set(xlabel=style.TIME_LABEL, ylabel="Satellites (count)", xlim=(0, run.end_s))
    silent.set(title="Silent satellites", ylim=(0, max(counts) * 1.1 or 1))
    silent.yaxis.set_major_locator(MaxNLocator(4, integer=True))
