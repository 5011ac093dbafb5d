"""Paired runs of policies, variants or algorithms, with ratios and confidence intervals."""

from collections.abc import Iterable, Sequence
from pathlib import Path
from statistics import fmean
from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.base.durations import format_hours
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.experiments.accuracy_table import compare_accuracies, fix_durations
from orbital_rebalancer.experiments.archive import (
    ACCURACIES_FILE,
    COMPARISON_FILE,
    RATIOS_FILE,
    RESULTS_FILE,
    TABLE_NAMES,
    archive_results,
    lock_grid,
)
from orbital_rebalancer.experiments.grid import (
    Cell,
    CellResult,
    GridOptions,
    require_cell_count,
    run_grid,
    write_manifest,
)
from orbital_rebalancer.experiments.grid_table import (
    Row,
    build_result_row,
    count_statuses,
    list_warnings,
    write_rows,
)
from orbital_rebalancer.experiments.ranking import COUNTED_STATUSES, Measurement, rank_comparison
from orbital_rebalancer.experiments.seeds import apply_seed, parse_seeds
from orbital_rebalancer.experiments.statistics import (
    CONFIDENCE,
    compute_geometric_mean,
    find_time_to_accuracy,
)
from orbital_rebalancer.jobs.output_files import has_user_content, write_output
from orbital_rebalancer.jobs.outputs import FORMAT_VERSION, format_json, read_json
from orbital_rebalancer.results.class_recalls import list_zero_recall_classes
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.tables import read_table
from orbital_rebalancer.training.algorithms.registry import ALGORITHMS

DEFAULT_POLICIES = ("planned", "none", "full")
MEAN_COLUMNS = ("round_count", "test_accuracy", "moved_tile_count", "energy_wh")
RATIO_BOUNDS = {
    (False, False): "exact",
    (True, False): "lower",
    (False, True): "upper",
    (True, True): "unknown",
}
"""By whether the policy, and whether the reference, missed the accuracy on any paired seed."""


class ComparisonDesign(NamedTuple):
    """Each policy or variant in names runs on each seed. The first name is the reference."""

    names: Sequence[str]
    algorithms: Sequence[str]
    """Each name runs with each of them, as NAME+ALGORITHM. Without names, the scenario's policy."""
    seeds: str | Iterable[int]
    vary_start_time: bool
    accuracies: Iterable[float]
    """Times to those below the target are read from the same runs.

    A higher accuracy gets runs of its own, because the target changes what the planner does.
    """
    times_s: Iterable[float]
    """With these, or if the jobs have a fixed duration, accuracies are compared, not times."""


def run_comparison(
    scenario: Scenario, design: ComparisonDesign, options: GridOptions
) -> dict[str, Any]:
    """Run the cells of design, write their tables, and return the content of COMPARISON_FILE."""
    settings = _list_settings(scenario, design.names, design.algorithms)
    settings, times_s = fix_durations(settings, design.times_s)
    names = list(settings)
    seed_values, other_accuracies = parse_seeds(design.seeds), sorted(set(design.accuracies))
    if not all(0 < accuracy <= 1 for accuracy in other_accuracies):
        raise InputError(f"accuracies {other_accuracies}: expected numbers > 0 and <= 1.")
    if times_s and other_accuracies:
        raise InputError("accuracies need a target, which a comparison at fixed times lacks.")
    require_cell_count(len(names) * len(seed_values))
    cells = []
    for name, setting in settings.items():
        target = setting.training.target_accuracy
        for accuracy in [target, *(value for value in other_accuracies if value > target)]:
            targeted = apply_overrides(setting, {"training.target_accuracy": accuracy})
            target_label = {} if times_s else {"target_accuracy": accuracy}
            cells += [
                Cell(
                    {"policy": name, **target_label, "seed": seed},
                    apply_seed(targeted, seed, design.vary_start_time),
                )
                for seed in seed_values
            ]
    with run_grid("comparison", scenario, cells, options, TABLE_NAMES) as (directory, results):
        rows = [build_result_row(result) for result in results]
        ratios, accuracy_rows, conclusions = [], [], []
        for time_s in times_s:
            time_rows, (winners, *texts) = compare_accuracies(results, names, time_s)
            accuracy_rows += time_rows
            conclusions.append(f"At {time_s:,.0f} s{format_hours(time_s)}: {' '.join(texts)}")
        if not times_s:
            ratios = [
                row
                for accuracy in [None, *other_accuracies]
                for row in compute_ratios(results, names, accuracy)
                if accuracy != _get_lowest_target(results, row["policy"])
            ]
            winners, *texts = rank_comparison(rows, [cell.scenario.training for cell in cells])
            conclusions.append(" ".join(texts))
        comparison = {
            "format_version": FORMAT_VERSION,
            "directory": directory,
            "reference": names[0],
            "seeds": seed_values,
            "confidence": CONFIDENCE,
            "status_counts": count_statuses(rows),
            "winners": winners,
            "conclusion": "\n".join(conclusions),
            "warnings": list_warnings(results),
            "ratios": ratios,
            "accuracies": accuracy_rows,
            "runs": rows,
        }
        with lock_grid(directory):
            archive_results(directory, TABLE_NAMES, (), _loses_rows(directory, comparison))
            write_manifest("comparison", directory, results, TABLE_NAMES)
            write_rows(directory / RESULTS_FILE, rows)
            write_rows(
                directory / (ACCURACIES_FILE if times_s else RATIOS_FILE), accuracy_rows or ratios
            )
            with write_output(directory / COMPARISON_FILE) as temporary_path:
                temporary_path.write_text(format_json(comparison), encoding="utf-8")
    return comparison


def _loses_rows(directory: Path, comparison: dict[str, Any]) -> bool:
    """Whether the stored ratios or accuracies may have a row that comparison lacks."""
    path = directory / COMPARISON_FILE
    if not path.is_file() or not path.stat().st_size or has_user_content(path):
        return True
    return not _list_row_keys(read_json(path)) <= _list_row_keys(comparison)


def _list_row_keys(comparison: dict[str, Any]) -> set[tuple[Any, ...]]:
    return {
        (table_name, comparison["reference"], row["policy"], row[column])
        for table_name, column in (("ratios", "accuracy"), ("accuracies", "mission_time_s"))
        for row in comparison.get(table_name, ())
    }


def compute_ratios(
    results: Sequence[CellResult], names: Sequence[str], accuracy: float | None
) -> list[Row]:
    """Return one row per name for the time to accuracy, or to each name's own target if None."""
    rows = []
    for name in names:
        own_target = _get_lowest_target(results, name)
        runs, reference_runs = (
            _select_runs(results, selected, accuracy or own_target) for selected in (name, names[0])
        )
        times, reference = (
            {run.cell.scenario.seed: _measure_time(run, accuracy or own_target) for run in selected}
            for selected in (runs, reference_runs)
        )
        is_reference = name == names[0]
        pairs = [(times[seed], reference[seed]) for seed in times if seed in reference]
        timed_pairs = [(time, other) for time, other in pairs if time.time_s and other.time_s]
        mean_time = compute_geometric_mean([time.time_s for time in times.values() if time.time_s])
        ratio = compute_geometric_mean([time.time_s / other.time_s for time, other in timed_pairs])
        missed = (
            any(time.is_missed for time, _ in pairs),
            any(other.is_missed for _, other in pairs),
        )
        row: Row = {
            "policy": name,
            "accuracy": accuracy or own_target,
            "run_count": len(runs),
            "missed_count": sum(time.is_missed for time in times.values()),
            "mission_time_s": mean_time.value,
            "mission_time_low_s": mean_time.low,
            "mission_time_high_s": mean_time.high,
            "pair_count": len(timed_pairs),
            "ratio": ratio.value,
            "ratio_low": ratio.low,
            "ratio_high": ratio.high,
            "ratio_bound": "exact" if is_reference else RATIO_BOUNDS[missed],
        }
        is_run_target = accuracy is None or accuracy >= own_target
        for column in MEAN_COLUMNS:
            values = [run.summary[column] for run in runs if run.summary.get(column) is not None]
            row[f"mean_{column}"] = fmean(values) if values and is_run_target else None
        zero_recall_count = sum(bool(list_zero_recall_classes(run.summary)) for run in runs)
        row["zero_recall_count"] = zero_recall_count if is_run_target else None
        rows.append(row)
    return rows


def _select_runs(results: Sequence[CellResult], name: str, accuracy: float) -> list[CellResult]:
    """Return the runs that give name's time to accuracy. There are none above its targets."""
    target = max(_get_lowest_target(results, name), accuracy)
    return [
        result
        for result in results
        if result.status in COUNTED_STATUSES
        and result.cell.labels["policy"] == name
        and result.cell.labels["target_accuracy"] == target
    ]


def _list_settings(
    scenario: Scenario, names: Sequence[str], algorithms: Sequence[str]
) -> dict[str, Scenario]:
    for option, values in (("policies", names), ("algorithms", algorithms)):
        if len(set(values)) != len(values):
            raise InputError(f"{option} {', '.join(values)}: a name appears twice.")
    if not algorithms:
        return {name: _apply_name(scenario, name) for name in names or DEFAULT_POLICIES}
    for name in names:
        if _is_algorithm_name(name) and name not in scenario.variants:
            raise InputError(f"policies: {name} has no effect, because algorithms replaces it.")
    bases = {f"{name}+": _apply_name(scenario, name) for name in names} or {"": scenario}
    return {
        prefix + algorithm: apply_overrides(base, {"training.algorithm": algorithm})
        for prefix, base in bases.items()
        for algorithm in algorithms
    }


def _is_algorithm_name(name: str) -> bool:
    return name in ("auto", *ALGORITHMS)


def _apply_name(scenario: Scenario, name: str) -> Scenario:
    key = "training.algorithm" if _is_algorithm_name(name) else "planner.policy"
    try:
        return apply_overrides(scenario, scenario.variants.get(name, {key: name}))
    except InputError as error:
        message = f"{name!r}: {error}"
        if scenario.variants and name not in scenario.variants and not _is_algorithm_name(name):
            message += f" The variants are: {', '.join(scenario.variants)}."
        raise InputError(message) from error


def _get_lowest_target(results: Sequence[CellResult], name: str) -> float:
    labels = (result.cell.labels for result in results)
    return float(min(label["target_accuracy"] for label in labels if label["policy"] == name))


def _measure_time(result: CellResult, accuracy: float) -> Measurement:
    training = result.cell.scenario.training
    end_s = result.summary.get("mission_time_s", 0.0)
    if result.summary.get("outcome") == "horizon":
        end_s = training.horizon_s
    if accuracy == training.target_accuracy or result.status == "infeasible":
        return Measurement(end_s, result.status != "reached")
    columns = ["mission_time_s", "validation_accuracy"]
    rounds = read_table(result.directory / "rounds.csv", columns, ["min_class_recall"])
    accuracies = rounds.get_numbers("validation_accuracy", allow_empty=True)
    if training.target_class_recall:  # As in the stopping rule, a version must meet both targets.
        recalls = rounds.get_numbers("min_class_recall", allow_empty=True)
        accuracies = np.where(recalls >= training.target_class_recall, accuracies, np.nan)
    times_s = rounds.get_numbers("mission_time_s")
    time_s = find_time_to_accuracy(times_s.tolist(), accuracies.tolist(), accuracy)
    return Measurement(time_s or end_s, time_s is None)
