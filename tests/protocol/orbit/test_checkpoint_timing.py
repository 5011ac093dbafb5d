"""Which checkpoints a leader sends while the ground is out of reach."""

from orbit_support import (
    build_mesh_job,
    get_violation_codes,
    list_records,
    list_version_times_s,
    run_job,
)

from orbital_rebalancer.records.history import ParcelSent
from orbital_rebalancer.records.log import Delivery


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
