"""A round waits for the only holder of a class, a straggler, only if the target may need it."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs, run_epochs

from orbital_rebalancer.planning.planner_state import decode_state
from orbital_rebalancer.prediction.progress import ProgressState


def build_straggler_case(straggler_tiles_per_s=0.02, **overrides):
    overrides = {"training.min_participation": 0.5, "training.target_accuracy": 0.5} | overrides
    contacts = connect_pairs([(6, satellite) for satellite in range(6)])
    scenario, world = build_table_world(6, contacts, overrides)
    world = replace(world, tiles_per_s=np.append(straggler_tiles_per_s, np.full(5, 50.0)))
    label_counts = np.full((6, 10), 30)
    label_counts[1:, 0] = 0
    return scenario, world, label_counts


def measure_second_round(straggler_tiles_per_s):
    schedules, _ = run_epochs(*build_straggler_case(straggler_tiles_per_s), 2)
    assert len(schedules[1].training)
    return schedules[1].deadline_s - schedules[1].start_s


def test_round_does_not_wait_for_a_class_that_the_target_does_not_need():
    eligible_s, ineligible_s = map(measure_second_round, (0.02, 0.0002))
    assert eligible_s < 5 * ineligible_s


@pytest.mark.parametrize(
    "overrides", [{"training.target_accuracy": 0.85}, {"training.target_class_recall": 0.1}]
)
def test_round_waits_for_a_class_that_the_target_needs(overrides):
    [schedule], _ = run_epochs(*build_straggler_case(**overrides), 1)
    assert schedule.sample_counts[0].any()


@pytest.mark.parametrize(
    ("progress", "round_count", "expected"), [(0.1, 1, False), (1.1, 1, True), (0.1, 10**6, True)]
)
def test_rounds_of_an_overdue_job_wait_for_the_class(progress, round_count, expected):
    case = build_straggler_case()
    _, (_, snapshot) = run_epochs(*case, 1)
    state = decode_state(snapshot)
    state.progress = ProgressState(progress, round_count)
    snapshot = msgspec.structs.replace(
        snapshot, planner_state=state.to_bytes(), round_count=round_count
    )
    assert build_planner(*case).schedule_epoch(snapshot).sample_counts[0].any() == expected


def test_round_does_not_wait_for_a_sole_holder_with_slow_links():
    def measure_round(holder_rate_bps):
        contacts = connect_pairs([(6, satellite) for satellite in range(1, 6)])
        contacts += connect_pairs([(6, 0)], rate_bps=holder_rate_bps)
        overrides = {"training.min_participation": 0.5, "training.target_accuracy": 0.5}
        case = build_table_world(6, contacts, overrides | {"training.model_bytes": 20e6})
        (_, schedule), _ = run_epochs(*case, build_straggler_case()[2], 2)
        assert len(schedule.training)
        return schedule.deadline_s - schedule.start_s

    assert measure_round(1e6) < 5 * measure_round(1e3)
