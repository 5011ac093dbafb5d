"""Restored, replaced and interrupted hosts neither break a promise nor change a result."""

import contextlib
import json
import shutil
import signal

import pytest
from support.commands import run_command, run_json_command
from support.etcd import count_log_entries
from support.host_jobs import (
    DRAINING_SETTINGS,
    ENVIRONMENT,
    ORBIT_JOB,
    SETTINGS,
    SHORT_JOB,
    start_hosts,
    wait_for_exits,
    wait_for_stage,
)
from support.launchers import (
    GATE_EPOCH,
    SCENARIO,
    build_options,
    stop_launchers,
    write_faults,
)

from orbital_rebalancer.storage.etcd_log import EtcdLog

EXTENSION = "--set=training.horizon_s=250"
SHORT_WAIT = "--set=cluster.stall_timeout_s=3"


def run_until_epoch(start_host, settings, epoch, signal_number=signal.SIGINT):
    launchers = start_hosts(start_host, settings, is_gated=True)
    launchers[0].advance_to_epoch(epoch)
    stop_launchers(launchers, signal_number)
    return [launcher.directory for launcher in launchers]


def run_short_job(start_host):
    wait_for_exits(launchers := start_hosts(start_host, SHORT_JOB), 3, 0, 0)
    return [launcher.directory for launcher in launchers]


def create_backup(directory):
    shutil.copytree(directory, f"{directory}-backup")


def restore_backup(directory):
    shutil.rmtree(directory)
    shutil.move(f"{directory}-backup", directory)


def read_summary(directory):
    return json.loads((directory / "summary.json").read_text())


def interrupt_waiting_host(launcher):
    wait_for_stage(launcher, "Waiting for 3 hosts")
    launcher.stop(signal.SIGINT)


def test_restored_host_zero_approves_no_later_horizon(start_host, resume_host):
    settings = DRAINING_SETTINGS | {"training.horizon_s": 600, "energy.compute_w": 30}
    settings["energy.allowance_wh_per_orbit"] = 0.5
    create_backup(run_until_epoch(start_host, settings, 2)[0])
    paths = run_until_epoch(start_host, settings, GATE_EPOCH + 1)
    restore_backup(paths[0])
    refused, *_ = [resume_host(path, "--set=training.horizon_s=700") for path in paths]
    refused.wait(exit_status=2)
    assert "without the battery gauge of sat0" in refused.read_stderr()


def test_finish_after_an_interrupted_reopening_keeps_the_inventories(
    start_host, resume_host, reopen_alone
):
    directory = run_short_job(start_host)[0]
    interrupt_waiting_host(reopen_alone(directory, EXTENSION))
    resume_host(directory, "--finish").wait(exit_status=3)
    assert run_json_command("check", directory)["verdict"] == "passed"


def test_plain_resume_continues_an_interrupted_extension(start_host, resume_host, reopen_alone):
    paths = run_short_job(start_host)
    interrupt_waiting_host(reopen_alone(paths[0], EXTENSION))
    wait_for_exits(list(map(resume_host, paths)), 3, 0, 0)
    assert 150 < read_summary(paths[0])["mission_time_s"] <= 250


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_stopped_host_does_not_use_the_log_of_a_repetition(
    start_host, resume_host, etcd_access, tmp_path, monkeypatch, signal_number
):
    monkeypatch.setenv(*next(iter(ENVIRONMENT.items())))
    for path in (paths := run_until_epoch(start_host, SETTINGS, 2, signal_number)):
        path.rename(f"{path}-backup")
    endpoints, credentials = etcd_access
    with contextlib.closing(EtcdLog(endpoints, tmp_path.name, credentials)) as log:
        log.delete_log()
    run_until_epoch(start_host, SETTINGS, GATE_EPOCH + 1)
    restore_backup(paths[0])
    process = run_command("status", paths[0], "--json")
    assert json.loads(process.stdout)["model_version"] < GATE_EPOCH
    (refused := resume_host(paths[0], SHORT_WAIT)).wait(exit_status=1)
    assert "the commit log is empty" in refused.read_stderr()


def finish_with_missing_tiles(start_host, resume_host):
    """Back up host 0 of a finished job, and extend the job without one store."""
    settings = SHORT_JOB | {"ground.archive": "false", "planner.policy": "none"}
    wait_for_exits(launchers := start_hosts(start_host, settings), 3, 0, 0)
    paths = [launcher.directory for launcher in launchers]
    create_backup(paths[0])
    shutil.rmtree(paths[1] / "satellites/4")
    wait_for_exits([resume_host(path, EXTENSION) for path in paths], 3, 0, 0)
    return paths[0], settings


def test_outdated_backup_catches_up_while_the_log_is_in_etcd(start_host, resume_host):
    directory = finish_with_missing_tiles(start_host, resume_host)[0]
    expected = read_summary(directory)
    restore_backup(directory)
    paths = [directory.with_name(f"host-{index}") for index in range(3)]
    wait_for_exits(list(map(resume_host, paths)), 3, 0, 0)
    for key in "model_sha256", "mission_time_s", "missing_tile_counts":
        assert read_summary(directory)[key] == expected[key]
    assert run_json_command("check", directory, exit_status=4)["violations"] == []


def test_empty_hosts_do_not_reopen_a_finished_job(start_host, resume_host, etcd_access, tmp_path):
    directory, settings = finish_with_missing_tiles(start_host, resume_host)
    shutil.rmtree(directory)
    expected = count_log_entries(*etcd_access)[tmp_path.name]
    settings |= {"training.horizon_s": 350, "cluster.stall_timeout_s": 3}
    start_host(0, settings).wait(exit_status=2)
    assert count_log_entries(*etcd_access)[tmp_path.name] == expected


def test_interrupted_empty_host_copies_no_log(start_host):
    shutil.rmtree(directory := run_until_epoch(start_host, SETTINGS, 2)[0])
    wait_for_stage(launcher := start_host(0, SETTINGS), "Waiting for a host that has")
    launcher.close()
    assert not (directory / "commit-log.sqlite").exists()


def test_resume_of_outdated_backups_is_no_violation(start_host, resume_host):
    for path in run_until_epoch(start_host, SETTINGS, 2):
        create_backup(path)
    for path in (paths := run_until_epoch(start_host, SETTINGS, GATE_EPOCH + 3)):
        restore_backup(path)
    first, *_ = map(resume_host, paths)
    first.wait(exit_status=2)
    assert run_json_command("check", paths[0], exit_status=4)["violations"] == []


def test_loss_of_provisional_tiles_with_their_history_is_no_violation(start_host):
    settings = ORBIT_JOB | {"seed": 2}
    paths = run_until_epoch(start_host, settings, 3, signal.SIGKILL)
    shutil.rmtree(paths[2])
    for path in paths[0].glob("history/host-2-*.jsonl"):
        path.write_bytes(b"".join(path.read_bytes().splitlines(keepends=True)[:1]))
    summary, *_ = wait_for_exits(start_hosts(start_host, settings), 4, 0, 0)
    assert summary["violations"] == []


@pytest.mark.parametrize("kind", ["full_disk", "wipe_disk", "corrupt_disk"])
@pytest.mark.parametrize("is_lost", [False, True])
def test_real_damage_counts_after_a_scheduled_fault(start_launcher, tmp_path, kind, is_lost):
    settings = SETTINGS | write_faults(tmp_path / "faults.csv", [f"40,{kind},sat3,1"])
    directory = tmp_path / "run"
    arguments = "run", SCENARIO, "--output", directory, *build_options(settings)
    launcher = start_launcher(directory, *arguments, is_gated=True)
    launcher.advance_to_epoch(GATE_EPOCH + 1)
    launcher.stop(signal.SIGINT)
    if is_lost:
        shutil.rmtree(directory / "satellites/3")
    summary = start_launcher(directory, "resume", directory).wait()
    assert summary["unscheduled_fault_count"] == is_lost
