"""After the target, the ground polls until the horizon or cluster.restoration_timeout_s."""

import itertools

import pytest
from msgspec.structs import replace
from support.final_polling import HORIZON_S, assert_all_tiles_are_held, run_to_target
from support.orbit_jobs import (
    build_fault,
    list_records,
    wrap_function,
    write_contacts,
)

import orbital_rebalancer
from orbital_rebalancer.execution import random_faults
from orbital_rebalancer.protocol.messages import NodeReport
from orbital_rebalancer.protocol.satellite.sum_relay import truncate_reports
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.simulation.driver import InProcessCluster

SETTINGS = {
    "seed": 13,
    "data.tiles_per_satellite": 500,
    "data.tile_bytes": 27e6,
    "ground.uplink_rate_bps": 1e8,
    "training.tiles_per_s": 20,
    "training.max_samples_per_round": 32,
    "training.horizon_s": 3000,
    "planner.pilot": False,
    "faults.satellite_outage_share": 0.05,
    "faults.burst_s": 30,
}
EMPTY_REPORT = NodeReport(
    satellite=0,
    previous_epoch=0,
    previous_base_hash=b"",
    refusals=[],
    sample_count=0,
    class_mask=b"",
    checksum=0,
    receipts=[],
    lost=[],
)


@pytest.mark.simulated
def test_satellite_that_returns_long_after_the_target_is_restored(tmp_path):
    cluster = run_to_target(tmp_path, [build_fault("wipe_disk", (1,), 5, 1500)])
    assert_all_tiles_are_held(cluster)
    assert cluster.leader.committed.time_s < 3000


@pytest.mark.simulated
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


@pytest.mark.simulated
def test_polling_of_a_satellite_that_never_returns_backs_off_until_the_horizon(tmp_path):
    cluster = run_to_target(tmp_path, [build_fault("crash", (1,), 5, 10 * HORIZON_S)])
    assert cluster.leader.committed.time_s == pytest.approx(HORIZON_S)
    assert cluster.leader.committed.epoch < 50


@pytest.mark.simulated
@pytest.mark.parametrize("has_archive", [True, False])
def test_job_whose_faults_damage_no_disk_ends_at_its_target(tmp_path, has_archive):
    settings = {"faults.random_kinds": ["crash", "partition"], "ground.archive": has_archive}
    settings["planner.policy"] = "orbital_rebalancer.simulation.jobs:ShuttlePolicy"
    cluster = run_to_target(tmp_path, [build_fault("crash", (1,), 12, 10 * HORIZON_S)], **settings)
    assert cluster.leader.committed.silent[1]
    assert not any(plan.schedule.is_restoration for plan in list_records(cluster, Plan))


@pytest.mark.simulated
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


@pytest.mark.simulated
def test_polling_goes_on_beside_a_restoration_that_spans_epochs(tmp_path):
    """The source of that open transfer is a station."""
    settings = write_contacts(tmp_path, ["gs0,sat2,0,9000,5e6"]) | {"data.tile_bytes": 2e8}
    settings |= {"data.tiles_per_satellite": 10, "training.samples_per_round": 4}
    cluster = run_to_target(tmp_path, [build_fault("wipe_disk", (1,), 5, 5)], **settings)
    assert_all_tiles_are_held(cluster)


@pytest.mark.simulated
def test_polling_ends_at_the_restoration_timeout(tmp_path):
    faults, clock_s = [build_fault("crash", (1,), 5, 10 * HORIZON_S)], itertools.count(0.0, 50.0)
    cluster = run_to_target(tmp_path, faults, lambda: next(clock_s))
    assert cluster.leader.committed.time_s < 300


@pytest.mark.simulated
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


@pytest.mark.simulated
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


@pytest.mark.simulated
def test_satellite_whose_process_restarts_after_the_target_is_restored(tmp_path, monkeypatch):
    """Its absence spans two epochs, which is longer than training.max_contact_wait_s."""
    epochs = []

    @wrap_function(monkeypatch, InProcessCluster, "_begin_attempt")
    def stop_satellite(original, self, effect):
        conditions = original(self, effect)
        if effect.plan.schedule.is_restoration and len(epochs) < 2:
            epochs.append(effect.plan.epoch)
            self._executor.down_satellites.add(1)
        return conditions

    faults, settings = [build_fault("wipe_disk", (1,), 25, 25)], {"training.max_contact_wait_s": 5}
    assert_all_tiles_are_held(run_to_target(tmp_path, faults, **settings))
    assert len(epochs) == 2


@pytest.mark.simulated
@pytest.mark.parametrize("kind", ["wipe_live_disk", "stale_live_disk"])
def test_disk_fault_during_the_last_poll_is_restored(tmp_path, kind):
    """The report of that epoch precedes the damage. The old copy lacks the tiles from sat1."""
    settings = {"planner.policy": "orbital_rebalancer.simulation.jobs:DeliveryPolicy"}
    time_s = run_to_target(tmp_path, [], **settings).leader.committed.time_s - 10
    cluster = run_to_target(tmp_path, [build_fault(kind, (3,), time_s, 2 * time_s)], **settings)
    assert any(len(commit.lost) for commit in list_records(cluster, Commit))
    assert not cluster.leader.committed.ownership.is_missing.any()


@pytest.mark.simulated
def test_random_fault_that_strikes_after_its_epoch_is_restored(tmp_path, monkeypatch):
    """A random fault with an old copy strikes up to faults.random_max_duration_s after its plan."""
    time_s = run_to_target(tmp_path, []).leader.committed.time_s - 10

    @wrap_function(monkeypatch, random_faults, "draw_faults")
    def draw_late_fault(_, scenario, plan, *arguments):
        fault = build_fault("wipe_live_disk", (1,), time_s, time_s)
        return {"random-1-0": fault} if plan.epoch == 1 else {}

    cluster = run_to_target(tmp_path, [])
    assert any(len(commit.lost) for commit in list_records(cluster, Commit))
    assert_all_tiles_are_held(cluster)


@pytest.mark.simulated
def test_disk_fault_between_two_passes_is_restored(tmp_path):
    """sat0 has reported after the target. Its disk fails while the job awaits the pass of sat1."""
    rows = ["gs0,sat0,0,200,1e9", "gs0,sat0,1000,1200,1e9", "gs0,sat2,0,9000,1e9"]
    rows += ["gs0,sat1,700,900,1e9", "gs0,sat3,0,9000,1e9"]
    settings = write_contacts(tmp_path, rows, satellites=()) | {"training.max_contact_wait_s": 20}
    cluster = run_to_target(tmp_path, [build_fault("wipe_disk", (0,), 400, 400)], **settings)
    assert cluster.leader.committed.version_s < 170
    assert_all_tiles_are_held(cluster)


@pytest.mark.simulated
def test_small_battery_is_not_left_idle_by_long_restoration_epochs(tmp_path):
    """sat1 can receive a few tiles with a full battery, and recharges within 30 s."""
    settings = {"energy.battery_wh": 48.2, "energy.initial_wh": 48.2, "data.tile_bytes": 1e9}
    settings |= {"energy.allowance_wh_per_orbit": 1000, "training.horizon_s": 1500}
    cluster = run_to_target(tmp_path, [build_fault("wipe_disk", (2,), 25, 25)], **settings)
    assert_all_tiles_are_held(cluster)


@pytest.mark.simulated
def test_plan_on_a_slow_uplink_has_rows_for_the_relays_of_a_restoration(tmp_path):
    """The plan of sat1 comes through sat3, and its tiles through sat2."""
    rows = ["gs0,sat2,0,9000,1e5", "gs1,sat3,0,9000,1e5", "gs0,sat0,0,9000,4e5"]
    rows += ["sat2,sat1,0,9000,1e9", "sat3,sat1,0,9000,1e9"]
    settings = write_contacts(tmp_path, rows, satellites=())
    settings |= {"data.tile_bytes": 1e4, "training.model_bytes": 1e4}
    faults = [build_fault("wipe_disk", (1,), 25, 25)]
    cluster = run_to_target(tmp_path, faults, **settings)
    schedules = (plan.schedule for plan in list_records(cluster, Plan))
    counts = [item.transfers["tile_count"].sum() for item in schedules if item.is_restoration]
    assert max(counts) > 20


@pytest.mark.processes
def test_job_with_short_outages_ends_soon_after_its_target(tmp_path):
    """After the last disk fault, a satellite's outage does not make the job await it again."""
    (path := tmp_path / "faults.csv").write_text(
        "time_s,kind,target,duration_s\n3,corrupt_disk,sat5,0"
    )
    scenario = orbital_rebalancer.load_scenario(None, SETTINGS | {"faults.schedule": str(path)})
    result = orbital_rebalancer.run(scenario, tmp_path / "run", engine="in-process")
    assert result.reached_target
    assert result.summary["restoration_s"] < 1500
    assert not any(result.summary["missing_tile_counts"].values())


@pytest.mark.parametrize("field_name", ["lost", "reclaimed", "unlisted_copies"])
def test_truncated_ranges_mark_the_report_incomplete(field_name):
    """A truncated report is incomplete, so a job that has reached its target awaits the rest."""
    ranges = [(first, first + 1) for first in range(0, 2000, 2)]
    report = replace(EMPTY_REPORT, **{field_name: ranges})
    (truncated,) = truncate_reports([report], 1000)
    assert 0 < len(getattr(truncated, field_name)) < len(ranges)
    assert truncated.has_more_losses
    assert not truncate_reports([report], 10**6)[0].has_more_losses
