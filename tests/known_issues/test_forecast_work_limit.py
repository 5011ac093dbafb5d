"""Open bug: a roll-out extrapolates from too few of the rounds that outlast a pass."""

import pytest
from support.known_issues import guard_setup, mark_known_issue
from support.scheduling_worlds import build_planner
from support.search_cases import build_pair_case

from orbital_rebalancer.planning.forecast.run_forecast import forecast_run


@mark_known_issue("the extrapolation assumes that the later passes resemble the first ones")
def test_forecast_after_few_steps_is_near_that_after_many():
    overrides = {"training.aggregator": "ground", "planner.policy": "none"}
    planner = build_planner(*build_pair_case(overrides | {"training.horizon_s": 4e5}))
    *short_forecasts, long = (forecast_run(planner, max_epoch_count=count) for count in (2, 30, 80))
    with guard_setup():
        assert long.reaches_target
    times_s = [forecast.mission_time_s for forecast in short_forecasts]
    assert times_s == pytest.approx([long.mission_time_s] * 2, rel=0.25)
