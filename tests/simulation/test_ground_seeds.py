"""Seeds of the simulator in which the ground trains, and seeded bugs that `check` must report."""

from collections import Counter
from dataclasses import replace

import pytest
from msgspec import structs
from support.orbit_jobs import wrap_function

from orbital_rebalancer.base.ranges import merge_ranges, unite_ranges
from orbital_rebalancer.planning.ground import rounds
from orbital_rebalancer.planning.ground.choice import SitePlanner
from orbital_rebalancer.planning.leadership.lease_planner import build_idle_schedule
from orbital_rebalancer.protocol.ground.ground_owner import GroundOwner
from orbital_rebalancer.protocol.ground.version_store import VersionStore
from orbital_rebalancer.protocol.satellite import state_machine as satellite
from orbital_rebalancer.records.ground import RECORDS_NAME
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.ground_simulator import (
    FIRST_RESTORING_SEED,
    GROUND_JOB,
    GROUND_OVERRIDES,
    GROUND_SEEDS,
    build_ground_job,
)
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.simulation.results import run_seed

pytestmark = pytest.mark.simulated

EPOCH_COUNT = 14


def test_ground_seeds_pass_and_cover_their_faults():
    coverage = Counter()
    for seed in GROUND_SEEDS[: 2 * len(GROUND_OVERRIDES)]:
        result = run_seed(seed)
        assert result.failures == [], f"seed {seed}"
        coverage += result.coverage
    names = "failovers rewinds continued_tiles moved_tiles rounds fault.crash fault.partition"
    assert [name for name in names.split() if not coverage[name]] == []


def test_seeds_with_a_fixed_duration_restore_their_lost_tiles():
    results = [run_seed(FIRST_RESTORING_SEED + offset) for offset in (0, 4, 6)]
    assert [failure for result in results for failure in result.failures] == []
    assert sum(result.coverage["restored_tiles"] for result in results)


def list_violation_codes(job):
    cluster = InProcessCluster(job)
    cluster.run_until_epoch(EPOCH_COUNT)
    assert cluster.leader.committed.ownership.ground_counts.any()
    assert cluster.leader.committed.round_count
    return {violation.code for violation in cluster.check_history().violations}


def train_before_handoff(patch):
    """The ground reads the tiles that arrive in the round's own epoch."""

    @wrap_function(patch, GroundOwner, "_list_trainable_tiles")
    def list_trainable_tiles(original, self, committed):
        return merge_ranges(original(self, committed) + self._received)


def undercharge_samples(patch):
    @wrap_function(patch, rounds, "compute_ground_cost")
    def compute_ground_cost(original, *arguments):
        cost = original(*arguments)
        return cost._replace(sample_s=0.99 * cost.sample_s)


def omit_server_step_charge(patch):
    @wrap_function(patch, rounds, "compute_ground_cost")
    def compute_ground_cost(original, *arguments):
        return original(*arguments)._replace(commit_s=0.0)


def hand_off_without_storing(patch):
    @wrap_function(patch, VersionStore, "store_ground_files")
    def store_ground_files(original, self, tiles, buffer):
        return original(self, {}, buffer)


def store_damaged_tile(patch):
    @wrap_function(patch, VersionStore, "store_ground_files")
    def store_ground_files(original, self, tiles, buffer):
        if tiles:
            tiles[RECORDS_NAME][0, 0] ^= 1
        return original(self, tiles, buffer)


def repeat_training(patch):
    @wrap_function(patch, GroundOwner, "train_round")
    def train_round(original, *arguments):
        yield from original(*arguments)
        return (yield from original(*arguments))


EXPECTED_CODES = {
    repeat_training: "uncharged-repeat",
    train_before_handoff: "trained-unowned-tile",
    undercharge_samples: "uncharged-ground-time",
    omit_server_step_charge: "uncharged-ground-time",
    hand_off_without_storing: "receipt-before-sync",
    store_damaged_tile: "receipt-before-sync",
}


def build_fresh_job():
    """The cached planner has computed its costs."""
    return build_ground_job.__wrapped__(0)


def test_job_without_a_bug_passes():
    assert list_violation_codes(build_fresh_job()) == set()


@pytest.mark.parametrize("seed_bug", EXPECTED_CODES)
def test_checker_reports_the_bug(seed_bug, monkeypatch):
    seed_bug(monkeypatch)
    assert list_violation_codes(build_fresh_job()) == {EXPECTED_CODES[seed_bug]}


class ReturningPlanner(SitePlanner):
    """Has the satellites train once the first tiles are on the ground, which no policy does."""

    def schedule_epoch(self, snapshot):
        if snapshot.epoch == 1:
            return super().schedule_epoch(snapshot)
        if len(snapshot.open_transfers.hops) and not snapshot.round_count:
            return build_idle_schedule(snapshot, 10.0)
        return self.orbit.schedule_epoch(structs.replace(snapshot, planner_state=b""))


@pytest.mark.parametrize("has_bug", [False, True])
def test_checker_reports_a_satellite_that_trains_on_a_tile_of_the_ground(has_bug, monkeypatch):
    job = build_custom_job(GROUND_JOB | {"data.tiles_per_satellite": 12})
    planner = ReturningPlanner(job.planner)
    planner.orbit = job.planner.build_variant(
        planner=structs.replace(job.scenario.planner, policy="none")
    )
    if has_bug:

        @wrap_function(monkeypatch, satellite, "select_owned")
        def select_owned(original, rows, initial_ranges, class_offsets):
            return unite_ranges(original(rows, initial_ranges, class_offsets), initial_ranges)

    codes = list_violation_codes(replace(job, planner=planner))
    assert codes == ({"trained-unowned-tile"} if has_bug else set())
