"""Under a leader in orbit, energy_wh includes the bundles' debits of a host that is lost."""

import json
import shutil
import signal

from support.commands import run_json_command
from support.host_jobs import ENVIRONMENT, ORBIT_JOB, start_hosts, wait_for_exits
from support.launchers import GATE_EPOCH, stop_launchers

from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.records.history import LoadDebited
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.fault_history import read_debits
from orbital_rebalancer.results.log_reader import LogReader
from orbital_rebalancer.results.log_summary import summarize_log
from orbital_rebalancer.runtime.files.gauge_file import read_gauges


def test_energy_includes_the_debits_of_a_lost_history(start_host, start_launcher):
    def finish_host(directory, exit_status):
        options = "resume", directory, "--finish"
        start_launcher(directory, *options, environment=ENVIRONMENT).wait(exit_status)
        return json.loads((directory / "summary.json").read_text())

    launchers = start_hosts(start_host, ORBIT_JOB, is_gated=True)
    launchers[0].advance_to_epoch(GATE_EPOCH)
    stop_launchers(launchers, signal.SIGINT)
    directories = [launcher.directory for launcher in launchers]
    lost_paths = list(directories[0].glob("history/host-*.jsonl"))
    moved = directories[0].rename(f"{directories[0]}-moved")  # The log then stays in etcd.
    resumed = [
        start_launcher(path, "resume", path, environment=ENVIRONMENT)
        for path in (moved, *directories[1:])
    ]
    expected, *_ = wait_for_exits(resumed, 0, 0, 0)
    directory = RunDirectory(moved)
    debit_count = len(read_debits(directory, LoadDebited))
    for path in lost_paths:
        (directory.history / path.name).unlink()
    assert len(read_debits(directory, LoadDebited)) < debit_count
    directory.summary.unlink()
    summary = finish_host(moved, 4)
    assert summary["energy_wh"] == expected["energy_wh"]
    bundle_wh = summary["bundle_energy_wh"]
    directory.summary.write_text(
        json.dumps(summary | {"energy_wh": summary["energy_wh"] - bundle_wh})
    )
    violations = run_json_command("check", moved, exit_status=1)["violations"]
    assert {violation["code"] for violation in violations} == {"summary-mismatch"}


def test_only_a_restored_host_discards_its_gauges(start_host, tmp_path):
    def restart_alone():
        start_host(1, ORBIT_JOB | {"cluster.stall_timeout_s": 1}).wait(exit_status=3)
        return read_gauges(directory)

    directory = tmp_path / "host-1"
    for epoch in 2, GATE_EPOCH + 3:
        launchers = start_hosts(start_host, ORBIT_JOB, is_gated=True)
        launchers[0].advance_to_epoch(epoch)
        stop_launchers(launchers, signal.SIGINT)
        shutil.copytree(directory, tmp_path / f"backup-{epoch}")
    expected = read_gauges(directory)
    assert restart_alone() == expected != {}
    # The history files of the later starts survive a copy over the directory.
    shutil.copytree(tmp_path / "backup-2", directory, dirs_exist_ok=True)
    assert restart_alone() == {}
    shutil.rmtree(directory)
    (tmp_path / "backup-2").rename(directory)
    assert restart_alone() == {}


def test_reserve_margin_is_not_zero_after_host_zero_is_replaced(start_host, tmp_path):
    launchers = start_hosts(start_host, ORBIT_JOB, is_gated=True)
    launchers[0].advance_to_epoch(GATE_EPOCH)
    stop_launchers(launchers, signal.SIGINT)
    directory = RunDirectory(launchers[0].directory)
    lost_directory = directory.root.rename(tmp_path / "lost")
    summary, *_ = wait_for_exits(start_hosts(start_host, ORBIT_JOB), 4, 0, 0)
    assert summary["logged_reserve_margin_wh"] < 1 < summary["min_reserve_margin_wh"]
    stored = json.loads(directory.summary.read_text())
    for margin_wh in stored["logged_reserve_margin_wh"], stored["min_reserve_margin_wh"] + 0.01:
        directory.summary.write_text(json.dumps(stored | {"min_reserve_margin_wh": margin_wh}))
        (violation,) = run_json_command("check", directory.root, exit_status=1)["violations"]
        assert violation["code"] == "summary-mismatch"
        assert "min_reserve_margin_wh" in violation["message"]
    directory.summary.write_text(json.dumps(stored))
    for path in lost_directory.glob("history/host-0-*.jsonl"):
        shutil.copy(path, directory.history)
    expected_wh = summarize_log(LogReader(directory)).build_summary()["min_reserve_margin_wh"]
    assert summary["min_reserve_margin_wh"] == expected_wh
    assert "min_reserve_margin_wh" not in str(check_run(directory.root).violations)
