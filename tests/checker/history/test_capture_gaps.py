"""A gap in the history of a job with captures and faults excuses only what it can hide."""

import numpy as np
import pytest
from msgspec.structs import replace
from support import capture_jobs
from support.orbit_jobs import build_fault
from support.recording import Recording, get_codes

from orbital_rebalancer.base.ranges import count_tiles, merge_ranges, subtract_ranges
from orbital_rebalancer.records.history import EpochStarted, ReceiptIssued, Recovered, Stored
from orbital_rebalancer.records.log import Commit

pytestmark = pytest.mark.simulated

SATELLITE, GAP_EPOCH = 2, 3


def is_own(event):
    return event.satellite == SATELLITE


@pytest.fixture
def run():
    """Return a run whose host restarts before GAP_EPOCH without a HostStopped."""
    job, faults = capture_jobs.build_job(policy="none"), [build_fault("crash", (0,), 140, 141)]
    run = Recording.from_cluster(capture_jobs.run_cluster(job, faults))
    index, _ = run.find_event(EpochStarted, lambda event: event.epoch == GAP_EPOCH)
    earlier, later = run.events[:index], run.events[index:]
    stored = (row for e in earlier if type(e) is Stored and is_own(e) for row in e.ranges)
    start = replace(earlier[0], checksum_sums=None)
    run.files = [earlier, [start, Recovered(SATELLITE, merge_ranges(stored)), *later]]
    assert run.check().violations == []
    return run


def list_reports(run):
    """Return the commits with a report of SATELLITE, each with that report."""
    commits = (record for record in run.records if type(record) is Commit)
    return [(item, report) for item in commits for report in item.captures or () if is_own(report)]


def remove_tiles(run, event_type, ranges):
    run.files[1] = [
        replace(event, ranges=subtract_ranges(event.ranges, ranges))
        if type(event) is event_type and is_own(event)
        else event
        for event in run.files[1]
    ]


@pytest.mark.parametrize("is_stored", [True, False])
def test_a_capture_after_the_gap_needs_a_receipt(run, is_stored):
    commit, report = list_reports(run)[-1]
    assert commit.epoch > GAP_EPOCH + 1
    for event_type in (ReceiptIssued,) if is_stored else (ReceiptIssued, Stored):
        remove_tiles(run, event_type, report.tiles)
    assert "missing-receipt" in get_codes(run.check())


def test_the_loss_of_a_capture_after_the_gap_needs_a_cause(run):
    _, report = list_reports(run)[-1]
    commit = next(record for record in reversed(run.records) if type(record) is Commit)
    first = report.tiles[0][0]
    run.edit_record(commit, lost=np.array([(SATELLITE, first, first + 1)], commit.lost.dtype))
    assert "unexplained-loss-report" in get_codes(run.check())


@pytest.mark.parametrize(("missed_count", "is_violation"), [(2, False), (1, True)])
def test_a_gap_may_hide_the_cause_of_a_miss_but_not_of_a_later_skip(
    run, missed_count, is_violation
):
    commit, report = [item for item in list_reports(run) if count_tiles(item[1].tiles) >= 2][-1]
    tile_ids = np.concatenate([np.arange(*bounds) for bounds in report.tiles]).tolist()
    assert commit.epoch > GAP_EPOCH + 1
    absent = merge_ranges((key, key + 1) for key in tile_ids[:2])
    for event_type in (ReceiptIssued, Stored):
        remove_tiles(run, event_type, absent)
    edited = report._replace(tiles=subtract_ranges(report.tiles, absent), missed_count=missed_count)
    run.edit_record(commit, captures=tuple(edited if is_own(r) else r for r in commit.captures))
    result = run.check()
    assert ("capture-dropped" in get_codes(result)) == is_violation
    assert result.unverified.get("capture-dropped", 0) == (not is_violation)
