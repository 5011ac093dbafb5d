"""`check` judges a handoff by its evidence, whether or not a Succession closed the transfers."""

from msgspec.structs import replace
from orbit_support import build_cluster, build_mesh_job, get_violation_codes, list_records

from orbital_rebalancer.protocol.orbit.orbit_leader import OrbitLeader
from orbital_rebalancer.records.history import ReceiptIssued
from orbital_rebalancer.records.log import Commit, Succession


def test_handoffs_after_a_lost_commit_are_verified_without_a_succession(tmp_path, monkeypatch):
    cluster = build_cluster(build_mesh_job(tmp_path, **{"ground.archive": False}))
    while len(list_records(cluster, Commit)) < 3:
        cluster.run_step()
    lost_commit, begin_tenure = list_records(cluster, Commit)[-1], OrbitLeader._begin_tenure
    assert len(lost_commit.handoffs)

    def close_plan_without_succession(self, *arguments):
        if self._replica.has_open_plan:
            yield from self._close_open_plan()
        else:
            yield from begin_tenure(self, *arguments)

    monkeypatch.setattr(OrbitLeader, "_begin_tenure", close_plan_without_succession)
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
