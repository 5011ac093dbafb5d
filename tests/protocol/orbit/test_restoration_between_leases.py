"""Lost tiles of a class that the fleet still holds do not make the ground lead."""

import pytest
from orbit_support import (
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    write_contacts,
)
from protocol.orbit.test_failed_leaders import list_holders, list_station_rows, run_planned_job
from protocol.orbit.test_job_end import extend_job

from orbital_rebalancer.records.log import Commit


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
def test_lost_tiles_do_not_delay_the_next_lease(tmp_path, options):
    cluster = run_extended_job(tmp_path, **options)
    assert len(list_holders(cluster)) == 2
    rounds = [commit for commit in list_records(cluster, Commit) if commit.get_round()]
    assert all(commit.leader is not None for commit in rounds)


@pytest.mark.parametrize(("rate_bps", "missing_count"), [(1e9, 0), (2e7, 0), (2e6, 40)])
def test_extension_restores_tiles_if_that_is_brief(tmp_path, rate_bps, missing_count):
    cluster = run_extended_job(tmp_path, rate_bps)
    assert cluster.leader.committed.restorable_counts.sum() == missing_count
