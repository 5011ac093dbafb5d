"""Open bugs in planning, leadership transfers and quantization."""

import numpy as np
from support.known_issues import guard_setup, mark_known_issue
from support.scheduling_worlds import build_table_world, connect_pairs, run_epochs


@mark_known_issue("the limit on a plan's age yields for satellites that no newer plan can reach")
def test_transfer_starts_within_240_s_of_its_solve():
    pairs = [(2, 0), (2, 1)]
    contacts = connect_pairs(pairs, 0, 100) + connect_pairs(pairs, 1020, 10_000)
    contacts += connect_pairs([(0, 1)], 600, 700)
    overrides = {"planner.policy": "full", "training.samples_per_round": 512}
    overrides |= {"training.tiles_per_s": 0.5, "energy.initial_wh": 120}
    with guard_setup():
        scenario, world = build_table_world(2, contacts, overrides)
        [schedule], _ = run_epochs(scenario, world, 1000 * np.eye(2, dtype=int), 1)
    assert schedule.plan_age_s < 240
