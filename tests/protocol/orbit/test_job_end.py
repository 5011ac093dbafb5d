"""What becomes of an open lease at the horizon, and at the end of a table."""

import dataclasses

import pytest
from orbit_support import (
    ScriptedPlanner,
    build_cluster,
    build_mesh_job,
    get_violation_codes,
    list_records,
    run_job,
    write_contacts,
)

from orbital_rebalancer.protocol.effects import run_effects
from orbital_rebalancer.records.log import Commit, Continuation, Finish, Lease
from orbital_rebalancer.simulation.meter_audit import sum_debited_wh

PASSES = ["gs0,sat0,0,10,1e8", "gs0,sat0,200,9000,1e8"]


def extend_job(cluster, job, planner=None):
    """Reopen the finished job with the settings of job, and run it to its end."""
    log = cluster.leader._log
    handler = log.append_record(Continuation(previous_hash=log.head_hash))
    run_effects(handler, cluster._execute_leader_effect)
    cluster.job = job
    cluster.leader_config = dataclasses.replace(
        cluster.leader_config,
        scenario=job.scenario,
        planner=planner or ScriptedPlanner(job.planner),
        build_restoration_planner=job.build_restoration_planner,
    )
    cluster.restart_job()
    while cluster.run_step():
        pass


def count_rounds(cluster):
    return sum(commit.round is not None for commit in list_records(cluster, Commit))


@pytest.mark.parametrize("budget_wh", [None, 3, 100])
@pytest.mark.parametrize("horizons_s", [(100, 400), (100, 150, 400)])
def test_later_horizon_delivers_the_undelivered_rounds(tmp_path, budget_wh, horizons_s):
    settings = write_contacts(tmp_path, PASSES) | {"planner.policy": "none"}
    settings["training.energy_budget_wh"] = budget_wh
    first, *later_jobs = (
        build_mesh_job(tmp_path, **settings, **{"training.horizon_s": horizon_s})
        for horizon_s in horizons_s
    )
    cluster = run_job(first)
    assert count_rounds(cluster) > cluster.leader.committed.round_count + 3
    assert get_violation_codes(cluster) == set()
    for job in later_jobs:
        extend_job(cluster, job)
    committed, finish = cluster.leader.committed, list_records(cluster, Finish)[-1]
    assert committed.round_count == count_rounds(cluster)
    if budget_wh == 3:
        assert (finish.status, committed.lease_holder) == ("infeasible", None)
    else:
        assert (finish.status, committed.version_s > 350) == ("horizon", True)
    assert get_violation_codes(cluster) == set()


def test_higher_budget_overrules_a_final_report_that_was_on_its_way(tmp_path):
    def build_job(rows, horizon_s, budget_wh):
        settings = {"training.horizon_s": horizon_s, "training.energy_budget_wh": budget_wh}
        settings |= write_contacts(tmp_path, rows) | {"planner.policy": "none"}
        return build_mesh_job(tmp_path, **settings)

    end_s = run_job(build_job(["gs0,sat0,0,9000,1e8"], 300, 1.5)).leader.committed.time_s
    rows = [f"gs0,sat0,0,{end_s - 2},1e8", "gs0,sat0,500,9000,1e8"]
    cluster, second = run_job(build_job(rows, 300, 1.5)), build_job(rows, 700, 100)
    assert list_records(cluster, Finish)[-1].status == "horizon"
    extend_job(cluster, second)
    assert list_records(cluster, Finish)[-1].status == "horizon"
    assert list_records(cluster, Lease)[1].reason == "the leader gave it back"
    assert cluster.leader.committed.version_s > 650
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize("table", ["sunlight", "contacts"])
def test_lease_ends_with_the_last_downlink_of_a_table(tmp_path, table):
    if table == "contacts":
        settings = write_contacts(tmp_path, ["gs0,sat0,0,60,1e8"])
    else:
        rows = [f"sat{index},0,60" for index in range(4)]
        (path := tmp_path / "short.csv").write_text("\n".join(["satellite,start_s,end_s", *rows]))
        settings = {"constellation.sunlight": str(path), "energy.eclipse_factor": 0}
    cluster = build_cluster(build_mesh_job(tmp_path, **settings, **{"training.horizon_s": 8000}))
    while cluster.run_step():
        pass
    finish = list_records(cluster, Finish)[-1]
    assert (finish.status, "table is exhausted" in finish.reason) == ("infeasible", True)
    assert list_records(cluster, Lease)[-1].time_s == pytest.approx(60, abs=0.1)
    assert get_violation_codes(cluster) == set()


def test_budget_that_is_added_later_counts_the_steps_of_the_standbys(tmp_path):
    settings = {"planner.policy": "none", "training.flops": 2e7}
    cluster = run_job(build_mesh_job(tmp_path, **settings), standbys=(1, 2))
    debited_wh = sum_debited_wh(cluster.events)
    assert debited_wh > sum(commit.energy_wh for commit in list_records(cluster, Commit)) + 0.4
    settings |= {"training.horizon_s": 400, "training.energy_budget_wh": debited_wh + 2}
    extend_job(cluster, build_mesh_job(tmp_path, **settings))
    assert debited_wh + 0.5 < sum_debited_wh(cluster.events) <= debited_wh + 2
    assert get_violation_codes(cluster) == set()
