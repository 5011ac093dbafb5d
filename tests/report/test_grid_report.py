import json
import re
import shutil

import pandas
import pytest
from support.commands import QUICK_OPTIONS, TEST_SCENARIO_PATH, run_command, run_json_command

from orbital_rebalancer.report.writer import write_report
from orbital_rebalancer.results.status import read_status

pytestmark = pytest.mark.processes

FIXED_VARIANTS = """
[variants.long]
training = { algorithm = "fedavg", objective = "accuracy", horizon_s = 40 }

[variants.slow]  # One round takes 20 s.
planner.policy = "none"
training.algorithm = "fedavg"
training.aggregator = "ground"
training.samples_per_round = 200
training.tiles_per_s = 10
"""


def test_comparison_exports_the_measured_results(comparison):
    files = comparison / "report-files"
    assert (files / "ratios.csv").read_bytes() == (comparison / "ratios.csv").read_bytes()
    assert (files / "runs.csv").read_bytes() == (comparison / "results.csv").read_bytes()
    end_times_s = pandas.read_csv(files / "accuracy.csv").groupby("policy")["mission_time_s"].max()
    runs = pandas.read_csv(files / "runs.csv").set_index("policy")
    assert end_times_s.to_dict() == runs["mission_time_s"].to_dict()


def test_violated_and_pending_runs_are_not_plotted(comparison, tmp_path):
    directory = shutil.copytree(comparison, tmp_path / "grid")
    pending, violated = directory.glob("runs/*/result.json")
    pending.unlink()
    result = json.loads(violated.read_text()) | {"status": "violated"}
    violated.write_text(json.dumps(result | {"check": {"violation_count": 1}}))
    html = write_report(directory).read_text()
    assert "Check failed on 1 of 2 runs" in html
    assert "Some runs are unfinished" in html
    assert "<img" not in html


def test_sweep_has_a_figure_per_varied_key(tmp_path):
    options = [*QUICK_OPTIONS, "--vary", "training.horizon_s=2,1000", "--vary", "data.skew=iid"]
    run_command("sweep", *options, "--output", tmp_path)
    write_report(tmp_path, figure_format="svg")
    names = {path.name for path in (tmp_path / "report-files").glob("*.svg")}
    assert names == {
        "accuracy.svg",
        "axis-training.horizon_s.svg",
        "axis-training.horizon_s-moved.svg",
        "costs.svg",
        "costs-energy.svg",
    }


@pytest.mark.parametrize("axis", ["target_accuracy=0.2,0.3", "target_class_recall=0.01,0.02"])
def test_sweep_over_targets_has_no_winner(tmp_path, axis):
    run_command("sweep", *QUICK_OPTIONS, "--vary", f"training.{axis}", "--output", tmp_path)
    assert "The settings have different targets." in write_report(tmp_path).read_text()


def test_comparison_of_recall_targets_has_no_winner(tmp_path):
    (path := tmp_path / "scenario.toml").write_text(
        "variants.low.training.target_class_recall = 0.01\n"
        "variants.high.training.target_class_recall = 0.02\n"
    )
    options = "--policies", "low,high", "--seeds", "1"
    process = run_command("compare", path, *QUICK_OPTIONS, *options, "--output", tmp_path / "grid")
    assert "different targets" in process.stdout
    assert "The settings have different targets." in write_report(tmp_path / "grid").read_text()


def compare_at_times(directory, times):
    path = directory.with_suffix(".toml")
    path.write_text(TEST_SCENARIO_PATH.read_text() + FIXED_VARIANTS)
    options = "--policies=none,long,slow", "--seeds=1", "--set=data.tiles_per_satellite=200"
    return run_json_command("compare", path, *options, "--times", times, "--output", directory)


@pytest.fixture(scope="module")
def fixed_comparison(tmp_path_factory):
    directory = tmp_path_factory.mktemp("fixed") / "grid"
    return directory, compare_at_times(directory, "3s,6s")


@pytest.mark.parametrize("has_tables", [True, False])
def test_report_ranks_at_the_compared_time(fixed_comparison, has_tables, tmp_path):
    directory, comparison = (
        shutil.copytree(fixed_comparison[0], tmp_path / "a"),
        fixed_comparison[1],
    )
    if not has_tables:
        (directory / "comparison.json").unlink()
    page = write_report(directory).read_text()
    text = " ".join(re.sub("<[^>]*>", " ", page).split())
    assert comparison["conclusion"].splitlines()[-1].partition(": ")[2] in text
    for row in comparison["accuracies"][-3:]:
        assert f"{row['policy']} {row['test_accuracy']:.1%} test accuracy at 6" in text
    assert "Some runs continue after 6" in text
    assert "The column speedup says" in text


def test_run_without_a_version_is_missed_and_named_with_its_classes(fixed_comparison):
    directory, comparison = fixed_comparison
    run = comparison["runs"][-1]
    assert (run["round_count"], run["status"]) == (0, "missed")
    class_name = run["zero_recall_classes"].split(";")[0]
    page = write_report(directory).read_text()
    for text in (str(comparison["warnings"]), str(read_status(directory)["warnings"]), page):
        assert "policy = slow: 1 of 1 runs delivered no trained version" in text
        assert re.search(
            f"policy = slow: the test recall is 0 for the class(es)? {class_name}", text
        )


def test_repetition_archives_lost_rows_and_stale_figures(fixed_comparison, tmp_path):
    directory = shutil.copytree(fixed_comparison[0], tmp_path / "grid")
    export_directory = directory / "report-files"
    write_report(directory, figure_format="pdf")
    write_report(directory, figure_format="svg")
    figure_names = {path.name for path in export_directory.glob("*.pdf")}
    assert "accuracies.pdf" in figure_names
    (export_directory / "notes.csv").write_text("a,b\n")
    compare_at_times(directory, "2s,3s,6s")
    assert not list(directory.glob("previous-*"))
    table = (directory / "accuracies.csv").read_bytes()
    compare_at_times(directory, "4s,6s")
    assert (directory / "previous-1/accuracies.csv").read_bytes() == table
    write_report(directory, figure_format="svg")
    assert {path.name for path in export_directory.glob("previous-1/*")} == figure_names
    assert not list(export_directory.glob("*.pdf"))
    assert (export_directory / "notes.csv").exists()


def test_sweep_over_fixed_durations_has_no_winner(tmp_path):
    options = "--set=training.objective=accuracy", "--vary=training.horizon_s=0.01,5"
    run_command("sweep", *QUICK_OPTIONS[2:], *options, "--output", tmp_path)
    assert "The settings have different horizons." in write_report(tmp_path).read_text()
