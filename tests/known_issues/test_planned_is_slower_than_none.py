"""Open bug: `planned` can choose a move whose forecast is later than that of `none`."""

from known_issues.support import guard_setup, mark_known_issue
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


@mark_known_issue("the search prices a move with the cost model, and does not schedule it")
def test_forecast_of_planned_is_no_later_than_that_of_none():
    with guard_setup():
        planned, none = (
            forecast_case(*build_walker_case(CHANGING_PAIRS | {"planner.policy": policy}))
            for policy in ("planned", "none")
        )
    assert planned.mission_time_s <= none.mission_time_s
