"""Measure append latency, etcd's memory and failover time: commit_log.py WORK_DIRECTORY."""

import argparse
import os
import statistics
import tempfile
import time
from contextlib import closing
from pathlib import Path

import psutil

from orbital_rebalancer.runtime.hosts.etcd_cluster import run_local_etcd
from orbital_rebalancer.storage.etcd_client import open_channel, rpc, stubs
from orbital_rebalancer.storage.etcd_log import EtcdLog
from orbital_rebalancer.storage.sqlite_log import SqliteLog

APPEND_COUNTS = {1_000: 40, 300_000: 40, 2_000_000: 40, 30_000_000: 3}


def measure_appends(name, log):
    term, index = log.acquire_term(0, name), 0
    for byte_count, append_count in APPEND_COUNTS.items():
        payload, durations_ms = os.urandom(byte_count), []
        for _ in range(append_count):
            start_s = time.perf_counter()
            log.append(term, index, payload)
            durations_ms.append(1e3 * (time.perf_counter() - start_s))
            index += 1
        median_ms, max_ms = statistics.median(durations_ms), max(durations_ms)
        print(f"{name}: {byte_count} B: median {median_ms:.1f} ms, max {max_ms:.1f} ms")
    start_s = time.perf_counter()
    read_mb = sum(len(entry.payload) for entry in log.read_entries()) / 1e6
    print(f"{name}: read {read_mb:.0f} MB in {time.perf_counter() - start_s:.2f} s")


def find_leader(cluster):
    for index, endpoint in enumerate(cluster.endpoints):
        with open_channel(endpoint, cluster.credentials) as channel:
            status = stubs.MaintenanceStub(channel).Status(rpc.StatusRequest(), timeout=10)
        if status.leader == status.header.member_id:
            return index
    raise RuntimeError("etcd has no leader")


def measure_failover(cluster, log):
    leader, index, payload = find_leader(cluster), log.get_length(), os.urandom(300_000)
    start_s = time.perf_counter()
    cluster.kill_member(leader)
    log.append(1, index, payload)
    commit_s = time.perf_counter()
    cluster.start_member(leader)
    cluster.wait_until_ready()
    rejoin_s = time.perf_counter() - commit_s
    print(f"etcd: leader kill to commit {commit_s - start_s:.2f} s, rejoin {rejoin_s:.1f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    work_directory = parser.parse_args().work_directory
    work_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=work_directory) as directory:
        with closing(SqliteLog(Path(directory, "log.sqlite"))) as log:
            measure_appends("sqlite", log)
        with (
            run_local_etcd(Path(directory, "etcd"), secret=os.urandom(16).hex()) as cluster,
            closing(EtcdLog(cluster.endpoints, "benchmark", cluster.credentials)) as log,
        ):
            measure_appends("etcd", log)
            memory = psutil.Process(cluster.get_status(0).process_id).memory_info()
            print(f"etcd: private memory of a member {(memory.rss - memory.shared) / 1e6:.0f} MB")
            for _ in range(5):
                measure_failover(cluster, log)


if __name__ == "__main__":
    main()
