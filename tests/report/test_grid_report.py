import json
import shutil

import pandas
import pytest
from support.commands import QUICK_OPTIONS, run_command

from orbital_rebalancer.report.writer import write_report

pytestmark = pytest.mark.processes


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
