"""The ground as an owner of tiles, under restarts and faults."""

from dataclasses import replace
from itertools import takewhile

import msgspec
import pytest

from orbital_rebalancer.base.ranges import (
    count_tiles,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
)
from orbital_rebalancer.protocol.effects import AppendEntry, StoreTensors
from orbital_rebalancer.protocol.messages import TileChunk
from orbital_rebalancer.protocol.state.retention import list_intervals, select_unreleased
from orbital_rebalancer.records.history import UnscheduledFault
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.ground_simulator import GROUND_OVERRIDES, build_ground_job

pytestmark = pytest.mark.simulated

EPOCH_COUNT = 24
LONG_TILE_INDEX = len(GROUND_OVERRIDES) - 1


def run_job(job, restart_epochs=()):
    cluster = InProcessCluster(job)
    for epoch in restart_epochs:
        cluster.run_until_epoch(epoch)
        cluster.restart_job()
    cluster.run_until_epoch(EPOCH_COUNT)
    assert cluster.check_history().violations == []
    return cluster


def get_outcome(cluster):
    committed = cluster.leader.committed
    parameters = cluster.leader.server.state["parameters"].tobytes()
    return committed.time_s, committed.round_count, committed.ground_tile_files, parameters


@pytest.mark.parametrize("index", [0, 1, LONG_TILE_INDEX], ids=["shampoo", "scaffold", "long"])
def test_restarts_change_neither_the_tiles_nor_the_model(index):
    """scaffold has a client state, and a long tile is partial at most commits."""
    reference = run_job(job := build_ground_job(index))
    assert reference.leader.committed.round_count > 0
    assert get_outcome(run_job(job, range(1, EPOCH_COUNT, 2))) == get_outcome(reference)


def test_satellites_give_up_the_tiles_that_the_ground_takes_over():
    ownership = run_job(job := build_ground_job(0)).leader.committed.ownership
    assert ownership.ground_counts.all()
    total_counts = ownership.ground_counts + ownership.counts[0].sum(0)
    assert total_counts.tolist() == job.initial_counts.sum(0).tolist()


def test_tile_that_fails_its_checksum_is_not_handed_off():
    cluster, damaged = InProcessCluster(build_ground_job(0)), []

    def damage_first_chunk(endpoint, message):
        is_downlink = endpoint >= cluster.job.world.satellite_count
        has_data = isinstance(message, TileChunk) and len(message.fragments.data)
        if damaged or not (is_downlink and has_data):
            return message
        damaged.append(message)
        fragments = msgspec.structs.replace(message.fragments, data=~message.fragments.data)
        return msgspec.structs.replace(message, fragments=fragments)

    cluster.rewrite_message = damage_first_chunk
    cluster.run_until_epoch(EPOCH_COUNT)
    assert damaged
    assert any(getattr(record, "rewinds", ()) for record in cluster.read_records())
    assert cluster.check_history().violations == []


def build_job_with_archive(index, has_archive):
    job = build_ground_job(index)
    ground = msgspec.structs.replace(job.scenario.ground, archive=has_archive)
    return replace(job, scenario=msgspec.structs.replace(job.scenario, ground=ground))


def delete_files(cluster, names):
    assert names
    for name in names:
        del cluster.tensors.files[name], cluster.tensors.archive[name]


def test_new_leader_rebuilds_lost_tile_files_from_the_archive():
    reference = run_job(job := build_job_with_archive(0, True))
    (cluster := InProcessCluster(job)).run_until_epoch(EPOCH_COUNT // 2)
    delete_files(cluster, cluster.leader.committed.ground_tile_files)
    cluster.restart_job()
    cluster.run_until_epoch(EPOCH_COUNT)
    assert get_outcome(cluster) == get_outcome(reference)
    assert cluster.check_history().violations == []


@pytest.mark.parametrize("index", [1, LONG_TILE_INDEX], ids=["scaffold", "long"])
def test_lost_buffer_file_loses_no_tile_and_counts_as_a_fault(index):
    (cluster := InProcessCluster(build_ground_job(index))).run_until_epoch(EPOCH_COUNT // 2)
    previous = cluster.leader.committed
    delete_files(cluster, [previous.ground_buffer_file])
    cluster.restart_job()
    cluster.run_until_epoch(2 * EPOCH_COUNT)
    assert cluster.leader.committed.round_count > previous.round_count
    assert not cluster.leader.committed.ownership.is_missing.any()
    assert cluster.check_history().violations == []
    faults = [event for event in cluster.events if isinstance(event, UnscheduledFault)]
    assert [fault.name for fault in faults] == ["ground"]


@pytest.mark.parametrize("index", [1, LONG_TILE_INDEX], ids=["scaffold", "long"])
def test_leader_rewrites_lost_files_from_memory_before_the_job_ends(index):
    job = build_job_with_archive(index, False)
    (cluster := InProcessCluster(job)).run_until_epoch(EPOCH_COUNT)
    committed = cluster.leader.committed
    expected = {name: cluster.tensors.files[name] for name in committed.list_ground_files()}
    delete_files(cluster, expected)
    handler = cluster.leader._append_finish(("horizon", ""))
    for effect in takewhile(lambda item: not isinstance(item, AppendEntry), handler):
        if isinstance(effect, StoreTensors):
            cluster.tensors.store_files(effect)
    assert expected.items() <= cluster.tensors.files.items()


def list_violation_codes(cluster):
    return {violation.code for violation in cluster.check_history().violations}


def lose_oldest_file():
    """Return a job that has trained on without that file, and the file's name and content."""
    (cluster := InProcessCluster(build_ground_job(0))).run_until_epoch(EPOCH_COUNT)
    previous = cluster.leader.committed
    name, ranges = next(iter(previous.get_ground_tiles().items()))
    content = cluster.tensors.files[name]
    delete_files(cluster, [name])
    cluster.restart_job()
    cluster.run_until_epoch(2 * EPOCH_COUNT)
    assert cluster.leader.committed.round_count > previous.round_count
    assert cluster.leader.committed.ownership.missing_ground_count == count_tiles(ranges)
    return cluster, name, content


def test_job_without_an_archive_trains_on_after_the_ground_has_lost_a_file():
    cluster, _, _ = lose_oldest_file()
    assert list_violation_codes(cluster) == {"tensor-file-lost"}
    missing_count = cluster.check_history().counts["missing_tile_count"]
    assert missing_count == cluster.leader.committed.ownership.missing_ground_count


def test_tiles_of_a_restored_file_return_to_the_ground():
    cluster, name, content = lose_oldest_file()
    cluster.tensors.files[name] = cluster.tensors.archive[name] = content
    cluster.restart_job()
    cluster.run_until_epoch(2 * EPOCH_COUNT + 4)
    assert not cluster.leader.committed.ownership.is_missing.any()
    assert list_violation_codes(cluster) == set()
    cluster.events[:] = [event for event in cluster.events if type(event) is not UnscheduledFault]
    assert list_violation_codes(cluster) == {"unexplained-loss-report"}


def list_copied_tiles(cluster, ranges):
    held = merge_ranges(bounds for item in cluster.satellites for bounds in item._store.held)
    return intersect_ranges(ranges, held)


@pytest.mark.parametrize("has_logged_release", [False, True])
def test_lost_tile_of_the_ground_returns_from_its_senders_copy(has_logged_release):
    """A logged plan that releases the copies must not be executed after the loss."""
    cluster = InProcessCluster(build_ground_job(0))

    def is_ready():
        committed, plans = cluster.leader.committed, cluster.leader.log.open_plans
        if not has_logged_release:
            return committed.ground_tile_files and not plans
        is_released = len(committed.retained) > len(select_unreleased(committed.retained))
        return is_released and plans and len(plans[0][0].schedule.hops)

    while not is_ready():
        assert cluster.run_step()
    files = cluster.leader.committed.get_ground_tiles()
    lost = merge_ranges(bounds for ranges in files.values() for bounds in ranges)
    copies = list_copied_tiles(cluster, lost)
    assert copies
    delete_files(cluster, files)
    cluster.restart_job()
    cluster.run_until_epoch(cluster.leader.committed.epoch + EPOCH_COUNT)
    ownership = cluster.leader.committed.ownership
    assert list_intervals(ownership, ownership.is_missing) == subtract_ranges(lost, copies)
    assert list_violation_codes(cluster) == {"tensor-file-lost"}


def test_check_rejects_ground_tiles_without_the_rate():
    cluster = run_job(job := build_ground_job(0))
    ground = msgspec.structs.replace(job.scenario.ground, tiles_per_s=None)
    cluster.job = replace(job, scenario=msgspec.structs.replace(job.scenario, ground=ground))
    codes = {violation.code for violation in cluster.check_history().violations}
    assert codes >= {"unplanned-handoff", "uncharged-ground-time"}
