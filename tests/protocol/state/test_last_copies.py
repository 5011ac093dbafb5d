"""Without an archive, no plan deletes the last intact copy of a tile, and that copy returns."""

import hashlib
from pathlib import Path

import pytest
from support.handoffs import DELIVERY_POLICY, RECEIVER, SENDER, build_move, replace_disk, run_until
from support.orbit_jobs import (
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
)

from orbital_rebalancer.base.ranges import count_tiles, subtract_ranges
from orbital_rebalancer.protocol.state import committed_state
from orbital_rebalancer.protocol.state.retention import list_intervals
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import Deleted, DiskDamaged, Stored
from orbital_rebalancer.records.log import Commit, Continuation, Finish
from orbital_rebalancer.records.store import get_segment_name

pytestmark = pytest.mark.simulated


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


def test_tile_is_reported_missing_if_its_owner_is_wiped_after_the_release(tmp_path):
    """A documented limit: a release rests on the owner's last report."""

    def has_deleted(cluster):
        return any(type(event) is Deleted and event.satellite == SENDER for event in cluster.events)

    move = build_move(tmp_path, "ground")
    reference, step_count = move.build_cluster(), 0
    while reference.run_step() and not has_deleted(reference):
        step_count += 1
    cluster = move.build_cluster()
    for _ in range(step_count):
        assert cluster.run_step()
    assert not has_deleted(cluster)
    replace_disk(cluster, RECEIVER, {})
    while cluster.run_step():
        pass
    ownership = cluster.leader.committed.ownership
    assert has_deleted(cluster)
    assert (
        subtract_ranges(move.tiles, list_intervals(ownership, ownership.is_missing)) != move.tiles
    )
