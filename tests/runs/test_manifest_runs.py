"""Whole runs on the images of data.manifest."""

import csv
import json
import shutil

import numpy as np
import pytest
from support.commands import run_command, run_json_command
from support.manifest_projects import REGIONS, SCENARIO, write_project
from support.paths import REPOSITORY_ROOT
from support.user_projects import extend_copy, extend_run

from orbital_rebalancer.results.region_accuracy import summarize_regions

SOURCE_MODULE = """
import csv, pathlib

ROOT = pathlib.Path(__file__).parent
ROWS = list(csv.DictReader((ROOT / "manifest.csv").read_text().splitlines()))

def load_images():
    return [row | {"path": ROOT / "images" / row["path"]} for row in ROWS]
"""


@pytest.fixture(scope="module")
def project(tmp_path_factory):
    path = write_project(tmp_path_factory.mktemp("manifest"))
    run_command("run", path, "--output", path.parent / "run", "--check", exit_status=3)
    return path.parent


@pytest.mark.processes
def test_a_resumed_run_restores_tiles_without_the_manifest_and_images(project):
    expected = extend_copy(project / "run", 30)
    shutil.rmtree(project / "images")
    (project / "manifest.csv").unlink()
    outcome, stderr = extend_run(directory := shutil.copytree(project / "run", project / "b"), 30)
    assert outcome == expected
    assert "manifest.csv (data.manifest) is missing" in stderr
    summary = json.loads((directory / "summary.json").read_text())
    assert summary["tile_count"] == 60
    assert summary["restored_tile_count"] > 0
    assert summary["test_region_image_counts"] == dict(zip(REGIONS, [16, 8], strict=True))


@pytest.mark.processes
@pytest.mark.parametrize("is_function", [False, True])
def test_a_grid_repeats_a_run_only_after_the_manifest_has_changed(tmp_path, is_function):
    path = (write_function_project if is_function else write_project)(tmp_path)

    def compare_policies():
        options = "--policies=none", "--seeds=1", "--output", tmp_path / "grid"
        run_command("compare", path, *options)
        return (tmp_path / "grid/results.csv").read_text()

    first = compare_policies()
    assert compare_policies() == first
    manifest = tmp_path / "manifest.csv"
    manifest.write_text(manifest.read_text().replace("first,train,alpha", "first,train,beta", 9))
    assert compare_policies() != first


@pytest.mark.processes
def test_the_report_shows_the_accuracy_of_each_region(project):
    summary = run_json_command("status", project / "run")
    accuracies = summary["test_region_accuracies"]
    north, south = (accuracies[name] for name in REGIONS)
    assert (2 * north + south) / 3 == pytest.approx(summary["test_accuracy"])
    run_command("report", project / "run", "--figures=svg")
    [path] = (project / "run").rglob("regions.csv")
    rows = list(csv.DictReader(path.read_text().splitlines()))
    assert {
        row["region"].lstrip("'"): float(row["test_accuracy"]) for row in rows
    } == pytest.approx(accuracies)
    assert {row["region"] for row in rows} == {"north", "'=<b>south"}


def test_a_region_has_the_mean_recall_of_its_own_classes():
    regions, labels = np.array(["a", "a", "a", "b", ""]), np.array([0, 0, 2, 1, 1])
    assert summarize_regions(regions, labels, np.array([0, 1, 2, 0, 1])) == {
        "test_region_accuracies": {"a": 0.75, "b": 0.0},
        "test_region_image_counts": {"a": 3, "b": 1},
        "test_region_class_counts": {"a": 2, "b": 1},
    }
    assert summarize_regions(np.array([""] * 5), labels, labels) == {}


def write_function_project(directory):
    (directory / "my_images.py").write_text(SOURCE_MODULE)
    path = write_project(directory)
    path.write_text(
        SCENARIO.replace('"images"\nmanifest = "manifest.csv"', '"my_images:load_images"')
    )
    return path


@pytest.mark.processes
def test_resume_does_not_call_the_source_function(tmp_path):
    run_command(
        "run", write_function_project(tmp_path), "--output", tmp_path / "run", exit_status=3
    )
    expected = extend_copy(tmp_path / "run", 30)
    shutil.rmtree(tmp_path / "images")
    for name in ("manifest.csv", "my_images.py"):
        (tmp_path / name).unlink()
    assert extend_run(tmp_path / "run", 30)[0] == expected


@pytest.mark.processes
def test_the_example_source_reaches_its_target(tmp_path):
    path = REPOSITORY_ROOT / "examples/custom_source.toml"
    summary = run_json_command("run", path, "--output", tmp_path / "run", "--check")
    assert (summary["verdict"], summary["tile_count"]) == ("passed", 1600)
    assert summary["test_region_accuracies"].keys() == {"east", "west"}
