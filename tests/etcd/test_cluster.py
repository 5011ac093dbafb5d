"""A real three-member etcd: its ports, and its members' faults."""

import os
import random
import shutil
import signal
import subprocess
from contextlib import ExitStack, closing

import psutil
import pytest
from support.etcd import (
    SECRET,
    fetch_etcd_status,
    find_leader,
    get_member_id,
    read_payloads,
    require_etcd,
    wait_until,
)
from support.processes import suspend_processes

from orbital_rebalancer.base.processes.child_process import start_child
from orbital_rebalancer.etcd.wal import read_log_position
from orbital_rebalancer.runtime.hosts.etcd_cluster import find_free_addresses, run_local_etcd
from orbital_rebalancer.storage.commit_log import LogCorruptError, LogUnavailableError
from orbital_rebalancer.storage.etcd_log import EtcdLog


@pytest.fixture
def cluster(tmp_path):
    require_etcd()
    with run_local_etcd(tmp_path / "etcd", SECRET) as cluster:
        yield cluster


def open_log(cluster, indices=(0, 1, 2), timeout_s=30):
    endpoints = [cluster.endpoints[index] for index in indices]
    return closing(EtcdLog(endpoints, "run", cluster.credentials, timeout_s=timeout_s))


def get_data_directory(cluster, index):
    return cluster.config.get_member_directory(index) / "data"


def find_member_process_id(cluster, index):
    """A supervisor may not answer a request for its status, or have no process yet."""
    return wait_until(lambda: (status := cluster.get_status(index)) and status.process_id)


@pytest.mark.processes
def test_timed_out_append_commits_and_its_retry_succeeds(cluster):
    leader = find_leader(cluster)
    followers = [psutil.Process(find_member_process_id(cluster, i)) for i in {0, 1, 2} - {leader}]
    with open_log(cluster, [leader], timeout_s=0) as single_attempt, open_log(cluster) as log:
        log.acquire_term(0, "a")
        wait_until(lambda: is_successful(single_attempt.get_length))
        with suspend_processes(followers), pytest.raises(LogUnavailableError):
            single_attempt.append(1, 0, b"unknown outcome")
        wait_until(lambda: log.get_length() == 1)
        log.append(1, 0, b"unknown outcome")
        assert read_payloads(log) == [b"unknown outcome"]


def is_successful(operation):
    try:
        operation()
    except LogUnavailableError:
        return False
    return True


@pytest.mark.processes
def test_killed_leader_is_replaced_and_rejoins_under_a_new_identity(cluster):
    leader = find_leader(cluster)
    old_id = get_member_id(cluster, leader)
    expected = [b"%d" % index for index in range(120)]
    with open_log(cluster, [leader, leader - 1, leader - 2]) as log:
        log.acquire_term(0, "a")
        for index, payload in enumerate(expected):
            if index == 110:
                assert list(get_data_directory(cluster, leader).glob("member/snap/*.snap"))
                old_process_id = find_member_process_id(cluster, leader)
                os.kill(old_process_id, signal.SIGKILL)
            log.append(1, index, payload)
    wait_until(lambda: find_member_process_id(cluster, leader) != old_process_id)
    cluster.wait_until_ready()
    assert get_member_id(cluster, leader) != old_id
    with open_log(cluster, [leader]) as log:
        assert read_payloads(log) == expected


def roll_back_acknowledging_member(cluster, log, backup_directory):
    """Stop all members, with the last entry only on member 0: 1 is rolled back and 2 lags."""
    log.append(log.acquire_term(0, "a"), 0, b"old")
    wait_until(lambda: len({fetch_etcd_status(cluster, i).raftIndex for i in range(3)}) == 1)
    cluster.kill_member(2)
    shutil.copytree(get_data_directory(cluster, 1), backup_directory)
    log.append(1, 1, b"acknowledged")
    cluster.kill_member(0)
    cluster.kill_member(1)
    shutil.rmtree(get_data_directory(cluster, 1))
    backup_directory.rename(get_data_directory(cluster, 1))


@pytest.mark.processes
def test_unsupervised_etcd_loses_an_entry_and_the_client_detects_it(cluster, tmp_path):
    with open_log(cluster) as log, ExitStack() as stack:
        roll_back_acknowledging_member(cluster, log, tmp_path / "backup")
        for index in (1, 2):
            command = cluster.config.build_command(index, None)
            process = stack.enter_context(start_child(command, stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
        with open_log(cluster) as new_client:
            assert read_payloads(new_client) == [b"old"]
        with pytest.raises(LogCorruptError, match="lost acknowledged writes"):
            log.get_length()


@pytest.mark.processes
@pytest.mark.parametrize("is_empty", [False, True], ids=["old_disk", "empty_disk"])
def test_full_restart_with_a_rolled_back_member_loses_nothing(cluster, tmp_path, is_empty):
    with open_log(cluster) as log:
        roll_back_acknowledging_member(cluster, log, tmp_path / "backup")
        if is_empty:
            shutil.rmtree(cluster.config.get_member_directory(1))
        cluster.start_member(1)
        cluster.start_member(2)
        wait_until(lambda: any((s := cluster.get_status(i)) and s.process_id for i in (1, 2)))
        with open_log(cluster, timeout_s=3) as new_client, pytest.raises(LogUnavailableError):
            new_client.get_length()
        cluster.start_member(0)
        cluster.wait_until_ready()
        # The rejoined member must be a full voter: it forms the quorum without member 0.
        cluster.kill_member(0)
        log.append(1, 2, b"new")
        assert read_payloads(log) == [b"old", b"acknowledged", b"new"]


@pytest.mark.processes
def test_log_position_matches_etcd_and_stops_at_a_corrupt_record(cluster):
    with open_log(cluster, [0]) as log:
        log.append(log.acquire_term(0, "a"), 0, b"last entry")
    status = fetch_etcd_status(cluster, 0)
    cluster.kill_member(0)
    data_directory = get_data_directory(cluster, 0)
    assert read_log_position(data_directory) == (status.raftTerm, status.raftIndex)
    (path,) = data_directory.glob("member/wal/*.wal")
    path.write_bytes(path.read_bytes().replace(b"last entry", b"last\0\0\0\0\0\0"))
    assert read_log_position(data_directory) < (status.raftTerm, status.raftIndex)


@pytest.mark.processes
def test_full_quota_is_reported_and_delete_log_clears_it(tmp_path):
    require_etcd()
    with run_local_etcd(tmp_path, quota_bytes=4 * 2**20) as cluster, open_log(cluster) as log:
        log.acquire_term(0, "a")
        with pytest.raises(LogUnavailableError, match="raise its quota"):
            for index in range(100):
                log.append(1, index, bytes(2**19))
        assert next(log.read_entries()).payload == bytes(2**19)
        log.delete_log()
        log.append(log.acquire_term(0, "b"), 0, bytes(2**19))
        assert log.get_length() == 1


def test_ports_that_are_not_bound_yet_are_not_returned_twice(monkeypatch):
    """Concurrent local etcd clusters get different ports."""
    seed = random.SystemRandom().getrandbits(32)
    monkeypatch.setattr(random, "SystemRandom", lambda: random.Random(seed))
    assert find_free_addresses() != find_free_addresses()
