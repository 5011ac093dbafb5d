"""Slow links or satellites and late contacts neither stop a feasible job nor hang the planner."""

from dataclasses import replace
from itertools import combinations

import numpy as np
import pytest
from support.scheduling_worlds import (
    build_planner,
    build_scenario,
    build_table_world,
    connect_pairs,
    run_epochs,
)

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.scheduling.links import get_links, search_arrivals
from orbital_rebalancer.planning.scheduling.waiting import get_max_wait

AUTO = {"training.min_participation": "auto", "training.algorithm": "shampoo"}


def connect_station(satellite_count):
    return connect_pairs([(satellite_count, index) for index in range(satellite_count)])


def test_wait_covers_the_model_on_a_table_uplink_that_starts_late():
    contacts = connect_pairs([(1, 0)], 11_000, 19_000, 2e5)
    scenario, world = build_table_world(1, contacts, AUTO)
    assert get_max_wait(scenario.training, world, None) == 8 * scenario.training.model_bytes / 2e5


def test_wait_covers_the_model_on_a_computed_uplink_that_is_not_yet_in_view():
    overrides = {"constellation.inclination_deg": 0, "ground.stations": [[-89.0, 0.0]]}
    scenario = build_scenario(AUTO | overrides | {"ground.uplink_rate_bps": 2e5})
    wait_s = get_max_wait(scenario.training, build_world(scenario), None)
    assert wait_s == 8 * scenario.training.model_bytes / 2e5


@pytest.mark.parametrize(
    ("overrides", "expected_message"),
    [
        ({"ground.uplink_rate_bps": 1}, "the uplinks carry at most"),
        ({"ground.uplink_rate_bps": 1, "training.max_contact_wait_s": 1e9}, "the uplinks carry"),
        ({"training.model_bytes": 1e18}, "the uplinks carry at most"),
        ({"training.tiles_per_s": 1e-6}, "one sample takes"),
    ],
)
def test_planner_reads_no_contact_far_beyond_the_horizon(overrides, expected_message, monkeypatch):
    scenario = build_scenario(AUTO | overrides | {"training.horizon_s": 120})
    world = build_world(scenario)
    get_overlapping, max_end_s = world.contacts.get_overlapping, 3 * world.energy.end_s

    def get_bounded_contacts(start_s, end_s):
        assert end_s <= max_end_s
        return get_overlapping(start_s, end_s)

    monkeypatch.setattr(world.contacts, "get_overlapping", get_bounded_contacts)
    planner = build_planner(scenario, world, np.full((world.satellite_count, 2), 100))
    with pytest.raises(InfeasibleError, match=f"{expected_message}.*horizon_s = 120"):
        planner.schedule_epoch(planner.build_initial_snapshot())


@pytest.mark.parametrize("mesh_bps", [1e5, 5e6])
@pytest.mark.parametrize("min_participation", ["auto", 0.8])
def test_relay_reserve_of_unused_slow_links_does_not_stop_direct_rounds(
    mesh_bps, min_participation
):
    contacts = connect_pairs([(4, 0), (4, 1)])
    contacts += connect_pairs(list(combinations(range(4), 2)), rate_bps=mesh_bps)
    overrides = {"energy.initial_wh": 60, "energy.idle_w": 0, "energy.allowance_wh_per_orbit": 0}
    overrides |= {"training.min_participation": min_participation}
    scenario, world = build_table_world(4, contacts, overrides)
    schedules, _ = run_epochs(scenario, world, np.full((4, 2), 300), 3)
    assert all(len(schedule.training) >= 2 for schedule in schedules)


@pytest.mark.parametrize("slow_bps", [2e6, 2e7])
def test_slow_links_of_one_satellite_do_not_delay_its_fast_peers(slow_bps):
    contacts = connect_pairs([(6, 0), *combinations(range(5), 2)], rate_bps=2e9)
    contacts += connect_pairs([(peer, 5) for peer in range(5)], rate_bps=slow_bps)
    links = get_links(build_table_world(6, contacts)[1], 0, 10)
    links = links._replace(end_s=np.minimum(links.end_s, 10))
    arrivals_s, _ = search_arrivals(np.where(np.arange(7) == 6, 0, np.inf), links, 8e8, 0)
    assert (arrivals_s[:5] < 1).all()
    assert arrivals_s[5] == np.inf


@pytest.mark.parametrize("samples_per_round", [32, "auto"])
def test_round_does_not_wait_for_a_spare_trainer_that_is_far_slower(samples_per_round):
    overrides = {"training.min_participation": 0.9, "training.samples_per_round": samples_per_round}
    overrides["energy.initial_wh"] = 120
    scenario, world = build_table_world(12, connect_station(12), overrides)
    world = replace(world, tiles_per_s=np.where(np.arange(12) == 3, 0.02, 20.0))
    schedules, _ = run_epochs(scenario, world, np.full((12, 2), 100), 3)
    assert [len(schedule.training) for schedule in schedules] == [11] * 3
    assert max(schedule.deadline_s - schedule.start_s for schedule in schedules) < 17


def test_round_keeps_the_spare_trainers_that_are_in_time():
    contacts = connect_pairs([(40, index) for index in range(21)])
    contacts += connect_pairs([(40, 21)], 15)
    contacts += connect_pairs([(40, index) for index in range(22, 40)], 280)
    overrides = {"training.min_participation": 0.5, "training.samples_per_round": 512}
    scenario, world = build_table_world(40, contacts, overrides)
    planner = build_planner(scenario, world, np.full((40, 2), 1000))
    schedule = planner.schedule_epoch(planner.build_initial_snapshot())
    assert (len(schedule.training), schedule.eligible.sum()) == (22, 40)


def test_transfer_does_not_wait_for_a_late_contact_that_a_newer_plan_can_use():
    contacts = connect_station(2) + connect_pairs([(0, 1)], 600, 10_000)
    overrides = {"planner.policy": "full", "training.samples_per_round": 512}
    overrides |= {"training.tiles_per_s": 0.5, "energy.initial_wh": 120}
    scenario, world = build_table_world(2, contacts, overrides)
    schedules, _ = run_epochs(scenario, world, 1000 * np.eye(2, dtype=int), 3)
    assert max(schedule.plan_age_s for schedule in schedules) < 240
    assert sum(schedule.transfers["tile_count"].sum() for schedule in schedules) > 0


def test_transfer_waits_for_a_late_contact_if_no_newer_plan_can_arrive():
    pairs = [(2, 0), (2, 1)]
    contacts = connect_pairs(pairs, 0, 100) + connect_pairs(pairs, 1020, 10_000)
    contacts += connect_pairs([(0, 1)], 600, 700)
    overrides = {"planner.policy": "full", "training.samples_per_round": 512}
    overrides |= {"training.tiles_per_s": 0.5, "energy.initial_wh": 120}
    scenario, world = build_table_world(2, contacts, overrides)
    [schedule], _ = run_epochs(scenario, world, 1000 * np.eye(2, dtype=int), 1)
    assert schedule.plan_age_s >= 600


def test_leader_trains_alone_if_the_search_has_decided_so_on_a_slow_mesh():
    contacts = connect_station(12) + connect_pairs(list(combinations(range(12), 2)), rate_bps=3e7)
    overrides = AUTO | {"training.aggregator": "orbit", "training.tiles_per_s": 500}
    scenario, world = build_table_world(12, contacts, overrides | {"energy.initial_wh": 120})
    planner = build_planner(scenario, world, np.full((12, 2), 5000))
    snapshot = planner.build_initial_snapshot()
    snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
    snapshot.levels_wh[snapshot.leader] = (
        60  # too little for STANDBY_ROUND_COUNT rounds as a standby
    )
    assert planner.restore_state(snapshot).decision.action.is_direct
    assert planner.schedule_epoch(snapshot).training["satellite"].tolist() == [snapshot.leader]
