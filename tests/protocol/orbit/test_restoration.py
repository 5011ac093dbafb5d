"""When lost tiles are restored in a job that a satellite leads, and from where."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace
from support.final_polling import assert_all_tiles_are_held, run_to_target
from support.orbit_jobs import (
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    wrap_function,
    write_contacts,
)
from support.orbit_scripts import extend_job, list_holders, list_station_rows, run_planned_job

from orbital_rebalancer.base.ranges import clip_ranges
from orbital_rebalancer.execution.random_faults import draw_faults
from orbital_rebalancer.planning import restoration_planner
from orbital_rebalancer.planning.ground.choice import add_ground_site
from orbital_rebalancer.protocol.orbit.leader_outbox import LeaderOutbox
from orbital_rebalancer.protocol.state.retention import list_intervals
from orbital_rebalancer.records.log import Commit, Finish, Lease, Plan
from orbital_rebalancer.records.store import get_segment_name, list_segments
from orbital_rebalancer.simulation.meter_audit import sum_debited_wh
from orbital_rebalancer.training.plateau import Plateau, PlateauDetector

pytestmark = pytest.mark.simulated

SETTINGS = {"training.aggregator": "orbit", "data.tile_bytes": 2e8}
FAULTS = [build_fault("wipe_disk", (1,), 5, 5)]


def list_restoration_epochs(cluster):
    commits = {commit.epoch: commit for commit in list_records(cluster, Commit)}
    plans = (plan for plan in list_records(cluster, Plan) if plan.schedule.is_restoration)
    return [(plan, commits[plan.epoch]) for plan in plans]


def test_first_epoch_after_a_confirmed_stop_is_not_refused(tmp_path):
    cluster = run_to_target(tmp_path, FAULTS, **SETTINGS)
    assert_all_tiles_are_held(cluster)
    epochs = list_restoration_epochs(cluster)
    assert all(commit.reported.all() for _, commit in epochs)
    numbers = {plan.epoch for plan, _ in epochs}
    events = [event for event in cluster.events if getattr(event, "epoch", 0) in numbers]
    assert sum(commit.energy_wh for _, commit in epochs) == pytest.approx(sum_debited_wh(events))


def test_no_uplink_is_refused_if_the_confirmation_is_lost(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, LeaderOutbox, "_post_bundle")
    def drop_confirmation(original, self, destination, bundle, *arguments):
        return (
            0.0
            if getattr(bundle, "leader", 0) is None
            else original(self, destination, bundle, *arguments)
        )

    settings = SETTINGS | {"training.max_contact_wait_s": 1}
    cluster = run_to_target(tmp_path, FAULTS, **settings)
    assert_all_tiles_are_held(cluster)
    epochs = list_restoration_epochs(cluster)
    assert not epochs[0][1].reported.any()
    assert all(commit.reported[1] for plan, commit in epochs if len(plan.shipments))


@pytest.fixture
def _postpone_restorations(monkeypatch):
    """Let the job expect its target up to the horizon, as it does in the first half."""
    monkeypatch.setattr(restoration_planner, "MAX_POSTPONED_SHARE", 1.0)


def run_extended_job(directory, rate_bps=1e9, faults=()):
    """sat1 loses its tiles under the first lease, which ends at the first horizon."""
    settings = write_contacts(directory, list_station_rows("gs0", [2, 3], rate_bps))
    settings |= {"planner.policy": "none", "data.tile_bytes": 1e5, "training.target_accuracy": 0.99}
    job = build_mesh_job(directory, **settings)
    cluster = run_planned_job(job, [build_fault("wipe_disk", (1,), 25, 25), *faults])
    assert cluster.leader.committed.restorable_counts.sum() == 40
    job = build_mesh_job(directory, **settings, **{"training.horizon_s": 300})
    extend_job(cluster, job, job.planner)
    assert get_violation_codes(cluster) == set()
    return cluster


@pytest.mark.parametrize(
    "options", [{}, {"rate_bps": 2e7}, {"faults": [build_fault("crash", (1,), 105, 9000)]}]
)
@pytest.mark.usefixtures("_postpone_restorations")
def test_lost_tiles_do_not_delay_the_next_lease(tmp_path, options):
    cluster = run_extended_job(tmp_path, **options)
    assert len(list_holders(cluster)) == 2
    rounds = [commit for commit in list_records(cluster, Commit) if commit.get_round()]
    assert all(commit.leader is not None for commit in rounds)


@pytest.mark.parametrize(("rate_bps", "missing_count"), [(1e9, 0), (2e7, 0), (2e6, 40)])
@pytest.mark.usefixtures("_postpone_restorations")
def test_extension_restores_tiles_if_that_is_brief(tmp_path, rate_bps, missing_count):
    cluster = run_extended_job(tmp_path, rate_bps)
    assert cluster.leader.committed.restorable_counts.sum() == missing_count


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    """Three tiles move from sat1 to sat3."""
    policy = "orbital_rebalancer.simulation.jobs:DeliveryPolicy"
    settings = {"ground.archive": False, "planner.policy": policy, "training.horizon_s": 2000}
    return build_mesh_job(tmp_path_factory.mktemp("delivery"), **settings)


def run_job_without_archive(job, faults):
    cluster = build_cluster(job, faults)
    recalls = np.ones(job.dataset.spec.class_count)
    cluster.leader_config = dataclasses.replace(cluster.leader_config, evaluate=lambda _: recalls)
    cluster.start_leader()
    while cluster.run_step():
        pass
    assert list_records(cluster, Finish)[0].reason.endswith("ground.archive = false")
    assert get_violation_codes(cluster) == set()
    return cluster


@pytest.mark.parametrize(
    "faults",
    [
        [build_fault("wipe_disk", (3,), 21, 60)],
        [build_fault("wipe_disk", (3,), 21, 22), build_fault("pause", (1,), 21, 700)],
    ],
    ids=["loss is unreported at the target", "former owner returns after the polling"],
)
def test_no_satellite_holds_a_missing_tile_at_the_end(job, faults):
    cluster = run_job_without_archive(job, faults)
    assert any(commit.returns for commit in list_records(cluster, Commit))
    ownership = cluster.leader.committed.ownership
    missing = list_intervals(ownership, ownership.is_missing)
    held = [bounds for executor in cluster.satellites for bounds in executor._store.held]
    assert not any(clip_ranges(missing, *bounds) for bounds in held)


def test_job_does_not_wait_for_a_copy_that_is_lost_too(job):
    cluster = run_job_without_archive(job, [build_fault("wipe_disk", (1, 3), 21, 60)])
    assert not any(commit.returns for commit in list_records(cluster, Commit))
    assert cluster.leader.committed.time_s < 300


def test_new_owner_reads_its_tiles_before_their_copies_are_released(job):
    cluster = build_cluster(job)
    while not any(len(commit.handoffs) for commit in list_records(cluster, Commit)):
        cluster.run_step()
    segment, read_into = list_segments(cluster.disks[3].list_files())[1], cluster.disks[3].read_into
    name = get_segment_name(segment)
    cluster.disks[3].read_into = lambda *args: 0 if args[0] == name else read_into(*args)
    machine = cluster.satellites[3].machine
    machine.train = lambda: skip_training(machine)
    cluster.run_until_epoch(10)
    assert any(commit.returns for commit in list_records(cluster, Commit))
    assert not cluster.leader.committed.ownership.is_missing.any()


def skip_training(machine):
    """Training could sample a damaged tile, and so notice the damage."""
    machine._execution.training = None
    return machine._report_if_complete()


FIXED_DURATION = {"training.objective": "accuracy"}
UNREACHED_TARGET = {"training.target_accuracy": 0.99}


def run_with_wiped_disk(directory, settings, faults=(), time_s=40):
    defaults = {"training.horizon_s": 300, "data.tile_bytes": 2e6, "planner.policy": "none"}
    job = build_mesh_job(directory, **defaults | settings)
    faults = [build_fault("wipe_disk", (1,), time_s, time_s), *faults]
    cluster = build_cluster(job, faults, add_ground_site(job.planner))
    while cluster.run_step():
        pass
    assert get_violation_codes(cluster) == set()
    assert any(len(commit.lost) for commit in list_records(cluster, Commit))
    return cluster


def list_grant_times_s(cluster):
    return [item.time_s for item in list_records(cluster, Lease) if item.reason == "granted"]


@pytest.mark.parametrize(
    ("settings", "expected_lease_count"),
    [
        ({}, 2),
        ({"data.tile_bytes": 1e8}, 2),
        ({"training.energy_budget_wh": 1e4}, 2),
        ({"data.tile_bytes": 1e9}, 1),
    ],
    ids=["brief uplink", "uplink of 32 s", "ample budget", "uplink past the horizon"],
)
def test_leader_of_a_fixed_duration_returns_its_lease_for_a_restoration(
    tmp_path, settings, expected_lease_count
):
    cluster = run_with_wiped_disk(tmp_path, FIXED_DURATION | settings)
    assert sum(time_s < 250 for time_s in list_grant_times_s(cluster)) == expected_lease_count
    assert cluster.leader.committed.ownership.is_missing.any() == (expected_lease_count == 1)


def test_leader_returns_its_lease_again_after_a_failed_restoration(tmp_path):
    plans = list_records(run_with_wiped_disk(tmp_path, FIXED_DURATION), Plan)
    schedule = next(plan.schedule for plan in plans if len(plan.shipments))
    fault = build_fault("partition", (1,), schedule.start_s, schedule.deadline_s)
    cluster = run_with_wiped_disk(tmp_path, FIXED_DURATION, [fault])
    assert len(list_grant_times_s(cluster)) == 3
    assert_all_tiles_are_held(cluster)


def test_job_that_misses_its_target_restores_tiles_in_the_second_half_of_the_horizon(tmp_path):
    cluster = run_with_wiped_disk(tmp_path, UNREACHED_TARGET)
    assert list_records(cluster, Finish)[0].status == "horizon"
    assert list_grant_times_s(cluster)[1] > 150
    assert_all_tiles_are_held(cluster)


DOWNLINK = {"planner.policy": "downlink", "training.aggregator": "ground", "ground.tiles_per_s": 20}


@pytest.mark.parametrize(
    "settings",
    [{}, {"data.tile_bytes": 1e8}, DOWNLINK | {"data.tile_bytes": 2e8}],
    ids=["brief uplink", "uplink of 32 s", "training on the ground"],
)
def test_mispredicted_target_postpones_a_restoration_only_while_it_fits(
    tmp_path, monkeypatch, settings
):
    monkeypatch.setattr(restoration_planner, "_predicts_target", lambda *_: True)
    cluster = run_with_wiped_disk(tmp_path, UNREACHED_TARGET | settings)
    assert list_records(cluster, Finish)[0].status == "horizon"
    schedules = (plan.schedule for plan in list_records(cluster, Plan))
    assert next(item for item in schedules if (item.transfers["target"] == 1).any()).start_s > 155
    assert not cluster.leader.committed.ownership.is_missing.any()


def test_ground_that_trains_collects_the_receipts_of_a_restoration(tmp_path):
    """No downlink is busy after the uplinks, and none opens before the horizon."""
    cluster = run_with_wiped_disk(tmp_path, UNREACHED_TARGET | DOWNLINK | {"data.tile_bytes": 2e8})
    assert not cluster.leader.committed.ownership.is_missing.any()


@pytest.mark.parametrize(("pass_end_s", "is_postponed"), [(140, False), (9000, True)])
def test_ground_that_trains_restores_tiles_in_the_last_pass_of_their_owner(
    tmp_path, pass_end_s, is_postponed
):
    """sat1 has no crosslink. The first half of the horizon ends at 150 s."""
    rows = ["gs0,sat0,0,9000,1e8", f"gs1,sat1,50,{pass_end_s},1e8"]
    settings = write_contacts(tmp_path, rows, (0, 2, 3)) | UNREACHED_TARGET | DOWNLINK
    cluster = run_with_wiped_disk(tmp_path, settings | {"ground.tiles_per_s": 4}, time_s=20)
    assert not cluster.leader.committed.ownership.is_missing.any()
    schedules = (plan.schedule for plan in list_records(cluster, Plan))
    start_s = next(item.start_s for item in schedules if (item.transfers["target"] == 1).any())
    assert (start_s >= 150) == is_postponed


@pytest.mark.parametrize(("tiles_per_s", "tile_bytes"), [(8, 1e7), (0.7, 2e6)])
def test_owner_with_too_short_a_last_pass_blocks_no_other(tmp_path, tiles_per_s, tile_bytes):
    """With slow rounds, the pass of sat1 has one plan each for its loss, uplink and receipts."""
    rows = ["gs0,sat0,0,9000,1e8", "gs1,sat1,50,140,1e8", "gs2,sat2,50,70,1e8"]
    settings = write_contacts(tmp_path, rows, (0, 3)) | UNREACHED_TARGET | DOWNLINK
    settings |= {"ground.tiles_per_s": tiles_per_s, "data.tile_bytes": tile_bytes}
    faults = [build_fault("wipe_disk", (2,), 20, 20)]
    cluster = run_with_wiped_disk(tmp_path, settings, faults, time_s=20)
    assert not cluster.leader.committed.restorable_counts[1].any()


def test_late_loss_is_restored_in_part(tmp_path):
    """All 40 tiles need 128 s on one uplink."""
    cluster = run_with_wiped_disk(tmp_path, FIXED_DURATION | {"data.tile_bytes": 4e8}, time_s=240)
    assert 0 < cluster.leader.committed.restorable_counts.sum() < 40


@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
@pytest.mark.parametrize(("recovery_s", "is_restored"), [(250, True), (9000, False)])
def test_silent_owner_is_awaited_after_a_plateau(
    tmp_path, monkeypatch, aggregator, recovery_s, is_restored
):
    """sat1 cannot report its loss before the plateau. The wait counts as mission time."""
    monkeypatch.setattr(
        PlateauDetector,
        "add_version",
        lambda _, version: Plateau(0.5, 10) if version.time_s > 80 else None,
    )
    settings = {"training.stop_on_plateau": True, "training.horizon_s": 3000}
    settings |= {"training.aggregator": aggregator, "planner.policy": "none"}
    job = build_mesh_job(tmp_path, **UNREACHED_TARGET | settings)
    cluster = run_planned_job(job, [build_fault("wipe_disk", (1,), 40, recovery_s)])
    assert list_records(cluster, Finish)[0].status == "plateau"
    assert cluster.leader.committed.time_s < 600
    assert any(len(commit.handoffs) for commit in list_records(cluster, Commit)) == is_restored
    if is_restored:
        assert_all_tiles_are_held(cluster)


def test_plateau_under_a_lease_is_followed_by_the_restoration(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, PlateauDetector, "add_version")
    def add_version(_, self, version):
        return Plateau(0.5, 10) if version.time_s > 80 else None

    settings = {"training.stop_on_plateau": True, "training.horizon_s": 3000}
    cluster = run_with_wiped_disk(tmp_path, UNREACHED_TARGET | settings)
    assert list_records(cluster, Finish)[0].status == "plateau"
    assert cluster.leader.committed.time_s < 300
    assert_all_tiles_are_held(cluster)
    scenario, plans = cluster.job.scenario, list_records(cluster, Plan)
    scenario = replace(scenario, faults=replace(scenario.faults, random_per_epoch=50.0))
    training_plan = next(plan for plan in plans if len(plan.schedule.training))
    assert draw_faults(scenario, training_plan, 4)
    assert len(plans[-1].shipments)
    assert not draw_faults(scenario, plans[-1], 4)
