"""Leases, leadership transfers, standbys and travelling tiles on hand-made contact tables."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest
from support.schedule_validator import validate_schedule
from support.scheduling_worlds import (
    build_planner,
    build_table_world,
    build_walker_case,
    connect_pairs,
    run_epochs,
)

from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot, build_initial_snapshot
from orbital_rebalancer.planning.leadership.isolation import MAX_DEFERRAL_S
from orbital_rebalancer.planning.leadership.leader_path import LeaderPath, PathRules
from orbital_rebalancer.planning.leadership.timeline import build_timeline
from orbital_rebalancer.planning.planner_state import decode_state
from orbital_rebalancer.planning.scheduling.standbys import choose_standbys
from orbital_rebalancer.planning.search.proposals import Proposer
from orbital_rebalancer.planning.search.review import review_decision

ORBIT_LEADER = {
    "training.aggregator": "orbit",
    "training.algorithm": "shampoo",
    "training.min_participation": "auto",
    "training.target_accuracy": 0.88,
    "training.tiles_per_s": 2,
}
PLANNED = ORBIT_LEADER | {"planner.policy": "planned", "training.target_accuracy": 0.8}
SEQUENTIAL_CONTACTS = [
    *connect_pairs([(3, 0)]),
    *connect_pairs([(0, 1)], 0, 200),
    *connect_pairs([(0, 2)], 3000, 3200),
]
"""Satellite 0 always reaches the station, and meets each of the others once."""


def run_until(scenario, world, label_counts, end_s):
    planner = build_planner(scenario, world, label_counts)
    schedules, snapshot = [], planner.build_initial_snapshot()
    while snapshot.time_s < end_s:
        schedules.append(planner.schedule_epoch(snapshot))
        validate_schedule(scenario, world, snapshot, schedules[-1])
        snapshot = advance_snapshot(snapshot, schedules[-1], world)
    return schedules, snapshot


@pytest.fixture
def carried_tiles_as_only_move(monkeypatch):
    """With a single leader, floors would serve as well."""
    monkeypatch.setattr(Proposer, "list_moves", Proposer._list_carried_tiles)
    monkeypatch.setattr(Proposer, "list_baselines", lambda *_: [])


def test_lease_precedes_rounds_with_two_stable_standbys():
    (lease, *rounds), _ = run_epochs(*build_walker_case(ORBIT_LEADER), 6)
    assert (lease.deadline_s, len(lease.hops)) == (1.0, 0)
    assert {schedule.leader for schedule in rounds} == {lease.successor}
    assert {frozenset(schedule.standbys) for schedule in rounds} == {frozenset(rounds[0].standbys)}
    assert len(rounds[0].standbys) == 2


def test_standby_is_not_cut_off_by_the_loss_of_its_leader():
    """sat1 is the leader's nearest neighbor, but its link to the ring of the others has failed."""
    pairs = [(0, 1), (1, 2), (0, 2), (0, 11), *((node, node + 1) for node in range(2, 11))]
    _, world = build_table_world(12, connect_pairs(pairs))
    snapshot = build_initial_snapshot(world, np.full((12, 3), 100))
    standbys = [
        choose_standbys(
            world,
            msgspec.structs.replace(snapshot, leader=0, failed_links=links),
            1,
            ~snapshot.silent,
        )
        for links in ((), ((1, 2),))
    ]
    assert standbys == [(1, 2), (2, 11)]


@pytest.mark.parametrize("failure", [{"failed_links": ((0, 1),)}, {"silent": np.arange(3) == 1}])
def test_leader_in_orbit_expects_a_failure_to_end(failure):
    _, world = build_table_world(3, connect_pairs([(0, 1), (1, 2)]))
    snapshot = build_initial_snapshot(world, np.full((3, 3), 100))
    labels = build_timeline(
        world, msgspec.structs.replace(snapshot, leader=0, **failure), 400, 4
    ).labels
    assert (labels[:, 0] == labels[:, 2]).tolist() == [False, True, True, True]


def test_excluded_leader_does_not_wait_for_a_successor_that_is_a_suspect():
    contacts = connect_pairs([(0, 1), (0, 2), (1, 2), (3, 0), (3, 2)])
    scenario, world = build_table_world(3, contacts, ORBIT_LEADER)
    planner = build_planner(scenario, world, np.full((3, 3), 10000))
    snapshot = planner.build_initial_snapshot()
    snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
    state = decode_state(snapshot)
    state.path = LeaderPath((0.0,), (1,), slot_s=10, expiry_s=500, rules=PathRules(excluded=(0,)))
    snapshot = msgspec.structs.replace(snapshot, leader=0, silent=np.arange(3) == 1)
    assert planner.strategy.update_path(snapshot, state).leaders[:2] == (0, 2)


def test_slow_processors_train_on_one_tile_with_little_overhead():
    overrides = ORBIT_LEADER | {"training.tiles_per_s": 0.01, "training.flops": 1e12}
    schedules, _ = run_epochs(*build_walker_case(overrides), 12)
    for schedule in schedules[2:]:
        training_s = schedule.training["end_s"] - schedule.training["start_s"]
        assert schedule.deadline_s - schedule.start_s < 1.05 * training_s.max()
        assert len(schedule.training) >= 50


def test_leader_follows_the_larger_component():
    contacts = connect_pairs([(5, 0)], 0, 20) + connect_pairs([(0, 1)], 100, 130)
    contacts += connect_pairs([(1, 2), (2, 3), (3, 4)]) + connect_pairs([(5, 4)], 200)
    scenario, world = build_table_world(5, contacts, ORBIT_LEADER)
    schedules, _ = run_until(scenario, world, np.full((5, 3), 10000), 160)
    assert schedules[0].successor == 0
    assert len(schedules[-1].training) == 4


@pytest.mark.usefixtures("carried_tiles_as_only_move")
def test_leader_collects_carried_tiles_from_satellites_that_never_meet():
    scenario, world = build_table_world(3, SEQUENTIAL_CONTACTS, PLANNED)
    schedules, snapshot = run_until(scenario, world, 10000 * np.eye(3, dtype=int), 3300)
    assert (snapshot.held_counts[0] >= 500).all()
    assert schedules[-1].sample_counts.any(0).all()
    for schedule in schedules:
        assert not len(schedule.transfers) or (schedule.plan_age_s >= 4 and schedule.move_reason)


@pytest.mark.usefixtures("carried_tiles_as_only_move")
def test_carried_tiles_that_lack_most_classes_train_only_rare_rounds():
    scenario, world = build_table_world(3, SEQUENTIAL_CONTACTS, PLANNED)
    schedules, _ = run_until(scenario, world, 10000 * np.eye(3, dtype=int)[:, [0, 1, 2, 2]], 3300)
    starts_s = np.array([schedule.start_s for schedule in schedules if len(schedule.training)])
    assert 0 < (starts_s < 2900).sum() < 20
    assert any(schedule.sample_counts[2].any() for schedule in schedules)


@pytest.mark.usefixtures("carried_tiles_as_only_move")
@pytest.mark.parametrize(
    ("suspect_tile_count", "overdue_s", "suspect_count"),
    [(10_000, 0, 0), (90_000, 0, None), (90_000, MAX_DEFERRAL_S, 1)],
)
def test_review_of_carried_tiles_expects_a_suspect_back_unless_the_leader_stays_isolated(
    suspect_tile_count, overdue_s, suspect_count
):
    """Satellite 2 is the suspect. suspect_count is that of the new decision, if there is one."""
    scenario, world = build_table_world(3, SEQUENTIAL_CONTACTS, PLANNED)
    label_counts = np.array([[10_000, 0, 0], [0, 10_000, 0], [0, 0, suspect_tile_count]])
    label_counts[2, :2] = suspect_tile_count > 10_000  # It then outranks the leader's group.
    _, snapshot = run_until(scenario, world, label_counts, 1000)
    state = decode_state(snapshot)
    state.review_s, state.pending_decision = snapshot.time_s - overdue_s, None
    state.decision = msgspec.structs.replace(state.decision, expiry_s=0.0)
    snapshot = msgspec.structs.replace(snapshot, silent=np.arange(3) == 2)
    review_decision(build_planner(scenario, world, label_counts), snapshot, state)
    decision = state.pending_decision
    assert (decision and decision.suspect_count) == suspect_count
    assert suspect_count or (decision or state.decision).path_rules.has_carried_tiles


def test_shifts_replace_replay_on_few_tiles():
    scenario, world = build_table_world(2, connect_pairs([(2, 0), (0, 1)]), ORBIT_LEADER)
    _, first, *_, last = run_until(scenario, world, np.full((2, 3), 30), 300)[0]
    assert (first.recipe.replay_share > 0, first.recipe.shifts) == (True, False)
    assert (last.recipe.replay_share, last.recipe.shifts) == (0, True)


def test_leadership_transfer_is_refused_if_the_state_could_miss_the_contact():
    contacts = connect_pairs([(2, 0)]) + connect_pairs([(0, 1)], 0, 120)
    scenario, world = build_table_world(2, contacts, ORBIT_LEADER)
    planner = build_planner(scenario, world, np.full((2, 3), 10000))
    snapshot = msgspec.structs.replace(planner.build_initial_snapshot(), leader=0)
    path, leaders = (
        LeaderPath((0, 100), (0, 1), slot_s=10, state_bits=3.6e9),
        planner.strategy.leaders,
    )
    assert [leaders.choose_successor(snapshot, path, end_s, 5) for end_s in (103, 116)] == [1, None]


def test_drained_leader_transfers_leadership_to_its_most_charged_neighbor():
    contacts = connect_pairs([(3, 0), (0, 1), (0, 2), (1, 2)])
    scenario, world = build_table_world(3, contacts, ORBIT_LEADER)
    label_counts = np.full((3, 3), 10000)
    planner = build_planner(scenario, world, label_counts)
    _, snapshot = run_until(scenario, world, label_counts, 20)
    assert planner.schedule_epoch(snapshot).successor is None
    levels_wh = np.add(*planner.budget.get_relay_reserves(snapshot.time_s))
    levels_wh += np.roll([0.01, 5, 10], snapshot.leader)
    schedule = planner.schedule_epoch(msgspec.structs.replace(snapshot, levels_wh=levels_wh))
    assert schedule.successor == (snapshot.leader + 2) % 3


def test_drained_satellites_charge_for_large_rounds():
    overrides = ORBIT_LEADER | {"training.tiles_per_s": 0.1, "energy.eclipse_factor": 1}
    scenario, world, label_counts = build_walker_case(overrides)
    energy = world.energy
    spare_wh = np.linspace(0.05, 0.5, 60)
    spare_wh[::3], label_counts[::3] = 50, 20000 * (np.arange(10) == 0)
    incomes_w = energy.idle_w + 4
    energy = replace(
        energy,
        initial_wh=energy.reserve_wh + spare_wh,
        sunlit_income_w=incomes_w,
        eclipse_income_w=incomes_w,
    )
    schedules, _ = run_until(scenario, replace(world, energy=energy), label_counts, 900)
    trainer_counts = [len(schedule.training) for schedule in schedules if len(schedule.training)]
    assert np.mean(trainer_counts) >= 10


def test_ground_leads_while_a_lost_class_is_restored():
    scenario, world = build_table_world(2, connect_pairs([(2, 0), (0, 1)]), ORBIT_LEADER)
    label_counts = 1000 * np.eye(2, dtype=int)
    planner = build_planner(scenario, world, label_counts)
    snapshot = msgspec.structs.replace(
        run_epochs(scenario, world, label_counts, 2)[1][-1],
        held_counts=0 * label_counts,
        missing_counts=label_counts,
    )
    leaders = []
    while not (leaders and leaders[-1] is not None):
        snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
        leaders.append(snapshot.leader)
    assert leaders[0] is None
    assert snapshot.held_counts.any(0).all()
