"""A restart between two related log entries adds no epoch."""

from functools import partial

import pytest
from msgspec.structs import replace
from support.orbit_jobs import build_cluster, build_mesh_job, list_records, wrap_function

from orbital_rebalancer.protocol.leading.epoch import EpochOutcome
from orbital_rebalancer.protocol.orbit import orbit_leader
from orbital_rebalancer.records.log import Commit, Finish, Plan, Succession

pytestmark = pytest.mark.simulated


def restart_and_finish_job(cluster):
    cluster.restart_job()
    while cluster.run_step():
        pass


def test_restart_after_a_diverged_commit_finishes_the_job(tmp_path, monkeypatch):
    monkeypatch.setattr(EpochOutcome, "count_diverged", lambda _: 1)
    job = build_mesh_job(tmp_path, **{"training.aggregator": "ground"})
    cluster = build_cluster(job, planner=job.planner)
    while not list_records(cluster, Commit):
        cluster.run_step()
    restart_and_finish_job(cluster)
    assert len(list_records(cluster, Commit)) == 1
    assert [finish.status for finish in list_records(cluster, Finish)] == ["diverged"]


def test_upgrade_in_the_first_epoch_of_a_lease_starts_no_fork(tmp_path, monkeypatch):
    cluster = build_cluster(build_mesh_job(tmp_path, **{"training.horizon_s": 40}))
    with monkeypatch.context() as patch:
        patch.setattr(orbit_leader, "Succession", partial(Succession, format_version=7))
        wrap_function(patch, orbit_leader, "build_plan")(
            lambda original, *arguments: replace(original(*arguments), format_version=7)
        )
        while len(list_records(cluster, Plan)) < 2:
            cluster.run_step()
    restart_and_finish_job(cluster)
    assert [record.format_version for record in list_records(cluster, Succession)] == [7]
    assert len(list_records(cluster, Plan)) == len(list_records(cluster, Commit))
