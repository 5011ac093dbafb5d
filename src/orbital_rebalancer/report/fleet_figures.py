"""The figures of one run's tiles, links, batteries and faults."""

from collections.abc import Sequence

import numpy as np
from matplotlib.axes import Axes
from matplotlib.colors import LogNorm
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.report import style
from orbital_rebalancer.report.run_data import RunData, get_active_duration
from orbital_rebalancer.report.run_statistics import LinkUsage

MAX_NAMED_CLASS_COUNT = 50
RANKING_LENGTH = 10


def draw_label_mix(run: RunData, figure: Figure) -> None:
    """Draw the tiles per satellite and class, before and after."""
    initial, final = run.initial_counts, run.final_counts
    before, after = figure.subplots(1, 2, sharey=True)
    order = np.lexsort((-initial.max(1) / np.maximum(initial.sum(1), 1), initial.argmax(1)))
    norm = LogNorm(1, max(initial.max(), final.max(), 10))
    for axes, counts, title in ((before, initial, "Before"), (after, final, "After")):
        pixels = np.ma.masked_equal(counts[order].T, 0)
        image = axes.imshow(pixels, "viridis_r", norm, aspect="auto", interpolation="none")
        axes.set(title=title, xlabel="Satellites, by\nlargest class", xticks=[])
        axes.grid(False)
    colorbar = figure.colorbar(image, ax=after, label="Tiles held", aspect=25)
    style.format_log_axis(colorbar.ax.yaxis)
    _label_classes(run, figure, before)


def draw_class_coverage(run: RunData, figure: Figure) -> None:
    axes, rows = figure.subplots(), np.arange(len(run.class_names))
    first, last = (100 * (counts > 0).mean(0) for counts in (run.initial_counts, run.final_counts))
    axes.hlines(rows, first, last, color=style.LIGHT_GRAY)
    axes.plot(first, rows, "o", color=style.GRAY, mfc="white", ms=6, label="Before")
    axes.plot(last, rows, "o", color=style.BLUE, ms=3.5, label="After")
    axes.set_xlabel("Satellites that hold\nthe class (%)")
    axes.set(xlim=(-5, 105), ylim=(len(rows) - 0.5, -0.5))
    _label_classes(run, figure, axes)
    style.add_legend(figure)


def _label_classes(run: RunData, figure: Figure, axes: Axes) -> None:
    if len(run.class_names) <= MAX_NAMED_CLASS_COUNT:
        style.label_rows(axes, [style.format_label(name) for name in run.class_names])
    else:
        figure.set_figheight(style.TEXT_LINE_INCHES * MAX_NAMED_CLASS_COUNT)
        axes.set_ylabel("Class index")


def draw_receivers(run: RunData, figure: Figure) -> None:
    """Draw the satellites that received the most tiles from others, against the mean."""
    axes, counts = figure.subplots(), run.tiles.received_tile_count
    order = np.argsort(-counts, kind="stable")[: min(RANKING_LENGTH, np.count_nonzero(counts))]
    axes.barh(range(len(order)), counts[order], 0.7, color=style.VERMILION)
    label = f"Mean of the {np.count_nonzero(counts):,} receivers"
    axes.axvline(float(counts[counts > 0].mean()), color=style.INK, lw=0.9, ls="--", label=label)
    names = [style.format_label(run.node_names[index]) for index in order]
    _label_ranking(axes, names, "Tiles received from satellites")
    axes.set_ylabel("Busiest receivers")
    style.add_legend(figure)


def draw_busiest_links(run: RunData, usage: LinkUsage, figure: Figure) -> None:
    """Rank links between satellites and ground links separately, since the latter are slower."""
    axes = figure.subplots()
    groups = np.flatnonzero(~usage.is_ground), np.flatnonzero(usage.is_ground)
    indices = np.concatenate([group[: RANKING_LENGTH // 2] for group in groups])
    rows, tiles_s, models_s = range(len(indices)), usage.tiles_s[indices], usage.models_s[indices]
    axes.barh(rows, tiles_s, 0.7, color=style.VERMILION, label="Tiles")
    axes.barh(rows, models_s, 0.7, tiles_s, color=style.SKY_BLUE, label="Models and control")
    names = [
        style.format_label(" → ".join(run.node_names[node] for node in pair))
        for pair in zip(usage.source[indices], usage.target[indices], strict=True)
    ]
    _label_ranking(axes, names, "Transmission time (s)")
    axes.set_ylabel("Busiest of each kind")
    style.add_legend(figure)


def _label_ranking(axes: Axes, names: Sequence[str], value_label: str) -> None:
    style.label_rows(axes, names)
    style.format_value_axis(axes, value_label, max(len(names), 3))


def draw_link_utilization(run: RunData, utilization: FloatArray, figure: Figure) -> None:
    """utilization is the result of compute_epoch_utilization."""
    axes, times_s = figure.subplots(), run.times_s
    tiles, models, ground = 100 * utilization.T
    if run.epochs:
        for values, color, name in (
            (models + tiles, style.VERMILION, "tiles"),
            (models, style.SKY_BLUE, "models"),
        ):
            axes.stairs(values, times_s, fill=True, color=color, label=f"Inter-satellite: {name}")
        axes.stairs(ground, times_s, baseline=None, color=style.INK, label="Ground links")
    axes.set(xlabel=style.TIME_LABEL, ylabel="Mean utilization (%)")
    axes.set(xlim=(0, run.end_s), ylim=(0, None))
    style.add_legend(figure)


def draw_battery(run: RunData, figure: Figure) -> None:
    """Draw the spread of levels. If the reserves differ, levels are relative to the reserve."""
    axes, reserves_wh = figure.subplots(), run.world.reserve_wh
    is_uniform = np.ptp(reserves_wh) == 0
    offsets_wh = 0.0 if is_uniform else reserves_wh
    levels_wh = np.array([run.world.initial_wh, *(epoch.levels_wh for epoch in run.epochs)])
    bounds = np.percentile(levels_wh - offsets_wh, (0, 10, 50, 90, 100), axis=1)
    for low, high, alpha, label in ((0, 4, 0.15, "All satellites"), (1, 3, 0.3, "Middle 80%")):
        axes.fill_between(
            run.times_s, bounds[low], bounds[high], color=style.BLUE, alpha=alpha, lw=0, label=label
        )
    axes.plot(run.times_s, bounds[2], color=style.BLUE, label="Median")
    if run.epochs:
        minima_wh = [(epoch.min_levels_wh - offsets_wh).min() for epoch in run.epochs]
        axes.stairs(minima_wh, run.times_s, baseline=None, color=style.INK, label="Lowest level")
    axes.axhline(reserves_wh[0] * is_uniform, color=style.VERMILION, ls="--", label="Reserve")
    label = "Battery level (Wh)" if is_uniform else "Level above the reserve (Wh)"
    axes.set(xlabel=style.TIME_LABEL, ylabel=label, xlim=(0, run.end_s))
    style.add_legend(figure, column_count=3)


def draw_faults(run: RunData, figure: Figure) -> None:
    """Draw the scheduled faults by kind, above the count of silent satellites."""
    kinds = sorted({fault.kind for fault in run.faults})
    figure.set_figheight(1.8 + 0.18 * len(kinds))
    timeline, silent = figure.subplots(2, sharex=True, height_ratios=(len(kinds) + 0.5, 6))
    for row, kind in enumerate(kinds):
        faults = [fault for fault in run.faults if fault.kind == kind]
        spans_s = [(fault.time_s, min(get_active_duration(fault), run.end_s)) for fault in faults]
        timeline.broken_barh(spans_s, (row - 0.25, 0.5), color=style.VERMILION, alpha=0.2, lw=0)
        timeline.vlines([span[0] for span in spans_s], row - 0.3, row + 0.3, color=style.VERMILION)
    timeline.set_yticks(range(len(kinds)), [kind.replace("_", " ").capitalize() for kind in kinds])
    timeline.set(ylim=(max(len(kinds), 1) - 0.5, -0.5), visible=bool(kinds))
    counts = [0, *(int(epoch.silent.sum()) for epoch in run.epochs)]
    silent.fill_between(run.times_s, counts, step="post", color=style.GRAY, lw=0)
    silent.set(xlabel=style.TIME_LABEL, ylabel="Silent satellites", xlim=(0, run.end_s))
    silent.set_ylim(0, max(counts) * 1.1 or 1)
    silent.yaxis.set_major_locator(MaxNLocator(4, integer=True))
