"""Which checkpoints a leader sends, and which of them a relay drops."""

import pytest
from support.orbit_jobs import (
    build_cluster,
    build_mesh_job,
    get_violation_codes,
    list_records,
    list_version_times_s,
    run_job,
    write_contacts,
)

from orbital_rebalancer.records.history import ParcelSent
from orbital_rebalancer.records.log import Delivery
from orbital_rebalancer.scenario.faults import Fault

pytestmark = pytest.mark.simulated

OUTAGE = Fault(100, "crash", (), True, 70)
"""Its failed hops reorder the queue of the relay."""
RELAY = 3


def test_checkpoints_that_later_ones_would_overtake_are_left_out(tmp_path):
    contacts = tmp_path / "late_station.csv"
    rows = [f"sat0,sat{index},0,9000,1e9" for index in (1, 2, 3)]
    rows += ["gs0,sat0,0,5,1e9", "gs0,sat0,200,9000,1e9"]
    contacts.write_text("\n".join(["source,target,start_s,end_s,rate_bps", *rows]))
    settings = {"constellation.contacts": str(contacts), "training.horizon_s": 240}
    deliveries = list_records(run_job(build_mesh_job(tmp_path, **settings)), Delivery)
    round_counts = [entry.round_count for record in deliveries for entry in record.checkpoints]
    assert 10 < round_counts[0] < round_counts[-1] - 3


def test_fragmented_checkpoints_complete_although_the_relay_is_drained(tmp_path):
    """The only relay's income pays for about a quarter of its downlink's time."""
    contacts = tmp_path / "slow_downlink.csv"
    rows = [f"sat0,sat{index},0,9000,1e9" for index in (1, 2, 3)] + ["gs0,sat3,0,9000,3e5"]
    contacts.write_text("\n".join(["source,target,start_s,end_s,rate_bps", *rows]))
    settings = {
        "constellation.contacts": str(contacts),
        "energy.allowance_wh_per_orbit": 40,
        "energy.initial_wh": 48.6,
        "planner.policy": "none",
        "training.horizon_s": 2400,
        "training.tiles_per_s": 0.5,
    }
    cluster = run_job(build_mesh_job(tmp_path, **settings))
    version_count = len(list_version_times_s(cluster))
    parcels = [event for event in cluster.events if isinstance(event, ParcelSent)]
    bundles = {parcel.bundle for parcel in parcels if parcel.count > 1}
    assert version_count >= 3
    assert len(bundles) <= version_count + 3
    assert get_violation_codes(cluster) == set()


def build_slow_downlink_job(directory):
    rows = [f"gs0,sat{RELAY},{start_s},{start_s + 50},1e6" for start_s in range(0, 2000, 70)]
    settings = {"planner.policy": "none", "training.horizon_s": 600, "training.tiles_per_s": 1}
    return build_mesh_job(directory, **write_contacts(directory, rows), **settings)


def test_relay_sends_no_checkpoint_after_a_newer_one_is_committed(tmp_path):
    cluster = run_job(build_slow_downlink_job(tmp_path), [OUTAGE])
    parcels = [event for event in cluster.events if isinstance(event, ParcelSent)]
    parcels = [parcel for parcel in parcels if parcel.kind == "Report" and parcel.tensor_byte_count]
    bundles = list(dict.fromkeys(parcel.bundle for parcel in parcels))
    deliveries = [record for record in list_records(cluster, Delivery) if record.checkpoints]
    assert len(deliveries) >= 5
    for delivery in deliveries:
        older_bundles = bundles[: bundles.index(delivery.checkpoints[0].bundle)]
        ends_s = [parcel.segments[-1][1] for parcel in parcels if parcel.bundle in older_bundles]
        assert max(ends_s, default=0) <= delivery.time_s
    assert get_violation_codes(cluster) == set()


def test_restart_between_a_commit_and_its_acknowledgment_changes_no_version(tmp_path):
    job = build_slow_downlink_job(tmp_path)
    cluster, version = build_cluster(job, [OUTAGE]), 0
    while cluster.run_step():
        if cluster.leader.committed.model_version > version:
            version = cluster.leader.committed.model_version
            cluster.restart_job()
    assert list_version_times_s(cluster) == list_version_times_s(run_job(job, [OUTAGE]))
    assert get_violation_codes(cluster) == set()
