"""One event for each model version, from the commands and the API."""

import json
import subprocess
import sys

import pytest
from support.commands import TEST_SCENARIO_PATH, run_command
from support.paths import REPOSITORY_ROOT
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from tensorboard.util.tensor_util import make_ndarray

import orbital_rebalancer as orbital

pytestmark = pytest.mark.processes

EXAMPLE_PATH = REPOSITORY_ROOT / "examples" / "track_tensorboard.py"
OVERRIDES = {
    "constellation.planes": 2,
    "data.tiles_per_satellite": 500,
    "data.tile_bytes": 1e4,
    "training.target_accuracy": 0.3,
    "planner.policy": "full",
}


@pytest.fixture(scope="module")
def scenario():
    return orbital.load_scenario(TEST_SCENARIO_PATH, OVERRIDES)


@pytest.fixture(scope="module")
def reference(scenario, tmp_path_factory):
    """The result of a run, and what its on_version has received."""
    directory, events = tmp_path_factory.mktemp("tracking") / "run", []
    return orbital.run(scenario, directory, engine="in-process", on_version=events.append), events


def test_events_are_the_rows_of_the_rounds_table(reference):
    result, events = reference
    assert [event["model_version"] for event in events] == [*range(1, len(result.rounds) + 1)]
    assert events == result.rounds[list(events[0])].to_dict("records")
    assert events[-1]["moved_tile_count"] > 0
    assert list(orbital.read_events(result.directory, follow=True)) == events


def test_every_field_is_documented(reference):
    text = (EXAMPLE_PATH.parents[1] / "docs" / "guides" / "python.md").read_text()
    assert [name for name in reference[1][0] if f"`{name}`" not in text] == []


def test_command_prints_the_events_after_a_version(reference):
    result, events = reference
    lines = run_command("events", result.directory, "--after", 1).stdout.splitlines()
    assert list(map(json.loads, lines)) == events[1:]


def test_command_refuses_a_directory_without_a_run(tmp_path):
    assert str(tmp_path) in run_command("events", tmp_path, exit_status=2).stderr


def test_resume_on_processes_neither_repeats_nor_omits_an_event(scenario, reference, tmp_path):
    events = []

    def fail_at_second_version(event):
        if event["model_version"] == 2:
            raise ConnectionError
        events.append(event)

    with pytest.raises(ConnectionError):
        orbital.run(scenario, tmp_path / "run", on_version=fail_at_second_version)
    for _ in range(2):
        orbital.resume(tmp_path / "run", on_version=events.append)
    assert events == reference[1]


def test_grid_labels_the_events_of_each_run(scenario, reference, tmp_path):
    events, directory = [], tmp_path / "grid"
    for _ in range(2):
        vary = {"planner.policy": ["full", "none"]}
        orbital.sweep(scenario, vary, output=directory, job_count=1, on_version=events.append)
    assert sorted(map(json.dumps, events)) == sorted(
        map(json.dumps, orbital.read_events(directory))
    )
    assert len({event["run_id"] for event in events}) == 2
    moving = [event for event in events if event["labels"]["planner.policy"] == "full"]
    assert [{name: event[name] for name in reference[1][0]} for event in moving] == reference[1]


def test_example_logs_each_version_to_tensorboard_once(tmp_path):
    (tmp_path / "run").mkdir()
    (tmp_path / "run/run.lock").touch()  # An interrupt before the start leaves only this file.
    command = [sys.executable, EXAMPLE_PATH, "run", "run/logs", "training.target_accuracy=0.5"]
    for _ in range(2):
        subprocess.run(command, cwd=tmp_path, check=True)
    accumulator = EventAccumulator(str(tmp_path / "run/logs"), {"tensors": 0}).Reload()
    scalars = accumulator.Tensors("validation_accuracy")
    events = list(orbital.read_events(tmp_path / "run"))
    assert [item.step for item in scalars] == [event["model_version"] for event in events]
    expected = [event["validation_accuracy"] for event in events]
    assert [make_ndarray(item.tensor_proto) for item in scalars] == pytest.approx(expected)
