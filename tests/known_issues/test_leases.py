from known_issues.support import guard_setup, mark_known_issue
from orbit_support import build_cluster, build_fault, list_version_times_s
from protocol.orbit.test_lease_totals import BUDGET_WH, build_budget_job, run_until


@mark_known_issue("the total of a leader that loses its disk never arrives")
def test_lost_lease_keeps_less_than_a_tenth_of_an_ample_budget(tmp_path):
    job = build_budget_job(tmp_path, rate_bps=1e9)
    cluster = run_until(build_cluster(job, [build_fault("wipe_disk", (0,), 20, 40)]))
    with guard_setup():
        assert max(list_version_times_s(cluster)) > 250
    assert cluster.leader.committed.reserved_wh < BUDGET_WH / 10
