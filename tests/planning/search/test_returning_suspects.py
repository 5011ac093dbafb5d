"""A decision that has left out suspects does not outlast their return."""

import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_planner, build_walker_case

from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.planner_state import decode_state

SUSPECT_COUNT = 40


@pytest.fixture(scope="module")
def planner():
    """A leader in orbit is far sooner than the ground."""
    overrides = {"training.aggregator": "auto", "ground.uplink_rate_bps": 250e3}
    return build_planner(*build_walker_case(overrides | {"training.min_participation": "auto"}))


@pytest.fixture(scope="module")
def leased(planner):
    """The snapshot after the first epoch of a lease."""
    snapshot = planner.build_initial_snapshot()
    for _ in range(2):
        snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), planner.world)
    assert snapshot.leader is not None
    return snapshot


def decide_to_end_lease(snapshot, leader, suspect_count):
    state = decode_state(snapshot)
    state.decision = replace(state.decision, ends_lease=True, suspect_count=suspect_count)
    return replace(snapshot, leader=leader, standbys=(), planner_state=state.to_bytes())


def is_in_orbit(schedule):
    state = decode_state(schedule)
    return (state.pending_decision or state.decision).action.is_in_orbit


@pytest.mark.parametrize(("suspect_count", "is_kept"), [(0, False), (SUSPECT_COUNT, True)])
def test_lease_is_kept_if_the_suspects_return_before_it_ends(
    planner, leased, suspect_count, is_kept
):
    schedule = planner.schedule_epoch(decide_to_end_lease(leased, leased.leader, suspect_count))
    assert (schedule.successor != planner.world.satellite_count) == is_kept


@pytest.mark.parametrize(("suspect_count", "is_granted"), [(0, False), (SUSPECT_COUNT, True)])
def test_ground_grants_a_lease_if_the_suspects_have_returned_since(
    planner, leased, suspect_count, is_granted
):
    schedule = planner.schedule_epoch(decide_to_end_lease(leased, None, suspect_count))
    assert is_in_orbit(schedule) == is_granted


@pytest.mark.parametrize(("suspect_count", "is_granted"), [(1, False), (SUSPECT_COUNT, True)])
def test_leading_ground_decides_again_once_most_of_the_fleet_has_returned(
    planner, leased, suspect_count, is_granted
):
    snapshot = decide_to_end_lease(leased, None, 0)
    state = decode_state(planner.schedule_epoch(snapshot))
    state.decision = replace(state.decision, suspect_count=suspect_count)
    schedule = planner.schedule_epoch(replace(snapshot, planner_state=state.to_bytes()))
    assert is_in_orbit(schedule) == is_granted
