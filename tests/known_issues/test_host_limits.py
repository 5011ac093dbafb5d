"""Open bugs of runs whose log is in etcd."""

import os
import shutil
import signal

from cli_runner import wait_until
from cluster.test_etcd_resume import is_process_stopped
from cluster.test_log_identity import SETTINGS, restore_host_zero, send_signals
from cluster_support import GATE_EPOCH, SCENARIO
from etcd_support import SECRET
from known_issues.support import guard_setup, mark_known_issue

import orbital_rebalancer as orbital
from orbital_rebalancer.base.errors import InputError

LONG_TRANSFER_PHASE = {
    "planner.policy": "full-first",
    "ground.archive": "false",
    "data.tile_bytes": 1e8,
}


@mark_known_issue("only a missing tensor file identifies a snapshot")
def test_snapshot_does_not_inherit_later_handoffs(start_run, etcd_settings, tmp_path, monkeypatch):
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    # A built-in policy does not import the module that installs the gate.
    (tmp_path / "sitecustomize.py").write_text("import gated_policy\n")
    environment = {"PYTHONPATH": os.pathsep.join(map(str, (tmp_path, SCENARIO.parent)))}
    with guard_setup():
        settings = etcd_settings | SETTINGS | LONG_TRANSFER_PHASE
        launcher = start_run(settings, environment=environment, is_gated=True)
        launcher.wait_for_middle_epoch()
        send_signals(processes := launcher.list_processes(), signal.SIGSTOP)
        try:
            wait_until(lambda: all(map(is_process_stopped, processes)))
            snapshot = shutil.copytree(launcher.directory, tmp_path / "snapshot")
        finally:
            send_signals(reversed(processes), signal.SIGCONT)
        launcher.advance_to_epoch(GATE_EPOCH + 6)
        assert launcher.read_progress()["model_version"] == 0
        launcher.stop(signal.SIGKILL)
        assert orbital.check(launcher.directory).violations == []
    assert orbital.check(snapshot).violations == []


@mark_known_issue("only the deleted copy of the log records the length of a backup's log")
def test_second_resume_of_a_restored_host_zero_alone_is_no_violation(
    start_host, start_launcher, tmp_path, monkeypatch
):
    def has_recovered():
        paths = set(directory.glob("history/host-0-*.jsonl")) - earlier_paths
        return any(b"Recovered" in path.read_bytes() for path in paths)

    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)
    with guard_setup():
        directory = restore_host_zero(start_host, tmp_path)[0].directory
        earlier_paths = set(directory.glob("history/*"))
        # This is the state after a resume that is killed before it creates its history file.
        (directory / "commit-log.sqlite").unlink()
        launcher = start_launcher(directory, "resume", directory)
        wait_until(has_recovered)
        launcher.process.terminate()
        launcher.wait(exit_status=130)
    try:
        assert orbital.check(directory).violations == []
    except InputError as error:
        if "Resume the run first" not in str(error):  # That refusal is also correct.
            raise
