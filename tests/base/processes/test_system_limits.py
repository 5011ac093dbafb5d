import math
import os
import resource
from functools import cache

import pytest
from support.cgroups import JOB_PATH, emulate_cgroup

from orbital_rebalancer.base.processes import parallel
from orbital_rebalancer.base.processes.system_limits import (
    find_cpu_quota,
    list_memory_limits,
    list_process_limits,
)

VERSION_1_USAGE = "rss 1\ntotal_rss 100\ntotal_shmem 20\ntotal_cache 500"
VERSION_2_USAGE = "anon 100\nshmem 20\nfile 500"


@pytest.mark.parametrize("mount_root", ["/", f"/{JOB_PATH}"], ids=["host", "container"])
@pytest.mark.parametrize(
    ("version", "files"),
    [
        (2, {"memory.max": 1000, "memory.high": "max", "memory.stat": VERSION_2_USAGE}),
        (2, {"memory.max": "max", "memory.high": 1000, "memory.stat": VERSION_2_USAGE}),
        (1, {"memory.limit_in_bytes": 1000, "memory.stat": VERSION_1_USAGE}),
        (1, {"memory.stat": f"{VERSION_1_USAGE}\nhierarchical_memory_limit 1000"}),
    ],
)
def test_memory_limit_of_an_ancestor_counts(monkeypatch, tmp_path, version, files, mount_root):
    emulate_cgroup(monkeypatch, tmp_path, files, version, mount_root)
    limit = min(list_memory_limits())
    assert (limit.available_count, limit.total_count) == (880, 1000)
    assert limit.source.startswith(str(tmp_path))


@pytest.mark.parametrize(
    ("variables", "expected_mib"),
    [
        ({"SLURM_MEM_PER_NODE": "300"}, [300]),
        ({"SLURM_MEM_PER_CPU": "100", "SLURM_CPUS_ON_NODE": "4"}, [400]),
        ({"SLURM_MEM_PER_NODE": "0", "SLURM_CPUS_ON_NODE": "4"}, []),
    ],
)
def test_slurm_allocation_counts_without_a_cgroup(monkeypatch, tmp_path, variables, expected_mib):
    emulate_cgroup(monkeypatch, tmp_path, {})
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    assert [limit.total_count >> 20 for limit in list_memory_limits()[1:]] == expected_mib
    assert find_cpu_quota() == float(variables.get("SLURM_CPUS_ON_NODE", math.inf))


@pytest.mark.parametrize(
    ("version", "files", "expected_count"),
    [
        (2, {"cpu.max": "250000 100000"}, 3),
        (2, {"cpu.max": "20000 100000"}, 1),
        (2, {"cpu.max": "max 100000"}, 64),
        (2, {"cpu.max": "9900000 100000"}, 64),
        (1, {"cpu.cfs_quota_us": 100000, "cpu.cfs_period_us": 50000}, 2),
        (1, {"cpu.cfs_quota_us": -1, "cpu.cfs_period_us": 100000}, 64),
    ],
)
def test_core_count_respects_a_cpu_quota(monkeypatch, tmp_path, version, files, expected_count):
    emulate_cgroup(monkeypatch, tmp_path, files, version)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(64))
    monkeypatch.setattr(parallel, "_get_cpu_quota", cache(find_cpu_quota))
    assert parallel.get_core_count() == expected_count


def test_process_limit_of_a_user_counts_their_running_threads(monkeypatch, tmp_path):
    emulate_cgroup(monkeypatch, tmp_path, {})
    for name in ("1/task/1", "2/task/2", "2/task/3"):
        (tmp_path / name).mkdir(parents=True)
    user_id = os.getuid() or 1000
    for name in "12":
        os.chown(tmp_path / name, user_id, -1)
    monkeypatch.setattr(resource, "getrlimit", lambda _: (10, 50))
    monkeypatch.setattr(os, "getuid", lambda: user_id)
    assert list_process_limits() == [(47, 50, "`ulimit -Hu`")]
    monkeypatch.setattr(os, "getuid", lambda: 0)
    assert list_process_limits() == []
