import importlib
import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
BENCHMARK_DIRECTORY = ROOT / "benchmarks" / "mission_time"


def test_documented_tables_follow_from_the_published_results():
    command = [sys.executable, BENCHMARK_DIRECTORY, "tables", BENCHMARK_DIRECTORY / "results"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    page, _wall_clock = (ROOT / "docs" / "benchmarks.md").read_text().split("\n## Wall-clock time")
    tables = re.findall(r"(?:^\|.*\n)+", page, re.MULTILINE)
    assert tables
    assert [table for table in tables if table not in output] == []
    assert "not run" not in page


@pytest.fixture
def import_benchmark(monkeypatch):
    monkeypatch.syspath_prepend(BENCHMARK_DIRECTORY)
    return importlib.import_module


def test_shards_hold_each_run_once_and_have_similar_costs(import_benchmark):
    sharding = import_benchmark("sharding")
    runs = sorted({run for stage in import_benchmark("stages").STAGES.values() for run in stage})
    shards = sharding.split_shards(runs, 20)
    assert sorted(run for shard in shards for run in shard) == runs
    costs_s = [sum(map(sharding.estimate_cost_s, shard)) for shard in shards]
    assert max(costs_s) < 1.15 * min(costs_s)


def test_only_runs_with_the_same_initial_tiles_share_a_cache(import_benchmark):
    sharding = import_benchmark("sharding")
    shared = {sharding.Run("fast"), sharding.Run("pairwise", "full"), sharding.Run("lab/shards")}
    others = [sharding.Run("fast", "free"), sharding.Run("fast", seed=1), sharding.Run("rings")]
    groups = sharding.group_by_tiles([*shared, *others])
    assert len(groups) == 4
    assert shared in map(set, groups)
