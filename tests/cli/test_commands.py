import contextlib
import csv
import os
import pty
import shutil
import signal
import subprocess

import pandas
import pytest
from PIL import Image
from support.commands import (
    COMMAND,
    QUICK_OPTIONS,
    run_command,
    run_json_command,
    start_command,
    wait_until,
)
from support.launchers import build_hook_environment
from support.processes import list_descendants, wait_for_process_exits

from orbital_rebalancer.jobs.preview.estimates import BASE_DISK_BYTES
from orbital_rebalancer.records.references import REFERENCE_BYTES
from orbital_rebalancer.results.status import read_progress, read_status

pytestmark = pytest.mark.processes

RUN_KEYS = """reached_target mission_time_s wall_time_s round_count trained_sample_count
test_accuracy satellite_count tile_count moved_tile_count moved_bits energy_wh
min_reserve_margin_wh paused_satellite_s refused_action_count predicted_mission_time_s
max_planning_wall_s max_plan_age_s min_class_recall model_sha256"""
PLAN_KEYS = """satellite_count moved_tile_count predicted_round_count predicted_mission_time_s
planning_wall_s"""


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("run")
    return directory, run_json_command("run", *QUICK_OPTIONS, "--output", directory)


def test_run_prints_the_documented_keys(finished_run):
    summary = finished_run[1]
    assert set(RUN_KEYS.split()) <= summary.keys()
    assert summary["reached_target"]


def test_check_and_status_read_the_run(finished_run):
    directory, summary = finished_run
    assert run_json_command("check", directory)["violations"] == []
    status = run_json_command("status", directory)
    assert (status["state"], status["model_sha256"]) == ("finished", summary["model_sha256"])


def test_check_exits_1_when_a_store_is_gone(finished_run, tmp_path):
    directory = shutil.copytree(finished_run[0], tmp_path / "copy")
    shutil.rmtree(directory / "satellites" / "3")
    assert run_json_command("check", directory, exit_status=1)["violations"]


def test_predict_writes_one_row_per_image(finished_run, tmp_path):
    Image.new("RGB", (40, 30), "navy").save(tmp_path / "sea.png")
    run_command("predict", finished_run[0], tmp_path, "--output", tmp_path / "out.csv")
    [row] = csv.DictReader((tmp_path / "out.csv").read_text().splitlines())
    assert row["path"].endswith("sea.png")
    assert 0.1 <= float(row["probability"]) <= 1


def test_saved_plan_is_executed_by_the_table_policy(tmp_path):
    options = [*QUICK_OPTIONS, "--policy", "floor:5"]
    plan = run_json_command("plan", *options, "--output", "moves.csv", cwd=tmp_path)
    assert set(PLAN_KEYS.split()) <= plan.keys()
    assert [forecast["policy"] for forecast in plan["forecasts"]] == ["floor:5", "none", "full"]
    summary = run_json_command("run", *QUICK_OPTIONS, "--policy", "table:moves.csv", cwd=tmp_path)
    moves = pandas.read_csv(tmp_path / "moves.csv")
    assert moves["tile_count"].sum() == plan["moved_tile_count"]
    assert 0 < summary["moved_tile_count"] <= plan["moved_tile_count"]


def test_missed_target_exits_3_with_the_reason(tmp_path):
    process = run_command("run", "--set", "training.horizon_s=30", exit_status=3, cwd=tmp_path)
    assert "not reached within training.horizon_s = 30" in process.stderr
    assert "No round committed" not in process.stderr
    assert "Classes: 0=AnnualCrop" in process.stderr
    assert "\x1b" not in process.stderr + process.stdout


def test_fleet_without_spare_energy_names_the_cause(tmp_path):
    assignments = ["initial_wh=48", "allowance_wh_per_orbit=0", "idle_w=0"]
    options = [f"--set=energy.{assignment}" for assignment in assignments]
    summary = run_json_command(
        "run", *options, "--set=training.horizon_s=50", exit_status=3, cwd=tmp_path
    )
    assert summary["round_count"] == 0
    assert "paused for lack of energy" in summary["reason"]
    assert summary["energy_wait_s"] == pytest.approx(summary["mission_time_s"])


def test_an_exhausted_budget_is_not_blamed_on_ground_contact(tmp_path):
    option = "--set=training.energy_budget_wh=2"
    reason = run_json_command("run", option, exit_status=3, cwd=tmp_path)["reason"]
    assert "training.energy_budget_wh" in reason
    assert "ground" not in reason


def test_plan_names_an_exhausted_table(tmp_path):
    (tmp_path / "contacts.csv").write_text(
        "source,target,start_s,end_s,rate_bps\ngs0,sat0,0,40,1e9\n"
    )
    options = ["--set=constellation.contacts=contacts.csv", "--set=data.skew=iid"]
    options += ["--set=training.tiles_per_s=10"]
    plan = run_json_command("plan", *options, exit_status=3, cwd=tmp_path)
    assert plan["reason"].endswith("table is exhausted: it ends at 40 s")
    options += ["--set=energy.initial_wh=48", "--set=energy.idle_w=0"]
    options += ["--set=energy.allowance_wh_per_orbit=0"]
    error = run_json_command("plan", *options, exit_status=3, cwd=tmp_path)["error"]
    assert "No round is predicted" in error


def test_validate_names_the_classes_that_no_satellite_holds():
    [notice] = run_json_command("validate", "--set=constellation.planes=1")["notices"]
    assert "at most 0.8 against" in notice
    assert "(2): " in notice


def test_predict_accepts_one_image_and_replaces_its_own_table(finished_run, tmp_path):
    Image.new("RGB", (40, 30), "navy").save(tmp_path / "sea.png")
    Image.new("RGB", (40, 30), "green").save(tmp_path / "old.png")
    run_command("predict", finished_run[0], "old.png", "--output", "out.csv", cwd=tmp_path)
    run_command("predict", finished_run[0], "sea.png", "--output", "out.csv", cwd=tmp_path)
    assert pandas.read_csv(tmp_path / "out.csv")["path"].tolist() == ["sea.png"]


def test_progress_is_live_on_a_terminal(tmp_path):
    controller, terminal = pty.openpty()
    command = [*COMMAND, "run", *QUICK_OPTIONS, "--output", tmp_path]
    environment = os.environ | {"TERM": "xterm"}
    with subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=terminal, env=environment
    ) as process:
        os.close(terminal)
        output = b""
        with contextlib.suppress(OSError), open(controller, "rb", 0) as file:  # EIO at the end
            while chunk := file.read(4096):
                output += chunk
    assert process.returncode == 0
    assert b"\x1b[2K" in output
    assert b"round 2 " in output


def test_interrupted_run_leaves_no_process_and_resumes(tmp_path):
    options = ["--set", "training.target_accuracy=0.55", "--output", tmp_path / "a"]
    environment = build_hook_environment(tmp_path) | {"BLOCKED_COMMIT_EPOCH": "3"}
    with start_command("run", *options, environment=environment) as process:
        wait_until(lambda: read_progress(tmp_path / "a") or process.poll() is not None)
        children = list_descendants(process.pid)
        assert read_status(tmp_path / "a")["state"] == "running"
        process.send_signal(signal.SIGINT)
    assert process.returncode == 130
    assert len(children) > 16
    wait_for_process_exits(children)
    assert read_status(tmp_path / "a")["state"] == "stopped"
    assert run_json_command("resume", tmp_path / "a", "--check")["violations"] == []


def test_init_writes_a_scenario_that_validates(tmp_path):
    run_command("init", "--set", "constellation.planes=5", cwd=tmp_path)
    report = run_json_command("validate", tmp_path / "scenario.toml")
    assert (report["satellite_count"], report["shortfall"]) == (20, None)
    assert report["estimated_disk_bytes"] > BASE_DISK_BYTES + report["tile_count"] * REFERENCE_BYTES
