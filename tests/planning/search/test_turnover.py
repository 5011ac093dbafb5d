"""The tiles that changing trainers bring, as the search counts them."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs
from support.search_cases import AUTO, GROUND, build_pair_case

from orbital_rebalancer.planning.forecast.snapshots import build_initial_snapshot
from orbital_rebalancer.planning.leadership.leader_path import LeaderPath
from orbital_rebalancer.planning.leadership.timeline import build_timeline
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.search.actions import Decision
from orbital_rebalancer.planning.search.cohorts import Cohorts
from orbital_rebalancer.planning.search.proposals import Proposer

VISITOR_COUNT = 16


def connect_visitors(host):
    """Satellites 1 to VISITOR_COUNT meet host in turn, for 100 s each."""
    rows = (connect_pairs([(host, k + 1)], 100 * k, 100 * k + 100) for k in range(VISITOR_COUNT))
    return [row for visit in rows for row in visit]


@pytest.mark.parametrize(("visitor_class_count", "expected"), [(4, 5 / 2), (1, (5 / 2) ** 0.25)])
def test_visitors_add_turnover_only_to_the_classes_that_they_hold(visitor_class_count, expected):
    _, world = build_table_world(VISITOR_COUNT + 1, connect_visitors(0))
    counts = np.full((VISITOR_COUNT + 1, 4), 100)
    counts[1:, visitor_class_count:] = 0
    timeline = build_timeline(world, build_initial_snapshot(world, counts), 1600, 64)
    cohorts = Cohorts(timeline, LeaderPath((0.0,), (0,)), False)
    assert cohorts.measure_turnover(counts) == pytest.approx(expected)


def test_a_late_search_keeps_the_turnover_of_the_running_aggregator():
    contacts = connect_visitors(VISITOR_COUNT + 1)
    case = build_table_world(VISITOR_COUNT + 1, contacts, AUTO)
    planner = build_planner(*case, np.full((VISITOR_COUNT + 1, 10), 100))
    snapshot = replace(planner.build_initial_snapshot(), round_count=50)
    state = PlannerState(decision=Decision(turnover=7.0))
    ground, orbit = (
        planner.strategy.build_model(snapshot, state, is_in_orbit, 30.0)
        for is_in_orbit in (False, True)
    )
    assert (ground.turnover, orbit.turnover) == (7.0, 1.0)


def test_the_ground_has_the_same_proposal_with_and_without_a_leader_in_orbit():
    decisions = []
    for overrides in AUTO, GROUND:
        fast_uplink = {"ground.uplink_rate_bps": 20e6, "training.target_accuracy": 0.8}
        planner = build_planner(*build_pair_case(overrides | fast_uplink))
        snapshot = planner.build_initial_snapshot()
        proposer = Proposer(planner.strategy, snapshot, planner.start_epoch(snapshot), ())
        decisions.append(proposer.list_required()[-1].decision)
    assert decisions[0] == decisions[1]
