"""The choice of the aggregator and the forecast, where the search's quick estimate is wrong."""

import numpy as np
import pytest
from support.scheduling_worlds import (
    build_planner,
    build_table_world,
    connect_pairs,
)
from support.search_cases import AUTO, build_pair_case, decide_first

from orbital_rebalancer.planning.forecast.run_forecast import forecast_run


def test_no_lease_goes_to_a_leader_that_cannot_collect_the_tiles_for_the_target():
    assert not decide_first(*build_pair_case()).action.is_in_orbit


def test_forecast_of_such_a_lease_misses_the_target_and_ends_at_the_horizon():
    planner = build_planner(*build_pair_case({"training.aggregator": "orbit"}))
    forecast = forecast_run(planner, max_epoch_count=8)
    assert not forecast.reaches_target
    assert forecast.round_count < 10_000
    assert forecast.energy_wh < 10_000


def test_carried_tiles_that_still_increase_at_the_timeline_end_are_predicted_to_be_complete():
    """sat0 meets a satellite with a further class every 2,000 s, and the last one at 17,000 s."""
    contacts = connect_pairs([(10, 0)], 0, 2e5)
    contacts += connect_pairs([(index, index + 1) for index in (1, 3, 5, 7)], 0, 2e5)
    for index in range(1, 10):
        contacts += connect_pairs([(0, index)], 2000 * index - 1000, 2000 * index)
    overrides = AUTO | {"training.algorithm": "shampoo", "training.horizon_s": 2e5}
    overrides |= {"training.aggregator": "orbit"}
    overrides |= {"training.tiles_per_s": 2, "training.target_accuracy": 0.85}
    planner = build_planner(*build_table_world(10, contacts, overrides), 5000 * np.eye(10))
    forecast = forecast_run(planner)
    assert forecast.reaches_target
    assert 17_000 < forecast.mission_time_s < 30_000


def test_forecast_of_rounds_that_outlast_a_pass_hardly_depends_on_its_work_limit():
    overrides = {"training.aggregator": "ground", "planner.policy": "none"}
    overrides |= {"training.horizon_s": 4e5}
    planner = build_planner(*build_pair_case(overrides))
    short, long = (forecast_run(planner, max_epoch_count=count) for count in (40, 80))
    assert long.reaches_target
    assert short.mission_time_s == pytest.approx(long.mission_time_s, rel=0.25)
