"""The built-in scenario itself. The other tests replace it with connected.toml."""

from pathlib import Path

import pytest
from support.commands import run_command, run_json_command

from orbital_rebalancer.scenario import loader

pytestmark = pytest.mark.processes

SPLIT_MESH = Path(loader.__file__).with_name("builtin.toml"), "--variant", "split_mesh"
ENGINES = {"planned": "processes", "none": "in-process", "full": "in-process"}


def test_a_partial_move_learns_every_class_and_beats_none_full_and_ground_training(tmp_path):
    planned, none, full = (
        run_json_command(
            "run",
            *SPLIT_MESH,
            *("--policy", name, "--engine", engine, "--check", "--output", tmp_path / name),
        )
        for name, engine in ENGINES.items()
    )
    assert planned["min_class_recall"] > 0.5
    assert 0 < planned["moved_tile_count"] < planned["tile_count"] / 5
    assert full["moved_tile_count"] > 0  # From orbit, it moves only what the leader reaches.
    assert planned["mission_time_s"] < full["mission_time_s"] < none["mission_time_s"]
    assert planned["mission_time_s"] < run_json_command("plan", *SPLIT_MESH)["ground_training_s"]


def test_plan_says_where_the_time_goes_and_when_the_ground_would_be_sooner():
    output = run_command("plan", *SPLIT_MESH, "--set", "ground.rate_bps=1e10").stdout
    assert "waiting for contacts" in output
    assert "Training on the ground would be sooner" in output
