"""An open bug in the restoration of tiles while a satellite leads."""

import pytest
from support.known_issues import guard_setup, mark_known_issue
from support.orbit_jobs import build_fault, build_mesh_job, write_contacts
from support.orbit_scripts import list_holders, run_planned_job

from orbital_rebalancer.records.history import Stored

pytestmark = pytest.mark.simulated


@mark_known_issue("only a report reveals a loss, and no plan of the leader reaches the other group")
def test_fixed_duration_restores_the_tiles_of_a_group_without_the_leader(tmp_path):
    """sat3 has a permanent station, but no crosslink."""
    rows = ["gs0,sat0,0,9000,1e9", "gs1,sat3,0,9000,1e9"]
    settings = write_contacts(tmp_path, rows, (0, 1, 2)) | {"planner.policy": "none"}
    job = build_mesh_job(tmp_path, **settings, **{"training.objective": "accuracy"})
    with guard_setup():
        cluster = run_planned_job(job, [build_fault("wipe_disk", (3,), 20, 20)])
        assert list_holders(cluster)[0] != 3
    assert any(type(event) is Stored and event.satellite == 3 for event in cluster.events)
