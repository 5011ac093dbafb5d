"""When the search grants a lease, and when it ends one."""

import math

import msgspec
import numpy as np
import pytest
from support.scheduling_worlds import (
    build_planner,
    build_table_world,
    build_walker_case,
    connect_pairs,
    run_epochs,
)
from support.search_cases import AUTO, decide_first, estimate_first

from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot, delay_snapshot
from orbital_rebalancer.planning.leadership.isolation import FIRST_TIMEOUT_S
from orbital_rebalancer.planning.scheduling.links import get_links

SHAMPOO = AUTO | {"training.algorithm": "shampoo"}
ORBIT = SHAMPOO | {"training.aggregator": "orbit"}
ONE_SATELLITE_COUNTS = np.full((1, 10), 2000)


def predict_lease(pass_end_s):
    """Return the outcome of one leading satellite whose second pass starts at 3,000 s."""
    contacts = connect_pairs([(1, 0)], 0, pass_end_s) + connect_pairs([(1, 0)], 3000)
    return estimate_first(*build_table_world(1, contacts, ORBIT), ONE_SATELLITE_COUNTS)


def list_leaders_after_stall(overrides, stall_s):
    """Return the leaders of 30 epochs. Each epoch in orbit after round 3 starts stall_s late."""
    scenario, world, label_counts = build_walker_case(SHAMPOO | overrides)
    planner, leaders = build_planner(scenario, world, label_counts), []
    snapshot = planner.build_initial_snapshot()
    for _ in range(30):
        if snapshot.leader is not None and snapshot.round_count > 3:
            snapshot = delay_snapshot(snapshot, world, stall_s)
        snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
        leaders.append(snapshot.leader)
    return leaders


def test_a_lease_ends_at_the_first_downlink_after_its_training():
    training_s = predict_lease(2999).time_s
    assert predict_lease(2 * training_s).time_s == pytest.approx(training_s, rel=0.05)
    assert predict_lease(training_s / 2).time_s == pytest.approx(3000, rel=0.05)


def test_a_job_that_barely_makes_its_pass_is_charged_for_missing_it():
    training_s = predict_lease(2999).time_s
    outcome = predict_lease(1.3 * training_s)
    assert outcome.time_s == pytest.approx(training_s, rel=0.05)
    assert outcome.expected_s == pytest.approx(training_s**0.75 * 3000**0.25, rel=0.2)


@pytest.mark.parametrize(("initial_wh", "is_in_orbit"), [(120, True), (53, False)])
def test_a_lease_needs_a_leader_that_can_pay_for_the_server_steps(initial_wh, is_in_orbit):
    overrides = {
        "energy.initial_wh": initial_wh,
        "energy.allowance_wh_per_orbit": 20,
        "energy.eclipse_factor": 1,
        "ground.round_overhead_s": 120,
        "training.flops": 1e9,
        "training.tiles_per_s": 500,
    }
    case = build_table_world(1, connect_pairs([(1, 0)]), SHAMPOO | overrides)
    assert decide_first(*case, ONE_SATELLITE_COUNTS).action.is_in_orbit == is_in_orbit


def test_a_stalled_lease_returns_to_the_ground_and_is_not_granted_again():
    leaders = list_leaders_after_stall({"ground.round_overhead_s": 5}, 60)
    assert leaders[0] is not None
    assert set(leaders[15:]) == {None}


def test_a_stalled_lease_stays_if_the_ground_is_even_slower():
    assert None not in list_leaders_after_stall({"ground.round_overhead_s": 250}, 60)


def test_a_lease_after_the_first_round_waits_for_the_uplink_of_a_checkpoint():
    contacts = [(1, 0, 0, 9000, 1e6), (0, 1, 0, 9000, 1e9)]
    planner = build_planner(*build_table_world(1, contacts, ORBIT), ONE_SATELLITE_COUNTS)
    snapshot = msgspec.structs.replace(planner.build_initial_snapshot(), round_count=1)
    leased = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), planner.world)
    assert leased.time_s == pytest.approx(200, rel=0.1)


def test_rounds_that_avoid_a_slow_mesh_are_predicted_at_the_rate_of_the_ground_links():
    contacts = connect_pairs([(2, 0)]) + connect_pairs([(0, 1)], rate_bps=1e6)
    case = build_table_world(2, contacts, SHAMPOO | {"training.aggregator": "ground"})
    label_counts = np.full((2, 10), 2000)
    decision = decide_first(*case, label_counts)
    schedules, _ = run_epochs(*case, label_counts, 1)
    assert decision.action.is_direct
    assert abs(math.log(decision.outcome.round_s / schedules[0].deadline_s)) < 0.5


def test_a_separated_leader_keeps_its_lease_until_the_second_review():
    scenario, world, label_counts = build_walker_case(SHAMPOO | {"ground.round_overhead_s": 5})
    planner = build_planner(scenario, world, label_counts)
    snapshot = planner.build_initial_snapshot()
    while snapshot.round_count < 4:
        snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
    leader, start_s = snapshot.leader, snapshot.time_s
    links = get_links(world, start_s, start_s + 600)
    silent = np.isin(np.arange(world.satellite_count), links.target[links.source == leader])
    while snapshot.leader == leader and snapshot.time_s < start_s + 1000:
        snapshot = delay_snapshot(msgspec.structs.replace(snapshot, silent=silent), world, 10)
        snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
    assert snapshot.leader is None
    assert snapshot.time_s - start_s >= FIRST_TIMEOUT_S
