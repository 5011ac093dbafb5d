"""Jobs with training.objective = "accuracy", and their comparison at fixed times."""

import json
import shutil
from pathlib import Path

import pytest
from scipy import stats
from support.commands import run_command, run_json_command

import orbital_rebalancer as orbital
from orbital_rebalancer.base.durations import parse_duration
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.experiments.accuracy_table import compare_accuracies, fix_durations
from orbital_rebalancer.experiments.grid import Cell, CellResult
from orbital_rebalancer.experiments.ranking import rank_accuracies, rank_settings
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.scenario.tables import read_table

SMALL_JOB = [
    "--set=data.tiles_per_satellite=500",
    "--set=training.samples_per_round=8",
    "--set=ground.uplink_rate_bps=1e8",
    "--set=ground.round_overhead_s=1",
    "--set=planner.pilot=false",
    "--engine=in-process",
]
FIXED_JOB = ["--set=training.objective=accuracy", "--set=training.horizon_s=20"]


def read_column(path, name):
    return read_table(path, [name]).get_numbers(name, allow_empty=True).tolist()


@pytest.fixture(scope="module", params=["ground", "orbit"])
def finished_run(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("fixed") / "run"
    scenario_path = directory.with_suffix(".toml")
    run_command("init", scenario_path, "--set=training.target_accuracy=0.01")
    options = [*SMALL_JOB, *FIXED_JOB, f"--set=training.aggregator={request.param}"]
    summary = run_json_command("run", scenario_path, *options, "--output", directory, "--check")
    return directory, summary


@pytest.mark.processes
def test_job_ignores_its_target_and_delivers_the_best_version(finished_run):
    directory, summary = finished_run
    assert (summary["outcome"], summary["verdict"]) == ("horizon", "passed")
    accuracies = read_column(directory / "rounds.csv", "validation_accuracy")
    assert len(accuracies) > 4
    assert summary["validation_accuracy"] == max(accuracies)
    assert summary["model_version"] == accuracies.index(max(accuracies)) + 1
    records = [
        value for index, value in enumerate(accuracies) if value > max([0, *accuracies[:index]])
    ]
    table = directory / "best_versions.csv"
    assert read_column(table, "validation_accuracy")[1:] == records
    assert read_column(table, "test_accuracy")[-1] == summary["test_accuracy"]
    assert read_column(table, "mission_time_s")[-1] <= 20


@pytest.mark.processes
def test_resume_extends_the_duration_and_check_verifies_the_version(finished_run, tmp_path):
    directory, summary = finished_run
    copy = shutil.copytree(directory, tmp_path / "copy")
    extended = run_json_command("resume", copy, "--set=training.horizon_s=26", "--check")
    assert extended["round_count"] > summary["round_count"]
    assert extended["validation_accuracy"] >= summary["validation_accuracy"]
    stored = json.loads((copy / "summary.json").read_text())
    (copy / "summary.json").write_text(json.dumps(stored | {"model_version": 1}))
    assert [item["code"] for item in orbital.check(copy).violations] == ["summary-mismatch"]


@pytest.mark.processes
def test_compare_at_times_runs_until_the_last_and_is_reported(tmp_path):
    options = ["--policies=none,full", "--seeds=1-2", "--times=0.1min,12", "--output", tmp_path]
    process = run_command("compare", *SMALL_JOB, *options, "--json")
    assert process.stderr.count("reached the horizon, test accuracy") == 4
    comparison = json.loads(process.stdout)
    assert comparison["status_counts"] == {"reached": 4}
    assert [(row["mission_time_s"], row["policy"]) for row in comparison["accuracies"]] == [
        (6, "none"), (6, "full"), (12, "none"), (12, "full"),
    ]  # fmt: skip
    expected = [run["test_accuracy"] for run in comparison["runs"] if run["policy"] == "full"]
    assert comparison["accuracies"][-1]["test_accuracy"] == pytest.approx(sum(expected) / 2)
    run_command("report", tmp_path)
    page = (tmp_path / "report.html").read_text()
    assert "Best model at 12" in page
    assert comparison["conclusion"].splitlines()[-1].split(": ")[1].split(". ")[0] in page
    assert "missed" not in page.split("<body")[1].split("<table")[0]


def build_result(directory, policy, seed, accuracy, status="reached"):
    path = Path(directory, f"{policy}-{seed}")
    path.mkdir()
    rows = f"mission_time_s,test_accuracy\n0,0.1\n50,{accuracy}\n50.001,0.99\n"
    (path / "best_versions.csv").write_text(rows)
    return CellResult(Cell({"policy": policy, "seed": seed}, load_scenario(None)), path, status, {})


def test_interval_equals_a_paired_t_test_of_the_accuracies_at_that_time(tmp_path):
    values = {"a": [0.5, 0.7, 0.6, 0.4], "b": [0.55, 0.76, 0.64, 0.46]}
    results = [
        build_result(tmp_path, policy, seed, accuracy)
        for policy in values
        for seed, accuracy in enumerate(values[policy])
    ]
    results.append(build_result(tmp_path, "a", 9, 1.0, "violated"))
    (reference, row), (winners, *_) = compare_accuracies(results[::-1], ["a", "b"], 50)
    expected = stats.ttest_rel(values["b"], values["a"]).confidence_interval(0.95)
    assert (row["difference_low"], row["difference_high"]) == pytest.approx(tuple(expected))
    assert (winners, reference["test_accuracy"]) == (["b"], pytest.approx(0.55))
    assert compare_accuracies(results, ["a", "b"], 49)[1].headline.startswith("A tie")


def test_speedup_counts_from_when_the_reference_keeps_the_other_accuracy(tmp_path):
    results = [build_result(tmp_path, policy, 0, 0.6) for policy in "abc"]
    curves = {"a": "5,0.65\n6,0.55\n10,0.7", "c": "20,0.8"}
    for policy, rows in curves.items():
        path = tmp_path / f"{policy}-0" / "best_versions.csv"
        path.write_text(f"mission_time_s,test_accuracy\n0,0.1\n{rows}\n")
    rows, *_ = compare_accuracies(results, "abc", 50)
    assert [row["speedup"] for row in rows] == [1, pytest.approx(5), None]


def test_overlapping_interval_is_undecided():
    ranking = rank_accuracies({"a": {0: 0.5, 1: 0.7}, "b": {0: 0.6, 1: 0.65}})
    assert (ranking.winners, ranking.headline) == (["b", "a"], "Undecided between b and a.")


def test_sweep_ranks_fixed_durations_by_accuracy_and_refuses_mixed_objectives():
    row = {"seed": 0, "status": "reached", "objective": "accuracy"}
    settings = {
        "a": [row | {"mission_time_s": 90, "test_accuracy": 0.5}],
        "b": [row | {"mission_time_s": 99, "test_accuracy": 0.6}],
    }
    assert rank_settings(settings).winners == ["b"]
    settings["a"][0]["objective"] = "time"
    assert rank_settings(settings).winners == []


def test_times_that_no_job_reaches_are_refused():
    fixed = load_scenario(None, {"training.objective": "accuracy", "training.horizon_s": 100})
    assert fix_durations({"a": fixed}, [])[1] == [100]
    with pytest.raises(InputError, match=r"101 s is after training\.horizon_s = 100 of a"):
        fix_durations({"a": fixed}, [101])
    with pytest.raises(InputError, match=r"differ in training\.objective"):
        fix_durations({"a": fixed, "b": load_scenario(None)}, [])


@pytest.mark.parametrize(
    ("text", "expected_s"), [("6h", 21600), (" 1.5 D", 129600), ("30min", 1800), ("1e3", 1000)]
)
def test_duration_has_a_unit(text, expected_s):
    assert parse_duration("--times", text) == expected_s


@pytest.mark.parametrize("text", ["0", "-1h", "6 weeks", "nan", "h", "1e999"])
def test_invalid_duration_is_refused(text):
    with pytest.raises(InputError, match="--times"):
        parse_duration("--times", text)


@pytest.mark.processes
def test_forecast_lasts_until_the_horizon_or_the_budget():
    options = [*SMALL_JOB[2:-1], "--set=training.objective=accuracy", "--policy=none"]
    plan = run_json_command("plan", *options, "--set=training.horizon_s=20000")
    assert (plan["forecast_end_s"], plan["ground_training_s"]) == (20000, None)
    assert any(row["reaches_target"] for row in plan["alternatives"])  # It levels off earlier.
    assert sum(plan["time_use"].values()) == pytest.approx(20000)
    shorter = run_json_command("plan", *options, "--set=training.horizon_s=10000")
    assert plan["predicted_round_count"] == pytest.approx(
        2 * shorter["predicted_round_count"], rel=0.2
    )
    options += [f"--set=training.energy_budget_wh={plan['energy_wh'] / 2}"]
    limited = run_json_command("plan", *options, "--set=training.horizon_s=20000", exit_status=3)
    # Half of the energy would last for 10,000 s, but 8 trainers instead of 16 need 35% less power.
    assert limited["trainers_per_round"] < plan["trainers_per_round"]
    assert limited["forecast_end_s"] == pytest.approx(15500, rel=0.1)
    assert limited["energy_wh"] == pytest.approx(plan["energy_wh"] / 2, rel=0.01)


@pytest.mark.processes
def test_report_of_a_run_names_no_target(finished_run, tmp_path):
    run_command("report", finished_run[0], "--output", tmp_path / "page.html")
    page = (tmp_path / "page.html").read_text()
    assert f"Version {finished_run[1]['model_version']} had the best validation accuracy" in page
    assert not any(text in page for text in ("Target missed", "time-to-target", "the target"))
