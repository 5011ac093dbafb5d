"""Stopped and finished runs whose commit log is in etcd."""

import contextlib
import json
import shutil
import signal

import pytest
from support.commands import run_command, run_json_command, wait_until
from support.etcd import SECRET
from support.launchers import (
    GATE_EPOCH,
    HOST_COUNT,
    build_hook_environment,
    get_outcome,
    read_records,
    stop_launchers,
)
from support.processes import suspend_processes

import orbital_rebalancer as orbital
from orbital_rebalancer.jobs.identity import read_identity
from orbital_rebalancer.records.log import Commit, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.storage.etcd_log import EtcdLog
from orbital_rebalancer.transport.credentials import derive_credentials

ENVIRONMENT = {"ORBITAL_REBALANCER_SECRET": SECRET}
SETTINGS = {"cluster.failure_timeout_s": 30}  # a stall of the test machine is not a fault
LONG_TRANSFER_PHASE = {
    "planner.policy": "full-first",
    "ground.archive": "false",
    "data.tile_bytes": 1e8,
}


@pytest.fixture
def resume_host(start_launcher):
    return lambda directory, *options: start_launcher(
        directory, "resume", directory, *options, environment=ENVIRONMENT
    )


def test_finished_run_continues_with_a_later_horizon(start_host, resume_host):
    settings = SETTINGS | {"training.horizon_s": 150}
    launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
    launchers[0].wait(exit_status=3)
    for launcher in launchers[1:]:
        launcher.wait()
    directory = launchers[0].directory
    assert orbital.open_run(directory).summary["outcome"] == "horizon"
    earlier_rows = (directory / "rounds.csv").read_text()
    options = "--set", "training.horizon_s=10000"
    leader = resume_host(directory, *options)
    wait_until(lambda: "Waiting for 3 hosts" in leader.read_stderr() or leader.process.poll())
    others = [resume_host(launcher.directory, *options) for launcher in launchers[1:]]
    assert leader.wait()["verdict"] == "passed"
    assert [launcher.wait()["host_index"] for launcher in others] == [1, 2]
    assert earlier_rows.count("\n") > 2
    assert (directory / "rounds.csv").read_text().startswith(earlier_rows)


def test_extension_is_refused_unchanged_only_if_no_host_has_the_state(start_host, resume_host):
    settings = SETTINGS | {"training.horizon_s": 150}
    launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
    for launcher, exit_status in zip(launchers, (3, 0, 0), strict=True):
        launcher.wait(exit_status)
    directories = [launcher.directory for launcher in launchers]
    states = {path: path.read_bytes() for path in directories[2].glob("tensors/*-state-*")}
    for directory in directories:
        for path in directory.glob("tensors/*-state-*"):
            path.unlink()
    expected = (directories[0] / "summary.json").read_bytes()
    options = "--set", "training.horizon_s=200"
    leader, *others = (resume_host(directory, *options) for directory in directories)
    leader.wait(exit_status=2)
    assert "missing or damaged on every reachable host" in leader.read_stderr()
    assert (directories[0] / "summary.json").read_bytes() == expected
    for path, content in states.items():
        path.write_bytes(content)
    resume_host(directories[0], *options).wait(exit_status=3)  # The others still wait for it.
    assert [launcher.wait()["host_index"] for launcher in others] == [1, 2]
    assert orbital.open_run(directories[0]).summary["mission_time_s"] > 150


def test_interrupted_run_has_tables_and_continues(start_host, resume_host, reference):
    launchers = [start_host(index, SETTINGS, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    for launcher in launchers:
        launcher.stop(signal.SIGINT)
    directory = launchers[0].directory
    assert len((directory / "rounds.csv").read_text().splitlines()) > 1
    assert (directory / "model.safetensors").exists()
    assert not orbital.check(directory).violations
    launchers = [resume_host(launcher.directory) for launcher in launchers]
    summary, *_ = (launcher.wait() for launcher in launchers)
    assert get_outcome(summary) == get_outcome(reference)


def test_status_and_open_run_read_the_log_of_a_killed_run(
    start_run, etcd_settings, tmp_path, monkeypatch
):
    launcher = start_run(etcd_settings | SETTINGS, environment=ENVIRONMENT, is_gated=True)
    launcher.wait_for_middle_epoch()
    directory = launcher.directory
    endpoints = json.loads(etcd_settings["cluster.etcd_endpoints"])
    run_name = read_identity(RunDirectory(directory)).options.run_name
    log = EtcdLog(endpoints, run_name, derive_credentials(SECRET, tmp_path / "tls"))

    def read_last_commit():
        records = (decode_log_record(entry.payload) for entry in log.read_entries())
        return [record for record in records if isinstance(record, Commit)][-1]

    with contextlib.closing(log):
        wait_until(lambda: read_last_commit().epoch == GATE_EPOCH - 1)
        version = read_last_commit().model.version
    wait_until(lambda: read_records(directory, Commit)[-1].epoch == GATE_EPOCH - 1)
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    assert orbital.open_run(directory).summary["model_version"] == version
    launcher.stop(signal.SIGKILL)
    paths = sorted(directory.rglob("*"))
    assert run_json_command("status", directory)["model_version"] == version
    assert len(orbital.open_run(directory).rounds) == version
    assert sorted(directory.rglob("*")) == paths
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET[::-1])  # The mirror needs no etcd.
    assert run_json_command("status", directory)["model_version"] == version
    assert len(orbital.open_run(directory).rounds) == version


def advance_killed_run(start_launcher, directory):
    launcher = start_launcher(directory, "resume", directory, is_gated=True)
    launcher.advance_to_epoch(GATE_EPOCH + 2)
    launcher.stop(signal.SIGKILL)


@pytest.fixture
def killed_directory(start_run, etcd_settings, monkeypatch):
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    launcher = start_run(etcd_settings | SETTINGS, is_gated=True)
    launcher.wait_for_middle_epoch()
    launcher.stop(signal.SIGKILL)
    return launcher.directory


def test_copy_of_a_killed_run_continues_after_the_original_has_advanced(
    killed_directory, start_launcher, resume_host, tmp_path, reference
):
    def assert_copy_continues(directory):
        assert run_json_command("status", directory) == expected_status
        assert resume_host(directory).wait()["model_sha256"] == reference["model_sha256"]

    expected_status = run_json_command("status", killed_directory)
    copies = [shutil.copytree(killed_directory, tmp_path / f"copy-{index}") for index in (0, 1)]
    advance_killed_run(start_launcher, killed_directory)
    assert_copy_continues(copies[0])
    assert resume_host(killed_directory).wait()["model_sha256"] == reference["model_sha256"]
    assert_copy_continues(copies[1])  # The original has deleted the log from etcd.


@pytest.mark.parametrize("is_file_deleted", [False, True], ids=["lost_tail", "deleted_file"])
def test_moved_run_with_an_incomplete_history_keeps_every_commit(
    killed_directory, start_launcher, tmp_path, is_file_deleted
):
    advance_killed_run(start_launcher, killed_directory)
    expected_status = run_json_command("status", killed_directory)
    directory = killed_directory.rename(tmp_path / "moved")
    path = max(directory.glob("history/host-0-*.jsonl"))
    path.write_bytes(path.read_bytes().partition(b'{"event":"Appended"')[0])
    if is_file_deleted:
        path.unlink()
    assert run_json_command("status", directory) == expected_status


def test_backup_at_the_path_of_its_advanced_original_is_refused_and_stays_usable(
    start_run, start_launcher, resume_host, etcd_settings, tmp_path, monkeypatch, reference
):
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    launcher = start_run(etcd_settings | SETTINGS, is_gated=True)
    launcher.wait_for_middle_epoch()
    launcher.stop(signal.SIGINT)
    backup = shutil.copytree(directory := launcher.directory, tmp_path / "backup")
    advance_killed_run(start_launcher, directory)
    shutil.rmtree(directory)
    (refused := resume_host(backup.rename(directory))).wait(exit_status=2)
    summary = resume_host(directory.rename(backup)).wait()
    assert summary["model_sha256"] == reference["model_sha256"]
    assert "move this one to another path" in refused.read_stderr()


def test_status_and_report_say_that_the_copy_of_the_log_may_be_outdated(start_host, monkeypatch):
    launchers = [
        start_host(index, SETTINGS | {"cluster.standby_count": 2}, is_gated=True)
        for index in range(HOST_COUNT)
    ]
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGINT)
    directory, warning_counts = launchers[0].directory, []
    for secret in SECRET, SECRET[::-1]:
        monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", secret)
        warnings = run_json_command("status", directory)["warnings"]
        warning_counts.append(sum("the log may be ahead" in text for text in warnings))
    run_command("report", directory)
    has_caveat = "may have committed later rounds" in (directory / "report.html").read_text()
    assert (warning_counts, has_caveat) == ([0, 1], True)


def test_snapshot_continues_after_the_original_has_advanced_in_the_same_term(
    start_run, resume_host, etcd_settings, tmp_path, monkeypatch, reference
):
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    launcher = start_run(etcd_settings | SETTINGS, is_gated=True)
    launcher.wait_for_middle_epoch()
    with suspend_processes(launcher.list_processes()):
        snapshot = shutil.copytree(directory := launcher.directory, tmp_path / "snapshot")
    launcher.advance_to_epoch(GATE_EPOCH + 3)
    launcher.stop(signal.SIGKILL)
    assert orbital.check(snapshot).violations == []
    shutil.rmtree(directory)
    assert orbital.check(snapshot.rename(directory)).violations == []
    (refused := resume_host(directory)).wait(exit_status=2)
    assert "move this one to another path" in refused.read_stderr()
    summary = resume_host(directory.rename(snapshot)).wait()
    assert summary["model_sha256"] == reference["model_sha256"]


@pytest.fixture
def transfer_snapshot(start_run, etcd_settings, tmp_path, monkeypatch):
    """A killed original and its snapshot, after which it committed handoffs but no version."""
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    settings = etcd_settings | SETTINGS | LONG_TRANSFER_PHASE
    launcher = start_run(settings, environment=build_hook_environment(tmp_path), is_gated=True)
    launcher.wait_for_middle_epoch()
    with suspend_processes(launcher.list_processes()):
        snapshot = shutil.copytree(launcher.directory, tmp_path / "snapshot")
    launcher.advance_to_epoch(GATE_EPOCH + 6)
    assert launcher.read_progress()["model_version"] == 0
    launcher.stop(signal.SIGKILL)
    assert orbital.check(launcher.directory).violations == []
    return launcher.directory, snapshot


def test_snapshot_does_not_inherit_later_handoffs(transfer_snapshot, resume_host):
    original, snapshot = transfer_snapshot
    assert orbital.check(snapshot).violations == []
    assert run_json_command("status", snapshot)["epoch"] < GATE_EPOCH
    shutil.rmtree(original)
    assert orbital.check(snapshot.rename(original)).violations == []
    (refused := resume_host(original)).wait(exit_status=2)
    assert "move this one to another path" in refused.read_stderr()


def test_original_without_its_history_tail_and_stores_keeps_every_commit(transfer_snapshot):
    """A power loss and old satellite disks make the original resemble its snapshot."""
    original, snapshot = transfer_snapshot
    (original / "progress.json").unlink()
    expected_status = run_json_command("status", original)
    assert expected_status["epoch"] >= GATE_EPOCH + 6
    for name in "history", "satellites":
        shutil.rmtree(original / name)
        (snapshot / name).rename(original / name)
    assert run_json_command("status", original) == expected_status
    assert run_json_command("status", original.rename(f"{original}-moved")) == expected_status


@pytest.mark.parametrize(
    "options", [[], ["--set=training.horizon_s=200"]], ids=["repair", "extension"]
)
def test_resume_without_a_majority_keeps_the_summary(start_host, resume_host, options):
    settings = SETTINGS | {"training.horizon_s": 150}
    launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
    for launcher, exit_status in zip(launchers, (3, 0, 0), strict=True):
        launcher.wait(exit_status)
    directory = launchers[0].directory
    expected = (directory / "summary.json").read_bytes()
    for pattern in "tensors/00001-model-*", "models/*0001.safetensors":
        (path,) = directory.glob(pattern)
        path.unlink()
    timeouts = "cluster.stall_timeout_s=5", "cluster.failure_timeout_s=2"
    leader = resume_host(directory, "--set", timeouts[0], "--set", timeouts[1], *options)
    leader.wait(exit_status=3)
    assert (directory / "summary.json").read_bytes() == expected
    assert "no majority of the hosts" in leader.read_stderr()
    start_host(1, settings).wait()  # It does not wait for the host 0 that has given up.
    resumed = [resume_host(launcher.directory) for launcher in launchers]
    for launcher, exit_status in zip(resumed, (3, 0, 0), strict=True):
        launcher.wait(exit_status)
    assert path.exists()
    assert orbital.open_run(directory).summary["outcome"] == "horizon"


@pytest.mark.parametrize("is_extension", [False, True], ids=["lost_model", "extension"])
def test_hosts_that_repeat_launch_join_a_reopening(start_host, resume_host, is_extension):
    settings = SETTINGS | {"training.horizon_s": 150}
    launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
    for launcher, exit_status in zip(launchers, (3, 0, 0), strict=True):
        launcher.wait(exit_status)
    directory = launchers[0].directory
    expected = (directory / "summary.json").read_bytes()
    for pattern in "tensors/00001-model-*", "models/*0001.safetensors":
        (path,) = directory.glob(pattern)
        path.unlink()
    leader = resume_host(directory, *["--set=training.horizon_s=200"] * is_extension)
    wait_until(lambda: "Waiting for 3 hosts" in leader.read_stderr() or leader.process.poll())
    assert (directory / "summary.json").read_bytes() == expected
    others = [start_host(index, settings) for index in range(1, HOST_COUNT)]
    leader.wait(exit_status=3)
    assert [launcher.wait()["host_index"] for launcher in others] == [1, 2]
    assert path.exists()
    assert (orbital.open_run(directory).summary["mission_time_s"] > 150) == is_extension
