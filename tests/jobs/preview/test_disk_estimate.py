"""The estimate of a run's disk covers what its scheduled faults make it store."""

import pytest
from support.table_jobs import RING_JOB, run_scenario

from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.preview.estimates import estimate_disk_bytes, forecast_workload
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
