"""Open bugs in the memory estimate."""

import pytest
from support.known_issues import guard_setup, mark_known_issue
from support.table_jobs import write_scenario

from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.preview.estimates import estimate_memory_bytes, forecast_workload
from orbital_rebalancer.scenario.loader import load_scenario

LARGE_TILES = {
    "data.tile_size": 64,
    "data.tile_bytes": 12_288,
    "training.algorithm": "fedavgm",
    "training.samples_per_round": 64,
    "training.objective": "accuracy",
    "planner.pilot": False,
}
MOVING_JOB = LARGE_TILES | {
    "constellation.planes": 4,
    "constellation.satellites_per_plane": 4,
    "constellation.altitude_km": 4000,
    "links.max_range_km": 16_000,
    "data.skew": "shards",
    "data.tiles_per_satellite": 12_000,
    "training.model": "mlp",
    "training.tiles_per_s": 10,
    "training.horizon_s": 30,
    "planner.policy": "full",
}
GROUND_JOB = LARGE_TILES | {
    "constellation.planes": 1,
    "constellation.satellites_per_plane": 3,
    "constellation.altitude_km": 20_000,
    "links.max_range_km": 60_000,
    "ground.rate_bps": 8e7,
    "ground.tiles_per_s": 1000,
    "energy.eclipse_factor": 1,
    "energy.allowance_wh_per_orbit": 5000,
    "data.skew": "iid",
    "data.tiles_per_satellite": 60_000,
    "training.horizon_s": 100,
    "planner.policy": "downlink",
}


@pytest.mark.processes
@mark_known_issue("the estimate omits the tiles that are in transit, and those of the ground")
@pytest.mark.parametrize(
    ("settings", "measured_mib"), [(MOVING_JOB, 2237), (GROUND_JOB, 2149)], ids=["moves", "ground"]
)
def test_memory_estimate_covers_the_measured_peak(tmp_path, settings, measured_mib):
    """measured_mib is the peak of the anonymous PSS. A fix that lowers it must measure it again."""
    with guard_setup():
        inputs = load_inputs(load_scenario(write_scenario(tmp_path, settings)))
        estimated_bytes = estimate_memory_bytes(inputs, forecast_workload(inputs))
    assert estimated_bytes >= 0.75 * measured_mib * 2**20
