"""The ground corrects its battery estimate of a satellite that refuses a plan."""

from orbit_support import build_mesh_job, get_violation_codes, list_records, run_job, write_contacts

from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.scenario.faults import Fault


def test_tiles_are_restored_through_a_relay_that_checkpoints_have_drained(tmp_path):
    settings = write_contacts(tmp_path, ["gs0,sat3,0,9000,1e6"]) | {
        "data.tile_bytes": 1e5,
        "energy.allowance_wh_per_orbit": 20,
        "energy.initial_wh": 48.6,
        "planner.policy": "none",
        "training.horizon_s": 4000,
        "training.max_contact_wait_s": 20,
        "training.target_accuracy": 0.4,
    }
    cluster = run_job(build_mesh_job(tmp_path, **settings), [Fault(3, "wipe_disk", (1,), False, 1)])
    commits = [commit for commit in list_records(cluster, Commit) if commit.leader is None]
    assert any(len(commit.lost) for commit in commits)
    assert not cluster.leader.committed.ownership.is_missing.any()
    assert sum(bool(commit.refusals) for commit in commits) == 1
    assert get_violation_codes(cluster) == set()
