import math
from datetime import UTC, datetime, timedelta

import pytest
from scipy import stats
from support.commands import QUICK_OPTIONS, run_command

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.experiments.compare import compute_ratios
from orbital_rebalancer.experiments.grid import Cell, CellResult
from orbital_rebalancer.experiments.seeds import apply_seed, parse_seeds
from orbital_rebalancer.experiments.statistics import find_time_to_accuracy
from orbital_rebalancer.scenario.loader import load_scenario


def build_result(policy, seed, time_s, status="reached", target=0.8, directory=None):
    scenario = load_scenario(None, {"seed": seed, "training.target_accuracy": target})
    cell = Cell({"policy": policy, "target_accuracy": target, "seed": seed}, scenario)
    return CellResult(cell, directory, status, {"mission_time_s": time_s})


def test_interval_equals_a_paired_t_test_of_the_logs():
    times_s = {"a": [100, 400, 250, 90], "b": [210, 700, 600, 150]}
    results = [
        build_result(policy, seed, time_s)
        for policy in times_s
        for seed, time_s in enumerate(times_s[policy])
    ]
    reference, row = compute_ratios(results[::-1], ["a", "b"], None)
    logs = {policy: list(map(math.log, values)) for policy, values in times_s.items()}
    expected = stats.ttest_rel(logs["b"], logs["a"]).confidence_interval(0.95)
    assert (row["ratio_low"], row["ratio_high"]) == pytest.approx(list(map(math.exp, expected)))
    assert row["ratio"] == pytest.approx(stats.gmean(times_s["b"]) / stats.gmean(times_s["a"]))
    assert (reference["ratio"], row["ratio_bound"]) == (1, "exact")


@pytest.mark.parametrize(
    ("reference_status", "status", "expected"),
    [
        ("reached", "missed", "lower"),
        ("reached", "infeasible", "lower"),
        ("missed", "reached", "upper"),
        ("missed", "missed", "unknown"),
    ],
)
def test_missed_target_gives_only_a_bound(reference_status, status, expected):
    results = [build_result("a", 0, 100, reference_status), build_result("b", 0, 300, status)]
    row = compute_ratios(results, ["a", "b"], None)[1]
    assert (row["ratio"], row["ratio_bound"]) == (pytest.approx(3), expected)
    assert row["ratio_low"] is None


@pytest.mark.parametrize("status", ["violated", "failed", "pending"])
def test_seed_without_two_checked_runs_is_not_paired(status):
    results = [
        build_result("a", 0, 100),
        build_result("a", 1, 1, status),
        build_result("b", 0, 200),
        build_result("b", 1, 800),
    ]
    row = compute_ratios(results, ["a", "b"], None)[1]
    assert (row["pair_count"], row["ratio"]) == (1, pytest.approx(2))


def test_other_accuracies_use_the_curve_or_their_own_runs(tmp_path):
    (tmp_path / "rounds.csv").write_text(
        "mission_time_s,validation_accuracy\n10,0.7\n20,0.7\n30,0.7\n40,0.8\n50,0.8\n60,0.8\n"
    )
    results = [build_result("a", 0, 60, directory=tmp_path), build_result("a", 0, 90, target=0.9)]
    times_s = [
        compute_ratios(results, ["a"], accuracy)[0]["mission_time_s"] for accuracy in (0.7, 0.9)
    ]
    assert times_s == pytest.approx([30, 90])


def test_time_from_the_curve_needs_the_target_class_recall(tmp_path):
    rows = [f"{10 * number},0.8,{0.5 if number > 2 else 0.4}\n" for number in range(1, 6)]
    header = "mission_time_s,validation_accuracy,min_class_recall\n"
    (tmp_path / "rounds.csv").write_text("".join([header, *rows]))
    results = []
    for name, target in (("a", 0.8), ("b", 0.6)):
        overrides = {"training.target_accuracy": target, "training.target_class_recall": 0.5}
        cell = Cell({"policy": name, "target_accuracy": target}, load_scenario(None, overrides))
        results.append(CellResult(cell, tmp_path, "reached", {"mission_time_s": 50}))
    assert compute_ratios(results, ["a", "b"], None)[1]["ratio"] == pytest.approx(1)
    assert compute_ratios(results, ["a", "b"], 0.5)[1]["mission_time_s"] == pytest.approx(50)


def test_time_to_accuracy_needs_three_consecutive_versions():
    accuracies = [0.8, 0.8, 0.7, 0.8, 0.9, 0.8, 0.9]
    assert find_time_to_accuracy(range(7), accuracies, 0.8) == 5
    assert find_time_to_accuracy(range(7), accuracies, 0.85) is None


def test_seed_lists():
    assert parse_seeds("7, 100-102,7") == [7, 100, 101, 102]
    for text in ("5-1", "a", "", "-1", "0-4000000000"):
        with pytest.raises(InputError):
            parse_seeds(text)


def test_start_time_depends_on_the_seed_but_not_on_the_policy():
    def get_start_time(policy, seed, vary_start_time=True, **overrides):
        scenario = load_scenario(None, {"planner.policy": policy, "constellation": overrides})
        return apply_seed(scenario, seed, vary_start_time).constellation.start_time

    start_time = get_start_time("none", 1)
    assert start_time == get_start_time("full", 1) != get_start_time("none", 2)
    assert timedelta() < start_time - datetime(2027, 3, 20, tzinfo=UTC) < timedelta(days=1)
    assert get_start_time("none", 1, False) is None
    assert get_start_time("none", 1, contacts="contacts.csv") is None


@pytest.mark.processes
def test_algorithms_are_compared_with_their_energy_and_accuracy(tmp_path):
    options = ["--policies", "none", "--algorithms", "fedavg,fedavgm", "--seeds", 1]
    output = run_command("compare", *QUICK_OPTIONS, *options, "--output", tmp_path).stdout
    for expected in ("none+fedavg ", "none+fedavgm ", "energy (Wh)", "test accuracy", "One seed"):
        assert expected in output
    scenarios = map(load_scenario, tmp_path.glob("runs/*/scenario.toml"))
    settings = {(scenario.planner.policy, scenario.training.algorithm) for scenario in scenarios}
    assert settings == {("none", "fedavg"), ("none", "fedavgm")}


@pytest.mark.parametrize(("reference_targets", "expected"), [((0.6, 0.75), 1), ((0.6,), None)])
def test_ratio_pairs_only_times_to_the_same_accuracy(reference_targets, expected):
    results = [build_result("a", 0, 100 * target, target=target) for target in reference_targets]
    results.append(build_result("b", 0, 75, target=0.75))
    row = compute_ratios(results, ["a", "b"], None)[1]
    assert (row["accuracy"], row["ratio"]) == (0.75, expected)
