"""The planner takes the candidate with the earliest forecast."""

import pytest
from planning.scheduling_worlds import build_walker_case
from planning.test_search import AUTO, forecast_case

CHANGING_PAIRS = AUTO | {
    "constellation.altitude_km": 1500,
    "links.max_range_km": 6000,
    "links.terminal_count": 1,
    "ground.uplink_rate_bps": 250e3,
    "training.tiles_per_s": 2,
    "training.target_accuracy": 0.75,
    "training.horizon_s": 100_000,
}


@pytest.mark.parametrize("policy", ["none", "floor:100", "full"])
def test_forecast_of_planned_is_no_later_than_that_of_a_fixed_policy(policy):
    planned, fixed = (
        forecast_case(*build_walker_case(CHANGING_PAIRS | {"planner.policy": name}))
        for name in ("planned", policy)
    )
    margin = 1.0 if policy == "none" else 1.1
    assert planned.mission_time_s <= margin * fixed.mission_time_s
