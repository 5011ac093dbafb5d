"""Which scheduled faults have stopped the ground's leader follows from the commit log."""

from orbit_support import build_cluster, build_mesh_job, list_records

from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.scenario.faults import Fault

OUTAGE_S = 30
FAULTS = [Fault(5 + 25 * index, "crash", (), True, OUTAGE_S) for index in range(4)]
"""Each starts during the outage of the previous one."""


def test_restart_after_any_commit_charges_each_outage_once(tmp_path):
    job = build_mesh_job(tmp_path, **{"training.aggregator": "ground", "training.horizon_s": 250})

    def list_commit_times(restart_epoch):
        cluster = build_cluster(job, FAULTS, job.planner)
        if restart_epoch:
            cluster.run_until_epoch(restart_epoch)
            cluster.restart_job()
        while cluster.run_step():
            pass
        return [(commit.time_s, commit.outage_s) for commit in list_records(cluster, Commit)]

    expected = list_commit_times(0)
    assert expected[-1][0] > FAULTS[-1].end_s
    for restart_epoch in range(1, 6):
        assert list_commit_times(restart_epoch) == expected, restart_epoch
