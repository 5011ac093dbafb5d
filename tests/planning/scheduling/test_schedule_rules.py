"""Each test fails without one heuristic of the round scheduler."""

import msgspec
import numpy as np
import pytest
from support.contact_graphs import (
    DIAMOND,
    connect_slow_uplink,
    connect_star,
    get_parents,
    schedule_first_epoch,
)
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs

from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.planner_state import decode_state
from orbital_rebalancer.records.arrays import HopKind


def schedule_unvalidated(count, contacts, overrides, **snapshot_changes):
    """The validator models neither further id ranges nor unconfirmed satellites."""
    scenario, world = build_table_world(count, contacts, overrides)
    planner = build_planner(scenario, world, np.full((count, 2), 1000))
    snapshot = msgspec.structs.replace(planner.build_initial_snapshot(), **snapshot_changes)
    return planner.schedule_epoch(snapshot)


def test_fixed_samples_wait_for_a_slightly_late_satellite():
    contacts = connect_star(10, [0], 1.5) + connect_star(10, range(1, 10))
    assert schedule_first_epoch(10, contacts).sample_counts.sum(1).tolist() == [500] * 10


def test_later_contacts_are_searched_if_the_first_round_lacks_a_class():
    contacts = connect_star(4, [0, 1], 60) + connect_star(4, [2, 3])
    label_counts = np.array([[0, 1000]] * 2 + [[1000, 0]] * 2)
    overrides = {"training.min_participation": "auto"}
    assert schedule_first_epoch(4, contacts, overrides, label_counts).sample_counts.any(0).all()


def test_satellite_with_a_late_downlink_is_eligible():
    contacts = connect_star(2, [0]) + connect_pairs([(2, 1)], 0, 1) + connect_star(2, [1], 200)
    assert schedule_first_epoch(2, contacts).eligible.all()


def test_plans_use_uplinks_that_are_too_short_for_all_plans():
    contacts = connect_pairs([(index, index + 1) for index in range(7)])
    for satellite in range(8):
        contacts += connect_slow_uplink(8, satellite, 0, 4 if satellite else 1000, 1e6)
    overrides, range_counts = {"training.model_bytes": 1e3}, np.full(8, 15000)
    schedule = schedule_unvalidated(8, contacts, overrides, range_counts=range_counts)
    assert list(get_parents(schedule, HopKind.BROADCAST).values()).count(8) > 4


def test_stripes_leave_out_an_uplink_that_cannot_reach_the_hub():
    contacts = connect_pairs([(0, 1)])
    for satellite in range(3):
        contacts += connect_slow_uplink(3, satellite, 0, 1000, 2e6)
    assert len(schedule_first_epoch(3, contacts).stripe_bounds) == 3


def test_depleted_satellite_that_awaits_a_restoration_does_not_relay():
    levels_wh, missing_counts = np.array([48.06, 66, 66]), np.array([[9, 0], [0, 0], [0, 0]])
    schedules = (
        schedule_first_epoch(3, DIAMOND, levels_wh=levels_wh, missing_counts=counts)
        for counts in (0 * missing_counts, missing_counts)
    )
    assert [get_parents(schedule, HopKind.BROADCAST)[2] for schedule in schedules] == [0, 1]


def test_unconfirmed_satellite_trains_but_is_not_eligible():
    schedule = schedule_unvalidated(3, DIAMOND, {}, unconfirmed=(2,))
    assert (len(schedule.training), schedule.eligible.tolist()) == (3, [True, True, False])


@pytest.mark.parametrize(("unconfirmed", "is_polled"), [((), False), ((1,), True)])
def test_epoch_without_a_round_polls_only_for_an_unconfirmed_satellite(unconfirmed, is_polled):
    """Only sat2 holds tiles, and its first contact is at 5,000 s."""
    contacts = connect_star(3, [0]) + connect_pairs([(0, 1)]) + connect_star(3, [2], 5000)
    scenario, world = build_table_world(3, contacts, {})
    planner = build_planner(scenario, world, np.array([[0, 0], [0, 0], [1000, 1000]]))
    snapshot = msgspec.structs.replace(planner.build_initial_snapshot(), unconfirmed=unconfirmed)
    schedule = planner.schedule_epoch(snapshot)
    assert (len(schedule.training), 1 in schedule.hops["target"]) == (0, is_polled)


@pytest.mark.parametrize(
    ("late_count", "has_suspect", "is_awaited"),
    [(3, False, False), (4, False, True), (3, True, True)],
)
def test_deadline_admits_spare_trainers(late_count, has_suspect, is_awaited):
    contacts = connect_star(21, range(late_count), 20) + connect_star(21, range(late_count, 20))
    schedule = schedule_first_epoch(21, contacts, silent=has_suspect & (np.arange(21) == 20))
    assert (schedule.deadline_s > 20) == is_awaited
    assert len(schedule.training) == 20 - late_count * (not is_awaited)


def test_amendment_may_take_only_half_a_round_if_a_relay_may_have_failed():
    scenario, world = build_table_world(2, connect_star(2, [0]) + connect_star(2, [1], 170))
    planner, targets = build_planner(scenario, world, np.full((2, 2), 1000)), np.arange(2) == 1
    snapshot = msgspec.structs.replace(planner.build_initial_snapshot(), time_s=100.0)
    with_suspect = msgspec.structs.replace(snapshot, silent=~targets)
    assert planner.schedule_amendment(snapshot, targets) is not None
    assert planner.schedule_amendment(with_suspect, targets) is None


def test_tiles_of_a_cohort_with_turnover_count_as_less_reused():
    scenario, world = build_table_world(2, connect_star(2, [0, 1]))
    planner, replace = build_planner(scenario, world, np.full((2, 10), 40)), msgspec.structs.replace
    snapshot = planner.build_initial_snapshot()
    snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
    state, predicted_rounds = decode_state(snapshot), []
    for turnover in 1.0, 20.0:
        state.decision = replace(state.decision, turnover=turnover)
        schedule = planner.schedule_epoch(replace(snapshot, planner_state=state.to_bytes()))
        predicted_rounds.append(decode_state(schedule).predicted_rounds)
    assert predicted_rounds[1] < predicted_rounds[0] / 1.1
