"""The joint plan of rounds and transfers on 60 satellites."""

import msgspec
import numpy as np
import pytest
from support.scheduling_worlds import build_planner, build_walker_case, run_epochs

from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.scheduling.budget import compute_radio_energy
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.codec import encode

PLANNED = {"planner.policy": "planned", "ground.round_overhead_s": 5}
"""Rounds take about 13 s."""
LOW_ENERGY = {
    "energy.allowance_wh_per_orbit": 48,
    "energy.eclipse_factor": 0,
    "energy.initial_wh": 56,
    "training.tiles_per_s": 10,
}


def count_moved_tiles(schedules):
    return sum(int(schedule.transfers["tile_count"].sum()) for schedule in schedules)


def test_planned_moves_a_small_share_while_training_and_never_back():
    schedules, snapshots = run_epochs(*build_walker_case(PLANNED), 20)
    initial_counts, final_counts = snapshots[0].held_counts, snapshots[-1].held_counts
    assert all(len(schedule.training) for schedule in schedules)
    assert (final_counts.min(1) > 0).mean() >= 0.95
    assert count_moved_tiles(schedules) < 0.15 * initial_counts.sum()
    assert count_moved_tiles(schedules) <= 1.05 * np.maximum(final_counts - initial_counts, 0).sum()
    assert max(schedule.plan_age_s for schedule in schedules) < 240


def test_planned_moves_nothing_on_balanced_data():
    scenario, world, _ = build_walker_case(PLANNED)
    schedules, _ = run_epochs(scenario, world, np.full((60, 10), 2000), 6)
    assert count_moved_tiles(schedules) == 0


@pytest.mark.parametrize("planning_s", [1.0, 40.0])
def test_new_planner_in_a_new_world_repeats_each_schedule(planning_s):
    overrides = PLANNED | {"planner.planning_s": planning_s}
    schedules, snapshots = run_epochs(*build_walker_case(overrides), 7)
    assert count_moved_tiles(schedules[1:]) > 0
    for schedule, snapshot in zip(schedules, snapshots, strict=False):
        planner = build_planner(*build_walker_case(overrides))
        assert encode(planner.schedule_epoch(snapshot)) == encode(schedule)


def test_first_solve_is_charged_before_the_first_hop():
    [schedule], _ = run_epochs(*build_walker_case(PLANNED | {"planner.planning_s": 0.5}), 1)
    assert schedule.hops["start_s"].min() == 2 * 0.5  # the search, and then the solve
    assert len(schedule.transfers) > 0


def test_training_continues_during_a_long_solve():
    schedules, _ = run_epochs(*build_walker_case(PLANNED | {"planner.planning_s": 300}), 40)
    delays_s = [schedule.hops["start_s"].min() - schedule.start_s for schedule in schedules]
    assert delays_s == [300] + [0] * 39  # Only the first search delays a round.
    assert all(len(schedule.training) for schedule in schedules)
    first = next(schedule for schedule in schedules if len(schedule.transfers))
    assert 300 <= first.start_s - delays_s[0] < 400
    assert first.plan_age_s >= 300


def test_measured_planning_time_is_charged():
    overrides = PLANNED | {"planner.planning_s": "measured"}
    schedules, _ = run_epochs(*build_walker_case(overrides), 6)
    first = next(schedule for schedule in schedules if len(schedule.transfers))
    assert first.hops["start_s"].min() > 0


def test_full_first_balances_before_its_first_round():
    scenario, world, label_counts = build_walker_case({"planner.policy": "full-first"})
    schedules, snapshots = run_epochs(scenario, world, label_counts // 50, 25)
    first_index = next(index for index, schedule in enumerate(schedules) if len(schedule.training))
    assert np.abs(snapshots[first_index].held_counts - label_counts.mean(0) / 50).mean() < 1
    assert count_moved_tiles(schedules[first_index:]) == 0


def test_full_leaves_the_energy_that_training_needs():
    overrides = {"planner.policy": "full", "energy.initial_wh": 58}
    schedules, _ = run_epochs(*build_walker_case(overrides), 24)
    assert count_moved_tiles(schedules) > 30000
    assert min(len(schedule.training) for schedule in schedules[4:]) >= 57
    assert min(len(schedule.training) for schedule in schedules[:4]) >= 50


def test_relay_reserve_keeps_the_mesh_connected_through_eclipses():
    scenario, world, label_counts = build_walker_case(LOW_ENERGY)
    planner = build_planner(scenario, world, label_counts)
    snapshot = planner.build_initial_snapshot()
    member_counts = []
    while snapshot.time_s < 3000:
        schedule = planner.schedule_epoch(snapshot)
        member_counts.append((schedule.hops["kind"] == HopKind.BROADCAST).sum())
        snapshot = advance_snapshot(snapshot, schedule, world)
    assert schedule.paused_satellite_s > 0
    assert 10 < len(schedule.training) < 60
    assert np.mean(member_counts) >= 55
    assert min(member_counts) >= 51


def test_profitable_moves_take_energy_from_training():
    scenario, world, label_counts = build_walker_case(PLANNED | LOW_ENERGY)
    schedules, _ = run_epochs(scenario, world, label_counts, 4)
    hops = np.concatenate([schedule.hops for schedule in schedules])
    assert compute_radio_energy(world, hops[hops["kind"] == HopKind.TILES]).mean() > 1


def test_restoration_proceeds_in_a_fleet_without_surplus_energy():
    scenario, world, label_counts = build_walker_case(LOW_ENERGY | {"energy.initial_wh": 58})
    planner = build_planner(scenario, world, label_counts)
    missing_counts = label_counts * (np.arange(60) < 3)[:, None]
    snapshot = msgspec.structs.replace(
        planner.build_initial_snapshot(),
        held_counts=label_counts - missing_counts,
        missing_counts=missing_counts,
    )
    for _ in range(12):
        snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
    assert snapshot.held_counts[:3].sum(1).min() > 0
