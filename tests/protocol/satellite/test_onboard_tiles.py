"""A tile that is on board at the start is an initial tile, even if others are captured."""

import numpy as np
import pytest
from support.capture_jobs import TILE_COUNT, build_job, run_cluster
from support.orbit_jobs import build_fault, get_violation_codes

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets import placement
from orbital_rebalancer.records.captures import CaptureSchedule

ONBOARD_COUNT, SATELLITE_COUNT = 10, 6


@pytest.fixture
def build_onboard_job(monkeypatch):
    """Each satellite's first ONBOARD_COUNT images have the time 0, as in a manifest."""
    draw_times = placement.draw_capture_times

    def draw_onboard_times(*arguments):
        return np.where((times_s := draw_times(*arguments)) < 2 * ONBOARD_COUNT + 1, 0, times_s)

    monkeypatch.setattr(placement, "draw_capture_times", draw_onboard_times)
    return build_job.__wrapped__


def test_onboard_tiles_must_fit_into_their_store(build_onboard_job):
    build_onboard_job(capacity=ONBOARD_COUNT)
    with pytest.raises(InputError, match=r"holds 10 tiles .* above its storage_bytes"):
        build_onboard_job(capacity=ONBOARD_COUNT - 1)


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", ["ground", "auto"])
@pytest.mark.parametrize("kind", ["pause", "crash", "full_disk"])
def test_outage_at_the_start_misses_no_onboard_tile(build_onboard_job, aggregator, kind):
    cluster = run_cluster(build_onboard_job(aggregator), [build_fault(kind, (2,), 0, 5)])
    assert not get_violation_codes(cluster)
    committed = cluster.leader.committed
    assert (committed.captures.missed_count, committed.captures.skipped_count) == (0, 0)
    assert committed.ownership.counts[0].sum() == SATELLITE_COUNT * TILE_COUNT


@pytest.mark.simulated
@pytest.mark.parametrize("has_archive", [False, True])
def test_onboard_tiles_of_a_wiped_disk_are_restored_or_lost(build_onboard_job, has_archive):
    job = build_onboard_job(policy="none", has_archive=has_archive)
    cluster = run_cluster(job, [build_fault("wipe_disk", (2,), 0, 1)])
    assert not get_violation_codes(cluster)
    committed = cluster.leader.committed
    assert committed.captures.missed_count == 0
    lost_count = 0 if has_archive else ONBOARD_COUNT
    assert committed.ownership.counts[:, 2].sum(axis=1).tolist() == [
        TILE_COUNT - lost_count,
        lost_count,
    ]


def count_a_capture_as_onboard(monkeypatch):
    def build_schedule(label_counts, times_s, onboard_counts=None):
        if onboard_counts is None:
            return CaptureSchedule(label_counts, times_s)
        times_s[np.flatnonzero(times_s == 0)[-1]] = 1e-3
        return CaptureSchedule(label_counts, times_s, onboard_counts)

    monkeypatch.setattr(placement, "CaptureSchedule", build_schedule)


def omit_onboard_tiles(monkeypatch):
    def build_schedule(label_counts, times_s, onboard_counts=None):
        if onboard_counts is None:
            return CaptureSchedule(label_counts, times_s)
        onboard_counts[2] = 0
        return CaptureSchedule(label_counts, times_s, onboard_counts)

    monkeypatch.setattr(placement, "CaptureSchedule", build_schedule)


@pytest.mark.simulated
@pytest.mark.parametrize("seed_bug", [count_a_capture_as_onboard, omit_onboard_tiles])
def test_checker_finds_initial_tiles_that_differ_from_the_schedule(
    build_onboard_job, monkeypatch, seed_bug
):
    seed_bug(monkeypatch)
    cluster = run_cluster(build_onboard_job(policy="none"), [])
    assert set(get_violation_codes(cluster)) == {"capture-unscheduled"}
