"""Satellites capture their tiles during the job."""

import numpy as np
import pytest
from support.capture_jobs import DURATION_S, TILE_COUNT, build_job, run_cluster
from support.handoffs import DELIVERY_POLICY
from support.orbit_jobs import (
    build_fault,
    get_violation_codes,
    list_records,
    wrap_function,
)

from orbital_rebalancer.base.ranges import count_tiles, list_tile_ids, merge_ranges
from orbital_rebalancer.datasets.capture import list_satellites
from orbital_rebalancer.protocol.satellite.capture import Camera, CaptureLog, CaptureOutcomes
from orbital_rebalancer.protocol.satellite.state_machine import SatelliteMachine
from orbital_rebalancer.records.captures import ReportedCaptures
from orbital_rebalancer.records.history import Deleted, Stored, Trained
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.records.tiles import compute_checksums, get_stored_checksums
from orbital_rebalancer.runtime.files.capture_log_file import CaptureLogFile
from orbital_rebalancer.scenario.faults import DAMAGING_FAULT_KINDS, OLD_COPY_FAULT_KINDS, Fault
from orbital_rebalancer.simulation.capture_simulator import CAPTURE_SEEDS
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.simulation.results import run_seed

SATELLITE_COUNT = 6


def list_reports(cluster):
    commits = list_records(cluster, Commit)
    return [(commit, report) for commit in commits for report in commit.captures or ()]


def list_capture_times_s(cluster, satellite):
    """Return the times of the satellite's committed tiles."""
    reports = (report for _, report in list_reports(cluster) if report.satellite == satellite)
    tile_ids = list_tile_ids([bounds for report in reports for bounds in report.tiles])
    return sorted(cluster.job.dataset.captures.times_s[tile_ids].round(6).tolist())


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_each_tile_gets_one_owner_after_its_capture_and_can_then_move(aggregator):
    cluster = run_cluster(job := build_job(aggregator))
    schedule, committed = job.dataset.captures, cluster.leader.committed
    assert cluster.check_history().verdict == "passed"
    assert not cluster.read_records()[0].initial_counts.any()
    first_owners, reported_ids = list_satellites(schedule.label_counts), []
    for commit, report in list_reports(cluster):
        tile_ids = list_tile_ids(report.tiles)
        assert (first_owners[tile_ids] == report.satellite).all()
        assert schedule.times_s[tile_ids].max() <= commit.time_s
        reported_ids += tile_ids.tolist()
    assert sorted(reported_ids) == list(range(SATELLITE_COUNT * TILE_COUNT))
    assert not committed.ownership.is_unowned.any()
    assert np.array_equal(committed.captures.label_counts, schedule.label_counts)
    trainings = [event for event in cluster.events if isinstance(event, Trained)]
    assert trainings[0].start_s < DURATION_S / 2
    assert all(schedule.times_s[list_tile_ids(e.ranges)].max() < e.start_s for e in trainings)
    moved = np.concatenate([commit.handoffs for commit in list_records(cluster, Commit)])
    moved_times_s = schedule.times_s[list_tile_ids(moved[["first", "stop"]].tolist())]
    assert moved_times_s.min() < DURATION_S / 4 < DURATION_S / 2 < moved_times_s.max()


@pytest.mark.simulated
def test_a_full_store_skips_captures_and_evicts_nothing():
    cluster = run_cluster(build_job(policy="none", capacity=15))
    assert cluster.check_history().verdict == "passed"
    captures = cluster.leader.committed.captures
    assert (captures.skipped_count, captures.missed_count) == (25 * SATELLITE_COUNT, 0)
    assert list_capture_times_s(cluster, 0) == list(range(2, 32, 2))
    assert not any(isinstance(event, Deleted) for event in cluster.events)


@pytest.mark.simulated
@pytest.mark.parametrize("kind", ["crash", "pause", "full_disk"])
def test_a_satellite_misses_the_captures_of_its_outage(kind):
    cluster = run_cluster(build_job(policy="none"), [build_fault(kind, (2,), 31, 51)])
    assert not get_violation_codes(cluster)
    assert list_capture_times_s(cluster, 2) == [*range(2, 32, 2), *range(52, 82, 2)]
    captures = cluster.leader.committed.captures
    assert (captures.skipped_count, captures.missed_count) == (0, 10)


@pytest.mark.simulated
def test_a_wiped_satellite_loses_its_earlier_captures_and_takes_none_again():
    cluster = run_cluster(build_job(policy="none"), [build_fault("wipe_disk", (2,), 41, 51)])
    assert not get_violation_codes(cluster)
    schedule, committed = cluster.job.dataset.captures, cluster.leader.committed
    held_times_s = schedule.times_s[list_tile_ids(cluster.satellites[2]._store.held)]
    assert sorted(held_times_s.round(6).tolist()) == list(range(52, 82, 2))
    lost_count = committed.ownership.counts[1].sum()
    assert lost_count > 0
    assert lost_count + committed.captures.missed_count == 25


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_captures_give_back_the_storage_of_missing_tiles(aggregator, monkeypatch):
    """The plan of a fork that lacks the earlier reports lists none of the missing tiles."""

    @wrap_function(monkeypatch, SatelliteMachine, "_store_captures")
    def store_captures(original, self, *arguments):
        tiles, self._tiles = self._tiles, self._tiles._replace(owned=[])
        yield from original(self, *arguments)
        self._tiles = tiles

    job = build_job(aggregator, policy="none", capacity=12, has_archive=True)
    cluster = run_cluster(job, [build_fault("wipe_disk", (2,), 41, 71)])
    assert not get_violation_codes(cluster)
    assert any(type(event) is Deleted and event.satellite == 2 for event in cluster.events)
    commits, counts = list_records(cluster, Commit), cluster.leader.committed.ownership.counts
    assert any(len(commit.lost) for commit in commits)
    assert counts[:, 2].sum() == 12
    assert aggregator == "orbit" or not counts[1].any()  # Only the ground's plans restore tiles.


@pytest.mark.simulated
def test_received_tiles_do_not_take_the_storage_of_lost_captures(monkeypatch):
    """The leader learns of the captures of sat3 only after it has moved tiles of sat1 there."""

    @wrap_function(monkeypatch, SatelliteMachine, "_report_captures")
    def report_captures(original, self, held, time_s):
        is_withheld = time_s < {1: 45, 3: 100}.get(self._config.satellite, 0)
        return None if is_withheld else original(self, held, time_s)

    job = build_job(policy=DELIVERY_POLICY, capacity=12, has_archive=True)
    cluster = run_cluster(job, [build_fault("wipe_disk", (3,), 35, 35)])
    assert not get_violation_codes(cluster)
    events = [event for event in cluster.events if type(event) is Stored]
    stored_ids = list_tile_ids(merge_ranges(bounds for event in events for bounds in event.ranges))
    reported = [bounds for _, report in list_reports(cluster) for bounds in report.tiles]
    assert set(stored_ids.tolist()) == set(list_tile_ids(reported).tolist())


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_restarts_do_not_change_what_is_captured(aggregator):
    job, faults = build_job(aggregator, capacity=30), [build_fault("crash", (2,), 31, 51)]
    clusters = run_cluster(job, faults), run_cluster(job, faults, restart_stride=97)
    expected, actual = ([report for _, report in list_reports(item)] for item in clusters)
    assert actual == expected
    assert clusters[1].leader.committed.files == clusters[0].leader.committed.files
    assert clusters[1].leader.committed.captures.skipped_count > 0


@pytest.mark.simulated
def test_no_plan_samples_more_than_the_reports_have_stated():
    cluster = run_cluster(job := build_job(policy="none"))
    counts = np.zeros_like(job.initial_counts)
    known, round_count = ReportedCaptures(counts.sum(axis=1), counts), 0
    for record in cluster.read_records():
        if isinstance(record, Plan):
            assert (record.schedule.sample_counts <= known.label_counts).all()
            round_count += bool(record.schedule.sample_counts.any())
        elif isinstance(record, Commit):
            known = known.add_reports(record.captures or (), np.array(job.class_offsets))
    assert round_count > 5


def run_with_unreported_captures(monkeypatch, job, kind):
    """Satellite 2 stores captures from the start, but reports none before its disk fault."""

    @wrap_function(monkeypatch, SatelliteMachine, "_report_captures")
    def report_captures(original, self, stored, time_s):
        return original(self, stored, time_s) if self.satellite != 2 or time_s > 41 else None

    fault = Fault(41, kind, (2,), False, 30 if kind in OLD_COPY_FAULT_KINDS else 0)
    return run_cluster(job, [fault])


def list_stored_captures(cluster, satellite):
    events = (event for event in cluster.events if type(event) is Stored)
    stored = merge_ranges(row for e in events if e.satellite == satellite for row in e.ranges)
    first_owners = list_satellites(cluster.job.dataset.captures.label_counts)
    return {key for key in list_tile_ids(stored).tolist() if first_owners[key] == satellite}


@pytest.mark.simulated
@pytest.mark.parametrize("has_archive", [False, True])
@pytest.mark.parametrize("kind", DAMAGING_FAULT_KINDS)
def test_a_capture_that_a_fault_destroys_before_its_report_is_lost(monkeypatch, kind, has_archive):
    job = build_job(policy="none", has_archive=has_archive)
    cluster = run_with_unreported_captures(monkeypatch, job, kind)
    assert not get_violation_codes(cluster)
    committed = cluster.leader.committed
    assert any(len(commit.lost) for commit in list_records(cluster, Commit))
    assert committed.ownership.counts[:, 2].sum() == len(list_stored_captures(cluster, 2))
    assert committed.ownership.counts[1].any() != has_archive
    assert committed.captures.skipped_count == 0


@pytest.mark.simulated
def test_a_capture_that_a_full_store_skipped_before_a_wipe_is_not_missed(monkeypatch):
    job = build_job(policy="none", capacity=10)
    cluster = run_with_unreported_captures(monkeypatch, job, "wipe_disk")
    assert not get_violation_codes(cluster)
    committed = cluster.leader.committed
    assert committed.ownership.counts[:, 2].sum(axis=1).tolist() == [0, 10]
    assert committed.captures.missed_count < 10  # Only those since its last plan.


@pytest.mark.simulated
@pytest.mark.parametrize("kind", ["wipe_disk", "corrupt_disk"])
def test_the_checker_reports_a_stored_capture_that_is_missed_or_skipped(monkeypatch, kind):
    monkeypatch.setattr(CaptureLog, "write_outcomes", lambda *_: None)
    monkeypatch.setattr(Camera, "list_unlogged_ids", lambda *_: np.zeros(0, np.int64))
    cluster = run_with_unreported_captures(monkeypatch, build_job(policy="none"), kind)
    assert get_violation_codes(cluster) == {"capture-dropped"}


@pytest.mark.simulated
@pytest.mark.parametrize("has_archive", [False, True])
def test_a_destroyed_capture_is_not_skipped_without_the_capture_log(monkeypatch, has_archive):
    monkeypatch.setattr(CaptureLog, "write_outcomes", lambda *_: None)
    job = build_job(policy="none", has_archive=has_archive)
    cluster = run_with_unreported_captures(monkeypatch, job, "corrupt_disk")
    assert not get_violation_codes(cluster)
    committed = cluster.leader.committed
    assert committed.captures.skipped_count == 0
    assert committed.ownership.counts[0, 2].sum() == TILE_COUNT


def test_an_unwritable_capture_log_keeps_its_outcomes_and_reports_one_error(tmp_path):
    (directory := tmp_path / "cameras").touch()
    errors = []
    log = CaptureLogFile(directory / "0", errors.append)
    for stop in (5, 6):
        log.write_outcomes(outcomes := CaptureOutcomes([(3, stop)], []))
        assert log.outcomes == outcomes
    assert [error.filename for error in errors] == [str(directory)]
    directory.unlink()
    log.write_outcomes(outcomes := CaptureOutcomes([(3, 7)], []))
    assert CaptureLogFile(directory / "0", pytest.fail).outcomes == outcomes


def test_the_capture_log_survives_a_restart_and_ignores_a_corrupt_file(tmp_path):
    path, outcomes = tmp_path / "cameras" / "0", CaptureOutcomes([(3, 7)], [(7, 9)])
    CaptureLogFile(path, pytest.fail).write_outcomes(outcomes)
    assert CaptureLogFile(path, pytest.fail).outcomes == outcomes
    path.write_bytes(path.read_bytes()[:-1] + b"\x0a")
    assert CaptureLogFile(path, pytest.fail).outcomes == CaptureOutcomes([], [])


def test_a_report_with_too_many_ranges_covers_only_the_first_captures():
    job = build_job()
    camera = Camera(job.dataset.captures, 0, job.archive.render_tiles, list)
    camera._max_range_count = 3
    held = [(key, key + 1) for key in list_tile_ids(camera.list_tiles(0))[::2].tolist()]
    report = camera.build_report(0, TILE_COUNT, held, DURATION_S)
    assert 0 < count_tiles(report.tiles) <= 3
    assert 0 < report.stop_number < TILE_COUNT


def train_before_capture(patch):
    @wrap_function(patch, Camera, "count_due_captures")
    def count_due_captures(original, self, time_s):
        return original(self, time_s + 30)


def capture_again(patch):
    @wrap_function(patch, Camera, "build_report")
    def build_report(original, self, first_number, *arguments):
        return original(self, max(first_number - 1, 0), *arguments)


def skip_with_free_storage(patch):
    @wrap_function(patch, Camera, "store_tiles")
    def store_tiles(original, self, unlogged_ids, first_number, *arguments):
        return original(self, unlogged_ids[:0], first_number + 1, *arguments)


def evict_unreported_captures(patch):
    patch.setattr(SatelliteMachine, "_list_new_captures", lambda self: [])
    patch.setattr(SatelliteMachine, "_list_unreleased", lambda self, tiles: [])
    patch.setattr(SatelliteMachine, "_list_unlisted_copies", lambda *arguments: [])

    @wrap_function(patch, SatelliteMachine, "_report_captures")
    def report_captures(original, self, *arguments):
        return original(self, *arguments) if self.tag.epoch % 2 else None


def capture_other_pixels(patch):
    @wrap_function(patch, Camera, "__init__")
    def initialize(original, self, schedule, satellite, render_tiles, *arguments):
        def render_other_tiles(tile_ids):
            records = render_tiles(tile_ids)
            records[:, 0] += 1
            get_stored_checksums(records)[:] = compute_checksums(records, tile_ids)
            return records

        original(self, schedule, satellite, render_other_tiles, *arguments)


EXPECTED_CODES = {
    train_before_capture: {"trained-before-capture", "capture-unscheduled"},
    capture_again: {"tile-captured-twice"},
    skip_with_free_storage: {"capture-dropped"},
    evict_unreported_captures: {"deleted-owned-tile"},
    capture_other_pixels: {"checksum-sum-mismatch"},
}


@pytest.mark.simulated
@pytest.mark.parametrize("insert_bug", EXPECTED_CODES, ids=lambda function: function.__name__)
def test_the_checker_reports_a_seeded_bug(insert_bug, monkeypatch):
    insert_bug(monkeypatch)
    assert get_violation_codes(run_cluster(build_job(policy="none"))) >= EXPECTED_CODES[insert_bug]


@pytest.mark.simulated
@pytest.mark.parametrize("seed", CAPTURE_SEEDS[:2])
def test_simulator_seed(seed):
    result = run_seed(seed)
    assert result.failures == []
    assert result.coverage["captured_tiles"] > 0


def run_without_income(aggregator, restart_stride=0):
    """The idle load of satellite 1 uses its spare 0.05 Wh in 18 s. Its income returns at 61 s."""
    settings = {
        "data.capture_duration_s": DURATION_S,
        "data.tiles_per_satellite": TILE_COUNT,
        "energy.allowance_wh_per_orbit": 1000,
        "energy.eclipse_factor": 1.0,
        "energy.initial_wh": 48.05,
        "training.aggregator": aggregator,
        "training.samples_per_round": 16,
        "training.tiles_per_s": 2,
        "training.horizon_s": 150,
        "planner.policy": "none",
        "planner.pilot": False,
    }
    fault = Fault(0, "low_income", (1,), False, 61, factor=0)
    return run_cluster(build_custom_job(settings), [fault], restart_stride)


@pytest.mark.simulated
@pytest.mark.parametrize("restart_stride", [0, 97])
@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_satellite_misses_the_captures_of_a_shutdown(aggregator, restart_stride):
    cluster = run_without_income(aggregator, restart_stride)
    times_s = np.array(list_capture_times_s(cluster, 1))
    assert times_s.min() < 3 and not ((times_s > 18) & (times_s < 61)).any()
    assert (times_s > 61).sum() == (np.array(list_capture_times_s(cluster, 2)) > 61).sum()
    missed_count = sum(report.missed_count for _, report in list_reports(cluster))
    assert missed_count == TILE_COUNT - len(times_s)
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_checker_rejects_captures_that_are_missed_after_the_shutdown(monkeypatch):
    log_shutdowns = Camera.log_shutdowns

    def log_longer_shutdowns(camera, intervals_s):
        log_shutdowns(camera, [(start_s, end_s + 10) for start_s, end_s in intervals_s])

    monkeypatch.setattr(Camera, "log_shutdowns", log_longer_shutdowns)
    assert get_violation_codes(run_without_income("ground")) == {"capture-dropped"}
