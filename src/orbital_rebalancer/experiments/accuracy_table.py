"""Compares jobs with a fixed duration by their test accuracy at given mission times."""

from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.experiments.grid import CellResult
from orbital_rebalancer.experiments.grid_table import Row
from orbital_rebalancer.experiments.ranking import Ranking, rank_accuracies
from orbital_rebalancer.experiments.statistics import Mean, compute_geometric_mean, compute_mean
from orbital_rebalancer.results.best_versions import find_lasting_time, read_test_accuracy
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario

MAX_TIME_COUNT = 100
EVALUATED_STATUSES = ("reached", "missed")
"""A run that stopped before its horizon keeps its last model."""


def fix_durations(
    settings: Mapping[str, Scenario], times_s: Iterable[float]
) -> tuple[dict[str, Scenario], list[float]]:
    """Return settings with the objective that times_s need, and the times to compare.

    A job that would stop at its target runs until the last of times_s instead. Without times_s,
    jobs with a fixed duration are compared at their horizon, and the others at no time.
    """
    times_s = sorted(set(times_s))
    if len(times_s) > MAX_TIME_COUNT:
        raise InputError(f"times has {len(times_s)} values: expected at most {MAX_TIME_COUNT}.")
    horizons_s = {
        name: setting.training.horizon_s
        for name, setting in settings.items()
        if setting.training.has_fixed_duration
    }
    if not times_s:
        if horizons_s and (len(horizons_s) < len(settings) or len(set(horizons_s.values())) > 1):
            raise InputError(
                f"{', '.join(settings)} differ in training.objective or training.horizon_s: "
                "pass the times at which to compare their accuracies."
            )
        return dict(settings), list(set(horizons_s.values()))
    for name, horizon_s in horizons_s.items():
        if times_s[-1] > horizon_s:
            raise InputError(
                f"times: {times_s[-1]:g} s is after training.horizon_s = {horizon_s:g} of {name}."
            )
    overrides = {"training.objective": "accuracy", "training.horizon_s": times_s[-1]}
    return {
        name: setting if name in horizons_s else apply_overrides(setting, overrides)
        for name, setting in settings.items()
    }, times_s


def _measure_speedup(pairs: Sequence[tuple[Path, Path, float]], time_s: float) -> Mean:
    """Return how many times sooner the reference had each (run, reference, accuracy) of pairs.

    The result is empty unless both runs of every pair had trained to it by time_s.
    """
    ratios = []
    for run, reference, accuracy in pairs:
        run_s, reference_s = (
            find_lasting_time(path, accuracy, time_s) for path in (run, reference)
        )
        if not (run_s and reference_s):
            return Mean(None)
        ratios.append(run_s / reference_s)
    return compute_geometric_mean(ratios)


def compare_accuracies(
    results: Sequence[CellResult], names: Sequence[str], time_s: float
) -> tuple[list[Row], Ranking]:
    """Return one row per name, and the ranking at time_s. names[0] is the reference."""
    accuracies: dict[str, dict[int, float]] = {name: {} for name in names}
    infeasible_seeds: dict[str, dict[int, None]] = {name: {} for name in names}
    directories: dict[tuple[str, int], Path] = {}
    for result in results:
        name, seed = result.cell.labels["policy"], result.cell.labels["seed"]
        if result.status in EVALUATED_STATUSES:
            directories[name, seed] = result.directory
            accuracies[name][seed] = read_test_accuracy(result.directory, time_s)
        elif result.status == "infeasible":
            infeasible_seeds[name][seed] = None
    ranking = rank_accuracies({name: accuracies[name] | infeasible_seeds[name] for name in names})
    reference, rows = accuracies[names[0]], []
    for name, values in accuracies.items():
        differences = [values[seed] - reference[seed] for seed in values if seed in reference]
        mean = compute_mean(list(values.values()), (0, 1))
        difference = compute_mean(differences, (-1, 1))
        pairs = [
            (directories[name, seed], directories[names[0], seed], accuracy)
            for seed, accuracy in values.items()
            if seed in reference
        ]
        speedup = _measure_speedup(pairs, time_s)
        rows.append(
            {
                "policy": name,
                "mission_time_s": time_s,
                "run_count": len(values),
                "test_accuracy": mean.value,
                "test_accuracy_low": mean.low,
                "test_accuracy_high": mean.high,
                "pair_count": len(differences),
                "difference": difference.value,
                "difference_low": difference.low,
                "difference_high": difference.high,
                "speedup": speedup.value,
                "speedup_low": speedup.low,
                "speedup_high": speedup.high,
                "is_winner": name in ranking.winners,
            }
        )
    return rows, ranking
