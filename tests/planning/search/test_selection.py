"""The planner takes the candidate with the earliest forecast."""

import os

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_planner, build_scenario, build_walker_case, build_world
from support.search_cases import AUTO, SLOW_ARITHMETIC, WATER_ONLY_COUNTS, forecast_case

from orbital_rebalancer.planning.forecast.explain import explain_plan
from orbital_rebalancer.planning.forecast.rollout import Rollout
from orbital_rebalancer.planning.forecast.run_forecast import forecast_run
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.planner_state import decode_state
from orbital_rebalancer.planning.search.review import review_decision
from orbital_rebalancer.planning.search.selection import select_first_decision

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
    assert planned.mission_time_s <= fixed.mission_time_s


def build_small_fleet(seed):
    """Return a planner of 9 to 20 satellites with random links, rates and classes."""
    rng = np.random.default_rng(seed)
    overrides = AUTO | {
        "constellation.planes": int(rng.integers(3, 5)),
        "constellation.satellites_per_plane": int(rng.integers(3, 6)),
        "constellation.altitude_km": 4000,
        "links.max_range_km": int(rng.choice([9000, 11000, 16000])),
        "links.terminal_count": int(rng.integers(1, 4)),
        "ground.uplink_rate_bps": float(rng.choice([4e5, 2e7, 1e9])),
        "data.tile_bytes": float(rng.choice([1e6, 27e6])),
        "training.algorithm": "shampoo",
        "training.tiles_per_s": float(rng.choice([2, 20])),
        "training.target_accuracy": 0.8,
    }
    world = build_world(scenario := build_scenario(overrides))
    shares = rng.dirichlet([rng.choice([0.05, 0.3])] * 10, world.satellite_count)
    return build_planner(scenario, world, rng.multinomial(3000, shares))


@pytest.mark.parametrize("seed", range(int(os.environ.get("PLANNER_RANKING_SEEDS", 5))))
def test_no_candidate_of_a_generated_fleet_has_an_earlier_forecast_than_the_chosen(seed):
    selection = select_first_decision(build_small_fleet(seed))
    listed = [x for x in selection.candidates if x.rollout.steps or x in selection.required]
    assert len(listed) > 1
    assert selection.best.arrival_s == min(candidate.arrival_s for candidate in listed)


def test_plan_lists_the_chosen_candidate_beside_no_move_and_the_ground():
    explanation = explain_plan(build_planner(*build_walker_case(CHANGING_PAIRS)))
    rows, planned = explanation.alternatives, explanation.forecasts["planned"]
    assert {("ground", "none"), ("orbit", "none")} <= {(row.aggregator, row.move) for row in rows}
    assert [row.mission_time_s for row in rows if row.is_chosen] == [planned.mission_time_s]
    unmoved_s = min(row.mission_time_s for row in rows if row.move == "none")
    assert planned.mission_time_s == min(row.mission_time_s for row in rows)
    assert planned.mission_time_s <= unmoved_s == explanation.forecasts["none"].mission_time_s


def test_first_epoch_adopts_the_forecast_that_plan_shows():
    planner = build_planner(*build_walker_case(AUTO))
    schedule = planner.schedule_epoch(snapshot := planner.build_initial_snapshot())
    decision = decode_state(replace(snapshot, planner_state=schedule.planner_state)).decision
    assert decision.outcome.time_s == forecast_run(planner).mission_time_s


@pytest.mark.parametrize("overrides", [AUTO, SLOW_ARITHMETIC | {"training.aggregator": "orbit"}])
def test_strides_agree_with_scheduling_every_epoch(overrides):
    planner = build_planner(*build_walker_case(overrides)[:2], WATER_ONLY_COUNTS)
    candidate, snapshot = select_first_decision(planner).best, planner.build_initial_snapshot()
    while planner.restore_state(snapshot).progress.progress < 1:
        snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), planner.world)
    rollout = candidate.rollout
    assert len(rollout.steps) < snapshot.round_count
    assert rollout.predict_training_end() == pytest.approx(snapshot.time_s, rel=0.1)
    assert rollout.snapshots[-1].spent_wh == pytest.approx(snapshot.spent_wh, rel=0.15)


def test_no_satellite_requests_more_tiles_than_it_will_draw():
    planner = build_planner(*build_walker_case(SLOW_ARITHMETIC)[:2], WATER_ONLY_COUNTS)
    snapshot = planner.build_initial_snapshot()
    state = planner.restore_state(snapshot)
    review_decision(planner, snapshot, state)
    action = state.decision.action._replace(floor_count=2000.0, target_name=None)
    state.decision = replace(state.decision, action=action)
    rollout = Rollout(planner, snapshot, state)
    rollout.advance()
    sample_count = sum(step.epoch_count * step.sample_totals.sum() for step in rollout.steps)
    assert 0 < rollout.count_moved_tiles() < 1.5 * sample_count
