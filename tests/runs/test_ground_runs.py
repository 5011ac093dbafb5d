"""The outputs of a job that trains on the ground."""

import pandas as pd
from cli_runner import run_command, run_json_command

OPTIONS = ["--engine", "in-process", "--check", "--set", "planner.pilot=false"]
OPTIONS += ["--set", "training.model=mlp"]
OPTIONS += ["--set", "data.tile_size=4", "--set", "data.tiles_per_satellite=200"]


def build_wiped_run_arguments(directory):
    """Return the command of a job with a fixed duration in which sat3 loses its tiles at 1 s."""
    faults_path = directory / "faults.csv"
    faults_path.write_text("time_s,kind,target,duration_s\n1,wipe_disk,sat3,0\n")
    options = ["--policy", "downlink", "--set", "ground.tiles_per_s=20"]
    options += ["--set", "ground.rate_bps=1e6", "--set", "ground.uplink_rate_bps=1e9"]
    options += ["--set", "training.objective=accuracy", "--set", "training.horizon_s=60"]
    options += ["--set", f"faults.schedule={faults_path}"]
    return ["run", *OPTIONS, *options, "--output", directory / "run"]


def test_planned_reaches_the_target_on_a_fast_ground_and_the_outputs_count_its_tiles(tmp_path):
    options = ["--set", "ground.tiles_per_s=5000", "--set", "training.target_accuracy=0.3"]
    summary = run_json_command("run", *OPTIONS, *options, "--output", tmp_path / "run")
    assert summary["reached_target"]
    assert 0 < summary["ground_tile_count"] == summary["moved_tile_count"] <= summary["tile_count"]
    transfers = pd.read_csv(tmp_path / "run" / "transfers.csv")
    assert transfers["target"].str.startswith("gs").all()
    assert transfers["tile_count"].sum() == summary["ground_tile_count"]
    assert (pd.read_csv(tmp_path / "run" / "rounds.csv")["contributor_count"] == 1).all()
    run_command("report", tmp_path / "run")
    report = (tmp_path / "run" / "report.html").read_text()
    assert "to the ground" in report
    assert "may be sooner" not in report


def test_ground_trains_for_a_fixed_duration_on_captured_tiles(tmp_path):
    options = ["--policy", "downlink", "--set", "ground.tiles_per_s=20"]
    options += ["--set", "data.capture_duration_s=1000", "--set", "ground.archive=false"]
    options += ["--set", "training.objective=accuracy", "--set", "training.horizon_s=100"]
    summary = run_json_command("run", *OPTIONS, *options, "--output", tmp_path / "run")
    assert (summary["outcome"], summary["objective"]) == ("horizon", "accuracy")
    captured_count = summary["tile_count"] + summary["unreported_capture_count"]
    assert 0.8 * captured_count < summary["ground_tile_count"] <= captured_count <= 16 * 20
    assert summary["test_accuracy"] > 0.2


def test_job_with_a_fixed_duration_does_not_promise_a_restoration_by_resume(tmp_path):
    process = run_command(*build_wiped_run_arguments(tmp_path), exit_status=4)
    assert "restores no tile after its horizon" in process.stderr
    assert "`resume` restores them" not in process.stderr + process.stdout
