"""Open bugs of the leader's path."""

from itertools import combinations

import pytest
from known_issues.support import guard_setup, mark_known_issue
from orbit_support import build_fault, build_mesh_job, list_records, list_version_times_s
from planning.test_leader_selection import SLOW_LINK_CASES, select_chain_leader, select_first_leader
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


@mark_known_issue("nothing counts a leader's interrupted epochs")
def test_intermittent_leader_is_replaced(tmp_path):
    faults = [build_fault("pause", (0,), start_s, start_s + 0.5) for start_s in range(15, 120, 3)]
    with guard_setup():
        cluster = run_planned_job(build_mesh_job(tmp_path), faults)
    assert max(list_version_times_s(cluster), default=0) > 100


@mark_known_issue("a group with slow links is limited only if a larger one has a downlink")
@pytest.mark.parametrize(("outbound_bps", "light_s"), SLOW_LINK_CASES)
def test_slow_or_distant_satellite_with_the_only_downlink_gets_no_lease(outbound_bps, light_s):
    assert select_first_leader(outbound_bps, light_s, gateway=0) == 1


@mark_known_issue("a drained relay limits a leader only if the larger group has the best downlink")
def test_satellite_with_a_drained_relay_and_the_best_downlink_gets_no_lease(tmp_path):
    assert select_chain_leader(tmp_path, last_downlink_bps=5e8) in (2, 3)
