"""Runs on real processes, recorded once for the checker's tests."""

import subprocess

import pytest
from support.commands import COMMAND
from support.recording import Recording

SETTINGS = {
    "data.tiles_per_satellite": 400,
    "data.tile_size": 8,
    "data.tile_bytes": 27e6,
    "ground.uplink_rate_bps": 1e9,
    "training.tiles_per_s": 50,
    "planner.policy": "full",
    "training.algorithm": "fedavgm",
    "training.update_bits": 64,
    "training.min_participation": 0.8,
    "training.samples_per_round": 128,
    "training.target_accuracy": 0.999,
    "training.horizon_s": 90,
}
FAULTS = """time_s,kind,target,duration_s
3,partition,sat0;sat1,6
4,crash,coordinator,1
12,wipe_disk,sat2,0
20,stale_disk,sat5,18
25,pause,sat7,5
30,corrupt_disk,sat9,0
"""


def record_run(directory, settings):
    """Run the built-in scenario on real processes until its horizon."""
    options = [f"--set={key}={value}" for key, value in settings.items()]
    command = [*COMMAND, "run", "--output", directory, *options]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert result.returncode == 3, result.stderr
    return directory


@pytest.fixture(scope="session")
def recorded_directory(tmp_path_factory):
    return record_run(tmp_path_factory.mktemp("recorded") / "run", SETTINGS)


@pytest.fixture(scope="session")
def faulty_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("faulty")
    (directory / "faults.csv").write_text(FAULTS)
    return record_run(directory / "run", SETTINGS | {"faults.schedule": directory / "faults.csv"})


@pytest.fixture
def run(recorded_directory):
    return Recording.from_directory(recorded_directory)


@pytest.fixture
def faulty_run(faulty_directory):
    return Recording.from_directory(faulty_directory)
