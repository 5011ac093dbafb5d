"""After the target, the ground polls until the horizon or cluster.restoration_timeout_s."""

import dataclasses
import itertools

import numpy as np
import pytest
from orbit_support import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    wrap_function,
    write_contacts,
)

from orbital_rebalancer.records.log import Finish, Plan
from orbital_rebalancer.simulation.driver import InProcessCluster

HORIZON_S = 8000


def run_to_target(directory, faults, read_clock_s=lambda: 0.0, **settings):
    """Every version meets the target."""
    defaults = {
        "planner.policy": "none",
        "training.aggregator": "ground",
        "training.horizon_s": HORIZON_S,
        "faults.random_per_epoch": 1e-12,  # a scenario with disk faults polls after its target
    }
    job = build_mesh_job(directory, **defaults | settings)
    is_led_by_ground = job.scenario.training.aggregator == "ground"
    cluster = build_cluster(
        job, faults, job.planner if is_led_by_ground else ScriptedPlanner(job.planner)
    )
    recalls = np.ones(job.dataset.spec.class_count)
    cluster.leader_config = dataclasses.replace(
        cluster.leader_config, evaluate=lambda _: recalls, read_clock_s=read_clock_s
    )
    cluster.start_leader()
    while cluster.run_step():
        pass
    assert list_records(cluster, Finish)[0].status == "reached"
    assert get_violation_codes(cluster) == set()
    return cluster


def assert_all_tiles_are_held(cluster):
    assert [executor._store.held for executor in cluster.satellites] == [
        list(ranges) for ranges in cluster.job.initial_ranges
    ]
    assert not cluster.leader.committed.silent.any()


def test_satellite_that_returns_long_after_the_target_is_restored(tmp_path):
    cluster = run_to_target(tmp_path, [build_fault("wipe_disk", (1,), 5, 1500)])
    assert_all_tiles_are_held(cluster)
    assert cluster.leader.committed.time_s < 3000


@pytest.mark.parametrize("has_archive", [True, False])
def test_polling_outlasts_a_surplus_epoch_in_orbit(tmp_path, has_archive):
    settings = {"training.aggregator": "orbit", "training.tiles_per_s": 0.02}
    settings |= {"ground.archive": has_archive, "energy.allowance_wh_per_orbit": 4000}
    if has_archive:
        faults = [build_fault("wipe_disk", (1,), 2200, 2200)]
        assert_all_tiles_are_held(run_to_target(tmp_path, faults, **settings))
    else:
        settings["planner.policy"] = "orbital_rebalancer.simulation.jobs:ShuttlePolicy"
        cluster = run_to_target(tmp_path, [], **settings)
        assert any(plan.schedule.is_restoration for plan in list_records(cluster, Plan))
        assert not cluster.leader.committed.silent.any()


def test_polling_of_a_satellite_that_never_returns_backs_off_until_the_horizon(tmp_path):
    cluster = run_to_target(tmp_path, [build_fault("crash", (1,), 5, 10 * HORIZON_S)])
    assert cluster.leader.committed.time_s == pytest.approx(HORIZON_S)
    assert cluster.leader.committed.epoch < 50


@pytest.mark.parametrize("has_archive", [True, False])
def test_job_whose_faults_damage_no_disk_ends_at_its_target(tmp_path, has_archive):
    settings = {"faults.random_kinds": ["crash", "partition"], "ground.archive": has_archive}
    settings["planner.policy"] = "orbital_rebalancer.simulation.jobs:ShuttlePolicy"
    cluster = run_to_target(tmp_path, [build_fault("crash", (1,), 12, 10 * HORIZON_S)], **settings)
    assert cluster.leader.committed.silent[1]
    assert not any(plan.schedule.is_restoration for plan in list_records(cluster, Plan))


def test_later_crashes_of_satellites_without_a_second_copy_are_not_awaited(tmp_path):
    """sat3 owns the only tiles with a second copy. The others take turns to be down."""
    settings = {"planner.policy": "orbital_rebalancer.simulation.jobs:DeliveryPolicy"}
    settings["ground.archive"] = False
    plans = list_records(run_to_target(tmp_path, [], **settings), Plan)
    time_s = next(plan.schedule for plan in plans if len(plan.shipments)).deadline_s
    faults = [build_fault("partition", (3,), time_s, 200)]
    faults += [
        build_fault("crash", (index % 2,), 100 + 300 * index, 600 + 300 * index)
        for index in range(20)
    ]
    committed = run_to_target(tmp_path, faults, **settings).leader.committed
    assert 200 < committed.time_s < 400


def test_polling_goes_on_beside_a_restoration_that_spans_epochs(tmp_path):
    """The source of that open transfer is a station."""
    settings = write_contacts(tmp_path, ["gs0,sat2,0,9000,5e6"]) | {"data.tile_bytes": 2e8}
    settings |= {"data.tiles_per_satellite": 10, "training.samples_per_round": 4}
    cluster = run_to_target(tmp_path, [build_fault("wipe_disk", (1,), 5, 5)], **settings)
    assert_all_tiles_are_held(cluster)


def test_polling_ends_at_the_restoration_timeout(tmp_path):
    faults, clock_s = [build_fault("crash", (1,), 5, 10 * HORIZON_S)], itertools.count(0.0, 50.0)
    cluster = run_to_target(tmp_path, faults, lambda: next(clock_s))
    assert cluster.leader.committed.time_s < 300


def test_job_without_an_archive_awaits_a_receiver_that_may_hold_missing_tiles(tmp_path):
    """sat1's three tiles have reached sat3, but the receipt has not left."""
    settings = {"planner.policy": "orbital_rebalancer.simulation.jobs:DeliveryPolicy"}
    settings["ground.archive"] = False
    plans = list_records(run_to_target(tmp_path, [], **settings), Plan)
    hops = next(plan.schedule for plan in plans if len(plan.shipments)).select_tile_hops()
    time_s = hops["end_s"].max() + 0.01
    faults = [
        build_fault("partition", (3,), time_s, 1500),
        build_fault("wipe_disk", (1,), time_s, time_s),
    ]
    counts = run_to_target(tmp_path, faults, **settings).leader.committed.ownership.counts
    assert counts.sum(axis=2).tolist() == [[40, 0, 40, 43], [0, 37, 0, 0]]


@pytest.mark.parametrize(
    ("faults", "max_time_s"),
    [([], 600), ([build_fault("pause", (0,), 5, HORIZON_S)], 0.6 * HORIZON_S)],
)
def test_absent_host_leaves_mission_time_for_resume(tmp_path, monkeypatch, faults, max_time_s):
    @wrap_function(monkeypatch, InProcessCluster, "_begin_attempt")
    def stop_satellite(original, self, effect):
        conditions = original(self, effect)
        self._executor.down_satellites.add(1)
        return conditions

    committed = run_to_target(tmp_path, faults).leader.committed
    assert committed.silent[1]
    assert max_time_s / 2 < committed.time_s < max_time_s
