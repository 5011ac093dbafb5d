"""The estimate of a run's disk covers what its faults and its algorithm make it store."""

import pytest
from support.table_jobs import RING_JOB, run_scenario, write_scenario

from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.preview.estimates import (
    Workload,
    estimate_disk_bytes,
    forecast_workload,
)
from orbital_rebalancer.records.store import CLIENT_STATE_PREFIX
from orbital_rebalancer.scenario.loader import load_scenario

pytestmark = pytest.mark.processes


def test_estimate_covers_the_tiles_that_are_restored_after_a_wipe(tmp_path):
    settings = RING_JOB | {"data.tile_size": 16, "data.tiles_per_satellite": 20_000}
    settings |= {"data.tile_bytes": 1000, "planner.policy": "none", "data.skew": "iid"}
    result = run_scenario(tmp_path, settings, faults=[(2, "wipe_disk", "sat1;sat2", 1)])
    assert result.summary["restored_tile_count"] == 40_000
    inputs = load_inputs(load_scenario(tmp_path / "scenario.toml"))
    actual_bytes = sum(path.stat().st_size for path in result.directory.rglob("*"))
    assert actual_bytes < estimate_disk_bytes(inputs, forecast_workload(inputs)) < 2 * actual_bytes


def test_estimate_covers_the_state_that_an_algorithm_keeps_on_each_satellite(tmp_path):
    settings = RING_JOB | {"data.tile_size": 32, "planner.policy": "none"}
    estimates_bytes = []
    for algorithm in "fedavg", "scaffold":
        path = write_scenario(tmp_path, settings | {"training.algorithm": algorithm})
        inputs = load_inputs(load_scenario(path))
        estimates_bytes.append(estimate_disk_bytes(inputs, Workload(10, 0)))
    result = run_scenario(tmp_path, settings | {"training.algorithm": "scaffold"})
    paths = result.directory.glob(f"satellites/*/{CLIENT_STATE_PREFIX}*")
    state_bytes = sum(path.stat().st_size for path in paths)
    assert estimates_bytes[1] - estimates_bytes[0] == pytest.approx(state_bytes, rel=0.01)
