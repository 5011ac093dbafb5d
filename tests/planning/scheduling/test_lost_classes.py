"""No round trains a model on too few classes while failures withhold the others."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.schedule_validator import validate_schedule
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs

from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot, delay_snapshot

LABEL_COUNTS = 500 * np.eye(5, dtype=int).repeat(2, axis=1)
"""Each of five satellites holds two of the ten classes."""
STAR = [(0, 1), (0, 2), (0, 3), (0, 4), (5, 0)]
LINE = [(0, 1), (1, 2), (2, 3), (3, 4), (5, 0)]


class TrainedJob:
    """A job after three rounds, each with the given accuracy."""

    def __init__(self, contacts, accuracy=0.7, aggregator="orbit", **training):
        settings = {"aggregator": aggregator, "min_participation": 0.8, "target_accuracy": 0.8}
        overrides = {f"training.{key}": value for key, value in (settings | training).items()}
        overrides |= {"planner.policy": "none", "training.tiles_per_s": 500}
        self.scenario, self.world = build_table_world(5, contacts, overrides)
        self.planner = build_planner(self.scenario, self.world, LABEL_COUNTS)
        self.snapshot = self.planner.build_initial_snapshot()
        if aggregator == "orbit":
            self.snapshot = replace(self.snapshot, leader=0)
        while self.snapshot.round_count < 3:
            self.run_epoch()
        self.snapshot = replace(self.snapshot, accuracies=(accuracy,) * 3)

    def run_epoch(self, suspects=(), **changes):
        """Return the number of classes that the epoch samples."""
        snapshot = replace(self.snapshot, silent=np.isin(np.arange(5), suspects), **changes)
        schedule = self.planner.schedule_epoch(snapshot)
        validate_schedule(self.scenario, self.world, snapshot, schedule)
        self.snapshot = advance_snapshot(snapshot, schedule, self.world)
        return int(schedule.sample_counts.any(0).sum())

    def skip_time(self, duration_s):
        self.snapshot = delay_snapshot(self.snapshot, self.world, duration_s)


@pytest.mark.parametrize("aggregator", ["orbit", "ground"])
@pytest.mark.parametrize(("pairs", "suspects"), [(STAR, (1, 2, 3, 4)), (LINE, (2,))])
def test_rounds_wait_for_the_classes_behind_suspects(aggregator, pairs, suspects):
    job = TrainedJob(connect_pairs(pairs), aggregator=aggregator)
    assert [job.run_epoch(suspects) for _ in range(4)] == [0] * 4
    if aggregator == "ground":  # A leader in orbit would return its lease.
        job.skip_time(2000)
        assert [job.run_epoch(suspects) for _ in range(4)] == [0] * 4
    assert job.run_epoch() == 10


def test_rounds_wait_for_drained_holders():
    job = TrainedJob(connect_pairs(STAR))
    levels_wh = job.snapshot.levels_wh.copy()
    levels_wh[1:] = job.scenario.energy.reserve_wh
    assert job.run_epoch(levels_wh=levels_wh) == 0


def test_rounds_continue_without_classes_that_the_accuracy_does_not_need():
    assert TrainedJob(connect_pairs(STAR)).run_epoch((4,)) == 8


def test_rounds_continue_if_the_model_can_still_learn_from_the_remaining_classes():
    assert TrainedJob(connect_pairs(STAR), accuracy=0.3).run_epoch((3, 4)) == 6


def test_rounds_continue_if_the_remaining_classes_support_the_target():
    assert TrainedJob(connect_pairs(STAR), target_accuracy=0.5).run_epoch((3, 4)) == 6


def test_rounds_continue_if_the_contacts_lack_the_classes_without_any_failure():
    contacts = connect_pairs([(5, 0), (0, 1), (0, 2)]) + connect_pairs([(0, 3), (0, 4)], 0, 100)
    job = TrainedJob(contacts)
    job.skip_time(100)
    assert 4 in [job.run_epoch((2,)) for _ in range(3)]


def test_wait_has_a_timeout_if_a_later_contact_bypasses_the_suspect():
    contacts = connect_pairs(LINE) + connect_pairs([(1, 3)], 3000, 3100)
    job = TrainedJob(contacts, aggregator="ground")
    assert job.run_epoch((2,)) == 0
    job.skip_time(job.scenario.training.contact_wait_s)
    assert 4 in [job.run_epoch((2,)) for _ in range(3)]


def test_round_retries_the_failed_links_that_withhold_the_classes():
    """Without suspects, no probe would show that the links work again."""
    job = TrainedJob(connect_pairs(STAR))
    assert job.run_epoch(failed_links=tuple(STAR[:4])) == 10
