"""Idle satellites of a large fleet get no plan. Here, a fleet is large from 7 satellites on."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.orbit_jobs import build_cluster, get_violation_codes, list_records

from orbital_rebalancer.planning.scheduling import large_fleets
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.history import Debited
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.simulation.jobs import build_custom_job

SATELLITE_COUNT = 24
SETTINGS = {
    "constellation.planes": 4,
    "constellation.satellites_per_plane": 6,
    "data.skew": "dirichlet",
    "planner.pilot": False,
    "planner.planning_s": 0,
    "training.min_participation": "auto",
}


@pytest.fixture(autouse=True)
def reduce_fleet_size(monkeypatch):
    monkeypatch.setattr(large_fleets, "LARGE_FLEET_SIZE", 6)
    monkeypatch.setattr(large_fleets, "TIME_TOLERANCE", 100.0)


def run_epochs(epoch_count, **settings):
    cluster = build_cluster(build_custom_job(SETTINGS | settings))
    while len(list_records(cluster, Commit)) < epoch_count:
        for _ in range(200):
            assert cluster.run_step()
    assert get_violation_codes(cluster) == set()
    return cluster


def list_rounds(cluster):
    return [plan for plan in list_records(cluster, Plan) if len(plan.schedule.training)]


def list_members(plan):
    hops = plan.schedule.hops
    return set(hops["source"][hops["kind"] == HopKind.REDUCE].tolist())


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_satellite_without_work_gets_no_plan(aggregator):
    cluster = run_epochs(5, **{"planner.policy": "none", "training.aggregator": aggregator})
    commits = {commit.epoch: commit for commit in list_records(cluster, Commit)}
    plans = [plan for plan in list_rounds(cluster) if plan.epoch in commits]
    assert plans
    for plan in plans:
        schedule, members = plan.schedule, list_members(plan)
        trainers, hops = schedule.training["satellite"].tolist(), schedule.hops
        is_upward = hops["kind"] == HopKind.REDUCE
        relays = np.where(is_upward, hops["target"], hops["source"])
        busy = {*trainers, *schedule.standbys, *relays[relays < SATELLITE_COUNT].tolist()}
        assert members == busy
        assert len(members) < SATELLITE_COUNT
        debits = [event for event in cluster.events if isinstance(event, Debited)]
        assert {event.satellite for event in debits if event.epoch == plan.epoch} == members
        commit = commits[plan.epoch]
        assert commit.get_round().contributions["satellite"].tolist() == trainers
        assert schedule.sample_counts.any(0).all()
        assert not commit.silent.any()


@pytest.mark.simulated
@pytest.mark.parametrize("has_archive", [True, False])
def test_idle_satellites_still_move_tiles_and_free_their_copies(has_archive):
    settings = {"planner.policy": "floor:3", "ground.archive": has_archive}
    cluster = run_epochs(10, **settings)
    committed = cluster.leader.committed
    assert committed.ownership.counts[0].min() >= 3
    assert len(committed.retained) == 0
    assert len(list_members(list_rounds(cluster)[-1])) < SATELLITE_COUNT


@pytest.mark.simulated
def test_all_satellites_train_if_planes_have_their_own_images():
    settings = {"planner.policy": "none", "data.plane_images": True}
    assert len(list_rounds(run_epochs(1, **settings))[0].schedule.training) >= 20


def test_fewer_trainers_cost_at_most_the_tolerance(monkeypatch):
    times_s = []
    for fleet_size, tolerance in (SATELLITE_COUNT, 1.0), (6, 1.1):
        monkeypatch.setattr(large_fleets, "LARGE_FLEET_SIZE", fleet_size)
        monkeypatch.setattr(large_fleets, "TIME_TOLERANCE", tolerance)
        job = build_custom_job(
            SETTINGS | {"planner.policy": "none", "training.target_accuracy": 0.6}
        )
        snapshot = job.planner.build_initial_snapshot()
        schedule = job.planner.schedule_epoch(snapshot)
        state = job.planner.restore_state(replace(snapshot, planner_state=schedule.planner_state))
        times_s.append((state.round_s * state.predicted_rounds, len(schedule.training)))
    (all_s, all_count), (nearest_s, nearest_count) = times_s
    assert 7 < nearest_count < all_count
    assert nearest_s <= 1.1 * all_s
