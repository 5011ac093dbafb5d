"""A leader in orbit that cannot train alternates brief probes with waits that have no plan."""

import numpy as np
from msgspec.structs import replace
from support.schedule_validator import validate_schedule
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs

from orbital_rebalancer.planning.scheduling.epoch import draft_control_epoch
from orbital_rebalancer.planning.scheduling.idle_probes import split_idle_epoch

WAIT_S = 40.0


def split_wait(contacts, has_probed):
    """sat0 leads, and sat2 is a suspect. Return the epoch of WAIT_S, and its replacement."""
    scenario, world = build_table_world(3, [*contacts, *connect_pairs([(3, 0)])])
    planner = build_planner(scenario, world, np.full((3, 2), 50))
    snapshot = replace(planner.build_initial_snapshot(), leader=0, silent=np.arange(3) == 2)
    draft = draft_control_epoch(world, planner.budget, snapshot, WAIT_S).add_probes(world, snapshot)
    assert 2 in draft.hops["target"]
    return draft, split_idle_epoch(world, planner.budget, snapshot, draft, has_probed)


def test_connected_suspect_gets_a_brief_probe_and_then_a_wait_without_hops():
    contacts = connect_pairs([(0, 1), (1, 2)])
    (_, probe), (_, wait) = split_wait(contacts, False), split_wait(contacts, True)
    assert 2 in probe.hops["target"]
    assert probe.forest.deadline_s < 1
    assert (len(wait.hops), wait.forest.deadline_s) == (0, WAIT_S)


def test_wait_ends_when_the_contact_to_a_suspect_opens():
    _, wait = split_wait([*connect_pairs([(0, 1)]), *connect_pairs([(1, 2)], 15, 20)], False)
    assert (len(wait.hops), wait.forest.deadline_s) == (0, 15)


def test_probe_that_a_relay_must_store_keeps_the_whole_epoch():
    contacts = [*connect_pairs([(0, 1)], 0, 5), *connect_pairs([(1, 2)], 15, 20)]
    draft, result = split_wait([*contacts, *connect_pairs([(0, 1)], 30, 50)], False)
    assert result is draft


def test_planner_alternates_probes_and_waits_while_the_only_trainer_is_a_suspect():
    contacts = connect_pairs([(0, 1), (2, 0)])
    scenario, world = build_table_world(2, contacts, {"training.aggregator": "orbit"})
    planner = build_planner(scenario, world, [[0, 0], [50, 50]])
    snapshot = replace(planner.build_initial_snapshot(), leader=0, silent=np.arange(2) == 1)
    has_hops = []
    for epoch in range(1, 7):
        schedule = planner.schedule_epoch(snapshot := replace(snapshot, epoch=epoch))
        validate_schedule(scenario, world, snapshot, schedule)
        has_hops.append(len(schedule.hops) > 0)
        assert (schedule.deadline_s - schedule.start_s < 0.5) == has_hops[-1]
        snapshot = replace(
            snapshot, time_s=schedule.deadline_s, planner_state=schedule.planner_state
        )
    assert has_hops == [True, False] * 3
