import pytest

from orbital_rebalancer.experiments.accuracy_table import compare_accuracies
from orbital_rebalancer.experiments.grid import Cell, CellResult
from orbital_rebalancer.experiments.ranking import (
    rank_accuracies,
    rank_comparison,
    rank_settings,
    rank_sweep,
)
from orbital_rebalancer.scenario.schema import Scenario


def build_rows(name, times_s, target_accuracy=0.8):
    """A negative time stands for a run that stopped then, below its target."""
    return [
        {"policy": name, "seed": seed, "target_accuracy": target_accuracy}
        | {"mission_time_s": abs(time_s), "status": "reached" if time_s > 0 else "missed"}
        for seed, time_s in enumerate(times_s)
    ]


@pytest.mark.parametrize(
    ("first_s", "second_s", "headline"),
    [
        ([20, 200, 2100], [10, 110, 1000], "b wins."),
        ([10, 12, 9], [11, 10, 12], "Undecided between a and b."),
        ([10], [10], "A tie between a and b."),
        ([10], [12], "a wins on this seed."),
        ([10], [10.01], "a wins on this seed."),
        ([10, 20, 30], [10.04, 20.08, 30.13], "a wins."),
        ([10, 20], [10.01, 19.99], "Undecided between a and b."),
        ([10, 20], [10, 20], "A tie between a and b."),
        ([-1, 5], [50, 50], "b wins."),
        ([-1, 5], [50, -50], "Undecided between a and b."),
        ([9, 9], [12, 20], "Undecided between a and b."),
        ([-1], [-2], "No winner."),
    ],
)
def test_the_winner_needs_fewer_misses_or_a_paired_interval_above_1(first_s, second_s, headline):
    rows = build_rows("a", first_s) + build_rows("b", second_s)
    assert rank_comparison(rows).headline == headline


def test_times_that_differ_below_the_printed_precision_tie():
    rows = build_rows("a", [100, 200]) + build_rows("b", [100.0002, 200.0004])
    assert rank_comparison(rows) == rank_comparison(rows[:2] + build_rows("b", [100, 200]))
    assert rank_comparison(rows).winners == ["a", "b"]


def test_different_targets_and_violated_runs_have_no_winner():
    assert rank_comparison(build_rows("a", [1], 0.5) + build_rows("b", [9])).winners == []
    violated = build_rows("a", [1])[0] | {"status": "violated"}
    assert rank_comparison([violated, *build_rows("b", [9])]).winners == []


def test_a_sweep_ranks_the_policies_at_each_value():
    rows = [
        row | {"planner.policy": name, "ground.rate_bps": rate_bps}
        for rate_bps, name, time_s in [(1e3, "a", 50), (1e3, "b", 90), (1e6, "a", 3), (1e6, "b", 2)]
        for row in build_rows(name, [time_s] * 2)
    ]
    rankings = rank_sweep(rows, ["ground.rate_bps", "planner.policy"])
    assert {point: ranking.winners for point, ranking in rankings.items()} == {
        "ground.rate_bps = 1,000": ["a"],
        "ground.rate_bps = 1,000,000": ["b"],
    }


def test_equal_differences_of_accuracy_claim_no_confidence_interval():
    ranking = rank_accuracies({"a": {1: 0.5625, 2: 0.4}, "b": {1: 0.5, 2: 0.3375}})
    assert ranking.headline == "a wins on these seeds."
    assert "95%" not in ranking.explanation


@pytest.mark.parametrize("kind", ["comparison", "sweep"])
@pytest.mark.parametrize(
    ("accuracies", "winners", "explanation"),
    [
        (
            {"a": [0.9, 0.91, None], "b": [0.5, 0.4, 0.5]},
            ["b"],
            "a was infeasible on 1 of 3 seeds.",
        ),
        ({"a": [0.5, 0.4], "b": [0.9, 0.81], "c": [None, None]}, ["b"], "c was infeasible on 2 of"),
        ({"a": [0.9, None], "b": [None, 0.5]}, ["a", "b"], "b was infeasible on 1 of 2 seeds."),
    ],
)
def test_infeasible_run_counts_against_its_name(kind, accuracies, winners, explanation, tmp_path):
    results, settings = [], {name: [] for name in accuracies}
    for name, values in accuracies.items():
        for seed, accuracy in enumerate(values):
            status = "infeasible" if accuracy is None else "reached"
            summary = {"objective": "accuracy", "test_accuracy": accuracy} if accuracy else {}
            settings[name].append({"seed": seed, "status": status} | summary)
            (directory := tmp_path / f"{name}{seed}").mkdir()
            table = f"mission_time_s,test_accuracy\n0,0.1\n5,{accuracy}\n"
            (directory / "best_versions.csv").write_text(table)
            cell = Cell({"policy": name, "seed": seed}, Scenario())
            results.append(CellResult(cell, directory, status, summary))
    if kind == "sweep":
        ranking = rank_settings(settings)
    else:
        rows, ranking = compare_accuracies(results, list(accuracies), 10)
        assert [row["policy"] for row in rows if row["is_winner"]] == winners
    assert ranking.winners == winners
    assert explanation in ranking.explanation


def test_ranking_counts_the_seeds_that_it_omits():
    rows = build_rows("a", [1, 2, 3]) + build_rows("b", [9, 9, 9])
    rows[0]["status"] = "failed"
    assert "omits 1 of 3 seeds" in rank_comparison(rows).explanation


def test_explanation_describes_the_undecided_pair_and_not_the_identical_one():
    accuracies = {"a": {0: 0.6, 1: 0.7}, "b": {0: 0.6, 1: 0.7}, "c": {0: 0.65, 1: 0.5}}
    times_s = {"a": [10, 20], "b": [10, 20], "c": [9, 40]}
    rows = [row for name in times_s for row in build_rows(name, times_s[name])]
    for ranking, prefix in (
        (rank_accuracies(accuracies), "The test accuracy of c is 7.50 points below"),
        (rank_comparison(rows), "c took 1.34 times as long"),
    ):
        assert ranking.headline == "Undecided between a, b and c."
        assert ranking.explanation.startswith(prefix)
        assert ranking.explanation.endswith("a and b have the same result on every seed.")
