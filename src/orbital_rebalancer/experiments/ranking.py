"""Names the winner of a comparison, or says that it is a tie or undecided."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.experiments.grid_table import Row, format_axis_value
from orbital_rebalancer.experiments.statistics import (
    CONFIDENCE,
    compute_geometric_mean,
    compute_mean,
)
from orbital_rebalancer.results.objective import has_fixed_duration
from orbital_rebalancer.scenario.schema import TrainingSettings

COUNTED_STATUSES = ("reached", "missed", "infeasible")
CONTENDER_AXES = ("planner.policy", "training.algorithm", "training.aggregator")
"""Keys that choose between methods. The other keys describe the mission."""
TIME_RESOLUTION = 1e-5
"""Times whose ratio is this close to 1 are equal. It is the last decimal that a ranking prints."""


class Measurement(NamedTuple):
    """Mission time to an accuracy. If the run missed it, the time is a lower bound."""

    time_s: float
    """0 for a run that stopped before its first commit, which no mean includes."""
    is_missed: bool


class Ranking(NamedTuple):
    winners: list[str]
    """One name, several if it is a tie or undecided, or none."""
    headline: str
    explanation: str


SeedValues = Mapping[str, Mapping[int, float | None]]
"""The result of each name on each seed. None marks a run that counts against its name."""

DIFFERENT_TARGETS_RANKING = Ranking([], "No winner.", "The settings have different targets.")
DIFFERENT_HORIZONS_RANKING = Ranking([], "No winner.", "The settings have different horizons.")
_ONE_SEED_TEXT = "One seed gives no confidence interval, and others may change the order."
_UNPAIRED_RANKING = Ranking([], "No winner.", "There are no paired runs to compare.")


def rank_comparison(rows: Sequence[Row], trainings: Sequence[TrainingSettings] = ()) -> Ranking:
    """Rank the policies of a comparison's runs at the lowest target that all of them have.

    trainings holds the settings of the runs, which must have one target_class_recall.
    """
    if (
        len({training.has_recall_target and training.target_class_recall for training in trainings})
        > 1
    ):
        return DIFFERENT_TARGETS_RANKING
    names = dict.fromkeys(row["policy"] for row in rows)
    for target in sorted({row.get("target_accuracy", 0) for row in rows}):
        runs = [row for row in rows if row.get("target_accuracy", 0) == target]
        settings = {name: [row for row in runs if row["policy"] == name] for name in names}
        if all(settings.values()):
            return rank_settings(settings)
    return DIFFERENT_TARGETS_RANKING


def rank_sweep(rows: Sequence[Row], axes: Sequence[str]) -> dict[str, Ranking]:
    """Rank the values of the first of CONTENDER_AXES that varies, at each value of the others.

    The result is keyed by those other values. It is empty if none of CONTENDER_AXES varies.
    """
    axes = [axis for axis in axes if axis != "seed" and len({str(row[axis]) for row in rows}) > 1]
    settings: dict[str, dict[str, list[Row]]] = {}
    if contender_axis := next((axis for axis in CONTENDER_AXES if axis in axes), None):
        for row in rows:
            point = ", ".join(
                f"{axis} = {format_axis_value(row[axis])}"
                for axis in axes
                if axis != contender_axis
            )
            settings.setdefault(point, {}).setdefault(row[contender_axis], []).append(row)
    return {point: rank_settings(groups) for point, groups in settings.items()}


def rank_settings(settings: Mapping[str, Sequence[Row]]) -> Ranking:
    """Rank the named groups of runs by their times, or with a fixed duration by their accuracies.

    The lowest geometric mean of the times wins. It ties with a name whose time is equal on every
    seed, and the result is undecided if the paired confidence interval of another name includes
    a ratio of 1.
    """
    durations = {
        has_fixed_duration(row)
        for rows in settings.values()
        for row in rows
        if row.get("test_accuracy") is not None
    }
    if len(durations) > 1:
        return Ranking([], "No winner.", "The settings have different objectives.")

    def get_value(row: Row) -> float | None:
        if any(durations):
            return row.get("test_accuracy")
        return row["mission_time_s"] if row["status"] == "reached" else None

    values = {
        name: {row["seed"]: get_value(row) for row in rows if row["status"] in COUNTED_STATUSES}
        for name, rows in settings.items()
    }
    if any(durations):
        return rank_accuracies(values)
    return _rank_seed_values(values, _rank_times, "missed the target", "No run reached the target.")


def rank_accuracies(accuracies: SeedValues) -> Ranking:
    """Rank test accuracies, in which None marks an infeasible run. Ties are as for times."""
    return _rank_seed_values(accuracies, _rank_means, "was infeasible", "No run was feasible.")


def _rank_seed_values(
    values: SeedValues,
    rank_values: Callable[[Mapping[str, list[float]]], Ranking],
    miss_predicate: str,
    all_missed_text: str,
) -> Ranking:
    """Rank the names on the seeds that all of them have. A miss is a value of None.

    The fewest misses win. rank_values decides among equals, on the seeds that none of them missed.
    """
    seeds: set[int] = set.intersection(*map(set, values.values()))
    if len(values) < 2 or not seeds:
        return _UNPAIRED_RANKING
    misses = {name: sum(values[name][seed] is None for seed in seeds) for name in values}
    if min(misses.values()) == len(seeds):
        return Ranking([], "No winner.", all_missed_text)
    names = [name for name in values if misses[name] == min(misses.values())]
    notes = [
        f"{name} {miss_predicate} on {count} of {len(seeds)} seeds."
        for name, count in misses.items()
        if count
    ]
    if omitted_count := len(set().union(*values.values()) - seeds):
        notes.append(
            f"The ranking omits {omitted_count} of {omitted_count + len(seeds)} seeds, on which "
            "a run is unfinished or failed the check."
        )
    paired: dict[str, list[float]] = {name: [] for name in names}
    for seed in sorted(seeds):
        by_name = {name: value for name in names if (value := values[name][seed]) is not None}
        for name in names if len(by_name) == len(names) else ():
            paired[name].append(by_name[name])
    if len(names) == 1:
        return Ranking(names, f"{names[0]} wins.", " ".join(notes))
    if not paired[names[0]]:
        return Ranking(names, f"Undecided between {_join_names(names)}.", " ".join(notes))
    ranking = rank_values(paired)
    return ranking._replace(explanation=" ".join([ranking.explanation, *notes]))


def _rank_times(times_s: Mapping[str, list[float]]) -> Ranking:
    best, *others = sorted(times_s, key=lambda name: compute_geometric_mean(times_s[name])[:1])
    times_s = {
        name: times_s[best] if np.allclose(values, times_s[best], TIME_RESOLUTION, 0) else values
        for name, values in times_s.items()
    }
    ratios = {
        name: compute_geometric_mean(
            [time_s / best_s for time_s, best_s in zip(times_s[name], times_s[best], strict=True)]
        )
        for name in others
    }
    tied = [
        name
        for name, ratio in ratios.items()
        if times_s[name] == times_s[best] or (ratio.low is not None and ratio.low <= 1)
    ]
    ratio = ratios[runner_up := _select_runner_up(times_s, best, tied or others)]
    digit_count = 5 if 1 < (ratio.value or 1) < 1.005 else 2  # A difference must not print as 1.00.
    text = f"{runner_up} took {ratio.value:.{digit_count}f} times as long as {best}"
    interval = None
    if ratio.low is not None:
        interval = f"{ratio.low:.{digit_count}f} to {ratio.high:.{digit_count}f}"
    return _build_ranking(times_s, best, tied, text, interval)


def _rank_means(values: Mapping[str, list[float]]) -> Ranking:
    best, *others = sorted(values, key=lambda name: -sum(values[name]))
    gaps = {
        name: compute_mean(
            [100 * (high - low) for high, low in zip(values[best], values[name], strict=True)],
            (-100, 100),
        )
        for name in others
    }
    tied = [
        name
        for name, gap in gaps.items()
        if values[name] == values[best] or (gap.low is not None and gap.low <= 0)
    ]
    gap = gaps[runner_up := _select_runner_up(values, best, tied or others)]
    text = f"The test accuracy of {runner_up} is {gap.value:.2f} points below that of {best}"
    interval = None if gap.low is None else f"{gap.low:.2f} to {gap.high:.2f}"
    if not tied and gap.low is not None and math.isclose(gap.low, gap.value or 0):
        # Accuracies are multiples of one test image, so equal differences can be chance.
        text += " on every seed. Equal differences give no confidence interval."
        return Ranking([best], f"{best} wins on these seeds.", text)
    return _build_ranking(values, best, tied, text, interval)


def _select_runner_up(values: Mapping[str, list[float]], best: str, names: list[str]) -> str:
    """Return the first of names whose values differ from those of best, or else the first."""
    return min(names, key=lambda name: values[name] == values[best])


def _build_ranking(
    values: Mapping[str, list[float]], best: str, tied: list[str], text: str, interval: str | None
) -> Ranking:
    """text compares best with the runner-up, and interval belongs to its figure."""
    equal_names = [best, *(name for name in tied if values[name] == values[best])]
    equal_text = f"{_join_names(equal_names)} have the same result on every seed."
    if tied and equal_names[1:] == tied:
        equal_text += "" if interval else f" {_ONE_SEED_TEXT}"
        return Ranking(equal_names, f"A tie between {_join_names(equal_names)}.", equal_text)
    if interval is None:
        text += f". {_ONE_SEED_TEXT}"
        headline = f"{best} wins on this seed."
    else:
        text += f" ({CONFIDENCE:.0%} interval: {interval})."
        headline = f"{best} wins."
    if tied:
        headline = f"Undecided between {_join_names([best, *tied])}."
        text += " More seeds may decide it."
    if equal_names[1:]:
        text += f" {equal_text}"
    return Ranking([best, *tied], headline, text)


def _join_names(names: list[str]) -> str:
    return f"{', '.join(names[:-1])} and {names[-1]}"
