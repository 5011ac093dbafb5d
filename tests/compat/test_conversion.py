"""An older run is converted once, and a conversion that is interrupted or refused loses nothing."""

import json
import shutil

import pytest
from support.commands import run_command, run_json_command
from support.stop_points import record_stop_points
from support.stored_projects import read_files, read_payloads, unpack_project

import orbital_rebalancer as orbital
from orbital_rebalancer.records.codec import FORMAT_VERSION

pytestmark = pytest.mark.processes

EXTENSION = "--set=training.horizon_s=200"


def read_format_version(directory):
    return json.loads((directory / "run.json").read_text())["format_version"]


@pytest.mark.parametrize(("format_version", "name"), [(1, "killed"), (7, "orbit-killed")])
def test_conversion_is_completed_after_a_kill_at_each_step(tmp_path, format_version, name):
    directory = unpack_project(format_version, tmp_path) / "runs" / name
    old_payloads = read_payloads(directory)
    record_stop_points(directory, copies := tmp_path / "copies", "resume", directory)
    expected = json.loads((directory / "summary.json").read_text())["model_sha256"]
    unconverted = [path for path in copies.iterdir() if read_format_version(path) < FORMAT_VERSION]
    assert len(unconverted) >= 2
    for path in unconverted:
        shutil.rmtree(directory)
        path.rename(directory)
        assert orbital.check(directory).verdict == "passed"
        assert run_json_command("resume", directory, "--check")["model_sha256"] == expected
        assert read_payloads(directory)[: len(old_payloads)] == old_payloads


@pytest.mark.parametrize("name", ["2-rotated", "3-ion", "3-misread"])
def test_converted_run_needs_no_original_input(tmp_path, name):
    project = unpack_project(name, tmp_path)
    horizon_s = orbital.open_run(project / "run").mission_time_s
    option = f"--set=training.horizon_s={3 * horizon_s}"
    process = run_command("resume", project / "run", option, "--json", exit_status=3)
    assert "is missing" not in process.stderr
    directory = shutil.move(project / "run", tmp_path / "received")
    shutil.rmtree(project)
    options = f"--set=training.horizon_s={6 * horizon_s}", "--check"
    summary = run_json_command("resume", directory, *options, exit_status=3)
    assert summary["verdict"] == "passed"
    assert summary["round_count"] > json.loads(process.stdout)["round_count"]


def test_missing_original_is_refused_until_the_command_names_its_path(tmp_path):
    project = unpack_project(7, tmp_path)
    directory, path = project / "runs/killed", (project / "faults.csv").rename(tmp_path / "x.csv")
    files = read_files(directory)
    assert "--set KEY=PATH" in run_command("resume", directory, exit_status=2).stderr
    assert read_files(directory) == files
    assert orbital.resume(directory, {"faults.schedule": str(path)}).reached_target


def test_extension_that_an_earlier_release_began_is_repeated(tmp_path):
    """It removed the summary and replaced scenario.toml before it reopened the log."""
    directory = unpack_project("3-ion", tmp_path) / "run"
    path, round_count = directory / "scenario.toml", len(orbital.open_run(directory).rounds)
    text = path.read_text()
    assert "horizon_s = 40.0" in text
    path.write_text(text.replace("horizon_s = 40.0", "horizon_s = 80.0"))
    (directory / "summary.json").unlink()
    options = "--set=training.horizon_s=80", "--check"
    summary = run_json_command("resume", directory, *options, exit_status=3)
    assert summary["verdict"] == "passed"
    assert summary["round_count"] > round_count


@pytest.mark.parametrize(
    ("format_version", "name"), [(3, "orbit-finished"), ("7-features", "budget-killed")]
)
def test_summary_without_a_further_round_has_the_energy_of_bundles(tmp_path, format_version, name):
    """The launcher of orbit-finished was killed between its Finish and its summary."""
    directory = unpack_project(format_version, tmp_path) / "runs" / name
    (directory / "summary.json").unlink(missing_ok=True)
    summary = orbital.resume(directory, finish=name == "budget-killed").summary
    assert summary["bundle_energy_wh"] > 0
    assert orbital.check(directory).violations == []
    path = directory / "summary.json"
    energy_wh = summary["energy_wh"] - summary["bundle_energy_wh"]
    path.write_text(json.dumps(summary | {"energy_wh": energy_wh, "bundle_energy_wh": 0.0}))
    assert orbital.check(directory).verdict == "violated"


@pytest.fixture
def ended_runs(tmp_path):
    """Release 0.3.0 deleted injector/ when a run finished."""
    return unpack_project("3-ends", tmp_path) / "runs"


def test_disk_fault_of_the_last_epoch_takes_effect_in_an_extension(ended_runs):
    summary = run_json_command("resume", ended_runs / "pending-wipe", EXTENSION, exit_status=4)
    assert summary["missing_tile_counts"] == {"sat3": 100}


@pytest.mark.parametrize("name", ["pending-stale", "future-stale"])
def test_extension_is_refused_if_a_stale_disk_fault_has_lost_its_old_disk(ended_runs, name):
    files = read_files(directory := ended_runs / name)
    assert (
        "stale_disk fault at" in run_command("resume", directory, EXTENSION, exit_status=2).stderr
    )
    assert read_files(directory) == files


def test_extension_may_end_before_a_fault_that_has_lost_its_old_disk(ended_runs):
    option = "--set=training.horizon_s=120"
    summary = run_json_command("resume", ended_runs / "future-stale", option, exit_status=3)
    assert summary["mission_time_s"] > 70
