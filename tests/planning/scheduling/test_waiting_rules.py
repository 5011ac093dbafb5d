"""The duration of an idle epoch."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_table_world, connect_pairs

from orbital_rebalancer.planning.forecast.snapshots import build_initial_snapshot
from orbital_rebalancer.planning.scheduling.waiting import choose_wait

GROUND = 2
OPEN_UPLINK = connect_pairs([(GROUND, 0)])
LATER_UPLINK = connect_pairs([(GROUND, 1)], start_s=50)


def compute_wait_s(contacts, idle_s, leader=None, overrides=None):
    scenario, world = build_table_world(2, contacts, overrides)
    snapshot = replace(build_initial_snapshot(world, np.full((2, 2), 100)), leader=leader)
    return choose_wait(scenario.training, world, snapshot, idle_s)


@pytest.mark.parametrize(("idle_s", "expected_wait_s"), [(0, 1), (400, 100), (4000, 300)])
def test_backoff_is_a_bounded_share_of_the_idle_time(idle_s, expected_wait_s):
    assert compute_wait_s(OPEN_UPLINK, idle_s) == expected_wait_s


@pytest.mark.parametrize(("leader", "expected_wait_s"), [(None, 50), (0, 10)])
def test_only_the_ground_waits_for_the_next_uplink(leader, expected_wait_s):
    assert compute_wait_s(LATER_UPLINK, 40, leader) == expected_wait_s


@pytest.mark.parametrize(("max_contact_wait_s", "expected_wait_s"), [(20, 50), (300, 100)])
def test_backoff_over_the_contact_wait_ends_at_the_next_uplink(max_contact_wait_s, expected_wait_s):
    overrides = {"training.max_contact_wait_s": max_contact_wait_s}
    assert compute_wait_s(OPEN_UPLINK + LATER_UPLINK, 400, overrides=overrides) == expected_wait_s
