"""Open bugs of the leader's path."""

from itertools import combinations

from known_issues.support import guard_setup, mark_known_issue
from orbit_support import build_mesh_job, list_records, list_version_times_s
from protocol.orbit.test_failed_leaders import run_planned_job, write_rows

from orbital_rebalancer.records.log import Commit


@mark_known_issue("the path search counts downlinks after training.horizon_s")
def test_leader_leaves_a_group_whose_only_downlink_follows_the_horizon(tmp_path):
    rows = [f"sat{first},sat{second},0,9000,1e9" for first, second in combinations(range(3), 2)]
    rows += ["sat2,sat3,0,100,1e9", "gs0,sat3,0,9000,1e9", "gs1,sat0,8000,8300,1e9"]
    settings = {"training.horizon_s": 300, "training.tiles_per_s": 0.5}
    settings |= {"training.samples_per_round": 16, "constellation.period_s": 200}
    with guard_setup():
        cluster = run_planned_job(
            build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **settings)
        )
        assert any(commit.round for commit in list_records(cluster, Commit))
    assert max(list_version_times_s(cluster)) > 200
