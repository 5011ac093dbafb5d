"""What `resume` verifies before it changes a run, and what it keeps."""

import contextlib
import json
import os
import shutil
import sqlite3
from pathlib import Path

import pytest
from support.commands import run_command, run_json_command
from support.launchers import SCENARIO, build_options, write_faults
from support.run_arguments import EXTENSION, SHORT_HORIZON_SETTINGS, run_to_horizon

import orbital_rebalancer as orbital
from orbital_rebalancer.base.errors import InputError, ViolationError
from orbital_rebalancer.jobs.identity import read_identity
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_guard import verify_finished_run

pytestmark = pytest.mark.processes


def read_files(directory):
    """SQLite's shared-memory index holds no data, and every reader of a WAL rebuilds it."""
    paths = (path for path in directory.rglob("*") if not path.name.endswith("-shm"))
    return {path: path.read_bytes() for path in paths if path.is_file()}


def assert_refused(directory, exit_status, *options):
    """Return the message of a `resume` that has changed no file."""
    files = read_files(directory)
    message = run_command("resume", directory, *options, exit_status=exit_status).stderr
    assert "Traceback" not in message
    assert read_files(directory) == files
    return message


@pytest.fixture(scope="module", params=["ground", "orbit"])
def original_runs(request, tmp_path_factory):
    """A run at its first horizon ("short"), and the same run after an extension ("extended")."""
    root = tmp_path_factory.mktemp("lifecycle")
    run_to_horizon(root / "extended", {"training.aggregator": request.param})
    shutil.copytree(root / "extended", root / "short")
    run_command("resume", root / "extended", *EXTENSION, exit_status=3)
    return root


@pytest.fixture
def runs(original_runs, tmp_path):
    return shutil.copytree(original_runs, tmp_path / "runs")


def restore_old_log(runs):
    for path in runs.glob("extended/commit-log.sqlite*"):
        path.unlink()
    for path in runs.glob("short/commit-log.sqlite*"):
        shutil.copy(path, runs / "extended")
    return runs / "extended"


@pytest.mark.parametrize("options", [(), ("--finish",)])
def test_old_log_that_ends_with_finish_is_not_published(runs, options):
    directory = restore_old_log(runs)
    (directory / "summary.json").unlink()
    assert "the commit log lost data" in assert_refused(directory, 1, *options)


def test_old_log_of_an_unfinished_job_is_not_finished_early(runs):
    directory = runs / "extended"
    (directory / "summary.json").unlink()
    with contextlib.closing(sqlite3.connect(directory / "commit-log.sqlite")) as log, log:
        log.execute("DELETE FROM entries WHERE entry_index >= 5")
    assert "the commit log lost data" in assert_refused(directory, 1, "--finish")


def test_backup_that_is_extracted_over_a_finished_run_is_detected(runs):
    def replace_with_copy(source, destination):
        Path(destination).unlink(missing_ok=True)
        shutil.copy(source, destination)

    directory = runs / "extended"
    shutil.copytree(runs / "short", directory, copy_function=replace_with_copy, dirs_exist_ok=True)
    assert "the commit log lost data" in assert_refused(directory, 1)
    assert "the commit log lost data" in run_command("status", directory, exit_status=1).stderr


@pytest.mark.parametrize("witness", ["tensors", "models", "satellites", "history"])
def test_each_kind_of_file_reveals_a_rollback_by_itself(runs, witness):
    directory = RunDirectory(runs / "short")
    job_id = read_identity(directory).job_id
    verify_finished_run(directory, job_id)
    shutil.rmtree(directory.root / witness)
    shutil.copytree(runs / "extended" / witness, directory.root / witness)
    with pytest.raises(ViolationError, match=f"short/{witness}/"):
        verify_finished_run(directory, job_id)
    assert "appended-entry-lost" in str(orbital.check(directory.root).violations)


def test_log_of_another_job_is_refused(runs):
    with pytest.raises(InputError, match="belongs to another job"):
        verify_finished_run(RunDirectory(runs / "short"), "0123456789abcdef")


def test_damage_to_any_entry_is_detected(runs):
    directory = RunDirectory(runs / "short")
    job_id = read_identity(directory).job_id
    with contextlib.closing(sqlite3.connect(directory.commit_log)) as log:
        entries = log.execute("SELECT entry_index, payload FROM entries").fetchall()

    def write_payload(index, payload):
        with contextlib.closing(sqlite3.connect(directory.commit_log)) as log, log:
            log.execute("UPDATE entries SET payload = ? WHERE entry_index = ?", (payload, index))

    for index, payload in entries:
        write_payload(index, payload[:-1] + bytes([payload[-1] ^ 1]))
        with pytest.raises(ViolationError, match=f"entry {index} does not match its checksum"):
            verify_finished_run(directory, job_id)
        if index == entries[-1][0]:  # no later entry holds its hash
            assert "does not match its checksum" in str(orbital.check(directory.root).violations)
        write_payload(index, payload)


def test_budget_below_the_spent_energy_is_refused(runs):
    directory = runs / "short"
    spent_wh = json.loads((directory / "summary.json").read_text())["energy_wh"]
    option = f"training.energy_budget_wh={0.9 * spent_wh}"
    assert "cannot be lowered" in assert_refused(directory, 2, "--set", option)


def test_edited_version_is_kept_and_an_unedited_copy_is_not(runs, tmp_path, monkeypatch):
    monkeypatch.setenv("ORBITAL_REBALANCER_CACHE", str(tmp_path / "cache"))
    models = runs / "short/models"
    path = models / "version-00001.safetensors"
    content = path.read_bytes()
    path.unlink()
    path.write_bytes(edited := content[:-1] + bytes([content[-1] ^ 1]))
    run_command("resume", runs / "short", *EXTENSION, exit_status=3)
    assert path.read_bytes() == content
    previous = {path.name: path.read_bytes() for path in models.glob("previous-*")}
    assert previous == {"previous-1-version-00001.safetensors": edited}


def test_files_that_a_power_loss_has_emptied_break_no_reader(runs):
    directory = runs / "short"
    (directory / "summary.json").unlink()
    for name in "progress.json", "contacts-v2.bin":
        os.truncate(directory / name, 0)
    assert run_json_command("status", directory)["state"] == "stopped"
    run_command("report", directory)


@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_horizon_that_the_batteries_cannot_reach_is_refused(tmp_path, aggregator):
    """The idle load exceeds the income, and training takes what the first horizon leaves."""
    settings = {
        "training.aggregator": aggregator,
        "constellation.period_s": 100,
        "energy.allowance_wh_per_orbit": 0,
        "energy.idle_w": 36,
        "energy.initial_wh": 60,
        "energy.reserve_wh": 20,
        "energy.compute_w": 3000,
    }
    directory = tmp_path / "run"
    run_to_horizon(directory, settings)
    message = assert_refused(directory, 2, "--set", "training.horizon_s=3900")
    latest_s = float(message.partition("Use at most ")[2].partition(",")[0])
    assert_refused(directory, 2, "--set", f"training.horizon_s={latest_s + 1}")
    options = "--set", f"training.horizon_s={latest_s}", "--check"
    summary = run_json_command("resume", directory, *options, exit_status=3)
    assert summary["verdict"] == "passed"
    assert summary["min_reserve_margin_wh"] >= -1e-6


def test_disk_fault_of_the_last_epoch_takes_effect_in_an_extension(tmp_path):
    first_horizon_s = run_to_horizon(tmp_path / "reference", {})["mission_time_s"]
    settings = write_faults(tmp_path / "faults.csv", [f"{first_horizon_s - 0.01},wipe_disk,sat3,1"])
    settings |= {"ground.archive": "false", "training.horizon_s": first_horizon_s + 0.01}
    assert run_to_horizon(tmp_path / "run", settings)["fault_count"] == 1
    summary = run_json_command("resume", tmp_path / "run", *EXTENSION, exit_status=3)
    assert summary["missing_tile_counts"] == {"sat3": 100}


@pytest.mark.parametrize("pattern", ["models", "tensors/*2-model-*"])
def test_resume_restores_the_deleted_models_of_a_finished_run(runs, pattern):
    directory = runs / "extended"
    files = read_files(directory)
    (path,) = directory.glob(pattern)
    shutil.rmtree(path) if path.is_dir() else path.unlink()
    run_command("resume", directory, exit_status=3)
    assert read_files(directory) == files


def test_repeated_extension_changes_nothing(runs):
    directory = runs / "extended"
    files = read_files(directory)
    run_command("resume", directory, *EXTENSION, exit_status=3)
    assert read_files(directory) == files


def test_reason_counts_the_time_of_an_open_lease_without_a_round(tmp_path):
    settings = {"training.aggregator": "orbit", "ground.uplink_rate_bps": 1}
    summary = run_to_horizon(tmp_path / "run", settings)
    assert summary["round_count"] == 0
    assert "No round committed in the last 130 s" in summary["reason"]


def test_restoration_does_not_need_the_old_disk_of_a_later_fault(tmp_path):
    settings = write_faults(tmp_path / "faults.csv", ["3000,stale_disk,sat3,3000"])
    settings |= {"training.horizon_s": 4000, "training.target_accuracy": 0.2}
    directory = tmp_path / "run"
    run_json_command(
        "run", SCENARIO, *build_options(SHORT_HORIZON_SETTINGS | settings), "--output", directory
    )
    shutil.rmtree(directory / "injector")  # as 0.3.0 did when a run finished
    identity = json.loads((path := directory / "run.json").read_text())
    path.write_text(json.dumps(identity | {"format_version": 3}))
    shutil.rmtree(directory / "satellites" / "5")
    assert run_json_command("resume", directory)["restored_tile_count"] > 0
    assert orbital.check(directory).verdict == "passed"
