"""`status`, `open_run` and `--json` agree with the log at each stage of a run."""

import json
import resource
import shutil
import signal
import sqlite3
import struct
import subprocess
from contextlib import closing, nullcontext

import pytest
from support.commands import COMMAND, run_json_command, wait_until
from support.launchers import SCENARIO, build_options

import orbital_rebalancer as orbital
from orbital_rebalancer.api.frames import COLUMN_NAMES
from orbital_rebalancer.base.file_lock import lock_file
from orbital_rebalancer.records.log import Delivery, decode_log_record
from orbital_rebalancer.results.status import read_status

pytestmark = pytest.mark.processes

SETTINGS = {
    "training.horizon_s": 130,
    "training.target_accuracy": 0.99,
    "planner.policy": "none",
    "data.tiles_per_satellite": 100,
}


@pytest.fixture(scope="module", params=["ground", "orbit"])
def finished_directory(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("readers") / "run"
    options = build_options(SETTINGS | {"training.aggregator": request.param})
    run_json_command("run", SCENARIO, *options, "--output", directory, exit_status=3)
    return directory


@pytest.mark.parametrize("is_running", [False, True])
def test_status_names_the_newest_version_of_the_log(finished_directory, tmp_path, is_running):
    directory = shutil.copytree(finished_directory, tmp_path / "run")
    (directory / "summary.json").unlink()
    stale = {"epoch": 0, "round_count": 0, "model_version": 0, "accuracy": None}
    progress_path = directory / "progress.json"
    progress_path.write_text(json.dumps(json.loads(progress_path.read_text()) | stale))
    with lock_file(directory / "run.lock") if is_running else nullcontext():
        status = read_status(directory)
    last = orbital.open_run(directory).rounds.iloc[-1]
    assert status["state"] == ("running" if is_running else "stopped")
    assert (status["model_version"], status["accuracy"]) == (
        last.model_version,
        last.validation_accuracy,
    )
    assert status["round_count"] >= (last.model_version if is_running else last["round"])


@pytest.mark.parametrize("has_log_file", [False, True])
def test_run_without_an_entry_has_all_keys_and_columns(finished_directory, tmp_path, has_log_file):
    shutil.copy(finished_directory / "scenario.toml", tmp_path)
    if has_log_file:
        (tmp_path / "commit-log.sqlite").touch()
    result, finished = orbital.open_run(tmp_path), orbital.open_run(finished_directory)
    assert result.summary.keys() == finished.summary.keys()
    assert (result.reached_target, result.summary["round_count"]) == (False, 0)
    for name in COLUMN_NAMES:
        assert getattr(result, name).empty
        assert list(getattr(result, name).columns) == list(getattr(finished, name).columns)
    assert read_status(tmp_path)["state"] == "stopped"


def test_unfinished_run_has_all_keys(finished_directory, tmp_path):
    directory = shutil.copytree(finished_directory, tmp_path / "run")
    expected = orbital.open_run(directory).summary.keys()
    (directory / "summary.json").unlink()
    assert orbital.open_run(directory).summary.keys() == expected


def test_interrupt_prints_an_error_object(tmp_path):
    (tmp_path / "waiting_policy.py").write_text(
        "import pathlib, time\npathlib.Path('imported').touch()\ntime.sleep(600)\n"
    )
    arguments = [*COMMAND, "run", "--policy", "waiting_policy:Policy", "--json"]
    with subprocess.Popen(
        arguments,
        cwd=tmp_path,
        stdout=subprocess.PIPE,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as process:
        wait_until(lambda: (tmp_path / "imported").exists() or process.poll() is not None)
        process.send_signal(signal.SIGINT)
        output, _ = process.communicate()
    assert json.loads(output)["exit_status"] == process.returncode == 130


def test_usage_error_prints_an_error_object():
    assert "--unknown" in run_json_command("run", "--unknown", exit_status=2)["error"]


def test_validate_reports_a_limit_of_open_files_under_which_run_refuses(tmp_path):
    def run_with_limit(command):
        process = subprocess.run(
            [*COMMAND, command, "--json"],
            cwd=tmp_path,
            capture_output=True,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (200, 200)),
        )
        return json.loads(process.stdout)

    message = run_with_limit("run")["error"]
    assert "ulimit -Hn" in message
    assert run_with_limit("validate")["shortfall"] == message


@pytest.mark.parametrize("finished_directory", ["orbit"], indirect=True)
def test_damaged_accuracy_of_a_delivery_fails(finished_directory, tmp_path):
    directory = shutil.copytree(finished_directory, tmp_path / "run")
    accuracy = struct.pack(">d", orbital.open_run(directory).rounds.validation_accuracy[0])
    with closing(sqlite3.connect(directory / "commit-log.sqlite", isolation_level=None)) as log:
        query = "SELECT entry_index, payload FROM entries WHERE instr(payload, ?)"
        index, payload = log.execute(query, (b"accuracy\xcb" + accuracy,)).fetchone()
        assert isinstance(decode_log_record(payload), Delivery)
        damaged = payload.replace(accuracy, accuracy[:-1] + bytes([accuracy[-1] ^ 1]))
        log.execute("UPDATE entries SET payload = ? WHERE entry_index = ?", (damaged, index))
    assert "log-malformed" in {item["code"] for item in orbital.check(directory).violations}
    with pytest.raises(orbital.InputError, match="checksum"):
        _ = orbital.open_run(directory).rounds
