"""The figures of one run's training."""

from collections.abc import Sequence, Sized

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator

from orbital_rebalancer.report import style
from orbital_rebalancer.report.baselines import TimeToTarget
from orbital_rebalancer.report.content import format_number
from orbital_rebalancer.report.fault_effects import FaultEffect
from orbital_rebalancer.report.run_data import RunData
from orbital_rebalancer.report.run_statistics import compute_round_phases
from orbital_rebalancer.report.time_findings import TIME_CAUSES, list_times_by_cause

MAX_MARKED_ROUND_COUNT = 40
PHASE_STYLES = (
    ("Model distribution", style.SKY_BLUE),
    ("Training", style.BLUE),
    ("Collection and step", style.ORANGE),
    ("Fault recovery", style.VERMILION),
    ("No round planned", style.LIGHT_GRAY),
    ("Leases, checkpoints", style.PURPLE),
)


def draw_accuracy(run: RunData, figure: Figure) -> None:
    axes = figure.subplots()
    times_s = [row.mission_time_s for row in run.versions]
    accuracies = 100 * np.array([row.validation_accuracy for row in run.versions], float)
    recalls = 100 * np.array([row.min_class_recall for row in run.versions], float)
    target = 100 * run.scenario.training.target_accuracy
    axes.plot(
        times_s, accuracies, color=style.BLUE, marker=_get_marker(times_s), label="Class mean"
    )
    axes.plot(times_s, recalls, color=style.SKY_BLUE, lw=0.9, label="Worst class")
    if not run.scenario.training.has_fixed_duration:
        axes.axhline(target, color=style.GRAY, lw=0.9, ls="--", label=f"Target, {target:g}%")
    axes.set(xlabel=style.TIME_LABEL, ylabel="Validation accuracy (%)")
    axes.set(xlim=(0, run.end_s * 1.02), ylim=(0, 100))
    style.add_legend(figure, column_count=3)


def draw_loss(run: RunData, figure: Figure) -> None:
    axes = figure.subplots()
    points = [(row.mission_time_s, row.training_loss) for row in run.rounds if row.training_loss]
    axes.plot(*np.array(points).T, color=style.BLUE, marker=_get_marker(points))
    axes.set(xlabel=style.TIME_LABEL, ylabel="Training loss (nats per tile)")
    axes.set(xlim=(0, run.end_s * 1.02), ylim=(0, None))


def draw_time_to_target(times: Sequence[TimeToTarget], figure: Figure) -> None:
    """Draw the measured time, which is times[0], beside the predicted ones."""
    axes = figure.subplots()
    labels = []
    for index, time in enumerate(times):
        color = style.BLUE if time.policy == times[0].policy else style.GRAY
        if time.source == "measured":
            axes.barh(index, time.mission_time_s, 0.4, color=color)
        elif time.reaches_target:
            axes.plot(np.array([time.low_s, time.high_s]), [index] * 2, color=color, marker="|")
            axes.plot(time.mission_time_s, index, "D", color=color, mfc="white", ms=5)
        else:
            axes.plot(time.mission_time_s, index, ">", color=color, mfc="white", ms=5)
        value = f"{'' if time.reaches_target else '> '}{format_number(time.mission_time_s)} s"
        labels.append(f"{style.format_label(time.policy)}: {value}\n({time.source})")
    style.label_rows(axes, labels, 0.36)
    style.format_value_axis(axes, "Mission time to target (s)", len(times))


def draw_round_time(run: RunData, figure: Figure) -> None:
    """Draw each round's duration, stacked by phase."""
    axes = figure.subplots()
    phases_s = compute_round_phases(run)
    edges = np.arange(len(phases_s) + 1) + 0.5
    for tops_s, values_s, (label, color) in zip(
        phases_s.cumsum(1).T, phases_s.T, PHASE_STYLES, strict=True
    ):
        if values_s.sum() > 1e-6:
            share = values_s.sum() / run.end_s
            label = f"{label}, {share:.0%}" if share >= 0.01 else f"{label}, <1%"
            axes.stairs(
                tops_s, edges, baseline=tops_s - values_s, fill=True, color=color, label=label
            )
    if len(phases_s) <= MAX_MARKED_ROUND_COUNT:
        axes.vlines(edges, 0, 1, transform=axes.get_xaxis_transform(), color="white", lw=0.8)
    _format_round_axes(axes, len(phases_s), "Duration of the round (s)")
    style.add_legend(figure)


def draw_time_use(run: RunData, figure: Figure) -> None:
    """Draw the measured seconds of each cause, and mark the predicted ones."""
    axes, rows = figure.subplots(), list_times_by_cause(run)
    measured_s, predicted_s = np.array([row[1:3] for row in rows], float).T
    indices = np.arange(len(rows))
    axes.barh(indices, measured_s, 0.6, color=style.BLUE, label="Measured")
    if not np.isnan(predicted_s).all():
        marker = {"color": style.INK, "mfc": "white", "ms": 4, "clip_on": False}
        axes.plot(predicted_s, indices, "D", label="Predicted").pop().set(**marker)
    style.label_rows(
        axes, [style.format_label(text.capitalize(), 24) for text in TIME_CAUSES.values()]
    )
    style.format_value_axis(axes, style.TIME_LABEL, len(rows))
    style.add_legend(figure)


def draw_contributors(run: RunData, effects: Sequence[FaultEffect], figure: Figure) -> None:
    """Draw each round's planned and actual contributors, and shade the rounds with a fault."""
    axes = figure.subplots()
    rounds = [epoch for epoch in run.epochs if epoch.contributor_count > 0]
    edges = np.arange(len(rounds) + 1) + 0.5
    is_affected = np.zeros(len(rounds))
    for effect in effects:
        if effect.first_round is not None:
            is_affected[effect.first_round - 1 : effect.last_round] = 1
    top = 1.12 * run.satellite_count
    if rounds:
        counts = np.array([(epoch.contributor_count, epoch.trainer_count) for epoch in rounds]).T
        axes.stairs(counts[0], edges, fill=True, color=style.SKY_BLUE, label="Contributed")
        axes.stairs(counts[1], edges, baseline=None, color=style.INK, label="Planned to train")
    axes.axhline(run.satellite_count, color=style.GRAY, lw=0.9, ls=":", label="All satellites")
    if is_affected.any():
        shading = {"color": style.VERMILION, "alpha": 0.45, "lw": 0, "zorder": 0.9}
        axes.stairs(top * is_affected, edges, fill=True, label="Round with a fault").set(**shading)
    _format_round_axes(axes, len(rounds), "Number of satellites")
    axes.set_ylim(top=top)
    axes.yaxis.set_major_locator(MaxNLocator(5, integer=True, steps=(1, 2, 5, 10)))
    style.add_legend(figure)


def _get_marker(rows: Sized) -> str:
    return "o" if len(rows) <= MAX_MARKED_ROUND_COUNT else ""


def _format_round_axes(axes: Axes, round_count: int, value_label: str) -> None:
    axes.set(xlabel="Round number", ylabel=value_label)
    axes.set(xlim=(0.5, max(round_count, 1) + 0.5), ylim=(0, None))
    axes.xaxis.set_major_locator(MaxNLocator(6, integer=True, steps=(1, 2, 5, 10), min_n_ticks=1))
    axes.grid(axis="x", visible=False)
