"""Each edit of a passing run with a fork and a leadership transfer in orbit breaks one rule."""

import dataclasses

import pytest
from msgspec.structs import replace
from support.orbit_edits import (
    EDITS,
    LEADERSHIP_TRANSFER_S,
    SETTINGS,
    delete_without_renewal,
    find_abandoned_commit,
)
from support.recording import Recording, get_codes, split_hosts

from orbital_rebalancer.records.history import (
    Appended,
    BundleReceived,
    Elected,
    LoadDebited,
    ParcelSent,
    Published,
    ReceiptIssued,
)
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job

pytestmark = pytest.mark.simulated

LEADER_PARTITION = Fault(60.0, "partition", (), False, 20.0, roles=("leader",))


class LeadershipTransferPlanner:
    """It sees no accuracy, so that no schedule depends on float32 rounding."""

    def __init__(self, original):
        self._original = original

    def schedule_epoch(self, snapshot):
        schedule = self._original.schedule_epoch(
            replace(snapshot, accuracies=(), version_rounds=())
        )
        if schedule.start_s <= LEADERSHIP_TRANSFER_S < schedule.deadline_s:
            return replace(schedule, standbys=(), successor=schedule.leader ^ 1)
        return schedule


def run_cluster(fault, last_epoch):
    job = dataclasses.replace(build_custom_job(SETTINGS), faults=[fault])
    cluster = InProcessCluster(job, planner=LeadershipTransferPlanner(job.planner))
    cluster.run_until_epoch(last_epoch)
    return cluster


@pytest.fixture(scope="module")
def cluster():
    return run_cluster(LEADER_PARTITION, 1000)


@pytest.fixture
def run(cluster):
    return Recording.from_cluster(cluster)


@pytest.mark.parametrize(("code", "edit"), EDITS)
def test_edit_raises_its_code(run, code, edit):
    edit(run)
    assert code in get_codes(run.check())


def test_unedited_recording_passes(run):
    result = run.check()
    assert (result.violations, result.verdict) == ([], "passed")
    assert find_abandoned_commit(run)[1].time_s < LEADER_PARTITION.end_s


def test_refused_parcel_needs_no_debit_while_its_target_transmits(run):
    index, parcel = run.find_event(ParcelSent, lambda event: event.kind == "Replication")
    reverse_link = {"source": parcel.target, "target": parcel.source, "contact": parcel.contact ^ 1}
    refused_parcel = replace(parcel, bundle="refused", **reverse_link)
    _, debit = run.find_event(LoadDebited, lambda event: f"send {parcel.bundle}." in event.key)
    send_debit = replace(debit, satellite=parcel.target, key="send refused.0 at 0")
    run.events[index:index] = [send_debit, refused_parcel]
    assert "uncharged-energy" not in get_codes(run.check())
    run.events.insert(index + 2, BundleReceived(parcel.source, "refused", 100.0))
    assert "causality" in get_codes(run.check())


def test_returned_tiles_need_a_receipt(run):
    _, commit = run.find_commit(lambda commit: len(commit.handoffs))
    _, receipt = run.find_event(
        ReceiptIssued,
        lambda event: event.epoch == commit.epoch and event.satellite != commit.leader,
    )
    wipe = Fault(commit.time_s + 0.001, "wipe_disk", (receipt.satellite,), False, 0.0)
    run = Recording.from_cluster(run_cluster(wipe, commit.epoch + 8))
    assert run.check().violations == []
    commit = run.find_record(Commit, lambda record: record.returns)
    owner, first, stop = commit.returns[0]
    returns = ((owner ^ 1, first, stop), *commit.returns[1:])
    run.edit_record(commit, returns=returns)
    assert "missing-receipt" in get_codes(run.check())


def test_leader_on_another_host_than_the_coordinator(run):
    split_hosts(run)
    _, ground_plan = run.find_event(Published)
    moved = [e for e in run.events if isinstance(e, Elected | Appended) or e is ground_plan]
    run.files[1][1:1] = moved
    run.files[0] = [event for event in run.events if event not in moved]
    assert run.check().violations == []
    run.files[1] = [event for event in run.files[1] if type(event) is not Appended]
    assert get_codes(run.check()) == {"published-before-durable"}


def test_lost_end_of_the_history_is_unverified(run):
    del run.events[len(run.events) // 2 :]
    result = run.check()
    assert result.violations == []
    assert result.unverified.keys() >= {"commit-before-arrival", "wrong-server-step"}


def test_deletion_whose_renewal_may_be_lost_is_unverified(run):
    delete_without_renewal(run)
    split_hosts(run)
    del run.files[1]
    result = run.check()
    assert "delete-before-commit" in result.unverified.keys() - get_codes(result)
