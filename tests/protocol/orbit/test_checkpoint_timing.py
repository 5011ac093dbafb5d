"""Which checkpoints a leader sends while the ground is out of reach."""

from orbit_support import build_mesh_job, list_records, run_job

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
