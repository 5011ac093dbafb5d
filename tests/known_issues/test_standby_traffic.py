"""An open bug in the delivery of a leader's bundles."""

import pytest
from support.known_issues import guard_setup, mark_known_issue
from support.orbit_jobs import build_mesh_job, list_version_times_s, run_job
from support.orbit_scripts import write_rows

pytestmark = pytest.mark.simulated


@mark_known_issue("the bundles for the standbys queue up on a slow link, ahead of the checkpoints")
def test_checkpoints_arrive_if_the_standbys_share_their_slow_link(tmp_path):
    rows = ["sat0,sat1,0,9000,2e8"]
    rows += [f"{pair},0,9000,1e10" for pair in ("sat1,sat2", "sat2,sat3", "gs0,sat3")]
    settings = {"model_bytes": 1e8, "tiles_per_s": 100, "horizon_s": 8}
    settings = {f"training.{key}": value for key, value in settings.items()}
    with guard_setup():
        job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **settings)
        assert len(list_version_times_s(run_job(job))) >= 3
        cluster = run_job(job, standbys=(1, 2))
    assert len(list_version_times_s(cluster)) >= 3
