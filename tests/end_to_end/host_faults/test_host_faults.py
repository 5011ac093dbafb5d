"""Faults of hosts, of the network between them and of etcd that the product does not schedule."""

import contextlib
import json
import os
import re
import signal
import time
from itertools import filterfalse

import pytest
from support.commands import run_command, run_json_command
from support.etcd import require_etcd
from support.launchers import GATE_EPOCH, HOST_COUNT, PORTS_PER_HOST, get_outcome, list_events
from support.network_proxy import get_proxy_address, run_proxy
from support.paths import TESTS_DIRECTORY

from orbital_rebalancer.runtime.hosts.etcd_cluster import run_local_etcd
from orbital_rebalancer.storage.commit_log import LogUnwritableError
from orbital_rebalancer.storage.etcd_log import EtcdLog

MACHINE_ENVIRONMENT = {
    "PYTHONPATH": os.pathsep.join(
        filter(None, [str(TESTS_DIRECTORY / "support/machine"), os.environ.get("PYTHONPATH")])
    )
}
EPOCH_INTERVAL_S = 1.0


@pytest.fixture
def start_open_ended_host(start_host, monkeypatch):
    """Like start_host, for a job that cannot end before its leader's host is released."""
    monkeypatch.setenv("IS_TARGET_GATED", "1")
    return lambda index, settings, *arguments, **options: start_host(
        index, settings | {"training.stop_on_plateau": "false"}, *arguments, **options
    )


def advance_until(launcher, condition):
    """Run one epoch per EPOCH_INTERVAL_S until condition holds for the warnings' text."""
    while not condition(" ".join(launcher.read_progress()["warnings"])):
        launcher.advance_to_epoch(launcher.read_progress()["epoch"] + 1)
        time.sleep(EPOCH_INTERVAL_S)


def wait_for_recovery(launchers, expected_cause):
    advance_until(launchers[0], lambda text: not text)
    summary, *_ = (launcher.wait() for launcher in launchers)
    assert [event.cause for event in list_events(summary, "UnscheduledFault")] == [expected_cause]
    assert (summary["unscheduled_fault_count"], summary["silent_satellites"]) == (1, [])
    assert expected_cause in launchers[0].read_stderr()


@contextlib.contextmanager
def run_proxied_hosts(start_host, host_addresses, settings, leader_environment=None):
    """Yield the launchers, once they are in the middle of the job, and the set of run_proxy."""
    first_ports = [int(address.partition(":")[2]) for address in host_addresses.split(",")]
    with run_proxy([range(port, port + PORTS_PER_HOST) for port in first_ports]) as partitioned:
        launchers = []
        for index in range(HOST_COUNT):
            environment = MACHINE_ENVIRONMENT | {"PROXY_ADDRESS": get_proxy_address(index)}
            environment |= (leader_environment or {}) if index == 0 else {}
            launchers.append(start_host(index, settings, environment, is_gated=True))
        launchers[0].wait_for_middle_epoch()
        yield launchers, partitioned


def test_one_of_two_partitioned_followers_is_left_out_until_the_end_of_the_partition(
    start_open_ended_host, host_addresses
):
    with run_proxied_hosts(start_open_ended_host, host_addresses, {}) as (launchers, partitioned):
        partitioned.update([1, 2])
        advance_until(launchers[0], lambda text: "cannot reach another host" in text)
        progress = launchers[0].read_progress()
        launchers[0].advance_to_epoch(progress["epoch"] + 4)
        status = run_json_command("status", launchers[0].directory)
        assert status["round_count"] > progress["round_count"]
        # Under load, a host that takes part can be named for one slow round.
        (warning,) = filterfalse(re.compile(r"host \d \S+ is slow").fullmatch, status["warnings"])
        assert re.fullmatch(r"left out: host [12] \S+ cannot reach another host", warning)
        partitioned.clear()
        wait_for_recovery(launchers, "cannot reach another host")


def test_isolated_host_rejoins_on_new_connections(start_open_ended_host, host_addresses):
    settings = {"cluster.stall_timeout_s": 30}
    with run_proxied_hosts(start_open_ended_host, host_addresses, settings) as (
        launchers,
        partitioned,
    ):
        partitioned.update([frozenset({0, 2}), frozenset({1, 2})])
        advance_until(launchers[0], lambda text: "is unreachable" in text)
        partitioned.clear()
        advance_until(launchers[0], lambda text: not text)
        summary, *_ = (launcher.wait() for launcher in launchers)
        assert summary["silent_satellites"] == []


@pytest.mark.parametrize("index", [0, 2], ids=["leader", "without_coordinator"])
def test_host_that_is_partitioned_until_the_end_learns_of_it(
    start_host, host_addresses, tmp_path, monkeypatch, index
):
    settings = {"cluster.standby_count": 1, "cluster.failure_timeout_s": 1}
    settings |= {"cluster.stall_timeout_s": 120}
    gate_path = tmp_path / "result_upload-gate"
    monkeypatch.setenv("RESULT_UPLOAD_GATE_FILE", str(gate_path))
    with run_proxied_hosts(start_host, host_addresses, settings) as (launchers, partitioned):
        isolated = launchers.pop(index)
        partitioned.update(frozenset({index, other}) for other in {0, 1, 2} - {index})
        if index:
            gate_path.touch()
        for launcher in (*launchers, isolated):
            launcher.release()
        if index:
            # Host 0 cannot fetch the history of host 2, and the gate keeps it out of etcd.
            launchers.pop(0).wait(exit_status=4)
            gate_path.unlink()
        isolated.process.wait()
        assert isolated.process.returncode in (0, 4), isolated.read_stderr()
        assert (isolated.directory / "summary.json").exists()
        for launcher in launchers:
            launcher.wait()


def test_history_of_a_partitioned_host_reaches_a_late_host_zero_through_etcd(
    start_host, host_addresses, tmp_path, monkeypatch
):
    settings = {"cluster.failure_timeout_s": 1, "cluster.stall_timeout_s": 120}
    (gate_path := tmp_path / "history-fetch-gate").touch()
    monkeypatch.setenv("HISTORY_FETCH_GATE_FILE", str(gate_path))
    with run_proxied_hosts(start_host, host_addresses, settings) as (launchers, partitioned):
        partitioned.update(frozenset({2, other}) for other in (0, 1))
        for launcher in launchers:
            launcher.release()
        launchers[2].wait()
        assert not launchers[0].directory.joinpath("summary.json").exists()
        gate_path.unlink()
        assert launchers[0].wait()["verdict"] == "passed"
        launchers[1].wait()


def test_standby_replaces_a_leader_that_it_knows_only_through_another_host(
    start_open_ended_host, host_addresses, tmp_path
):
    settings, outage_path = {"cluster.standby_count": 1}, tmp_path / "log-outage"
    environment = {"LOG_OUTAGE_FILE": str(outage_path)}
    with run_proxied_hosts(start_open_ended_host, host_addresses, settings, environment) as (
        launchers,
        cut,
    ):
        outage_path.touch()
        cut.update([0, 1])
        launchers[0].release()
        launchers[1].advance_to_epoch(GATE_EPOCH + 2)
        outage_path.unlink()
        cut.clear()
        advance_until(launchers[1], lambda text: not text)
        launchers[1].release()
        summary, *_ = (launcher.wait() for launcher in launchers)
        assert summary["term_count"] == 2


def test_leader_on_a_slow_host_is_replaced(start_open_ended_host, tmp_path):
    slow_path = tmp_path / "slow-disk"
    environments = [MACHINE_ENVIRONMENT | {"SLOW_DISK_FILE": str(slow_path)}, {}, {}]
    launchers = [
        start_open_ended_host(index, {"cluster.standby_count": 1}, environment, is_gated=True)
        for index, environment in enumerate(environments)
    ]
    launchers[0].wait_for_middle_epoch()
    slow_path.touch()
    advance_until(launchers[0], lambda text: text.startswith("left out: host 0"))
    launchers[1].advance_to_epoch(launchers[0].read_progress()["epoch"] + 3)
    assert launchers[1].read_progress()["warnings"][0].startswith("left out: host 0")
    slow_path.unlink()
    launchers[1].release()
    summary, *_ = (launcher.wait() for launcher in launchers)
    assert summary["term_count"] == 2


def test_host_with_a_slow_disk_is_named_left_out_and_readmitted(start_open_ended_host, tmp_path):
    slow_path = tmp_path / "slow-disk"
    environments = [{}, {}, MACHINE_ENVIRONMENT | {"SLOW_DISK_FILE": str(slow_path)}]
    launchers = [
        start_open_ended_host(*arguments, is_gated=True)
        for arguments in zip(range(3), [{}] * 3, environments, strict=True)
    ]
    launchers[0].wait_for_middle_epoch()
    slow_path.touch()
    advance_until(launchers[0], lambda text: text.startswith("left out: host 2"))
    assert "[host 2 (127.0.0.1:" in launchers[0].read_stderr()
    slow_path.unlink()
    wait_for_recovery(launchers, "is slow")


def test_follower_that_returns_after_the_end_exits_with_status_0(start_host):
    launchers = [start_host(index, {}, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    launchers[2].stop(signal.SIGKILL)
    assert launchers[0].wait(exit_status=4)["unscheduled_fault_count"] == 1
    launchers[1].wait()
    assert start_host(2, {}).wait()["reason"] == "host 0 has the results"


def test_full_etcd_quota_is_named_and_can_be_freed(start_run, start_launcher, tmp_path, reference):
    require_etcd()
    with run_local_etcd(tmp_path / "etcd", quota_bytes=2**24) as cluster:
        settings = {"cluster.etcd_endpoints": json.dumps(cluster.endpoints)}
        launcher = start_run(settings, is_gated=True)
        launcher.wait_for_middle_epoch()
        with contextlib.closing(EtcdLog(cluster.endpoints, "old/run")) as log:
            log.acquire_term(0, "leader")
            with pytest.raises(LogUnwritableError):
                for index in range(100):
                    log.append(1, index, bytes(2**20))
        launcher.wait(exit_status=3)
        endpoints = ",".join(cluster.endpoints)
        assert f"quota. `orbital-rebalancer free-etcd {endpoints}`" in launcher.read_stderr()
        refusal = run_command("free-etcd", endpoints, "--delete", "old", exit_status=2)
        assert "old/run" in refusal.stderr
        assert "old/run" not in run_command("free-etcd", endpoints, "--delete", "old/run").stdout
        summary = start_launcher(launcher.directory, "resume", launcher.directory).wait()
    assert get_outcome(summary) == get_outcome(reference)


def test_log_that_is_archived_at_the_quota_leaves_its_marker(tmp_path):
    def archive_full_log():
        with contextlib.closing(EtcdLog(cluster.endpoints, "run")) as log:
            log.acquire_term(0, "leader")
            with pytest.raises(LogUnwritableError):
                for index in range(100):
                    log.append(1, index, bytes(2**20))
            assert log.archive_log(b"record", log.get_length())
            return log.is_archived(), log.read_deletion_record(), log.get_length()

    require_etcd()
    with run_local_etcd(tmp_path / "etcd", quota_bytes=2**24) as cluster:
        assert archive_full_log() == (True, b"record", 0)
