"""A kill after any write outside the training loop does not change the result."""

import json
import shutil

import pytest
from support.commands import run_command, run_json_command
from support.launchers import SCENARIO, build_options, write_faults
from support.stop_points import record_stop_points

KEYS = ("outcome", "model_sha256", "mission_time_s", "round_count", "energy_wh", "fault_count")
KEYS += ("missing_tile_counts", "unscheduled_fault_count")
SETTINGS = {
    "training.horizon_s": 130,
    "training.target_accuracy": 0.99,
    "planner.policy": "none",
    "data.tiles_per_satellite": 100,
    "ground.archive": "false",
}
EXTENSION = ("--set", "training.horizon_s=260")


@pytest.fixture(params=["ground", "orbit"])
def run_arguments(request, tmp_path):
    """The arguments of `run` up to --output. The disk fault takes effect after the horizon."""
    settings = SETTINGS | {"training.aggregator": request.param}
    settings |= write_faults(tmp_path / "faults.csv", ["160,stale_disk,sat4,100"])
    return ["run", SCENARIO, *build_options(settings), "--output"]


def select_result(summary):
    return {key: summary[key] for key in KEYS}


def read_result(directory):
    return select_result(json.loads((directory / "summary.json").read_text()))


def complete_run(*arguments):
    summary = run_json_command(*arguments, "--check", exit_status=3)
    assert summary["verdict"] == "passed", arguments
    return select_result(summary)


def test_first_execution_is_completed_after_any_stop(run_arguments, tmp_path):
    directory = tmp_path / "run"
    copies = record_stop_points(directory, tmp_path / "copies", *run_arguments, directory)
    assert {"after-Genesis", "after-Finish", "before-rename-summary.json"} <= copies.keys()
    expected = read_result(directory)
    assert expected["round_count"] > 0
    finished_early = shutil.copytree(copies["after-Finish"], tmp_path / "finished-early")
    assert complete_run("resume", finished_early, "--finish") == expected
    for label, copy in copies.items():
        arguments = ["resume"] if (copy / "scenario.toml").exists() else run_arguments
        assert complete_run(*arguments, copy) == expected, label


def test_finish_before_the_genesis_is_refused_and_changes_nothing(run_arguments, tmp_path):
    directory = tmp_path / "run"
    copies = record_stop_points(directory, tmp_path / "copies", *run_arguments, directory)
    paths = list(copies.values())[: list(copies).index("after-Genesis")]
    paths = [path for path in paths if (path / "scenario.toml").exists()]
    for path in paths[0], paths[-1]:
        run_command("resume", path, "--finish", exit_status=2)
        assert complete_run("resume", path) == read_result(directory)


def test_extension_is_completed_or_absent_after_any_stop(run_arguments, tmp_path):
    directory = tmp_path / "run"
    first_copies = record_stop_points(directory, tmp_path / "first", *run_arguments, directory)
    short = read_result(directory)
    copies = record_stop_points(directory, tmp_path / "copies", "resume", directory, *EXTENSION)
    expected = read_result(directory)
    assert expected["round_count"] > short["round_count"]
    assert (short["fault_count"], expected["fault_count"]) == (0, 1)
    for label in "after-Finish", "before-rename-summary.json":
        assert complete_run("resume", first_copies[label], *EXTENSION) == expected, label
    labels = list(copies)
    for label in labels[: labels.index("after-Finish") + 1]:
        repeated = shutil.copytree(copies[label], tmp_path / f"repeated-{label}")
        assert complete_run("resume", repeated, *EXTENSION) == expected, label
        assert complete_run("resume", copies[label]) in (short, expected), label


def test_live_fault_of_the_leader_has_the_same_effect_after_a_stop(tmp_path):
    settings = SETTINGS | write_faults(tmp_path / "faults.csv", ["30,wipe_live_disk,leader,0"])
    settings |= {"training.aggregator": "orbit", "ground.archive": "true"}
    directory = tmp_path / "run"
    arguments = "run", SCENARIO, *build_options(settings), "--output", directory
    copies = record_stop_points(directory, tmp_path / "copies", *arguments)
    # The last copy with this label follows the wipe, and precedes the satellite's next save.
    (copy,) = (path for label, path in copies.items() if label.startswith("before-rename-volatile"))
    summary = run_json_command("resume", copy, exit_status=3)
    assert select_result(summary) == read_result(directory)
