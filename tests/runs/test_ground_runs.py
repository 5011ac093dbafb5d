"""The outputs of a job that trains on the ground."""

import pandas as pd
import pytest
from support.commands import run_command, run_json_command
from support.run_arguments import OPTIONS

import orbital_rebalancer as orbital

pytestmark = pytest.mark.processes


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


def build_wiped_run_arguments(directory, uplink_rate_bps):
    """Return the command of a job with a fixed duration in which sat3 loses its tiles at 1 s."""
    faults_path = directory / "faults.csv"
    faults_path.write_text("time_s,kind,target,duration_s\n1,wipe_disk,sat3,0\n")
    options = ["--policy", "downlink", "--set", "ground.tiles_per_s=20"]
    options += [
        "--set",
        "ground.rate_bps=1e6",
        "--set",
        f"ground.uplink_rate_bps={uplink_rate_bps}",
    ]
    options += ["--set", "training.objective=accuracy", "--set", "training.horizon_s=60"]
    options += ["--set", f"faults.schedule={faults_path}"]
    return ["run", *OPTIONS, *options, "--output", directory / "run"]


def test_job_with_a_fixed_duration_restores_lost_tiles_while_it_trains(tmp_path):
    summary = run_json_command(*build_wiped_run_arguments(tmp_path, 1e9))
    assert summary["restored_tile_count"] == summary["lost_tile_count"] > 0
    assert summary["round_count"] > 0


def test_job_that_misses_its_target_restores_lost_tiles_before_the_horizon(tmp_path):
    options = ["--set", "training.objective=time", "--set", "training.target_accuracy=0.99"]
    summary = run_json_command(*build_wiped_run_arguments(tmp_path, 1e9), *options, exit_status=3)
    assert summary["restored_tile_count"] == summary["lost_tile_count"] > 0


def test_job_with_a_fixed_duration_does_not_promise_a_restoration_by_resume(tmp_path):
    process = run_command(*build_wiped_run_arguments(tmp_path, 1e5), exit_status=4)
    summary = orbital.open_run(tmp_path / "run").summary
    assert 0 < summary["restored_tile_count"] < summary["lost_tile_count"]
    assert "restores no tile after its horizon" in process.stderr
    assert "`resume` restores them" not in process.stderr + process.stdout


def test_restoration_that_the_horizon_ends_advises_a_later_horizon(tmp_path):
    options = ["--set", "training.objective=time", "--set", "training.target_accuracy=0.15"]
    process = run_command(*build_wiped_run_arguments(tmp_path, 1e5), *options, exit_status=4)
    assert "With a later horizon (`--set training.horizon_s=SECONDS`), `resume`" in process.stderr
