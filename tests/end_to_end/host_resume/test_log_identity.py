"""A host uses only its own job's log, in the etcd of the other hosts, and provisions only once."""

import contextlib
import json
import shutil
import signal
from functools import partial

import pytest
from msgspec.structs import replace
from support.commands import run_command, run_json_command, wait_until
from support.etcd import SECRET, count_log_entries
from support.host_jobs import (
    ENVIRONMENT,
    SETTINGS,
    SHORT_JOB,
    start_hosts,
    wait_for_exits,
    wait_for_stage,
)
from support.launchers import (
    GATE_EPOCH,
    HOST_COUNT,
    build_options,
    get_outcome,
    list_events,
    read_records,
    stop_launchers,
    write_faults,
)
from support.processes import suspend_processes

import orbital_rebalancer as orbital
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.facts import Limits
from orbital_rebalancer.records.log import Continuation, Genesis
from orbital_rebalancer.runtime.hosts.etcd_cluster import run_local_etcd
from orbital_rebalancer.storage.etcd_log import EtcdLog
from orbital_rebalancer.storage.run_registry import create_run

FAILOVER = {"cluster.failure_timeout_s": 1, "cluster.standby_count": 2}
RESULT_UPLOAD_BYTES = 2**16
"""More than the newest model of the scenario, and less than all of them."""
DELETION_KILL_PATCH = """
import signal
from orbital_rebalancer.runs.stopped_log import StoppedLog

StoppedLog.delete_from_etcd = lambda self, head: signal.raise_signal(signal.SIGKILL)
"""
ENROLLMENT_STAGE = "Waiting for a host that has the job's files"
WAITING_STAGE = "Waiting for host 0 to start or reopen the job"


def delete_run_name(etcd_access, tmp_path):
    (secret_path := tmp_path / "secret").write_text(SECRET)
    options = "--delete", tmp_path.name, "--secret-file", secret_path
    run_command("free-etcd", ",".join(etcd_access[0]), *options)


def finish_without_host(start_host, index, settings, exit_statuses):
    launchers = start_hosts(start_host, settings, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    absent = launchers.pop(index)
    absent.stop(signal.SIGKILL)
    for launcher in launchers:
        launcher.release()
    wait_for_exits(launchers, *exit_statuses)
    return absent


def test_hosts_with_different_etcd_clusters_refuse_each_other(start_host, tmp_path):
    settings = SETTINGS | {"cluster.standby_count": 2}
    with run_local_etcd(tmp_path / "other-etcd", SECRET) as other:
        launchers = [start_host(index, settings) for index in (0, 1)]
        endpoints = {"cluster.etcd_endpoints": json.dumps(other.endpoints)}
        launchers.append(start_host(2, settings | endpoints))
        wait_for_exits(launchers, 2, 2, 2)
        assert "different etcd clusters" in launchers[2].read_stderr()
        assert not any(count_log_entries(other.endpoints, other.credentials).values())


def test_replacement_after_the_end_regenerates_no_tiles(start_host, resume_host):
    settings = SHORT_JOB | {"ground.archive": "false", "planner.policy": "none"}
    launchers = start_hosts(start_host, settings)
    wait_for_exits(launchers, 3, 0, 0)
    shutil.rmtree(launchers[2].directory)
    start_host(2, settings | {"cluster.stall_timeout_s": 2}).wait(exit_status=3)
    assert not list(launchers[2].directory.glob("satellites/*"))
    replacement = start_host(2, settings | {"training.horizon_s": 300})
    wait_for_stage(replacement, WAITING_STAGE)
    resumed = [
        resume_host(each.directory, "--set=training.horizon_s=300") for each in launchers[:2]
    ]
    wait_for_exits([*resumed, replacement], 3, 0, 0)
    summary = json.loads((launchers[0].directory / "summary.json").read_text())
    assert len(summary["missing_tile_counts"]) == 3


def test_tiles_that_were_generated_for_a_lost_log_never_join_the_job(
    start_host, resume_host, etcd_access, tmp_path
):
    settings = SHORT_JOB | {"ground.archive": "false", "planner.policy": "none"}
    wait_for_exits(launchers := start_hosts(start_host, settings), 3, 0, 0)
    delete_run_name(etcd_access, tmp_path)  # as in a new etcd
    shutil.rmtree(launchers[2].directory)
    stray = start_host(2, settings | {"training.horizon_s": 300})
    wait_for_stage(stray, "Waiting for 3 hosts")
    assert any(stray.directory.glob("satellites/*/segment-*"))
    option = "--set=training.horizon_s=300"
    resumed = [resume_host(launcher.directory, option) for launcher in launchers[:2]]
    wait_for_exits([*resumed, stray], 3, 0, 0)
    summary = json.loads((launchers[0].directory / "summary.json").read_text())
    assert len(summary["missing_tile_counts"]) == 3


def test_replacement_that_came_too_late_joins_the_resumed_job(start_host, resume_host, tmp_path):
    shutil.rmtree(finish_without_host(start_host, 2, {}, (4, 0)).directory)
    # Host 0 may have fetched every event before the SIGKILL, so the test removes the tail itself.
    lost_path = min(tmp_path.glob("host-0/history/host-2-*.jsonl"))
    lost_path.write_bytes(lost_path.read_bytes().splitlines(keepends=True)[0])
    start_host(2, {"cluster.stall_timeout_s": 2}).wait(exit_status=3)
    launchers = [start_host(2, {})]
    wait_for_stage(launchers[0], ENROLLMENT_STAGE)
    leader = resume_host(tmp_path / "host-0")
    wait_for_stage(leader, "Waiting for 3 hosts")
    launchers.append(start_host(1, {}))  # has a summary, and joins nevertheless
    summary = leader.wait(exit_status=4)
    assert summary["verdict"] == "incomplete"
    assert (summary["missing_tile_counts"], summary["violations"]) == ({}, [])
    assert summary["restored_tile_count"] > 0
    wait_for_exits(launchers, 0, 0)
    assert run_json_command("check", leader.directory, exit_status=4)["unverified"]["causality"]


@pytest.mark.parametrize("late_horizon_s", [401, 600], ids=["same_limits", "other_limits"])
def test_late_host_zero_reopens_only_a_job_that_finished_under_other_limits(
    start_host, resume_host, tmp_path, late_horizon_s
):
    settings = FAILOVER | {"training.aggregator": "ground", "training.horizon_s": 400}
    settings |= {"training.target_accuracy": 0.999, "training.stop_on_plateau": "false"}
    launchers = start_hosts(start_host, settings, is_gated=True)
    launchers[0].advance_to_epoch(1)
    stop_launchers(launchers, signal.SIGINT)
    directories = [launcher.directory for launcher in launchers]
    others = [resume_host(path, "--set=training.horizon_s=401") for path in directories[1:]]
    wait_for_exits(others, 0, 0)
    is_reopened, option = late_horizon_s != 401, f"--set=training.horizon_s={late_horizon_s}"
    if not is_reopened:
        (refused := resume_host(directories[0], "--set=training.horizon_s=400.5")).wait(2)
        assert "training.horizon_s was 401" in refused.read_stderr()
        option = "--set=cluster.stall_timeout_s=300"  # Host 0 reads the limits from the log.
    resumed = [resume_host(path, option) for path in directories[: 3 if is_reopened else 1]]
    wait_for_exits(resumed, *(3, 0, 0)[: len(resumed)])
    summary = json.loads((directories[0] / "summary.json").read_text())
    assert summary["outcome"] == "horizon"
    assert f"training.horizon_s = {late_horizon_s}" in summary["reason"]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL], ids=["int", "kill"])
def test_host_that_restarts_after_the_end_leaves_its_history(start_host, signal_number):
    launchers = start_hosts(start_host, FAILOVER, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    launchers[0].stop(signal.SIGKILL)
    for launcher in launchers[1:]:
        launcher.release()
    history = launchers[2].directory / "history"
    wait_until((history / "host-2.inventory.json").exists)
    launchers[2].stop(signal_number)
    if signal_number == signal.SIGKILL:  # as if the host had stopped during the verification
        (history / "host-2.inventory.json").unlink()
    wait_for_exits([launchers[1], start_host(2, FAILOVER)], 0, 0)
    summary = start_host(0, FAILOVER).wait()
    assert (summary["verdict"], summary["missing_tile_counts"]) == ("passed", {})
    for path in history.iterdir():
        assert (launchers[0].directory / "history" / path.name).read_bytes() == path.read_bytes()


def test_other_hosts_wait_until_host_zero_has_reopened_the_job(start_host, resume_host):
    launchers = start_hosts(start_host, SHORT_JOB)
    wait_for_exits(launchers, 3, 0, 0)
    option = "--set=training.horizon_s=10000"
    others = [resume_host(launcher.directory, option) for launcher in launchers[1:]]
    for launcher in others:
        wait_for_stage(launcher, WAITING_STAGE)
        assert launcher.process.poll() is None
    wait_for_exits([resume_host(launchers[0].directory, option), *others], 0, 0, 0)


def test_another_jobs_log_is_refused_and_keeps_its_files(start_host, etcd_access, tmp_path):
    settings = FAILOVER | {"training.aggregator": "ground"}
    finish_without_host(start_host, 0, settings, (0, 0))
    names = {name for name in count_log_entries(*etcd_access) if name.startswith(tmp_path.name)}
    assert len(names) == 4  # the log, the tensors and two histories
    for index in range(HOST_COUNT):
        shutil.rmtree(tmp_path / f"host-{index}")
    launchers = start_hosts(start_host, settings | {"seed": 5})
    wait_for_exits(launchers, 2, 2, 2)
    assert all("belongs to another job" in launcher.read_stderr() for launcher in launchers)
    assert names <= set(count_log_entries(*etcd_access))
    delete_run_name(etcd_access, tmp_path)
    assert names.isdisjoint(count_log_entries(*etcd_access))
    launchers = start_hosts(start_host, SHORT_JOB | {"seed": 5})
    wait_for_exits(launchers, 3, 0, 0)


def remove_location(directory):
    """As in format version 1."""
    identity = json.loads((directory / "run.json").read_text())
    del identity["directory"], identity["machine_hash"]
    (directory / "run.json").write_text(json.dumps(identity))


def test_copy_of_a_host_without_a_location_keeps_the_log(
    start_host, resume_host, etcd_access, tmp_path
):
    launchers = start_hosts(start_host, SETTINGS, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGKILL)
    remove_location(launchers[0].directory)
    copy = shutil.copytree(launchers[0].directory, tmp_path / "copy")
    resume_host(copy, "--finish").wait(exit_status=3)
    assert count_log_entries(*etcd_access).get(tmp_path.name)


def finish_early(start_host, resume_host, host_zero_name="host-0"):
    """End a job with --finish, after moving host 0 to host_zero_name."""
    launchers = start_hosts(start_host, SETTINGS, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGINT)
    wait_for_exits([resume_host(each.directory, "--finish") for each in launchers[1:]], 0, 0)
    directory = launchers[0].directory.rename(launchers[0].directory.with_name(host_zero_name))
    resume_host(directory, "--finish").wait(exit_status=3)
    return launchers


def test_empty_host_zero_extends_a_job_that_was_finished_early(start_host, resume_host):
    launchers = finish_early(start_host, resume_host, "moved")  # The log then stays in etcd.
    replacement = start_host(0, SETTINGS | {"training.horizon_s": 10001})
    others = [
        resume_host(each.directory, "--set=training.horizon_s=10001") for each in launchers[1:]
    ]
    summary, *_ = wait_for_exits([replacement, *others], 4, 0, 0)
    assert summary["reached_target"]


def test_backup_of_all_hosts_continues_after_its_name_is_deleted(
    start_host, resume_host, etcd_access, tmp_path
):
    """No tile moves, so the extended log ends with the same inventories as the backup's."""

    def extend_job(horizon_s, *exit_statuses):
        option, hosts = f"--set=training.horizon_s={horizon_s}", launchers[: len(exit_statuses)]
        wait_for_exits([resume_host(each.directory, option) for each in hosts], *exit_statuses)

    launchers = start_hosts(start_host, SHORT_JOB | {"planner.policy": "none"})
    wait_for_exits(launchers, 3, 0, 0)
    backups = [shutil.copytree(each.directory, f"{each.directory}-backup") for each in launchers]
    extend_job(200, 3, 0, 0)
    for launcher, backup in zip(launchers, backups, strict=True):
        shutil.rmtree(launcher.directory)
        shutil.move(backup, launcher.directory)
    extend_job(180, 1)
    delete_run_name(etcd_access, tmp_path)
    extend_job(180, 3, 0, 0)
    assert run_json_command("check", launchers[0].directory)["verdict"] == "passed"


@pytest.mark.parametrize("is_finished_early", [False, True])
def test_finished_host_ignores_a_later_job_of_the_same_name(
    start_host, resume_host, is_finished_early
):
    if is_finished_early:
        launchers = finish_early(start_host, resume_host)
    else:
        wait_for_exits(launchers := start_hosts(start_host, SETTINGS), 0, 0, 0)
    finished = [each.directory.rename(f"{each.directory}-finished") for each in launchers]
    launchers = start_hosts(start_host, SETTINGS, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGINT)
    shutil.rmtree(launchers[1].directory)
    finished[1].rename(launchers[1].directory)
    assert start_host(1, SETTINGS).wait()["reason"] == "host 0 has the results"


def test_launch_joins_an_open_job_after_its_own_finish(start_host, resume_host, reference):
    launchers = start_hosts(start_host, SETTINGS, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGKILL)
    resume_host(launchers[1].directory, "--finish").wait()
    summary, *_ = wait_for_exits(start_hosts(start_host, SETTINGS), 0, 0, 0)
    assert summary["model_sha256"] == reference["model_sha256"]


@pytest.mark.parametrize("has_location", [True, False])
def test_copy_of_a_run_leaves_the_original_its_log(
    start_run, etcd_settings, resume_host, tmp_path, reference, has_location
):
    original = start_run(etcd_settings, environment=ENVIRONMENT, is_gated=True)
    original.wait_for_middle_epoch()
    original.stop(signal.SIGKILL)
    if not has_location:
        remove_location(original.directory)
    copy = shutil.copytree(original.directory, tmp_path / "copy")
    (secret_path := tmp_path / "secret").write_text(SECRET)
    run_command("resume", copy, "--finish", "--secret-file", secret_path, exit_status=3)
    summary = resume_host(original.directory).wait()
    assert summary["model_sha256"] == reference["model_sha256"]


def test_backup_of_a_stopped_run_continues_after_the_run_has_finished(
    start_run, etcd_settings, resume_host, tmp_path, reference
):
    original = start_run(etcd_settings, environment=ENVIRONMENT, is_gated=True)
    original.wait_for_middle_epoch()
    original.stop(signal.SIGINT)
    backup = shutil.copytree(original.directory, tmp_path / "backup")
    resume_host(original.directory, "--finish").wait(exit_status=3)
    shutil.rmtree(original.directory)
    backup.rename(original.directory)
    assert resume_host(original.directory).wait()["model_sha256"] == reference["model_sha256"]


def test_copy_of_a_host_is_refused_and_a_replacement_joins(start_host, resume_host, tmp_path):
    launchers = start_hosts(start_host, SETTINGS, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGKILL)
    copy = resume_host(shutil.copytree(launchers[0].directory, tmp_path / "copy"), "--finish")
    copy.wait(exit_status=2)
    assert "is a copy of" in copy.read_stderr()
    shutil.rmtree(launchers[0].directory)
    others = [start_host(index, SETTINGS) for index in (1, 2)]
    summary = start_host(0, SETTINGS).wait(exit_status=4)  # host 0's history is lost
    assert (summary["reached_target"], summary["violations"]) == (True, [])
    wait_for_exits(others, 0, 0)
    assert len(list_events(summary, "HostStarted")) == 5


def test_host_that_missed_the_end_waits_for_host_zero_on_a_new_etcd(
    start_host, resume_host, etcd_access, tmp_path
):
    settings = {"cluster.failure_timeout_s": 2}
    launchers = start_hosts(start_host, settings, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    launchers[2].stop(signal.SIGKILL)
    wait_for_exits(launchers[:2], 4, 0)
    endpoints, credentials = etcd_access
    with contextlib.closing(EtcdLog(endpoints, tmp_path.name, credentials)) as log:
        log.delete_log()  # as in a new etcd
    directories = [launcher.directory for launcher in launchers]
    alone = resume_host(directories[2], "--set=cluster.stall_timeout_s=5")
    alone.wait(exit_status=1)
    assert "host 0 did not restore its copy" in alone.read_stderr()
    early = resume_host(directories[2])
    wait_for_stage(early, WAITING_STAGE)
    summary, *_ = wait_for_exits([*map(resume_host, directories[:2]), early], 0, 0, 0)
    assert (summary["verdict"], summary["missing_tile_counts"]) == ("passed", {})


def test_empty_host_zero_extends_a_finished_job(start_host, resume_host):
    settings = FAILOVER | {"training.aggregator": "ground", "training.horizon_s": 400}
    settings |= {"training.target_accuracy": 0.999, "training.stop_on_plateau": "false"}
    directory = finish_without_host(start_host, 0, settings, (0, 0)).directory
    shutil.rmtree(directory)
    others = [
        resume_host(directory.with_name(f"host-{index}"), "--set=training.horizon_s=600")
        for index in (1, 2)
    ]
    wait_for_exits([start_host(0, settings | {"training.horizon_s": 600}), *others], 3, 0, 0)
    summary = json.loads((directory / "summary.json").read_text())
    assert "training.horizon_s = 600" in summary["reason"]
    assert summary["mission_time_s"] > 400
    assert run_json_command("check", directory, exit_status=4)["violations"] == []


def test_refused_empty_host_zero_can_be_launched_again(start_host):
    launchers = start_hosts(start_host, SETTINGS, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    launchers[0].stop(signal.SIGKILL)
    shutil.rmtree(launchers[0].directory)
    refused = start_host(0, SETTINGS | {"training.horizon_s": 20000, "cluster.stall_timeout_s": 5})
    refused.wait(exit_status=2)
    assert "training.horizon_s = 10000.0 (here: 20000.0)" in refused.read_stderr()
    launchers[0] = start_host(0, SETTINGS)
    for launcher in launchers:
        launcher.release()
    assert wait_for_exits(launchers, 4, 0, 0)[0]["violations"] == []


def test_waiting_host_restarts_under_the_limits_that_another_host_logs(start_host, resume_host):
    wait_for_exits(launchers := start_hosts(start_host, SHORT_JOB), 3, 0, 0)
    directories, resumed = [launcher.directory for launcher in launchers], []
    for path, horizon_s in zip(directories, (200, 300), strict=False):
        resumed.append(resume_host(path, f"--set=training.horizon_s={horizon_s}"))
        wait_for_stage(resumed[-1], "Waiting for 3 hosts")
    wait_for_exits([*resumed, start_host(2, SHORT_JOB)], 3, 0, 0)
    summary = run_json_command("status", directories[0])
    assert "training.horizon_s = 300" in summary["reason"]
    assert (summary["mission_time_s"] > 200, summary["unscheduled_fault_count"]) == (True, 0)
    changes = read_records(directories[0], Continuation | Limits)
    assert [item.limits.horizon_s for item in changes] == [200, 300]
    assert all("horizon_s = 300" in (path / "scenario.toml").read_text() for path in directories)
    assert run_json_command("check", directories[0])["verdict"] == "passed"


@pytest.mark.parametrize("has_same_path", [False, True], ids=["other_path", "same_path"])
def test_finishing_a_copy_on_another_machine_keeps_the_log_of_the_original(
    start_host, resume_host, tmp_path, reference, has_same_path
):
    launchers = start_hosts(start_host, SETTINGS, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGKILL)
    original = launchers[0].directory
    hidden = original.rename(tmp_path / "hidden")  # The other machine does not have it.
    copy = shutil.copytree(hidden, original if has_same_path else tmp_path / "copy")
    if has_same_path:
        identity = json.loads((copy / "run.json").read_text())
        (copy / "run.json").write_text(json.dumps(identity | {"machine_hash": "another machine"}))
    resume_host(copy, "--finish").wait(exit_status=3)
    assert json.loads((copy / "run.json").read_text())["is_relocated"]
    copied_status = run_json_command("status", copy)
    shutil.rmtree(copy)
    hidden.rename(original)
    assert run_json_command("status", original)["model_version"] == copied_status["model_version"]
    resumed = [resume_host(each.directory, "--set=training.horizon_s=10001") for each in launchers]
    summary, *_ = wait_for_exits(resumed, 4, 0, 0)  # Only the copy has the events of its term.
    assert (summary["model_sha256"], summary["violations"]) == (reference["model_sha256"], [])


def test_resume_fetches_the_models_that_exceeded_the_result_upload(
    start_host, resume_host, tmp_path
):
    (tmp_path / "limit").mkdir()
    (tmp_path / "limit" / "sitecustomize.py").write_text(
        "from orbital_rebalancer.runtime.replication import history_upload, tensor_replication\n"
        f"tensor_replication.MAX_RESULT_UPLOAD_BYTES = {RESULT_UPLOAD_BYTES}\n"
    )
    environment = {"PYTHONPATH": str(tmp_path / "limit")}
    start_limited_host = partial(start_host, environment=environment)
    settings = FAILOVER | {"training.horizon_s": 400, "training.target_accuracy": 0.999}
    directory = finish_without_host(start_limited_host, 0, settings, (0, 0)).directory
    shutil.rmtree(directory / "tensors")  # as if host 0 had missed every version
    start_host(0, settings).wait(exit_status=3)
    late_summary = run_json_command("status", directory)
    assert len(list(directory.glob("models/*"))) < late_summary["model_version"]
    resumed = [resume_host(tmp_path / f"host-{index}") for index in range(HOST_COUNT)]
    wait_for_exits(resumed, 3, 0, 0)
    summary = run_json_command("status", directory)
    assert run_json_command("check", directory)["verdict"] == "passed"
    assert get_outcome(summary) == get_outcome(late_summary)
    assert len(list(directory.glob("models/*"))) == summary["model_version"]


def test_finished_backup_of_host_zero_ends_a_reopened_job_with_a_new_summary(
    start_host, resume_host, reopen_alone, tmp_path
):
    wait_for_exits(launchers := start_hosts(start_host, SHORT_JOB), 3, 0, 0)
    backup = shutil.copytree(directory := launchers[0].directory, tmp_path / "backup")
    reopening = reopen_alone(directory, "--set=training.horizon_s=200")
    wait_for_stage(reopening, "Waiting for 3 hosts")
    reopening.stop(signal.SIGINT)
    shutil.rmtree(directory)
    resume_host(backup.rename(directory), "--finish").process.wait()
    assert json.loads((directory / "summary.json").read_text())["outcome"] == "stopped"


@pytest.mark.parametrize("has_later_job", [False, True])
def test_old_copy_of_host_zero_cannot_restore_a_shorter_log(
    start_host, resume_host, etcd_access, tmp_path, has_later_job
):
    launchers = start_hosts(start_host, SETTINGS, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGINT)
    backup = shutil.copytree(directory := launchers[0].directory, tmp_path / "backup")
    wait_for_exits(start_hosts(start_host, SETTINGS), 0, 0, 0)
    if has_later_job:
        for launcher in launchers:
            shutil.rmtree(launcher.directory)
        wait_for_exits(start_hosts(start_host, SHORT_JOB), 3, 0, 0)
    shutil.rmtree(directory)
    backup.rename(directory)
    for options in ["--finish"], []:
        (refused := resume_host(directory, *options)).wait(exit_status=1)
        assert "the job finished with" in refused.read_stderr()
        assert not count_log_entries(*etcd_access).get(tmp_path.name)
    assert not (directory / "summary.json").exists()


def test_outdated_finished_backup_is_refused_after_later_jobs(
    start_host, resume_host, etcd_access, tmp_path
):
    def assert_backup_is_refused():
        refused = resume_host(paths[0], option, "--set=cluster.stall_timeout_s=3")
        refused.wait(exit_status=1)
        assert "the job finished with" in refused.read_stderr()

    option = "--set=training.horizon_s=200"
    wait_for_exits(launchers := start_hosts(start_host, SHORT_JOB), 3, 0, 0)
    paths = [launcher.directory for launcher in launchers]
    backup = shutil.copytree(paths[0], tmp_path / "backup")
    wait_for_exits([resume_host(path, option) for path in paths], 3, 0, 0)
    for path in paths:
        shutil.rmtree(path)
    wait_for_exits(start_hosts(start_host, SHORT_JOB), 3, 0, 0)
    shutil.rmtree(paths[0])
    backup.rename(paths[0])
    assert_backup_is_refused()
    paths[0].rename(backup)
    for path in paths[1:]:
        shutil.rmtree(path)
    launchers = start_hosts(start_host, SETTINGS, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGINT)
    shutil.rmtree(paths[0])
    backup.rename(paths[0])
    delete_run_name(etcd_access, tmp_path)  # This deletes only the stopped job's log.
    assert_backup_is_refused()


def test_finished_job_is_extended_after_a_longer_job_of_its_name(start_host, resume_host):
    wait_for_exits(launchers := start_hosts(start_host, SHORT_JOB), 3, 0, 0)
    finished = [each.directory.rename(f"{each.directory}-finished") for each in launchers]
    others = [start_host(index, SETTINGS) for index in (1, 2)]
    wait_for_stage(others[0], WAITING_STAGE)  # Only host 0 reuses the name.
    wait_for_exits([start_host(0, SETTINGS), *others], 0, 0, 0)
    for launcher, path in zip(launchers, finished, strict=True):
        shutil.rmtree(launcher.directory)
        path.rename(launcher.directory)
    resumed = [resume_host(each.directory, "--set=training.horizon_s=160") for each in launchers]
    wait_for_exits(resumed, 3, 0, 0)


def restore_host_zero(start_host, tmp_path):
    """Stop a job twice, replace host 0 with its backup of the first stop, and return the hosts."""
    launchers = start_hosts(start_host, SETTINGS, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGINT)
    backup = shutil.copytree(directory := launchers[0].directory, tmp_path / "backup")
    launchers = start_hosts(start_host, SETTINGS, is_gated=True)
    launchers[0].advance_to_epoch(GATE_EPOCH + 3)
    stop_launchers(launchers, signal.SIGINT)
    shutil.rmtree(directory)
    backup.rename(directory)
    return launchers


def test_refused_finish_leaves_a_restored_host_zero_unchanged(start_host, resume_host, tmp_path):
    def read_files():
        return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}

    directory = restore_host_zero(start_host, tmp_path)[0].directory
    expected = read_files()
    refused = resume_host(directory, "--finish", "--set=cluster.stall_timeout_s=3")
    refused.wait(exit_status=2)
    assert "the resulting model, is missing" in refused.read_stderr()
    assert run_json_command("check", directory, exit_status=4)["violations"] == []
    assert read_files() == expected


def test_resume_of_a_restored_host_zero_alone_is_no_violation(start_host, resume_host, tmp_path):
    directory = (launchers := restore_host_zero(start_host, tmp_path))[0].directory
    resume_host(directory, "--set=cluster.stall_timeout_s=2").wait(exit_status=3)
    assert run_json_command("check", directory, exit_status=4)["violations"] == []
    resumed = [
        resume_host(each.directory, "--set=cluster.stall_timeout_s=600") for each in launchers
    ]
    assert wait_for_exits(resumed, 4, 0, 0)[0]["violations"] == []


def test_finish_on_a_restored_host_zero_is_no_violation(start_host, resume_host, tmp_path):
    directory = (launchers := restore_host_zero(start_host, tmp_path))[0].directory
    wait_for_exits([resume_host(each.directory, "--finish") for each in launchers[1:]], 0, 0)
    resume_host(directory, "--finish").wait(exit_status=3)
    assert json.loads((directory / "summary.json").read_text())["missing_tile_counts"]
    assert run_json_command("check", directory, exit_status=4)["violations"] == []


@contextlib.contextmanager
def finish_with_paused_majority(start_host, resume_host, tmp_path):
    """Yield the launchers after --finish on host 0. Hosts 1 and 2 continue after the block."""
    launchers = start_hosts(start_host, FAILOVER, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    wait_until(lambda: any(tmp_path.glob(f"host-0/tensors/{GATE_EPOCH - 1:05d}-model-*")))
    processes = [process for each in launchers[1:] for process in each.list_processes()]
    with suspend_processes(processes):
        launchers[0].stop(signal.SIGKILL)
        resume_host(launchers[0].directory, "--finish").wait(exit_status=3)
        yield launchers


def test_majority_that_returns_after_a_finish_does_not_restart_the_job(
    start_host, resume_host, etcd_access, tmp_path
):
    with finish_with_paused_majority(start_host, resume_host, tmp_path) as launchers:
        expected = count_log_entries(*etcd_access)[tmp_path.name]  # Two inventories are missing.
    wait_for_exits(launchers[1:], 0, 0)
    assert count_log_entries(*etcd_access)[tmp_path.name] == expected


def test_majority_that_returns_after_a_finish_touches_no_later_job_of_its_name(
    start_host, resume_host, etcd_access, tmp_path
):
    endpoints, credentials = etcd_access
    with contextlib.closing(EtcdLog(endpoints, "later", credentials, is_log_id=True)) as log:
        with finish_with_paused_majority(start_host, resume_host, tmp_path) as launchers:
            assert create_run(log, tmp_path.name, log.read_named_log_id(tmp_path.name), "launch")
            (genesis,) = read_records(launchers[0].directory, Genesis)
            log.append(log.acquire_term(0, "0-later"), 0, encode(replace(genesis, run_id="later")))
        wait_for_exits(launchers[1:], 0, 0)
        assert (log.get_leadership(), log.get_length()) == ((1, "0-later"), 1)


def test_majority_that_returns_after_an_extension_uses_the_new_limits(
    start_host, resume_host, reopen_alone, tmp_path
):
    with finish_with_paused_majority(start_host, resume_host, tmp_path) as launchers:
        options = "--set=training.energy_budget_wh=1e6", "--set=cluster.stall_timeout_s=2"
        reopen_alone(launchers[0].directory, *options).wait(exit_status=3)
        for launcher in launchers[1:]:  # Either host can acquire the next term.
            launcher.release()
    wait_for_exits(launchers[1:], 0, 0)
    for launcher in launchers[1:]:
        assert "energy_budget_wh = 1000000" in (launcher.directory / "scenario.toml").read_text()


def test_restored_host_zero_that_is_killed_alone_is_not_checked_against_later_epochs(
    start_host, resume_host, tmp_path, monkeypatch
):
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    directory = restore_host_zero(start_host, tmp_path)[0].directory
    launcher = resume_host(directory)
    wait_until(lambda: len(list(directory.glob("history/host-0-*.jsonl"))) == 2)
    launcher.stop(signal.SIGKILL)
    assert run_json_command("check", directory, exit_status=4)["violations"] == []


def test_restored_host_zero_without_its_mirror_is_checked_only_after_it_has_rejoined(
    start_host, resume_host, tmp_path, monkeypatch
):
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)  # `check` reads the log from etcd.
    directories = [launcher.directory for launcher in restore_host_zero(start_host, tmp_path)]
    expected_rows = (directories[0] / "rounds.csv").read_text()
    for path in directories[0].glob("commit-log.sqlite*"):
        path.unlink()
    resume_host(directories[0], "--set=cluster.stall_timeout_s=2").wait(exit_status=3)
    assert "on all hosts first" in run_command("check", directories[0], exit_status=2).stderr
    assert (directories[0] / "rounds.csv").read_text() == expected_rows
    resumed = [resume_host(path, "--set=cluster.stall_timeout_s=300") for path in directories]
    assert wait_for_exits(resumed, 4, 0, 0)[0]["violations"] == []


def test_resume_fetches_the_result_for_a_host_zero_that_was_lost_at_the_end(
    start_host, resume_host
):
    launchers = start_hosts(start_host, SETTINGS, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGINT)
    directories = [launcher.directory for launcher in launchers]
    moved = directories[0].rename(f"{directories[0]}-moved")  # The log then stays in etcd.
    expected, *_ = wait_for_exits(list(map(resume_host, [moved, *directories[1:]])), 0, 0, 0)
    shutil.rmtree(moved)
    others = [resume_host(path) for path in directories[1:]]  # They enroll the replacement.
    (refused := start_host(0, {"cluster.failure_timeout_s": 1})).wait(exit_status=2)
    assert "the resulting model, is missing" in refused.read_stderr()
    resumed = [resume_host(directories[0], *build_options(SETTINGS)), *others]
    summary, *_ = wait_for_exits(resumed, 4, 0, 0)
    assert (get_outcome(summary), summary["violations"]) == (get_outcome(expected), [])
    assert summary["restored_tile_count"] > 0
    assert summary["missing_tile_counts"] == {}


def test_extension_that_only_host_zero_has_started_is_no_violation(start_host, reopen_alone):
    wait_for_exits(launchers := start_hosts(start_host, SHORT_JOB), 3, 0, 0)
    options = "--set=training.horizon_s=200", "--set=cluster.stall_timeout_s=2"
    reopen_alone(launchers[0].directory, *options).wait(exit_status=3)
    assert orbital.check(launchers[0].directory).violations == []


@pytest.mark.parametrize("command", ["launch", "resume"])
def test_repeated_command_deletes_the_log_of_a_host_that_was_killed_after_its_summary(
    start_host, resume_host, etcd_access, tmp_path, command
):
    (tmp_path / "sitecustomize.py").write_text(DELETION_KILL_PATCH)
    launchers = start_hosts(start_host, SHORT_JOB, environment={"PYTHONPATH": str(tmp_path)})
    wait_for_exits(launchers, -signal.SIGKILL, 0, 0)
    directory = launchers[0].directory
    resume_host(shutil.copytree(directory, tmp_path / "copy")).wait(exit_status=3)
    assert count_log_entries(*etcd_access)[tmp_path.name] > 0
    (start_host(0, SHORT_JOB) if command == "launch" else resume_host(directory)).wait(3)
    assert tmp_path.name not in count_log_entries(*etcd_access)


def test_launch_in_empty_directories_leaves_the_log_of_a_stopped_job(
    start_host, resume_host, etcd_access, tmp_path
):
    settings = SETTINGS | {"training.aggregator": "orbit"}
    launchers = start_hosts(start_host, settings, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGINT)
    stopped = [each.directory.rename(f"{each.directory}-stopped") for each in launchers]
    endpoints, credentials = etcd_access
    with contextlib.closing(EtcdLog(endpoints, tmp_path.name, credentials)) as log:
        expected = log.get_leadership(), log.get_length()
        wait_for_exits(launchers := start_hosts(start_host, settings), 2, 2, 2)
        assert (log.get_leadership(), log.get_length()) == expected
    for launcher, path in zip(launchers, stopped, strict=True):
        assert "free-etcd --delete" in launcher.read_stderr()
        assert not (launcher.directory / "scenario.toml").exists()
        shutil.rmtree(launcher.directory)
        path.rename(launcher.directory)
    wait_for_exits([resume_host(launcher.directory) for launcher in launchers], 0, 0, 0)


def test_fault_during_the_absence_of_host_zero_is_counted(start_host, tmp_path):
    settings = FAILOVER | {"training.horizon_s": 600, "training.target_accuracy": 0.999}
    settings |= write_faults(tmp_path / "faults.csv", ["200,pause,sat7,1"])
    directory = finish_without_host(start_host, 0, settings, (0, 0)).directory
    start_host(0, settings).wait(exit_status=3)
    assert not any(b"FaultInjected" in path.read_bytes() for path in directory.glob("*/host-0-*"))
    summary = json.loads((path := directory / "summary.json").read_text())
    assert (summary["fault_count"], orbital.check(directory).violations) == (1, [])
    path.write_text(json.dumps(summary | {"fault_count": 0, "format_version": 6}))
    assert [item["code"] for item in orbital.check(directory).violations] == ["summary-mismatch"]


def test_repeated_finish_uploads_again(start_host, resume_host, etcd_access, tmp_path):
    launchers = start_hosts(start_host, SETTINGS, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGINT)
    directories, (endpoints, credentials) = [each.directory for each in launchers], etcd_access
    wait_for_exits([resume_host(path, "--finish") for path in directories[1:]], 0, 0)
    for name in count_log_entries(*etcd_access):
        if name.startswith(f"{tmp_path.name}/"):  # as if etcd had been at its quota
            with contextlib.closing(EtcdLog(endpoints, name, credentials)) as log:
                log.delete_log()
    wait_for_exits([resume_host(path, "--finish") for path in directories[1:]], 0, 0)
    resume_host(directories[0], "--finish").wait(exit_status=3)
    assert orbital.check(directories[0]).verdict == "passed"


def test_launch_in_empty_directories_leaves_the_result_of_a_finished_job(
    start_host, etcd_access, tmp_path
):
    settings = FAILOVER | {"training.horizon_s": 400, "training.target_accuracy": 0.999}
    finish_without_host(start_host, 0, settings, (0, 0))
    expected = count_log_entries(*etcd_access)
    paths = [tmp_path / f"host-{index}" for index in range(HOST_COUNT)]
    originals = [path.rename(f"{path}-original") for path in paths]
    start_host(0, settings | {"cluster.stall_timeout_s": 2}).wait(exit_status=2)
    wait_for_exits(launchers := start_hosts(start_host, settings), 2, 2, 2)
    assert all("free-etcd --delete" in launcher.read_stderr() for launcher in launchers)
    assert not any(tmp_path.glob("host-?/summary.json"))
    assert count_log_entries(*etcd_access) == expected
    shutil.rmtree(paths[0])
    originals[0].rename(paths[0])
    start_host(0, settings).wait(exit_status=3)
    assert (paths[0] / "model.safetensors").exists()


def test_extension_after_the_target_exits_0_on_every_host(start_host, resume_host):
    wait_for_exits(launchers := start_hosts(start_host, SETTINGS), 0, 0, 0)
    options = "--set=training.horizon_s=20000", "--set=cluster.stall_timeout_s=2"
    wait_for_exits([resume_host(each.directory, *options) for each in launchers], 0, 0, 0)


def test_replaced_host_zero_that_never_ran_can_finish(start_host, resume_host, monkeypatch):
    launchers = start_hosts(start_host, SETTINGS, is_gated=True)
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGKILL)
    shutil.rmtree(directory := launchers[0].directory)
    wait_for_stage(replacement := start_host(0, SETTINGS), ENROLLMENT_STAGE)
    replacement.close()
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    assert orbital.open_run(directory).summary["model_version"] >= 3
    wait_for_exits([resume_host(each.directory, "--finish") for each in launchers[1:]], 0, 0)
    resume_host(directory, "--finish").wait(exit_status=3)
    assert run_json_command("status", directory)["model_version"] >= 3
    assert orbital.check(directory).violations == []
