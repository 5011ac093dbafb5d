"""Open limits of FedBuff and of training on the ground, in jobs with a fixed duration."""

import subprocess

from cli_runner import COMMAND, TIMEOUT_S
from known_issues.support import guard_setup, mark_known_issue
from runs.test_ground_runs import build_wiped_run_arguments

import orbital_rebalancer as orbital


def run_job(directory, *arguments):
    """Return the summary in directory. A fix would change the exit status, so it is ignored."""
    subprocess.run([*COMMAND, *map(str, arguments)], timeout=TIMEOUT_S, check=False)
    return orbital.open_run(directory).summary


@mark_known_issue("the ground's planner restores only a class that has no intact tile")
def test_downlink_restores_lost_tiles_before_the_horizon(tmp_path):
    with guard_setup():
        summary = run_job(tmp_path / "run", *build_wiped_run_arguments(tmp_path))
        assert summary["lost_tile_count"] > 0
    assert summary["restored_tile_count"] > 0


@mark_known_issue("FedBuff waits for buffer_size updates, although too few satellites have tiles")
def test_fedbuff_steps_or_stops_if_its_buffer_cannot_fill(tmp_path):
    faults_path = tmp_path / "faults.csv"
    faults_path.write_text("time_s,kind,target,duration_s\n0,wipe_disk,sat3,0\n")
    options = ["--set", "training.algorithm=fedbuff", "--set", "training.buffer_size=4"]
    options += ["--set", "constellation.planes=1", "--set", "training.model_bytes=1e5"]
    options += ["--set", "training.objective=accuracy", "--set", "training.horizon_s=20000"]
    options += ["--set", "ground.archive=false", "--set", f"faults.schedule={faults_path}"]
    options += ["--set", "training.model=mlp", "--set", "data.tile_size=4"]
    options += ["--set", "data.tiles_per_satellite=200", "--engine", "in-process"]
    with guard_setup():
        summary = run_job(tmp_path / "run", "run", *options, "--output", tmp_path / "run")
        assert summary["missing_tile_counts"] == {"sat3": 200}
    assert summary["round_count"] > 0 or summary["outcome"] == "infeasible"
