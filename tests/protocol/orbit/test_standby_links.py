"""A leader has only the standbys whose sums its links can carry."""

import pytest
from support.orbit_jobs import (
    build_mesh_job,
    get_violation_codes,
    list_records,
    list_version_times_s,
    run_job,
)
from support.orbit_scripts import list_parcels, write_rows

from orbital_rebalancer.protocol.orbit.standby_links import REVIEW_ROUND_COUNT
from orbital_rebalancer.records.log import Plan

pytestmark = pytest.mark.simulated


def build_line_job(directory, first_links, horizon_s):
    """The standbys and the station lie behind first_links, the contacts of sat0 and sat1."""
    rows = [f"sat0,sat1,{link}" for link in first_links]
    rows += [f"{pair},0,9000,1e10" for pair in ("sat1,sat2", "sat2,sat3", "gs0,sat3")]
    settings = {"model_bytes": 1e8, "tiles_per_s": 100, "horizon_s": horizon_s}
    settings = {f"training.{key}": value for key, value in settings.items()}
    return build_mesh_job(directory, **write_rows(directory, rows), **settings)


def test_checkpoints_arrive_if_the_standbys_share_their_slow_link(tmp_path):
    job = build_line_job(tmp_path, ["0,9000,2e8"], 8)
    assert len(list_version_times_s(run_job(job, standbys=(1, 2)))) >= 3


def test_standbys_are_dismissed_once_their_link_is_too_slow(tmp_path):
    job = build_line_job(tmp_path, ["0,1.6,1e10", "1.6,9000,2e8"], 30)
    cluster = run_job(job, standbys=(1, 2))
    schedules = [plan.schedule for plan in list_records(cluster, Plan)]
    assert any(item.standbys == (1, 2) for item in schedules if item.start_s < 1.6)
    late_count = sum(item.standbys == (1, 2) for item in schedules if item.start_s > 1.6)
    assert late_count <= REVIEW_ROUND_COUNT < sum(item.start_s > 1.6 for item in schedules)
    sums = [item for item in list_parcels(cluster, "Replication") if item.target == 2]
    assert sums[-1].segments[-1][1] < list_version_times_s(cluster)[-2]
    assert get_violation_codes(cluster) == set()
