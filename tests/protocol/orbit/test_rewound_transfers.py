"""The checker's verdict on the transfers of a plan that is committed twice."""

import dataclasses

import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    build_cluster,
    build_mesh_job,
    get_violation_codes,
    list_records,
    wrap_function,
)

from orbital_rebalancer.protocol.orbit import orbit_leader
from orbital_rebalancer.protocol.orbit.orbit_leader import OrbitLeader
from orbital_rebalancer.protocol.satellite.partial_sum import PartialSum
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.history import ReceiptIssued
from orbital_rebalancer.records.log import Commit, Succession

pytestmark = pytest.mark.simulated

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


def test_handoffs_after_a_lost_commit_are_verified_without_a_succession(tmp_path, monkeypatch):
    cluster = build_cluster(build_mesh_job(tmp_path, **{"ground.archive": False}))
    while len(list_records(cluster, Commit)) < 3:
        cluster.run_step()
    lost_commit, begin_leadership = list_records(cluster, Commit)[-1], OrbitLeader._begin_leadership
    assert len(lost_commit.handoffs)

    def close_plan_without_succession(self, *arguments):
        if self._replica.has_open_plan:
            yield from self._close_open_plan()
        else:
            yield from begin_leadership(self, *arguments)

    monkeypatch.setattr(OrbitLeader, "_begin_leadership", close_plan_without_succession)
    cluster.start_leader()
    while cluster.run_step():
        pass
    assert "restart" not in [record.cause for record in list_records(cluster, Succession)]
    commits = list_records(cluster, Commit)[3:]
    assert commits[0].epoch == lost_commit.epoch
    commit = next(commit for commit in commits if len(commit.handoffs))
    assert commit.handoff_epochs.min() <= lost_commit.epoch, "the transfer has stayed open"
    assert get_violation_codes(cluster) == set()
    cluster.events[:] = [
        replace(event, ranges=[])
        if type(event) is ReceiptIssued and event.epoch == commit.epoch
        else event
        for event in cluster.events
    ]
    assert "missing-receipt" in get_violation_codes(cluster)
