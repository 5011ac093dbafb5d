"""Helpers for tests that run a real etcd."""

import os
import shutil
import time
from collections import Counter

import pytest

from orbital_rebalancer.storage.etcd_client import open_channel, rpc, stubs
from orbital_rebalancer.storage.run_registry import list_logs

SECRET = "a secret for the tests only"


def require_etcd():
    if shutil.which("etcd") is None:
        if os.environ.get("CI") == "true":
            pytest.fail("etcd is not on PATH, and CI must run the etcd tests")
        pytest.skip(
            "etcd is not on PATH: `apt-get install etcd-server` enables the multi-host tests"
        )


def wait_until(condition, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"condition still false after {timeout_s} s"
        time.sleep(0.02)
    return result


def fetch_etcd_status(cluster, index):
    with open_channel(cluster.endpoints[index], cluster.credentials) as channel:
        return stubs.MaintenanceStub(channel).Status(rpc.StatusRequest(), timeout=30)


def get_member_id(cluster, index):
    return fetch_etcd_status(cluster, index).header.member_id


def find_leader(cluster):
    def list_leaders():
        statuses = {index: fetch_etcd_status(cluster, index) for index in cluster.supervisors}
        return [i for i, status in statuses.items() if status.leader == status.header.member_id]

    return wait_until(list_leaders)[0]


def read_payloads(log):
    return [entry.payload for entry in log.read_entries()]


def count_log_entries(endpoints, credentials):
    """Return the entry count of each run name that has keys in etcd."""
    counts = Counter()
    for row in list_logs(endpoints, credentials):
        counts[row.run_name] += row.entry_count
    return dict(counts)
