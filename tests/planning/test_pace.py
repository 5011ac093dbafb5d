"""A run keeps its decision while it follows the roll-out, and corrects it otherwise."""

import numpy as np
from msgspec.structs import replace
from planning.scheduling_worlds import (
    build_planner,
    build_table_world,
    build_walker_case,
    connect_pairs,
)
from planning.test_search import AUTO

from orbital_rebalancer.planning.planner_state import decode_state
from orbital_rebalancer.planning.snapshots import advance_snapshot

SHAMPOO = AUTO | {"training.algorithm": "shampoo", "ground.round_overhead_s": 5}


def run_job(case, is_round_lost=lambda snapshot: False, max_epoch_count=150):
    """Return the snapshots until the predicted target. A lost round commits nothing."""
    planner = build_planner(*case)
    snapshots = [planner.build_initial_snapshot()]
    while planner.restore_state(last := snapshots[-1]).progress.progress < 1:
        assert len(snapshots) < max_epoch_count
        snapshot = advance_snapshot(last, planner.schedule_epoch(last), planner.world)
        round_count = last.round_count if is_round_lost(last) else snapshot.round_count
        snapshots.append(replace(snapshot, round_count=round_count))
    return snapshots


def list_search_times(snapshots):
    return sorted({decode_state(snapshot).decision.search_s for snapshot in snapshots[1:]})


def test_job_that_keeps_its_pace_searches_once():
    assert list_search_times(run_job(build_walker_case(SHAMPOO))) == [0]


def test_foreseen_wait_for_a_class_prompts_no_search():
    contacts = connect_pairs([(2, 0)]) + connect_pairs([(0, 1)], 300)
    case = build_table_world(2, contacts, SHAMPOO | {"training.tiles_per_s": 20})
    snapshots = run_job((*case, np.repeat(5000 * np.eye(2, dtype=int), 5, 1)), max_epoch_count=600)
    assert snapshots[-1].time_s > 300
    assert not [time_s for time_s in list_search_times(snapshots) if 0 < time_s < 300]


def test_leader_whose_rounds_fail_hands_over_to_another_satellite():
    case = build_walker_case(SHAMPOO | {"training.aggregator": "orbit"})
    first = run_job(case)[1].leader
    snapshots = run_job(case, lambda snapshot: snapshot.leader == first)
    assert snapshots[-1].leader not in (first, None)


def test_lease_ends_if_the_rounds_of_every_leader_in_orbit_fail():
    snapshots = run_job(
        build_walker_case(SHAMPOO), lambda snapshot: snapshot.leader is not None, 400
    )
    assert snapshots[1].leader is not None
    assert snapshots[-1].leader is None


def test_ground_grants_a_lease_if_its_own_rounds_fail():
    overrides = {"ground.round_overhead_s": 0.5, "training.flops": 1e10}
    case = build_walker_case(SHAMPOO | overrides)
    snapshots = run_job(case, lambda snapshot: snapshot.leader is None, 400)
    assert snapshots[1].leader is None
    assert snapshots[-1].leader is not None
