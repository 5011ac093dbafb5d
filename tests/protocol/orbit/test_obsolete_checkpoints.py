"""A relay drops the checkpoints that a committed one has overtaken."""

from orbit_support import (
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

OUTAGE = Fault(100, "crash", (), True, 70)
"""Its failed hops reorder the queue of the relay."""
RELAY = 3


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
