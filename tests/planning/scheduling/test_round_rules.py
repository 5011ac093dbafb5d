"""The cost of a round's shape, and the rules that depend on energy."""

import dataclasses
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs, run_epochs

from orbital_rebalancer.planning.forecast.snapshots import build_initial_snapshot
from orbital_rebalancer.planning.scheduling import round_shape
from orbital_rebalancer.planning.scheduling.epoch import (
    RoundModel,
    TransferReservation,
    _wastes_energy,
    draft_round,
)
from orbital_rebalancer.planning.scheduling.standbys import MAX_PARCEL_WH, choose_standbys
from orbital_rebalancer.planning.search.actions import Action


def compute_cost(duration_s, sample_count, predicted_rounds):
    candidate = SimpleNamespace(
        sample_totals=np.array([sample_count]),
        duration_s=duration_s,
        predicted_rounds=predicted_rounds,
        blocked_share=0,
    )
    return round_shape.compute_cost(candidate)


def test_fewer_rounds_are_worth_a_little_time():
    assert compute_cost(20.4, 200, 50) < compute_cost(10, 100, 100) < compute_cost(22, 200, 50)


def test_round_of_a_few_samples_loses_although_it_is_predicted_faster():
    assert compute_cost(15, 60, 300) < compute_cost(1, 4, 1000)


def test_round_waits_if_drained_relays_would_spend_more_than_drained_trainers():
    contacts = connect_pairs([(8, 0), *((index, index + 1) for index in range(7))], rate_bps=1e8)
    overrides = {"training.min_participation": "auto", "training.algorithm": "shampoo"}
    scenario, world = build_table_world(8, contacts, overrides | {"training.tiles_per_s": 0.1})
    label_counts = 1000 * np.array([[1, 0]] + [[0, 1]] * 7)
    planner = build_planner(scenario, world, label_counts)
    snapshot, budget = planner.build_initial_snapshot(), planner.budget
    _, predictor, demand = planner.strategy.get_option(Action())
    draft = draft_round(
        RoundModel(scenario, world, predictor, budget), snapshot, demand, 0.0, TransferReservation()
    )
    reserves_wh = np.add(*budget.get_relay_reserves(0.0))
    drained = msgspec.structs.replace(snapshot, levels_wh=reserves_wh + 10 * (np.arange(8) == 0))
    draft.forest.deadline_s = 1
    small = draft._replace(sample_totals=np.array([1, 0, 0, 0, 0, 0, 0, 1]))
    assert _wastes_energy(world, budget, drained, small)
    assert not _wastes_energy(world, budget, snapshot, small)
    assert not _wastes_energy(world, budget, drained, small._replace(sample_totals=np.full(8, 99)))


@pytest.mark.parametrize(("charged_counts", "expected"), [([1000, 1000], [0]), ([1000, 0], None)])
def test_charged_satellite_trains_alone_if_it_has_the_classes_of_the_drained(
    charged_counts, expected
):
    contacts = connect_pairs([(8, 0), *((0, index) for index in range(1, 8))], rate_bps=3e8)
    overrides = {"training.min_participation": "auto", "training.algorithm": "shampoo"}
    overrides |= {"training.tiles_per_s": 0.1, "training.samples_per_round": 1}
    overrides |= {"energy.allowance_wh_per_orbit": 17, "energy.eclipse_factor": 1}
    scenario, world = build_table_world(8, contacts, overrides)
    planner = build_planner(scenario, world, np.array([charged_counts] + [[1000, 1000]] * 7))
    snapshot, budget = planner.build_initial_snapshot(), planner.budget
    _, predictor, demand = planner.strategy.get_option(Action())
    spare_wh = np.where(np.arange(8) == 0, 10, 2.5 * budget.sample_wh)
    levels_wh = np.add(*budget.get_relay_reserves(0.0)) + spare_wh
    snapshot = msgspec.structs.replace(snapshot, levels_wh=levels_wh)
    draft = draft_round(
        RoundModel(scenario, world, predictor, budget), snapshot, demand, 0.0, TransferReservation()
    )
    assert (draft and draft.training["satellite"].tolist()) == expected


def test_charged_leader_trains_alone_if_the_reserve_for_parcels_drains_the_others():
    contacts = connect_pairs([(8, 0), *((0, index) for index in range(1, 8))], rate_bps=3e8)
    overrides = {"training.min_participation": "auto", "training.algorithm": "shampoo"}
    overrides |= {"training.tiles_per_s": 0.1, "training.samples_per_round": 1}
    overrides |= {"energy.allowance_wh_per_orbit": 17, "energy.eclipse_factor": 1}
    scenario, world = build_table_world(8, contacts, overrides)
    planner = build_planner(scenario, world, np.full((8, 2), 1000))
    snapshot, budget = planner.build_initial_snapshot(), planner.budget
    snapshot = msgspec.structs.replace(snapshot, leader=0)
    _, predictor, demand = planner.strategy.get_option(Action(is_in_orbit=True))
    spare_wh = np.where(np.arange(8) == 0, 10, MAX_PARCEL_WH + 2.5 * budget.sample_wh)
    levels_wh = snapshot.levels_wh - budget.compute_spare_energy(snapshot, 0.0) + spare_wh
    snapshot = msgspec.structs.replace(snapshot, levels_wh=levels_wh)
    draft = draft_round(
        RoundModel(scenario, world, predictor, budget), snapshot, demand, 0.0, TransferReservation()
    )
    assert (draft and draft.training["satellite"].tolist()) == [0]


def test_fast_satellite_draws_no_more_than_the_class_weights_can_balance():
    contacts = connect_pairs([(3, 0), (0, 1), (0, 2)])
    overrides = {"training.min_participation": "auto", "training.algorithm": "shampoo"}
    scenario, world = build_table_world(3, contacts, overrides | {"training.tiles_per_s": 1})
    world = dataclasses.replace(world, tiles_per_s=np.array([1000.0, 1, 1]))
    planner = build_planner(scenario, world, 4000 * np.eye(3, dtype=int))
    snapshot = planner.build_initial_snapshot()
    schedule = planner.schedule_epoch(snapshot)
    class_totals = schedule.sample_counts.sum(0)
    assert class_totals[0] > 4 * class_totals[1]
    assert class_totals.min() > 0.09 * class_totals.mean()


@pytest.mark.parametrize("slow_pairs", [[(0, 1)], [(2, 0), (2, 1), (3, 0)]])
def test_slow_contacts_of_either_kind_do_not_enlarge_the_relay_reserve(slow_pairs):
    fast_pairs = [pair for pair in [(0, 1), (2, 0), (2, 1), (3, 0)] if pair not in slow_pairs]
    contacts = connect_pairs(fast_pairs) + connect_pairs(slow_pairs, rate_bps=1e6)
    scenario, world = build_table_world(2, contacts, station_count=2)
    budget = build_planner(scenario, world, np.full((2, 2), 100)).budget
    assert budget.hop_s == pytest.approx(8 * scenario.training.model_bytes / 1e9)


def test_standbys_are_not_reached_through_drained_relays():
    contacts = connect_pairs([(index, (index + 1) % 12) for index in range(12)])
    _, world = build_table_world(12, contacts)
    snapshot = build_initial_snapshot(world, np.full((12, 2), 100))
    snapshot = msgspec.structs.replace(snapshot, leader=0)
    assert choose_standbys(world, snapshot, 0.0, np.arange(12) != 1) == (11, 10)


def list_fixed_totals(directory, slow_tiles_per_s, min_participation, label_counts, horizon_s=2e4):
    """Return the first round's samples. sat0 is slow, and the two others train 100 tiles/s."""
    path = directory / "overrides.csv"
    path.write_text(f"satellite,tiles_per_s\nsat0,{slow_tiles_per_s}\n")
    overrides = {"constellation.overrides": str(path), "training.tiles_per_s": 100}
    overrides |= {"training.algorithm": "fedavgm", "training.horizon_s": horizon_s}
    overrides |= {"training.samples_per_round": 32, "training.min_participation": min_participation}
    scenario, world = build_table_world(3, connect_pairs([(3, 0), (3, 1), (3, 2)]), overrides)
    [schedule], _ = run_epochs(scenario, world, np.array(label_counts), 1)
    return schedule.sample_counts.sum(axis=1).tolist()


@pytest.mark.parametrize("tiles_per_s", [5, 0.05])
def test_round_waits_for_the_fixed_samples_of_a_slow_satellite(tmp_path, tiles_per_s):
    assert list_fixed_totals(tmp_path, tiles_per_s, 1.0, [[500, 500]] * 3) == [32, 32, 32]


@pytest.mark.parametrize("min_participation", [0.3, "auto"])
def test_slow_satellite_draws_its_fixed_samples_or_none(tmp_path, min_participation):
    assert list_fixed_totals(tmp_path, 5, min_participation, [[500, 500]] * 3) == [0, 32, 32]
    assert list_fixed_totals(tmp_path, 90, min_participation, [[500, 500]] * 3) == [32, 32, 32]
    sole_holder = [[500, 500], [500, 0], [500, 0]]
    assert list_fixed_totals(tmp_path, 5, min_participation, sole_holder) == [32, 32, 32]


def test_round_omits_a_satellite_whose_fixed_samples_outlast_the_horizon(tmp_path):
    sole_holder = [[500, 500], [500, 0], [500, 0]]
    assert list_fixed_totals(tmp_path, 0.05, "auto", sole_holder, horizon_s=600) == [0, 32, 32]


def test_fixed_round_does_not_wait_for_a_processor_that_a_fault_has_slowed():
    overrides = {"training.samples_per_round": 64, "training.min_participation": 1.0}
    scenario, world = build_table_world(3, connect_pairs([(3, 0), (3, 1), (3, 2)]), overrides)
    planner = build_planner(scenario, world, np.full((3, 2), 500))
    snapshot = build_initial_snapshot(world, planner.initial_counts)
    slowed = msgspec.structs.replace(snapshot, slow_rates=((0, 0, 0.05),))
    deadline_s = planner.schedule_epoch(snapshot).deadline_s
    assert planner.schedule_epoch(slowed).deadline_s < 2 * deadline_s


@pytest.mark.parametrize("short_count", [1, 3])
def test_short_pass_cuts_the_fixed_samples_of_a_slow_satellite_too(short_count):
    """200 samples take about 200 s, and a short pass lasts 100 s."""
    contacts = connect_pairs([(3, index) for index in range(short_count)], 0, 100)
    contacts += connect_pairs([(3, index) for index in range(short_count, 3)])
    scenario, world = build_table_world(3, contacts, {"training.samples_per_round": 200})
    world = replace(world, tiles_per_s=np.array([1.0, 1.1, 1.1]))
    [schedule], _ = run_epochs(scenario, world, np.full((3, 2), 500), 1)
    assert 0 < schedule.sample_counts[0].sum() < 200
