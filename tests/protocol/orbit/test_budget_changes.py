"""A budget that `resume` adds or lowers also binds the leader of a revoked lease."""

from dataclasses import replace

import pytest
from support.orbit_jobs import (
    build_cluster,
    build_fault,
    build_mesh_job,
    forbid_rescuers,
    get_violation_codes,
    list_records,
    run_job,
)
from support.orbit_scripts import extend_job

from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.simulation.meter_audit import sum_debited_wh

pytestmark = pytest.mark.simulated

FAULTS = [build_fault("partition", (0, 1), 15, 9000)]
FIRST_HORIZON_S, BUDGET_WH = 70, 6


def build_job(directory, horizon_s, budget_wh):
    settings = {"training.horizon_s": horizon_s, "training.energy_budget_wh": budget_wh}
    settings |= {"planner.policy": "none", "training.target_accuracy": 0.99}
    return build_mesh_job(directory, **settings)


@pytest.mark.parametrize("previous_wh", [None, 7])
def test_revoked_leader_does_not_spend_a_lowered_budget(tmp_path, previous_wh):
    cluster = run_job(build_job(tmp_path, FIRST_HORIZON_S, previous_wh), FAULTS)
    assert cluster.leader.committed.lease_holder is None
    assert len({plan.schedule.leader for plan in list_records(cluster, Plan)[-2:]}) == 2
    round_count = cluster.leader.committed.round_count
    extend_job(cluster, replace(build_job(tmp_path, 2000, BUDGET_WH), faults=FAULTS))
    assert cluster.leader.committed.round_count > round_count
    assert sum_debited_wh(cluster.events) <= BUDGET_WH
    assert get_violation_codes(cluster) == set()


def test_budget_is_lowered_while_two_leases_train(tmp_path, monkeypatch):
    forbid_rescuers(monkeypatch)
    cluster = build_cluster(build_job(tmp_path, 2000, 100), FAULTS)
    while cluster.leader.committed.lease < 3:
        assert cluster.run_step()
    cluster.job = job = replace(build_job(tmp_path, 2000, BUDGET_WH), faults=FAULTS)
    cluster.leader_config = replace(cluster.leader_config, scenario=job.scenario)
    cluster.restart_job()
    while cluster.run_step():
        pass
    assert BUDGET_WH - 0.5 < sum_debited_wh(cluster.events) <= BUDGET_WH
    assert get_violation_codes(cluster) == set()
