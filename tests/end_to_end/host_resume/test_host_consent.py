"""Whoever logs new limits validates them, and host 0 does not finish without a model."""

import shutil
import signal

import pytest
from support.commands import run_json_command, wait_until
from support.etcd import SECRET
from support.host_jobs import DRAINING_SETTINGS, STANDBY_JOB
from support.launchers import GATE_EPOCH, HOST_COUNT, stop_launchers
from support.processes import suspend_processes

import orbital_rebalancer as orbital

ENVIRONMENT = {"ORBITAL_REBALANCER_SECRET": SECRET}
SHORT_WAIT = "--set=cluster.stall_timeout_s=3", "--set=cluster.failure_timeout_s=0.2"
TAKEOVER_MODULE = """
from orbital_rebalancer.runtime.replication.mirror import MirroredLog

append = MirroredLog.append

def append_after_takeover(self, term, *entry):
    self.acquire_term(term, "a standby")
    append(self, term, *entry)

MirroredLog.append = append_after_takeover
"""


@pytest.fixture
def resume_hosts(start_launcher):
    def resume_hosts(directories, options, exit_statuses):
        launchers = [
            start_launcher(path, "resume", path, *options, environment=ENVIRONMENT)
            for path in directories
        ]
        for launcher, exit_status in zip(launchers, exit_statuses, strict=True):
            launcher.wait(exit_status)
        return [launcher.read_stderr() for launcher in launchers]

    return resume_hosts


def run_until_interrupt(start_host, settings):
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGINT)
    return [launcher.directory for launcher in launchers]


def test_budget_below_the_charges_is_applied_by_no_host(start_host, resume_hosts):
    directories = run_until_interrupt(start_host, STANDBY_JOB)
    options = "--set=training.energy_budget_wh=0.01", *SHORT_WAIT
    errors = resume_hosts(directories, options, (2, 2, 2))
    assert all("cannot be lowered" in error for error in errors)
    resume_hosts(directories, ["--set=training.energy_budget_wh=1e6"], (3, 0, 0))
    assert run_json_command("status", directories[0])["outcome"] == "horizon"
    assert run_json_command("check", directories[0])["verdict"] == "passed"


def test_finish_waits_for_the_model_that_host_zero_lacks(start_host, resume_hosts):
    directories = run_until_interrupt(start_host, STANDBY_JOB)
    for name in ("tensors", "models"):  # as if host 0 had missed every version
        shutil.rmtree(directories[0] / name)
    (error,) = resume_hosts(directories[:1], ["--finish", *SHORT_WAIT], [2])
    assert "`resume --finish` on the other hosts" in error
    resume_hosts(directories[1:], ["--finish"], (0, 0))
    resume_hosts(directories[:1], ["--finish"], [3])
    summary = run_json_command("status", directories[0])
    assert len(list(directories[0].glob("models/*"))) == summary["model_version"] > 0
    assert run_json_command("check", directories[0])["verdict"] == "passed"


def test_refused_finish_leaves_every_host_able_to_start(start_host, resume_hosts):
    launchers = [start_host(index, STANDBY_JOB) for index in (0, 1)]
    wait_until(lambda: all(list(item.directory.glob("history/*.jsonl")) for item in launchers))
    wait_until(lambda: all(len(launcher.list_children()) > 3 for launcher in launchers))
    stop_launchers(launchers, signal.SIGINT)
    directories = [launcher.directory for launcher in launchers]
    resume_hosts(directories, ["--finish"], (2, 2))
    last = start_host(2, STANDBY_JOB)
    resume_hosts(directories, [], (3, 0))
    last.wait()
    assert run_json_command("status", directories[0])["outcome"] == "horizon"


def test_finish_that_loses_its_term_is_refused(start_host, start_launcher, resume_hosts, tmp_path):
    directory = run_until_interrupt(start_host, STANDBY_JOB)[0]
    (tmp_path / "takeover").mkdir()
    (tmp_path / "takeover" / "sitecustomize.py").write_text(TAKEOVER_MODULE)
    environment = ENVIRONMENT | {"PYTHONPATH": str(tmp_path / "takeover")}
    launcher = start_launcher(directory, "resume", directory, "--finish", environment=environment)
    launcher.wait(exit_status=2)
    assert "another host still leads" in launcher.read_stderr()
    assert orbital.check(directory).violations == []
    resume_hosts([directory], ["--finish"], [3])


def run_until_exit(start_host, settings, exit_status):
    launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
    for launcher, status in zip(launchers, (exit_status, 0, 0), strict=True):
        launcher.wait(status)
    return [launcher.directory for launcher in launchers]


def test_later_horizon_is_validated_with_the_gauges_of_other_hosts(
    start_host, resume_host, resume_hosts, tmp_path
):
    """Only sat4, on host 1, has less income than idle load."""
    (tmp_path / "overrides.csv").write_text("satellite,allowance_wh_per_orbit\nsat4,0\n")
    settings = DRAINING_SETTINGS | {"constellation.overrides": tmp_path / "overrides.csv"}
    directories = run_until_exit(start_host, settings, 3)
    histories = {path: path.read_bytes() for path in directories[0].glob("history/host-1-*")}
    for path in histories:  # as if host 0 had been down
        path.unlink()
    option = "--set=training.horizon_s=3900"
    expected = run_json_command("status", directories[0])
    (error,) = resume_hosts(directories[:1], [option, *SHORT_WAIT], [2])
    assert "without the battery gauge of sat4" in error
    other = resume_host(directories[1], option)
    (error,) = resume_hosts(directories[:1], [option], [2])
    assert "below energy.reserve_wh, sat4" in error
    other.close()
    assert run_json_command("status", directories[0]) == expected
    for path, content in histories.items():
        path.write_bytes(content)
    resume_hosts(directories, ["--set=training.horizon_s=200"], (3, 0, 0))
    assert run_json_command("check", directories[0])["verdict"] == "passed"
    (error,) = resume_hosts(directories[:1], [option, *SHORT_WAIT], [2])
    assert "without the battery gauge of sat4" in error


def test_other_hosts_cannot_extend_the_horizon_without_a_gauge_of_host_zero(
    start_host, resume_hosts, tmp_path, monkeypatch
):
    """Only sat1, on host 0, has less income than idle load."""
    monkeypatch.setattr("support.launchers.GATE_EPOCH", 3)
    (tmp_path / "overrides.csv").write_text("satellite,allowance_wh_per_orbit\nsat1,0\n")
    settings = DRAINING_SETTINGS | {"constellation.overrides": tmp_path / "overrides.csv"}
    settings |= {"training.horizon_s": 1000}
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].advance_to_epoch(1)
    stop_launchers(launchers, signal.SIGINT)
    directories = [launcher.directory for launcher in launchers]
    errors = resume_hosts(directories[1:], ["--set=training.horizon_s=3900", *SHORT_WAIT], (2, 2))
    assert all("without the battery gauge of sat1" in error for error in errors)


def test_restoring_models_leaves_the_summary_unchanged(start_host, resume_hosts):
    settings = {"cluster.failure_timeout_s": 30, "training.target_accuracy": 0.3}
    directories = run_until_exit(start_host, settings, 0)
    expected = run_json_command("status", directories[0])
    model_path = min(directories[0].glob("models/*"))
    (path,) = filter(model_path.samefile, directories[0].glob("tensors/*"))
    path.unlink()
    resume_hosts(directories[:1], SHORT_WAIT, [0])
    assert path.exists()
    assert run_json_command("status", directories[0]) == expected
    path.unlink()
    model_path.unlink()
    resume_hosts(directories, [], (0, 0, 0))
    assert model_path.exists()
    summary = run_json_command("status", directories[0])
    for key in ("restoration_s", "restoration_energy_wh", "energy_wh", "silent_satellites"):
        assert summary[key] == expected[key]


def test_fetching_a_model_adds_no_epoch_after_a_lease(start_host, resume_hosts):
    settings = STANDBY_JOB | {"training.aggregator": "orbit", "training.horizon_s": 130}
    directories = run_until_exit(start_host, settings, 3)
    expected = run_json_command("status", directories[0])
    model_path = min(directories[0].glob("models/*"))
    for path in [*filter(model_path.samefile, directories[0].glob("tensors/*")), model_path]:
        path.unlink()
    resume_hosts(directories, [], (3, 0, 0))
    assert model_path.exists()
    summary = run_json_command("status", directories[0])
    for key in ("epoch_count", "mission_time_s", "energy_wh", "reason"):
        assert summary[key] == expected[key]


def test_finish_takes_the_limits_under_which_the_others_continued(
    start_host, start_launcher, resume_hosts
):
    settings = STANDBY_JOB | {"training.horizon_s": 3000, "training.energy_budget_wh": 1e5}
    directories = run_until_interrupt(start_host, settings)
    options = "--set=cluster.failure_timeout_s=0.5", "--set=training.energy_budget_wh=1e6"
    others = [
        start_launcher(path, "resume", path, *options, environment=ENVIRONMENT, is_gated=True)
        for path in directories[1:]
    ]
    others[1].move_gate(GATE_EPOCH + 1)
    others[0].advance_to_epoch(GATE_EPOCH + 1)
    stop_launchers(others, signal.SIGINT)
    resume_hosts(directories[1:], ["--finish"], (0, 0))
    (error,) = resume_hosts(directories[:1], ["--finish", "--set=training.horizon_s=4000"], [2])
    assert "--finish changes no limit" in error
    resume_hosts(directories[:1], ["--finish"], [3])
    assert "energy_budget_wh = 1000000" in (directories[0] / "scenario.toml").read_text()
    assert orbital.check(directories[0]).violations == []


def test_paused_host_zero_takes_the_limits_under_which_the_others_finished(
    start_host, resume_hosts
):
    settings = STANDBY_JOB | {"cluster.failure_timeout_s": 1, "training.energy_budget_wh": 1e5}
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].advance_to_epoch(1)
    with suspend_processes(launchers[0].list_processes()):
        stop_launchers(launchers[1:], signal.SIGKILL)
        option = "--set=training.energy_budget_wh=1e6"
        resume_hosts([launcher.directory for launcher in launchers[1:]], [option], (0, 0))
        launchers[0].release()
    launchers[0].wait(exit_status=3)
    assert "energy_budget_wh = 1000000" in (launchers[0].directory / "scenario.toml").read_text()
    assert orbital.check(launchers[0].directory).violations == []


def test_gauges_are_published_again_after_the_log_is_archived(
    start_host, start_launcher, resume_hosts, tmp_path
):
    (tmp_path / "overrides.csv").write_text("satellite,allowance_wh_per_orbit\nsat4,0\n")
    settings = DRAINING_SETTINGS | {"constellation.overrides": tmp_path / "overrides.csv"}
    settings |= {"cluster.failure_timeout_s": 1}
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    wait_until((launchers[0].directory / "progress.json").exists)
    launchers[0].stop(signal.SIGKILL)
    for launcher in launchers[1:]:
        launcher.release()
    for launcher in launchers[1:]:
        launcher.wait()
    option = "--set=training.horizon_s=200"
    others = [
        start_launcher(each.directory, "resume", each.directory, option, environment=ENVIRONMENT)
        for each in launchers[1:]
    ]
    wait_until(lambda: all("Waiting for host 0" in each.read_stderr() for each in others))
    resume_hosts([launchers[0].directory], [], [3])
    resume_hosts([launchers[0].directory], [option, "--set=cluster.stall_timeout_s=60"], [3])
    for launcher in others:
        launcher.wait()
