"""A model can reach its target and never predict some class. Every result says so."""

import json

import pandas
import pytest
from support.commands import run_command, run_json_command

import orbital_rebalancer as orbital
from orbital_rebalancer.datasets.synthetic import CLASS_NAMES
from orbital_rebalancer.results.class_recalls import list_recall_warnings

SCENARIO = """
constellation.contacts = "contacts.csv"
data = { label_counts = "counts.csv", tile_size = 8 }
planner = { policy = "none", pilot = false }
training = { model = "mlp", aggregator = "ground", target_accuracy = 0.3, tiles_per_s = 100 }
"""
GRID_WARNING = "the test recall is 0 for the class"


@pytest.fixture(scope="module")
def scenario_path(tmp_path_factory):
    """Only sat1 holds the class Highway, and it has no contact before the run has ended."""
    root = tmp_path_factory.mktemp("unlearned")
    counts = pandas.DataFrame(0, pandas.Index(["sat0", "sat1"], name="satellite"), CLASS_NAMES)
    counts.loc["sat0"], counts["Highway"] = 200, [0, 200]
    counts.to_csv(root / "counts.csv")
    contacts = "gs0,sat0,0,90000,1e10\ngs0,sat1,80000,90000,1e10\n"
    (root / "contacts.csv").write_text(f"source,target,start_s,end_s,rate_bps\n{contacts}")
    (root / "scenario.toml").write_text(SCENARIO)
    return root / "scenario.toml"


def assert_names_class(text, prefix):
    assert any(prefix in line and "Highway" in line for line in text.splitlines()), text


@pytest.mark.processes
def test_a_run_names_the_class_in_every_view(scenario_path, tmp_path):
    prefix = "The model has a test recall of 0 for the class"
    for arguments in ("run", scenario_path, "--output"), ("status",):
        process = run_command(*arguments, tmp_path)
        assert_names_class(process.stdout, "zero_recall_classes")
        assert_names_class(process.stderr, f"Warning: {prefix}")
    result = orbital.open_run(tmp_path)
    assert result.reached_target and result.summary["test_recalls"]["Highway"] == 0
    assert_names_class(repr(result), prefix)
    assert run_json_command("status", tmp_path)["warnings"] == result.warnings
    run_command("report", tmp_path)
    page = (tmp_path / "report.html").read_text()
    assert_names_class(page, prefix)
    assert 'class="warning" href="#check">Recall 0 in' in page


@pytest.mark.processes
def test_a_comparison_names_the_class_in_every_view(scenario_path, tmp_path):
    process = run_command(
        "compare", scenario_path, "--policies=none", "--seeds=0", "--output", tmp_path
    )
    assert_names_class(process.stderr, GRID_WARNING)
    assert_names_class(run_command("status", tmp_path).stdout, GRID_WARNING)
    comparison = json.loads((tmp_path / "comparison.json").read_text())
    assert comparison["ratios"][0]["zero_recall_count"] == 1
    assert "Highway" in pandas.read_csv(tmp_path / "results.csv")["zero_recall_classes"][0]
    run_command("report", tmp_path)
    page = (tmp_path / "report.html").read_text()
    assert_names_class(page, GRID_WARNING)
    assert 'class="warning" href="#check">1 with a recall of 0' in page


@pytest.mark.processes
def test_a_sweep_names_the_class(scenario_path, tmp_path):
    result = orbital.sweep(scenario_path, {}, seeds=[0], output=tmp_path)
    assert_names_class(repr(result), GRID_WARNING)
    process = run_command("sweep", scenario_path, "--seeds=0", "--output", tmp_path)
    assert_names_class(process.stderr, GRID_WARNING)


@pytest.mark.parametrize(
    ("recalls", "expected"),
    [
        (None, []),
        ({"a": 0.9, "b": 0.5}, []),
        ({"a": 0.9, "b": 0.004}, ["The test recall of the class b is only 0.4%"]),
        ({"a": 0.0, "b": 0.0}, ["The model has a test recall of 0 for the classes a, b"]),
    ],
)
def test_only_a_low_recall_has_a_warning(recalls, expected):
    warnings = list_recall_warnings({"test_recalls": recalls, "test_accuracy": 0.7})
    assert [warning.partition(". ")[0] for warning in warnings] == expected
