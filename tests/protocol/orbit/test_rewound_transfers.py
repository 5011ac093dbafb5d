"""The checker's verdict on the transfers of a plan whose second commit has no reports."""

import dataclasses

from orbit_support import (
    build_cluster,
    build_mesh_job,
    get_violation_codes,
    list_records,
    wrap_function,
)

from orbital_rebalancer.protocol.committed_state import CommittedState
from orbital_rebalancer.protocol.orbit import orbit_leader
from orbital_rebalancer.protocol.partial_sum import PartialSum
from orbital_rebalancer.records.log import Commit

PLAN_EPOCH = 3


def run_until_unsaved_commit(tmp_path):
    """The commit of PLAN_EPOCH is in the log, but not on the leader's disk."""
    cluster = build_cluster(build_mesh_job(tmp_path, **{"ground.archive": False}))
    while len(list_records(cluster, Commit)) < PLAN_EPOCH:
        assert cluster.run_step()
    return cluster


def test_handoff_after_a_rewound_plan_without_reports_is_valid(tmp_path, monkeypatch):
    cluster = run_until_unsaved_commit(tmp_path)

    @wrap_function(monkeypatch, orbit_leader, "receive_reports")
    def drop_reports(original, outcome, header):
        missed_hops = yield from original(outcome, header)
        if outcome.plans[0].epoch == PLAN_EPOCH:
            outcome.total = PartialSum()
        return missed_hops

    cluster.restart_job()
    cluster.run_until_epoch(PLAN_EPOCH + 2)
    first, second, *later = list_records(cluster, Commit)[PLAN_EPOCH - 1 :]
    assert first.epoch == second.epoch
    assert not second.reported.any()
    assert any(PLAN_EPOCH in commit.handoff_epochs for commit in later)
    assert get_violation_codes(cluster) == set()


def test_handoff_of_a_transfer_closed_by_a_restart_is_a_violation(tmp_path, monkeypatch):
    cluster = run_until_unsaved_commit(tmp_path)

    @wrap_function(monkeypatch, CommittedState, "apply_change_of_leader")
    def keep_ledger(original, self, record):
        return dataclasses.replace(original(self, record), ledger=self.ledger)

    cluster.start_leader()
    cluster.run_until_epoch(PLAN_EPOCH + 2)
    assert "unplanned-handoff" in get_violation_codes(cluster)
