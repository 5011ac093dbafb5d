"""Who led a run, and which rounds were abandoned."""

from collections.abc import Sequence
from itertools import groupby
from typing import NamedTuple

from matplotlib.figure import Figure

from orbital_rebalancer.report import style
from orbital_rebalancer.report.content import Finding, format_count, format_number
from orbital_rebalancer.report.run_data import RunData

MAX_NAMED_LEADER_COUNT = 24


class LeaderInterval(NamedTuple):
    """Consecutive committed epochs of one leader."""

    leader: str
    start_s: float
    end_s: float
    round_count: int


def list_leader_intervals(run: RunData) -> list[LeaderInterval]:
    intervals = []
    for leader, group in groupby(run.epochs, lambda epoch: epoch.leader):
        epochs, name = list(group), "ground" if leader is None else run.node_names[leader]
        round_count = sum(epoch.contributor_count > 0 for epoch in epochs)
        intervals.append(LeaderInterval(name, epochs[0].start_s, epochs[-1].end_s, round_count))
    return intervals


def describe_leaders(run: RunData, intervals: Sequence[LeaderInterval]) -> Finding:
    """Describe a run in which a satellite led."""
    summary = run.summary
    names = {row.leader for row in intervals if row.round_count}
    satellites = names - {"ground"}
    leaders = list(satellites) if len(satellites) < 2 else [f"{len(satellites):,} satellites"]
    answer = " and ".join(leaders + ["the ground"] * ("ground" in names))
    detail = (
        f"The ground committed {format_count(summary['round_count'], 'round')} in "
        f"{format_count(len(run.versions), 'model version')}."
    )
    if abandoned_count := summary["abandoned_round_count"]:
        detail += (
            f" It abandoned {format_count(abandoned_count, 'round')} of other forks, which took "
            f"{format_number(summary['abandoned_energy_wh'])} Wh."
        )
    if surplus_count := summary["surplus_round_count"]:
        detail += f" The job ended with {format_count(surplus_count, 'surplus round')}."
    if energy_wh := summary["energy_after_target_wh"] + summary["restoration_energy_wh"]:
        detail += f" Another {format_number(energy_wh)} Wh were spent after the mission time."
    return Finding("Led by", f"{answer}." if answer else "", detail)


def draw_leaders(run: RunData, intervals: Sequence[LeaderInterval], figure: Figure) -> None:
    """Draw one row per leader, in the order of their first epochs."""
    axes, uncommitted = figure.subplots(), run.uncommitted_epochs
    series = {
        ("Committed", style.BLUE): [row[:3] for row in intervals],
        ("Abandoned", style.VERMILION): [row[1:4] for row in uncommitted if row.is_abandoned],
        ("Surplus", style.GRAY): [row[1:4] for row in uncommitted if not row.is_abandoned],
    }
    spans = sorted((span for group in series.values() for span in group), key=lambda span: span[1])
    names = list(dict.fromkeys(span[0] for span in spans))
    for (label, color), group in series.items():
        if group:
            leaders, starts_s, ends_s = zip(*group, strict=True)
            rows = [names.index(name) for name in leaders]
            axes.hlines(rows, starts_s, ends_s, color, lw=4, label=label)
            axes.plot(starts_s, rows, "|", color=color, ms=4, mew=0.5)
    if len(names) <= MAX_NAMED_LEADER_COUNT:
        style.label_rows(axes, [style.format_label(name) for name in names])
    axes.set(xlabel=style.TIME_LABEL, ylabel="Leader", ylim=(len(names) - 0.5, -0.5))
    axes.set_xlim(0, 1.02 * max(run.end_s, *(span[2] for span in spans)))
    style.add_legend(figure, column_count=3)
