"""Forests, deadlines, eligibility, probes and amendments on hand-made contact tables."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest
from support.contact_graphs import (
    DIAMOND,
    FIXED_SAMPLES,
    connect_slow_uplink,
    connect_star,
    get_parents,
    schedule_first_epoch,
)
from support.schedule_validator import validate_schedule
from support.scheduling_worlds import (
    build_planner,
    build_table_world,
    build_walker_case,
    connect_pairs,
    run_epochs,
)

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.scenario.planning_charge import MIN_CHARGE_S

HOP_S = 0.8
OVERHEAD_S = 0.3
MODEL_RATIO, UPDATE_RATIO = 1.072, 1.096
"""Their encoded sizes, over 8 bits a value."""
TRAINING_S = 10.0


def test_chain_round_lasts_one_hop_each_way_and_the_training():
    schedule = schedule_first_epoch(3, connect_pairs([(3, 0), (0, 1), (1, 2)]))
    link_s = HOP_S * (MODEL_RATIO + UPDATE_RATIO + 2 / 8)  # a sum of three has 2 carry bits
    assert schedule.deadline_s == pytest.approx(link_s + TRAINING_S + OVERHEAD_S, rel=0.002)
    assert schedule.sample_counts.sum(1).tolist() == [500, 500, 500]


def test_auto_lets_well_connected_satellites_use_their_slack():
    light_s = 0.8
    contacts = [(*row, light_s) for row in connect_pairs([(3, 0), (0, 1), (1, 2)])]
    schedule = schedule_first_epoch(3, contacts, {"training.samples_per_round": "auto"})
    assert -np.diff(schedule.sample_counts.sum(1)) == pytest.approx(2 * light_s * 50, abs=1)


def test_update_waits_at_a_relay_for_a_later_contact():
    contacts = connect_pairs([(2, 0)], 0, 2) + connect_pairs([(0, 1)], 0, 30)
    schedule = schedule_first_epoch(2, contacts + connect_pairs([(2, 1)], 100, 200))
    assert get_parents(schedule, HopKind.BROADCAST) == {0: 2, 1: 0}
    assert get_parents(schedule, HopKind.REDUCE) == {0: 1, 1: 2}
    assert schedule.deadline_s == pytest.approx(100 + HOP_S, rel=0.02)


def test_fast_links_behind_a_slow_one_are_busy_only_briefly():
    contacts = connect_pairs([(3, 0)]) + connect_pairs([(0, 1)], rate_bps=1e7)
    hops = schedule_first_epoch(3, contacts + connect_pairs([(1, 2)])).hops
    [hop] = hops[(hops["kind"] == HopKind.BROADCAST) & (hops["target"] == 2)]
    assert hop["end_s"] == pytest.approx(80 * MODEL_RATIO, rel=0.01)
    assert hop["end_s"] - hop["start_s"] == pytest.approx(HOP_S * MODEL_RATIO, rel=0.01)


def test_stripes_are_proportional_to_the_uplink_rates():
    contacts = connect_pairs([(0, 1), (1, 2)])
    contacts += connect_slow_uplink(3, 0, 0, 1000, 1e6) + connect_slow_uplink(3, 2, 0, 1000, 3e6)
    schedule = schedule_first_epoch(3, contacts)
    assert sorted(np.diff(schedule.stripe_bounds)) == pytest.approx([256, 768], abs=1)
    assert len(schedule.training) == 3
    assert schedule.deadline_s == pytest.approx(200 * MODEL_RATIO + TRAINING_S, rel=0.02)


def test_model_spans_two_contacts_of_one_satellite():
    contacts = connect_slow_uplink(1, 0, 0, 50, 1e7) + connect_slow_uplink(1, 0, 100, 150, 1e7)
    schedule = schedule_first_epoch(1, contacts)
    assert schedule.training["start_s"] == pytest.approx([50 + 80 * MODEL_RATIO], abs=0.2)


def test_chosen_participants_leave_out_late_satellites_until_their_contact():
    overrides = {"training.min_participation": "auto", "training.samples_per_round": "auto"}
    contacts = connect_star(10, range(6), 200) + connect_star(10, range(6, 10))
    assert schedule_first_epoch(10, contacts, overrides).deadline_s < 100
    label_counts = np.array([[0, 1000]] * 6 + [[1000, 0]] * 4)
    in_contact = schedule_first_epoch(10, contacts, overrides, label_counts, time_s=199.0)
    assert in_contact.sample_counts.any(0).all()


def test_one_way_ring_trains_every_satellite():
    contacts = [(source, (source + 1) % 4, 0, 1000, 1e9) for source in range(4)]
    schedule = schedule_first_epoch(3, contacts)
    assert get_parents(schedule, HopKind.REDUCE) == {0: 1, 1: 2, 2: 3}
    assert len(schedule.training) == 3


def test_relay_that_cannot_report_is_avoided():
    contacts = [(2, 0, 0, 1, 1e10), (0, 1, 0, 0.8803, 1e9), *connect_pairs([(2, 1)], 50, 500)]
    assert get_parents(schedule_first_epoch(2, contacts), HopKind.BROADCAST) == {1: 2}


def test_slow_satellite_gets_fewer_samples_instead_of_a_later_deadline():
    """The planner chooses the samples. test_round_rules.py has the rule for a fixed count."""
    scenario, world = build_table_world(3, connect_star(3, range(3)))
    world = replace(world, tiles_per_s=np.array([50.0, 50.0, 2.0]))
    [schedule], _ = run_epochs(scenario, world, np.full((3, 2), 1000), 1)
    first, second, slow = schedule.sample_counts.sum(1).tolist()
    assert first == second and 0 < slow <= first / 25


@pytest.mark.parametrize(("late_count", "is_awaited"), [(1, False), (3, True)])
def test_deadline_waits_for_stragglers_only_if_participation_needs_them(late_count, is_awaited):
    contacts = connect_star(10, range(late_count), 200) + connect_star(10, range(late_count, 10))
    schedule = schedule_first_epoch(10, contacts)
    assert schedule.eligible.all()
    assert (schedule.deadline_s > 200) == is_awaited


def test_deadline_waits_for_the_only_holder_of_a_class():
    label_counts = np.array([[0, 1000]] + [[1000, 0]] * 9)
    contacts = connect_star(10, [0], 200) + connect_star(10, range(1, 10))
    assert schedule_first_epoch(10, contacts, label_counts=label_counts).sample_counts[0, 1] > 0


def test_wait_limit_applies_in_each_direction():
    late_uplink = connect_star(3, [1], 400)
    late_downlink = connect_pairs([(3, 2)], 0, 1) + connect_star(3, [2], 900)
    schedule = schedule_first_epoch(3, connect_star(3, [0]) + late_uplink + late_downlink)
    assert schedule.eligible.tolist() == [True, False, False]


def test_empty_satellite_relays_without_training():
    label_counts = np.array([[0, 0], [3, 0]])
    schedule = schedule_first_epoch(2, connect_pairs([(2, 0), (0, 1)]), label_counts=label_counts)
    assert schedule.eligible.tolist() == [False, True]
    assert schedule.sample_counts.tolist() == label_counts.tolist()


@pytest.mark.parametrize(
    ("changes", "expected_parent"),
    [
        ({}, 0),
        ({"failed_links": ((2, 0),)}, 1),
        ({"silent": np.array([True, False, False])}, 1),
        ({"levels_wh": np.array([48.001, 66.0, 66.0])}, 1),
    ],
)
def test_forests_avoid_failed_links_and_silent_or_drained_relays(changes, expected_parent):
    schedule = schedule_first_epoch(3, DIAMOND, **changes)
    assert get_parents(schedule, HopKind.BROADCAST)[2] == expected_parent
    assert get_parents(schedule, HopKind.REDUCE)[2] == expected_parent


def test_probe_parent_rotates_and_may_use_a_failed_link():
    changes = {"silent": np.array([False, False, True]), "failed_links": ((0, 2), (1, 2))}
    schedules = [schedule_first_epoch(3, DIAMOND, epoch=epoch, **changes) for epoch in (1, 2)]
    assert {get_parents(schedule, HopKind.BROADCAST)[2] for schedule in schedules} == {0, 1}


def test_silent_fleet_rejoins_in_one_short_epoch():
    scenario, world = build_table_world(4, connect_pairs([(4, 0), (0, 1), (1, 2), (2, 3)]))
    planner = build_planner(scenario, world, np.full((4, 2), 1000))
    snapshot = msgspec.structs.replace(planner.build_initial_snapshot(), silent=np.ones(4, bool))
    snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
    assert not snapshot.silent.any()
    assert snapshot.time_s <= MIN_CHARGE_S + 1


def test_idle_epoch_ends_at_the_next_uplink():
    schedule = schedule_first_epoch(1, connect_star(1, [0], 1000))
    assert (schedule.deadline_s, len(schedule.hops)) == (1000, 0)


def test_idle_epoch_ends_at_the_horizon():
    schedule = schedule_first_epoch(1, connect_star(1, [0], 1000), {"training.horizon_s": 600})
    assert schedule.deadline_s == 600


def test_exhausted_table_is_infeasible():
    contacts = connect_pairs([(2, 0)], 0, 100) + connect_pairs([(0, 1)])
    with pytest.raises(InfeasibleError, match="no contact from a ground station after 100 s"):
        schedule_first_epoch(2, contacts, time_s=100.0)


def test_computed_contacts_are_not_exhausted_before_the_sunlight_table(tmp_path):
    """A resumed planner has not yet generated the contacts at the snapshot's time."""
    rows = "".join(f"sat{index},0,20000\n" for index in range(60))
    (tmp_path / "sunlight.csv").write_text(f"satellite,start_s,end_s\n{rows}")
    case = build_walker_case({"constellation.sunlight": tmp_path / "sunlight.csv"})
    planner = build_planner(*case)
    snapshot = msgspec.structs.replace(planner.build_initial_snapshot(), time_s=5000.0)
    assert len(planner.schedule_epoch(snapshot).training) > 0
    with pytest.raises(InfeasibleError, match="ends at 20000 s"):
        planner.schedule_epoch(msgspec.structs.replace(snapshot, time_s=20000.0))


@pytest.mark.parametrize(
    ("end_s", "rate_bps", "expected"), [(0.5, 1e9, r"6.25e\+07"), (10000, 1e6, r"3.75e\+07")]
)
def test_model_that_fits_in_no_ground_contact_is_infeasible(end_s, rate_bps, expected):
    contacts = connect_pairs([(1, 0)], 0, end_s, rate_bps)
    with pytest.raises(InfeasibleError, match=f"model_bytes .* carry at most {expected} bytes"):
        schedule_first_epoch(1, contacts, {"planner.planning_s": 1})


def test_fleet_without_tiles_is_infeasible():
    with pytest.raises(InfeasibleError, match="no satellite owns a tile"):
        schedule_first_epoch(1, connect_star(1, [0]), label_counts=[[0, 0]])


def test_fleet_that_lost_all_tiles_restores_most_and_trains():
    scenario, world = build_table_world(1, connect_star(1, [0]))
    planner = build_planner(scenario, world, [[40, 40]])
    snapshot = planner.build_initial_snapshot()
    snapshot = msgspec.structs.replace(
        snapshot, held_counts=snapshot.missing_counts, missing_counts=snapshot.held_counts
    )
    for _ in range(60):
        snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
    assert snapshot.held_counts.sum() >= 40
    assert snapshot.round_count > 0


@pytest.mark.parametrize("factor", [0.99, 1.01])
def test_validator_refuses_hops_that_are_charged_for_another_model_size(factor):
    scenario, world = build_table_world(3, DIAMOND, FIXED_SAMPLES)
    planner = build_planner(scenario, world, np.full((3, 2), 1000))
    snapshot = planner.build_initial_snapshot()
    overrides = FIXED_SAMPLES | {"training.model_bytes": factor * scenario.training.model_bytes}
    other_scenario, _ = build_table_world(3, DIAMOND, overrides)
    schedule = planner.schedule_epoch(snapshot)
    validate_schedule(scenario, world, snapshot, schedule)
    with pytest.raises(AssertionError):
        validate_schedule(other_scenario, world, snapshot, schedule)


def test_amendment_collects_over_another_relay_or_is_none():
    scenario, world = build_table_world(3, DIAMOND, FIXED_SAMPLES)
    planner = build_planner(scenario, world, np.full((3, 2), 1000))
    targets = np.array([False, False, True])
    snapshot = planner.build_initial_snapshot()
    snapshot = msgspec.structs.replace(snapshot, silent=np.array([True, False, False]))
    amendment = planner.schedule_amendment(snapshot, targets)
    validate_schedule(scenario, world, snapshot, amendment, [2])
    assert get_parents(amendment, HopKind.REDUCE) == {1: 3, 2: 1}
    assert amendment.deadline_s == pytest.approx(
        HOP_S * (UPDATE_RATIO + 1 / 8) + OVERHEAD_S, rel=0.02
    )
    isolated = msgspec.structs.replace(snapshot, silent=~targets)
    assert planner.schedule_amendment(isolated, targets) is None


def test_amendment_does_not_outlast_the_round_that_it_saves():
    scenario, world = build_table_world(2, connect_star(2, [0]) + connect_star(2, [1], 100))
    planner = build_planner(scenario, world, np.full((2, 2), 1000))
    snapshot = msgspec.structs.replace(planner.build_initial_snapshot(), time_s=20.0)
    assert planner.schedule_amendment(snapshot, np.array([False, True])) is None


@pytest.mark.parametrize(("detour_start_s", "expected_parent"), [(15, 2), (250, 0)])
def test_failed_link_is_retried_if_avoiding_it_means_a_long_wait(detour_start_s, expected_parent):
    contacts = connect_pairs([(2, 0), (0, 1)]) + connect_star(2, [1], detour_start_s)
    scenario, world = build_table_world(2, contacts, FIXED_SAMPLES)
    label_counts = np.full((2, 2), 1000)
    _, snapshots = run_epochs(scenario, world, label_counts, 1)
    snapshot = msgspec.structs.replace(snapshots[1], failed_links=((0, 1),))
    schedule = build_planner(scenario, world, label_counts).schedule_epoch(snapshot)
    assert get_parents(schedule, HopKind.BROADCAST)[1] == expected_parent
    assert schedule.deadline_s < 40


def test_light_time_does_not_count_as_waiting_for_a_contact():
    contacts = [(*row, 600.0) for row in connect_pairs([(1, 0)])]
    schedule = schedule_first_epoch(1, contacts, {"training.max_contact_wait_s": 300})
    assert len(schedule.training) == 1
    assert 1200 < schedule.deadline_s < 1300
