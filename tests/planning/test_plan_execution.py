"""The epochs execute what the search, the policy or a saved table has decided."""

import dataclasses
from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs, run_epochs

from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.planner_state import PlannerState, decode_state
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.search.actions import Action
from orbital_rebalancer.records.arrays import HopKind

AUTO = {"training.min_participation": "auto", "training.algorithm": "shampoo"}
ORBIT = AUTO | {"training.aggregator": "orbit"}
FULL_FIRST = {"planner.policy": "full-first", "data.storage_bytes": 120 * 27e6}


def test_outcome_of_a_missed_target_has_a_builtin_round_duration():
    overrides = {"energy.initial_wh": 48, "energy.idle_w": 0, "energy.allowance_wh_per_orbit": 0}
    scenario, world = build_table_world(2, connect_pairs([(2, 0), (0, 1)]), overrides)
    planner = build_planner(scenario, world, np.full((2, 2), 100))
    model = planner.strategy.build_model(
        planner.build_initial_snapshot(), PlannerState(), False, 30
    )
    outcome = model.predict_outcome(Action(sample_total=32.0))
    assert outcome.time_s == np.inf
    assert type(outcome.round_s) is float


def test_flow_plan_encodes_numpy_times():
    assert FlowPlan.from_bytes(FlowPlan(end_s=np.float64(2.5)).to_bytes()).end_s == 2.5


@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_direct_action_under_an_energy_budget_has_no_trainer_behind_a_crosslink(aggregator):
    contacts = connect_pairs([(6, 0), *combinations(range(6), 2)])
    overrides = AUTO | {"training.aggregator": aggregator, "training.energy_budget_wh": 1000}
    scenario, world = build_table_world(6, contacts, overrides)
    planner = build_planner(scenario, world, np.full((6, 2), 1000))
    snapshot = planner.build_initial_snapshot()
    snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
    state = decode_state(snapshot)
    state.review_s = state.review_progress = np.inf
    action = state.decision.action._replace(is_direct=True)
    state.decision = replace(state.decision, action=action, is_budget_binding=True)
    schedule = planner.schedule_epoch(replace(snapshot, planner_state=state.to_bytes()))
    assert schedule.training["satellite"].tolist() == [snapshot.leader or 0]
    assert schedule.hops["has_model"].sum() == 2


def test_full_first_moves_after_an_empty_solve():
    scenario, world = build_table_world(2, connect_pairs([(2, 0), (0, 1)]), FULL_FIRST)
    planner = build_planner(scenario, world, 100 * np.eye(2, dtype=int))
    snapshot = replace(planner.build_initial_snapshot(), retained_counts=np.full(2, 20))
    snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
    for _ in range(3):
        schedule = planner.schedule_epoch(snapshot)
        assert len(schedule.training) == len(schedule.transfers) == 0
        assert (schedule.hops["kind"] == HopKind.REDUCE).sum() == 2, "a release needs a report"
        snapshot = advance_snapshot(snapshot, schedule, world)
    snapshot = replace(snapshot, retained_counts=None)
    while not len((schedule := planner.schedule_epoch(snapshot)).training):
        snapshot = advance_snapshot(snapshot, schedule, world)
    assert snapshot.held_counts.tolist() == [[50, 50], [50, 50]]


def find_first_epoch(planner, snapshot, is_match, end_s):
    """Return the first schedule before end_s for which is_match is true, or None."""
    while snapshot.time_s < end_s:
        if is_match(schedule := planner.schedule_epoch(snapshot)):
            return schedule
        snapshot = advance_snapshot(snapshot, schedule, planner.world)
    return None


def has_transfers(schedule):
    return len(schedule.transfers) > 0


@pytest.mark.parametrize("start_s", [500, 570])
def test_backoff_of_the_solves_does_not_skip_a_short_contact(start_s):
    contacts = connect_pairs([(3, 0), (0, 1)]) + connect_pairs([(1, 2)], start_s, start_s + 30)
    overrides = {"planner.policy": "full", "training.samples_per_round": 128}
    overrides |= {"training.tiles_per_s": 10, "training.max_contact_wait_s": 20}
    scenario, world = build_table_world(3, contacts, overrides)
    planner = build_planner(scenario, world, [[200, 0], [200, 0], [200, 600]])
    assert find_first_epoch(planner, planner.build_initial_snapshot(), has_transfers, start_s + 30)


def test_move_starts_although_the_rounds_of_a_fast_leader_reach_no_sender():
    contacts = [(*row, 0.04) for row in connect_pairs(list(combinations(range(4), 2)))]
    overrides = ORBIT | {"planner.policy": "planned", "training.tiles_per_s": 0.01}
    overrides |= {"training.flops": 1e13, "data.tile_bytes": 1e5}
    scenario, world = build_table_world(4, contacts + connect_pairs([(4, 0)]), overrides)
    world = dataclasses.replace(world, tiles_per_s=np.array([500, 0.01, 0.01, 0.01]))
    planner = build_planner(scenario, world, [[10] * 10] + [[400] * 10] * 3)
    assert find_first_epoch(planner, planner.build_initial_snapshot(), has_transfers, 15)


@pytest.mark.parametrize("planning_s", [1, 10])
def test_full_first_moves_as_soon_as_the_storage_is_free_again(planning_s):
    overrides = FULL_FIRST | {"planner.planning_s": planning_s}
    scenario, world = build_table_world(2, connect_pairs([(2, 0), (0, 1)]), overrides)
    planner = build_planner(scenario, world, 100 * np.eye(2, dtype=int))
    snapshot = planner.build_initial_snapshot()
    while snapshot.time_s < 250:
        snapshot = replace(snapshot, retained_counts=np.full(2, 20))
        snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
    assert has_transfers(planner.schedule_epoch(replace(snapshot, retained_counts=None)))


@pytest.mark.parametrize("obstacle", ["lost tiles", "full stores"])
def test_full_first_trains_at_once_if_no_move_can_improve_the_balance(obstacle):
    overrides = FULL_FIRST | {"ground.archive": False, "data.storage_bytes": 100 * 27e6}
    scenario, world = build_table_world(2, connect_pairs([(2, 0), (0, 1)]), overrides)
    counts = np.full((2, 2), 50) if obstacle == "lost tiles" else 100 * np.eye(2, dtype=int)
    planner = build_planner(scenario, world, counts)
    snapshot = planner.build_initial_snapshot()
    if obstacle == "lost tiles":
        snapshot = replace(snapshot, held_counts=counts - [[20, 0], [0, 0]])
    assert len(planner.schedule_epoch(snapshot).training)


@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
@pytest.mark.parametrize("crosslink_end_s", [2000, 50000])
def test_full_first_trains_before_a_short_contact_table_ends(aggregator, crosslink_end_s):
    overrides = FULL_FIRST | {"training.aggregator": aggregator}
    overrides |= {"data.tile_bytes": 1e15, "data.storage_bytes": 1e18}  # No contact fits a tile.
    contacts = connect_pairs([(2, 0)], end_s=2000) + connect_pairs([(0, 1)], end_s=crosslink_end_s)
    scenario, world = build_table_world(2, contacts, overrides)
    planner = build_planner(scenario, world, 100 * np.eye(2, dtype=int))
    snapshot = planner.build_initial_snapshot()
    while not len((schedule := planner.schedule_epoch(snapshot)).training):
        snapshot = advance_snapshot(snapshot, schedule, world)
    assert 500 < schedule.start_s < 1000


def test_full_first_returns_its_lease_while_retained_copies_fill_the_storage():
    scenario, world = build_table_world(2, connect_pairs([(2, 0), (0, 1)]), ORBIT | FULL_FIRST)
    planner = build_planner(scenario, world, 100 * np.eye(2, dtype=int))
    snapshot, leaders = (
        replace(planner.build_initial_snapshot(), retained_counts=np.full(2, 20)),
        [],
    )
    for _ in range(8):
        snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
        leaders.append(snapshot.leader)
    assert leaders[0] is not None
    assert (leaders[-3:], snapshot.round_count) == ([None] * 3, 0)
    assert planner.schedule_epoch(replace(snapshot, retained_counts=None)).successor is not None


@pytest.mark.parametrize("source", [0, 2])
def test_first_leader_in_a_split_mesh_reaches_the_satellites_of_a_move_table(source, tmp_path):
    contacts = connect_pairs([(4, 0), (4, 2), (0, 1), (2, 3)])
    path = tmp_path / "moves.csv"
    overrides = ORBIT | {"planner.policy": f"table:{path}"}
    scenario, world = build_table_world(4, contacts, overrides)
    names = world.node_names
    path.write_text(f"source,target,class,tile_count\n{names[source]},{names[source + 1]},class0,9")
    _, snapshots = run_epochs(scenario, world, 500 * np.eye(2, dtype=int)[[0, 1, 0, 1]], 25)
    assert snapshots[-1].held_counts[source + 1, 0] == 9


def test_move_table_does_not_draw_the_leader_to_satellites_that_lack_classes(tmp_path):
    contacts = connect_pairs([(4, 0), (4, 2), (0, 1), (2, 3)])
    path = tmp_path / "moves.csv"
    scenario, world = build_table_world(4, contacts, ORBIT | {"planner.policy": f"table:{path}"})
    names = world.node_names
    path.write_text(f"source,target,class,tile_count\n{names[2]},{names[3]},class0,9")
    _, snapshots = run_epochs(scenario, world, 500 * np.eye(2, dtype=int)[[0, 1, 0, 0]], 5)
    assert snapshots[-1].leader in (0, 1)


@pytest.mark.parametrize(
    ("meeting_pairs", "moves"),
    [
        ([], [(2, 3, 0), (4, 5, 1)]),
        ([(3, 4)], [(2, 3, 0), (4, 5, 1)]),
        ([(3, 4)], [(4, 3, 1)]),
    ],
    ids=["disconnected", "meeting after the horizon", "move after the horizon"],
)
def test_move_table_does_not_pool_the_classes_of_disconnected_parts(tmp_path, meeting_pairs, moves):
    contacts = connect_pairs([(6, 0), (6, 2), (6, 4), (0, 1), (2, 3), (4, 5)])
    contacts += connect_pairs(meeting_pairs, 4000, 4300)
    path = tmp_path / "moves.csv"
    overrides = ORBIT | {"planner.policy": f"table:{path}", "training.horizon_s": 800}
    scenario, world = build_table_world(6, contacts, overrides)
    names = world.node_names
    rows = [f"{names[source]},{names[target]},class{index},9" for source, target, index in moves]
    path.write_text("\n".join(["source,target,class,tile_count", *rows]))
    _, snapshots = run_epochs(scenario, world, 500 * np.eye(2, dtype=int)[[0, 1, 0, 0, 1, 1]], 5)
    assert snapshots[-1].leader in (0, 1)


def test_move_table_over_a_contact_without_capacity_does_not_draw_the_leader(tmp_path):
    contacts = connect_pairs([(6, 0), (6, 2), (6, 4), (0, 1), (2, 3), (4, 5)])
    contacts += connect_pairs([(3, 4)], 400, 410, rate_bps=1000)
    path = tmp_path / "moves.csv"
    overrides = {"training.aggregator": "orbit", "planner.policy": f"table:{path}"}
    scenario, world = build_table_world(6, contacts, overrides | {"training.horizon_s": 800})
    names = world.node_names
    path.write_text(f"source,target,class,tile_count\n{names[4]},{names[3]},class1,9")
    _, snapshots = run_epochs(scenario, world, 500 * np.eye(2, dtype=int)[[0, 1, 0, 0, 1, 1]], 5)
    assert snapshots[-1].leader in (0, 1)
