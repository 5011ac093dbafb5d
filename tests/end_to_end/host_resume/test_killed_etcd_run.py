"""`check` and `report` read a killed run from its mirror, or else from etcd."""

import re
import signal

import pytest
from support.commands import run_command, run_json_command
from support.etcd import SECRET
from support.launchers import GATE_EPOCH, HOST_COUNT, MIDDLE_EPOCH, stop_launchers

import orbital_rebalancer as orbital


@pytest.fixture(autouse=True)
def set_secret(monkeypatch):
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET)


def test_killed_run_is_checked_and_reported(start_run, etcd_settings, tmp_path, monkeypatch):
    launcher = start_run(etcd_settings | {"cluster.failure_timeout_s": 30}, is_gated=True)
    launcher.wait_for_middle_epoch()
    directory = launcher.directory
    assert "running launcher" in run_command("check", directory, exit_status=2).stderr
    launcher.stop(signal.SIGKILL)
    paths = sorted(directory.rglob("*"))
    result = run_json_command("check", directory)
    assert result["verdict"] == "passed"
    assert result["counts"]["log_entry_count"] >= 2 * MIDDLE_EPOCH
    run_command("report", directory, "--output", tmp_path / "page.html", "--figures", "svg")
    assert "verdict,passed" in (tmp_path / "page-files/check.csv").read_text()
    assert sorted(directory.rglob("*")) == paths
    min(directory.glob("tensors/*model*")).unlink()
    violations = run_json_command("check", directory, exit_status=1)["violations"]
    assert [violation["code"] for violation in violations] == ["tensor-file-lost"]
    monkeypatch.setenv("ORBITAL_REBALANCER_SECRET", SECRET[::-1])
    assert run_json_command("check", directory, exit_status=1)["violations"] == violations
    for path in directory.glob("commit-log.sqlite*"):
        path.unlink()
    for command in ("check", "report"):
        stderr = run_command(command, directory, exit_status=2).stderr
        assert "cannot read the commit log from etcd" in stderr


def continue_without_host_0(start_host, signal_number, overrides=None):
    settings = {"cluster.standby_count": 2} | (overrides or {})
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    launchers[0].stop(signal_number)
    launchers[2].move_gate(GATE_EPOCH + 2)  # Either standby may win the election.
    launchers[1].advance_to_epoch(GATE_EPOCH + 2)
    stop_launchers(launchers[1:], signal.SIGKILL)
    return launchers


@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_stopped_host_0_is_not_checked_against_later_epochs(start_host, aggregator):
    overrides = {"training.aggregator": aggregator}
    directory = continue_without_host_0(start_host, signal.SIGINT, overrides)[0].directory
    result = run_json_command("check", directory, exit_status=4)
    assert result["violations"] == []
    assert result["counts"]["log_entry_count"] >= 2 * MIDDLE_EPOCH
    (path,) = directory.glob("history/host-0-*.jsonl")
    path.write_bytes(re.sub(rb'{"event":"Trained".*', b"", path.read_bytes()))
    violations = run_json_command("check", directory, exit_status=1)["violations"]
    assert "contribution-not-trained" in [violation["code"] for violation in violations]


def test_epochs_after_the_kill_of_host_0_are_unverified(start_host):
    launchers = continue_without_host_0(start_host, signal.SIGKILL)
    result = orbital.check(launchers[0].directory)
    assert (result.verdict, list(result.violations)) == ("incomplete", [])
    assert result.summary["counts"]["log_entry_count"] >= 2 * (GATE_EPOCH + 2)
    run_command("report", launchers[0].directory)
    assert "host 0" in run_command("check", launchers[1].directory, exit_status=2).stderr
