"""Open bug: every round waits for a straggler that is the only holder of a class."""

from dataclasses import replace

import numpy as np
from known_issues.support import guard_setup, mark_known_issue
from planning.scheduling_worlds import build_table_world, connect_pairs, run_epochs


def measure_second_round(straggler_tiles_per_s):
    overrides = {"training.min_participation": 0.5, "training.target_accuracy": 0.5}
    contacts = connect_pairs([(6, satellite) for satellite in range(6)])
    scenario, world = build_table_world(6, contacts, overrides)
    world = replace(world, tiles_per_s=np.append(straggler_tiles_per_s, np.full(5, 50.0)))
    label_counts = np.full((6, 10), 30)
    label_counts[1:, 0] = 0
    schedules, _ = run_epochs(scenario, world, label_counts, 2)
    assert len(schedules[1].training)
    return schedules[1].deadline_s - schedules[1].start_s


@mark_known_issue("with a numeric min_participation, a round waits for every eligible class")
def test_round_does_not_wait_for_a_class_that_the_target_does_not_need():
    with guard_setup():
        eligible_s, ineligible_s = map(measure_second_round, (0.02, 0.0002))
    assert eligible_s < 5 * ineligible_s
