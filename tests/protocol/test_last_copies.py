"""Without an archive, no plan deletes the last intact copy of a tile, and that copy returns."""

import dataclasses
import hashlib
from pathlib import Path

import pytest
from orbit_support import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
)

from orbital_rebalancer.base.ranges import count_tiles, merge_ranges, subtract_ranges
from orbital_rebalancer.protocol import committed_state
from orbital_rebalancer.protocol.retention import list_intervals
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import Debited, Deleted, DiskDamaged, Stored
from orbital_rebalancer.records.log import Commit, Continuation, Finish, Plan
from orbital_rebalancer.records.store import get_segment_name

SENDER, RECEIVER = 1, 3
DELIVERY_POLICY = "orbital_rebalancer.simulation.jobs:DeliveryPolicy"


@dataclasses.dataclass
class Move:
    """Three tiles move from SENDER to RECEIVER. The times are those of the run without faults."""

    job: object

    def __post_init__(self):
        cluster = self.run_job()
        commit = next(commit for commit in list_records(cluster, Commit) if len(commit.handoffs))
        plans = {plan.epoch: plan.schedule for plan in list_records(cluster, Plan)}
        hops = plans[commit.epoch].hops
        self.tiles = merge_ranges(commit.handoffs[["first", "stop"]].tolist())
        self.arrival_s = hops["end_s"][hops["kind"] == HopKind.TILES].max() + 0.01
        self.handoff_s = commit.time_s
        deletions = [event for event in cluster.events if type(event) is Deleted]
        assert [(event.satellite, event.ranges) for event in deletions] == [(SENDER, self.tiles)]
        earlier_events = cluster.events[: cluster.events.index(deletions[0])]
        self.deletion_epoch = max(event.epoch for event in earlier_events if type(event) is Debited)

    def build_cluster(self, faults=()):
        is_led_by_ground = self.job.scenario.training.aggregator == "ground"
        planner = self.job.planner if is_led_by_ground else ScriptedPlanner(self.job.planner)
        return build_cluster(self.job, faults, planner)

    def run_job(self, faults=()):
        return run_until(self.build_cluster(faults))

    def assert_tiles_survive(self, cluster, holder):
        """The tiles have returned to holder, if that is not None. The policy may move them on."""
        returns = [row for commit in list_records(cluster, Commit) for row in commit.returns]
        returned = merge_ranges(row[1:] for row in returns if row[0] == holder)
        assert subtract_ranges(self.tiles, returned) == [] if holder else not returns
        ownership = cluster.leader.committed.ownership
        absent = self.tiles
        for owner, executor in enumerate(cluster.satellites):
            owned = list_intervals(ownership, (ownership.owners == owner) & ~ownership.is_missing)
            absent = subtract_ranges(
                absent, subtract_ranges(owned, subtract_ranges(owned, executor._store.held))
            )
        assert absent == []
        assert get_violation_codes(cluster) == set()


def run_until(cluster, time_s=float("inf")):
    while cluster.leader.journal.time_s < time_s and cluster.run_step():
        pass
    return cluster


def replace_disk(cluster, satellite, files):
    cluster.record_event(DiskDamaged(satellite, "stale_live_disk"))
    cluster.disks[satellite].replace_files(files)


def build_move(directory, aggregator, **settings):
    settings |= {
        "ground.archive": False,
        "planner.policy": DELIVERY_POLICY,
        "training.aggregator": aggregator,
        "training.horizon_s": 260,
        "training.max_contact_wait_s": 5,
    }
    return Move(build_mesh_job(directory, **settings))


@pytest.fixture(scope="module", params=["ground", "orbit"])
def move(request, tmp_path_factory):
    return build_move(tmp_path_factory.mktemp("move"), request.param)


@pytest.fixture(scope="module")
def gap_move(move, tmp_path_factory):
    """SENDER has no contact from its handoff until 140 s, long after the release."""
    path, scenario, rows = tmp_path_factory.mktemp("gap") / "gap.csv", move.job.scenario, []
    for row in Path(scenario.constellation.contacts).read_text().splitlines():
        intervals = [f"0,{move.handoff_s}", "140,9000"] if f"sat{SENDER}" in row else ["0,9000"]
        rows += [row.replace("0,9000", interval) for interval in intervals]
    path.write_text("\n".join(rows))
    settings = {"constellation.contacts": str(path)}
    return build_move(path.parent, scenario.training.aggregator, **settings)


@pytest.mark.parametrize("end_s", [100, 180], ids=["loss is committed", "owner is silent"])
def test_release_is_revoked_if_the_new_owner_is_wiped_before_its_execution(gap_move, end_s):
    cluster = gap_move.run_job([build_fault("wipe_disk", (RECEIVER,), 100, end_s)])
    gap_move.assert_tiles_survive(cluster, SENDER)


def test_checker_reports_a_release_that_is_not_revoked(gap_move, monkeypatch):
    monkeypatch.setattr(committed_state, "update_releases", lambda retained, *args: retained)
    cluster = gap_move.run_job([build_fault("wipe_disk", (RECEIVER,), 100, 100)])
    assert get_violation_codes(cluster) == {"deleted-last-copy"}


def test_new_owner_finds_corruption_while_the_release_is_pending(gap_move):
    cluster = run_until(gap_move.build_cluster(), 100)
    machine = cluster.satellites[RECEIVER].machine
    machine.train = lambda: skip_training(machine)
    corrupt_received_segment(cluster)
    gap_move.assert_tiles_survive(run_until(cluster), SENDER)


def corrupt_received_segment(cluster):
    cluster.record_event(DiskDamaged(RECEIVER, "bit_rot"))
    stored = next(event for event in cluster.events if type(event) is Stored)
    file = cluster.disks[RECEIVER]._files[get_segment_name(stored.segment)]
    file.data[:] = file.synced = bytes(len(file.data))


def wipe_receiver(cluster):
    replace_disk(cluster, RECEIVER, {})


@pytest.mark.parametrize("damage_disk", [corrupt_received_segment, wipe_receiver])
def test_new_owner_reports_damage_between_its_plan_and_its_report(move, damage_disk):
    cluster = move.build_cluster()
    machine = cluster.satellites[RECEIVER].machine
    build_report = machine._build_report

    def damage_before_report(*arguments):
        if machine.tag.epoch == move.deletion_epoch - 1:
            damage_disk(cluster)
        return build_report(*arguments)

    machine._build_report = damage_before_report
    move.assert_tiles_survive(run_until(cluster), SENDER)


def skip_training(machine):
    """Training could sample a damaged tile, and so notice the damage."""
    machine._execution.training = None
    return machine._report_if_complete()


def test_receiver_without_a_receipt_keeps_the_tiles_that_their_sender_has_lost(move):
    faults = [
        build_fault("partition", (RECEIVER,), move.arrival_s, 100),
        build_fault("wipe_disk", (SENDER,), move.arrival_s, move.arrival_s),
    ]
    cluster = move.run_job(faults)
    move.assert_tiles_survive(cluster, RECEIVER)


def test_old_disk_of_a_former_owner_returns_the_tiles_that_it_had_deleted(move):
    cluster = move.build_cluster([build_fault("wipe_disk", (RECEIVER,), 100, 100)])
    old_files = cluster.disks[SENDER].copy_files()
    run_until(cluster, 150)
    assert any(type(event) is Deleted for event in cluster.events)
    replace_disk(cluster, SENDER, old_files)
    move.assert_tiles_survive(run_until(cluster), SENDER)


def test_copy_on_an_old_disk_is_deleted_if_its_owner_is_intact(move):
    cluster = move.build_cluster()
    old_files = cluster.disks[SENDER].copy_files()
    replace_disk(run_until(cluster, 100), SENDER, old_files)
    move.assert_tiles_survive(run_until(cluster), None)
    assert subtract_ranges(move.tiles, cluster.satellites[SENDER]._store.held) == move.tiles


def test_tiles_count_again_once_their_owner_holds_them(move):
    cluster = run_until(move.build_cluster(), 80)
    files = cluster.disks[RECEIVER].copy_files()
    replace_disk(cluster, RECEIVER, {})
    assert run_until(cluster, 160).leader.committed.ownership.is_missing.any()
    replace_disk(cluster, RECEIVER, files)
    move.assert_tiles_survive(run_until(cluster), RECEIVER)
    assert not cluster.leader.committed.ownership.is_missing.any()
    last_round = [commit for commit in list_records(cluster, Commit) if commit.get_round()][-1]
    assert RECEIVER in last_round.get_round().contributions["satellite"]


def test_missing_tiles_fit_in_the_storage_when_they_verify_again(tmp_path):
    settings = {"data.tile_bytes": 1e6, "data.storage_bytes": 41e6, "ground.archive": False}
    settings |= {"planner.policy": DELIVERY_POLICY, "training.aggregator": "ground"}
    job = build_mesh_job(tmp_path, **settings)
    cluster = build_cluster(job, planner=job.planner)
    file = cluster.disks[RECEIVER]._files[get_segment_name(0)]
    data = bytes(file.data)
    cluster.record_event(DiskDamaged(RECEIVER, "bit_rot"))
    file.data[:] = file.synced = bytes(len(data))
    cluster.satellites[RECEIVER] = cluster.start_satellite(RECEIVER)
    assert run_until(cluster, 60).leader.committed.ownership.counts[1].sum() == 40
    file.data[:] = file.synced = data
    assert count_tiles(run_until(cluster).satellites[RECEIVER]._store.held) == 41
    assert get_violation_codes(cluster) == set()


def test_job_that_has_lost_every_tile_continues_once_the_disks_are_back(move):
    cluster = run_until(move.build_cluster(), 60)
    backups = [disk.copy_files() for disk in cluster.disks]
    for satellite, disk in enumerate(cluster.disks):
        cluster.record_event(DiskDamaged(satellite, "bit_rot"))
        for name in (name for name in disk.list_files() if name.endswith(".tiles")):
            disk.remove(name)
    assert run_until(cluster).leader.committed.ownership.is_missing.all()
    assert list_records(cluster, Finish)[0].reason == "no satellite owns a tile"
    round_count = cluster.leader.committed.round_count
    for satellite, files in enumerate(backups):
        replace_disk(cluster, satellite, files)
    *_, last = cluster.log.read_entries()
    continuation = Continuation(previous_hash=hashlib.sha256(last.payload).digest())
    cluster.log.append(last.term, last.index + 1, encode(continuation))
    cluster.restart_job()
    committed = run_until(cluster).leader.committed
    assert not committed.ownership.is_missing.any()
    assert committed.round_count > round_count
