"""Rounds of a ground leader that span several passes."""

import numpy as np
from support.scheduling_worlds import build_table_world, connect_pairs, run_epochs

from orbital_rebalancer.records.arrays import HopKind

GROUND_LEADER = {"training.aggregator": "ground", "training.horizon_s": 86400}


def schedule_first_round(count, contacts, overrides, label_counts):
    scenario, world = build_table_world(count, contacts, GROUND_LEADER | overrides)
    return run_epochs(scenario, world, label_counts, 1)[0][0]


def test_full_participation_waits_longer_than_an_orbit():
    contacts = connect_pairs([(2, 0)], 0, 40000) + connect_pairs([(2, 1)], 30000, 31000)
    overrides = {"training.min_participation": 1.0, "training.max_contact_wait_s": 86400}
    schedule = schedule_first_round(2, contacts, overrides, np.full((2, 2), 100))
    assert len(schedule.training) == 2


def test_every_satellite_receives_a_model_that_outlasts_one_pass():
    contacts = [
        row
        for start_s in (0, 100, 200)
        for satellite in range(4)
        for row in (
            (4, satellite, start_s, start_s + 48, 2e6),
            (satellite, 4, start_s, start_s + 90, 1e9),
        )
    ]
    overrides = {"training.broadcast_bits": 8, "training.model_bytes": 1e8}
    schedule = schedule_first_round(4, contacts, overrides, np.full((4, 2), 100))
    stripe_hops = schedule.hops[schedule.hops["kind"] == HopKind.MODEL]
    assert len(schedule.training) == 4
    assert len(set(stripe_hops["contact"])) == 4 * 3


def test_default_round_waits_for_later_passes_if_the_uplink_is_slow():
    contacts = [
        row
        for satellite in range(4)
        for row in connect_pairs([(4, satellite)], 110 * satellite, 9000, 1e6)
    ]
    overrides = {"training.min_participation": "auto", "training.algorithm": "shampoo"}
    overrides["energy.initial_wh"] = 120
    schedule = schedule_first_round(4, contacts, overrides, 1000 * np.eye(4, dtype=int))
    assert len(schedule.training) == 4
