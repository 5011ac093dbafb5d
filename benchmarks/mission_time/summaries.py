"""Geometric means and paired ratios of settings, formatted as table cells."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from statistics import fmean

from design import SEEDS, Run
from result_tables import Outcome, Results, is_counted

from orbital_rebalancer.experiments.statistics import compute_geometric_mean

MISSING = "-"
BOUND_PREFIXES = {(False, False): "", (True, False): "≥ ", (False, True): "≤ ", (True, True): "? "}
"""By whether the numerator, and whether the denominator, missed the accuracy on any seed."""


@dataclass(frozen=True)
class Sample:
    """The checked runs of one setting, by seed."""

    setting: Run
    outcomes: dict[int, Outcome]

    def get_time(self, seed: int) -> float:
        """Return the time to target, or the time at which a run that missed it stopped."""
        return self.outcomes[seed].mission_time_s

    def is_missed(self, seed: int) -> bool:
        return self.outcomes[seed].status == "missed"

    def compute_mean(self, column: str) -> float:
        values = [getattr(outcome, column) for outcome in self.outcomes.values()]
        return fmean(values) if values else math.nan

    def compute_geometric_mean(self, column: str = "mission_time_s") -> float:
        values = [getattr(outcome, column) for outcome in self.outcomes.values()]
        return compute_geometric_mean(values).value or math.nan


def collect_sample(setting: Run, results: Results) -> Sample:
    runs = [setting._replace(seed=seed) for seed in SEEDS]
    return Sample(setting, {run.seed: results[run] for run in runs if is_counted(run, results)})


def format_time(sample: Sample, has_interval: bool = True) -> str:
    if not sample.outcomes:
        return MISSING
    mean = compute_geometric_mean([sample.get_time(seed) for seed in sample.outcomes])
    if missed_count := sum(map(sample.is_missed, sample.outcomes)):
        return f"≥ {mean.value:,.0f} [{missed_count}]"
    if has_interval and mean.high:
        return f"{mean.value:,.0f} ±{mean.high / mean.value - 1:.0%}"
    return f"{mean.value:,.0f}"


def format_ratio(pairs: Sequence[tuple[Sample, Sample]], has_interval: bool = True) -> str:
    """Format the geometric mean of numerator / denominator over pairs and their common seeds.

    A seed is one observation, because the scenarios share its start time and initial model.
    """
    samples = [sample for pair in pairs for sample in pair]
    seeds = sorted(set.intersection(*(set(sample.outcomes) for sample in samples)))
    if not seeds:
        return MISSING
    ratios = [
        math.exp(fmean(math.log(top.get_time(seed) / base.get_time(seed)) for top, base in pairs))
        for seed in seeds
    ]
    missed = tuple(
        any(pair[side].is_missed(seed) for pair in pairs for seed in seeds) for side in (0, 1)
    )
    mean = compute_geometric_mean(ratios)
    interval = f" ({mean.low:.2f}-{mean.high:.2f})" if has_interval and mean.high else ""
    return f"{BOUND_PREFIXES[missed]}{mean.value:.2f}{interval}"


def format_table(column_names: Sequence[str], rows: Sequence[Sequence[object]]) -> str:
    lines = [f"| {' | '.join(map(str, row))} |" for row in [column_names, *rows]]
    return "\n".join([lines[0], "|---" * len(column_names) + "|", *lines[1:]])
