"""What the policy downlink sends, and when the policy planned prefers it."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.capture import ImagingPlan
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot, build_initial_snapshot
from orbital_rebalancer.planning.ground import planner as ground_planner
from orbital_rebalancer.planning.ground.choice import SitePlanner, add_ground_site, explain_job
from orbital_rebalancer.planning.ground.rounds import SHAMPOO_REUSE_SETTINGS
from orbital_rebalancer.scenario.loader import load_scenario

GROUND = 3
SETTINGS = {
    "planner.policy": "downlink",
    "ground.tiles_per_s": 100,
    "data.tile_bytes": 1e6,
    "training.algorithm": "auto",
    "training.min_participation": "auto",
    "training.target_accuracy": 0.8,
}
CHAIN = connect_pairs([(0, 1), (1, 2)]) + connect_pairs([(0, GROUND)], rate_bps=8e6)
"""Only satellite 0 has a downlink, which carries one tile a second."""
LABEL_COUNTS = np.array([[5000, 500, *[0] * 8], [0, 0, *[500] * 4, *[0] * 4], [0] * 6 + [500] * 4])


def build_chain_planner(overrides=None, label_counts=LABEL_COUNTS, contacts=CHAIN):
    return build_planner(
        *build_table_world(3, contacts, SETTINGS | (overrides or {})), label_counts
    )


def roll_out(planner, end_s):
    """Return the schedules of a run without faults, and the snapshots after them."""
    site, schedules, snapshots = SitePlanner(planner), [], []
    snapshot = build_initial_snapshot(planner.world, planner.initial_counts)
    while snapshot.time_s < end_s:
        schedules.append(site.schedule_epoch(snapshot))
        snapshots.append(snapshot := advance_snapshot(snapshot, schedules[-1], planner.world))
    return schedules, snapshots


def test_relays_fill_the_downlink_with_equal_numbers_of_all_classes():
    schedules, snapshots = roll_out(build_chain_planner(), 300)
    counts = snapshots[-1].ground_counts
    assert counts.sum() > 0.9 * snapshots[-1].time_s
    assert counts.max() - counts.min() <= 3
    assert not any(schedule.sample_counts.any() for schedule in schedules)
    assert sum(bool(schedule.ground_round) for schedule in schedules) > 3


def test_round_draws_only_tiles_that_the_ground_owned_before_its_epoch():
    schedules, snapshots = roll_out(build_chain_planner(), 300)
    rounds = [
        (schedule.ground_round.sample_counts, snapshot.ground_counts)
        for schedule, snapshot in zip(schedules[1:], snapshots, strict=False)
        if schedule.ground_round
    ]
    assert rounds and all((drawn <= owned).all() for drawn, owned in rounds)


def test_scarce_class_reserves_a_downlink_that_opens_after_its_source_has_left():
    """Satellite 2 reaches the others only before the fast downlink of satellite 1 opens."""
    contacts = connect_pairs([(0, 1)]) + connect_pairs([(1, 2)], 60, 100)
    contacts += connect_pairs([(0, GROUND)], rate_bps=8e6) + connect_pairs([(1, GROUND)], 300, 400)
    schedules, _ = roll_out(build_chain_planner(contacts=contacts), 100)
    transfers = np.concatenate([schedule.transfers for schedule in schedules])
    hops = np.concatenate([schedule.select_tile_hops() for schedule in schedules])
    assert (hops["start_s"] >= 300).any()
    assert transfers["tile_count"][transfers["source"] == 2].sum() > 40


def test_downlink_keeps_the_reserve():
    drained = {"energy.initial_wh": 49, "energy.reserve_wh": 48, "energy.eclipse_factor": 1}
    _, snapshots = roll_out(
        build_chain_planner(drained | {"energy.allowance_wh_per_orbit": 30}), 600
    )
    assert min(snapshot.levels_wh.min() for snapshot in snapshots) >= 48
    assert 0 < snapshots[-1].ground_counts.sum() < 0.5 * snapshots[-1].time_s


def test_downlink_stops_at_the_energy_budget_and_the_ground_trains_on():
    schedules, snapshots = roll_out(build_chain_planner({"training.energy_budget_wh": 4}), 600)
    assert 3.9 < snapshots[-1].spent_wh <= 4
    last_index = max(index for index, item in enumerate(schedules) if len(item.transfers))
    assert any(schedule.ground_round for schedule in schedules[last_index + 1 :])


def test_common_classes_wait_for_a_scarce_one_only_while_tiles_are_captured(monkeypatch):
    monkeypatch.setattr(ground_planner, "MIN_BACKLOG_COUNT", 10)
    monkeypatch.setattr(ground_planner, "MAX_BACKLOG_RATIO", 1)
    label_counts = LABEL_COUNTS.copy()
    label_counts[2, -1] = 1
    planner = build_chain_planner(label_counts=label_counts)
    planner.profile = replace(planner.profile, imaging=ImagingPlan([0.0, 400.0], [[0] * 3] * 2))
    _, snapshots = roll_out(planner, 800)
    earlier = [snapshot for snapshot in snapshots if snapshot.time_s < 400][-1]
    assert earlier.ground_counts.max() <= 20 < snapshots[-1].ground_counts.max()


@pytest.mark.parametrize(("tile_bytes", "prefers_ground"), [(1e3, True), (1e8, False)])
def test_planned_trains_where_the_forecast_is_sooner(tile_bytes, prefers_ground):
    settings = {"planner.policy": "planned", "data.tile_bytes": tile_bytes}
    settings |= {"ground.tiles_per_s": 5000, "training.model_bytes": 1e6}
    planner = build_chain_planner(settings, np.full((3, 10), 2000))
    explanation = explain_job(planner)
    (row,) = (row for row in explanation.alternatives if row.move == "downlink")
    assert row.is_chosen == prefers_ground
    assert sum(row.is_chosen for row in explanation.alternatives) == 1
    times_s = {name: item.mission_time_s for name, item in explanation.forecasts.items()}
    assert times_s["planned"] <= min(times_s["downlink"], times_s["none"])
    schedules, _ = roll_out(planner, 5)
    assert any(schedule.sample_counts.any() for schedule in schedules) != prefers_ground


@pytest.mark.parametrize(
    "overrides",
    [{"planner.policy": "none"}, {"planner.policy": "planned", "ground.tiles_per_s": ""}],
)
def test_other_jobs_keep_their_planner(overrides):
    planner = build_chain_planner(overrides)
    assert add_ground_site(planner) is planner


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({}, "set ground.tiles_per_s"),
        ({"ground.tiles_per_s": 0}, "ground.tiles_per_s"),
        ({"ground.tiles_per_s": 9, "training.algorithm": "fedbuff"}, "cannot be combined"),
    ],
)
def test_unsupported_settings_are_refused(overrides, message):
    with pytest.raises(InputError, match=message):
        load_scenario(overrides={"planner.policy": "downlink"} | overrides)


@pytest.mark.parametrize("weight_decay", [None, 0.3])
def test_reused_tiles_get_more_regularization_unless_the_scenario_sets_it(weight_decay):
    overrides = {"training.weight_decay": weight_decay, "training.algorithm": "shampoo"}
    schedules, _ = roll_out(build_chain_planner(overrides), 400)
    first, *_, last = (schedule.recipe for schedule in schedules if schedule.ground_round)
    assert (first.color_jitter, first.shifts) == (0, False)
    assert last.color_jitter and last.shifts
    assert last.weight_decay == (weight_decay or SHAMPOO_REUSE_SETTINGS["weight_decay"])


@pytest.mark.parametrize(("spread", "has_jitter"), [(1, False), (20, True)])
def test_ground_jitters_only_colors_that_vary_as_much_within_a_class(tmp_path, spread, has_jitter):
    """The classes differ by 3% in brightness."""
    labels, rng = np.arange(600) % 3, np.random.default_rng(0)
    colors = rng.normal(170 + 5 * labels[:, None], spread, (len(labels), 3))
    images = colors[:, None, None] + rng.normal(0, 3, (len(labels), 8, 8, 3))
    np.savez(tmp_path / "images.npz", images=images.clip(0, 255).astype("uint8"), labels=labels)
    overrides = {
        "constellation.planes": 1,
        "data.source": str(tmp_path / "images.npz"),
        "data.skew": "iid",
        "data.tile_size": 8,
        "data.tiles_per_satellite": 25,
        "planner.pilot": False,
    }
    inputs = load_inputs(load_scenario(overrides=SETTINGS | overrides))
    planner = build_chain_planner()
    tolerates_jitter = inputs.profile.tolerates_color_jitter
    planner.profile = replace(planner.profile, tolerates_color_jitter=tolerates_jitter)
    *_, last = (schedule.recipe for schedule in roll_out(planner, 400)[0] if schedule.ground_round)
    assert last.shifts and bool(last.color_jitter) == has_jitter


@pytest.mark.parametrize("tile_bytes", [1e5, 1e2], ids=["slow-downlink", "slow-ground"])
def test_forecast_of_a_fixed_duration_has_the_tiles_of_its_horizon(monkeypatch, tile_bytes):
    settings = {"training.objective": "accuracy", "training.horizon_s": 300}
    settings |= {"training.samples_per_round": 100, "data.tile_bytes": tile_bytes}
    planner = build_chain_planner(settings, np.full((3, 10), 20_000))
    monkeypatch.setattr("orbital_rebalancer.planning.ground.forecast.MAX_EPOCH_COUNT", 40)
    rollout = SitePlanner(planner).rollout
    forecast, (_, snapshots) = rollout.build_forecast(), roll_out(planner, 300)
    assert rollout.snapshot.time_s < 150
    assert forecast.moved_tile_count == pytest.approx(snapshots[-1].ground_counts.sum(), rel=0.25)


def test_forecast_counts_the_tiles_that_wait_at_the_satellite_with_the_downlink():
    settings = {"training.objective": "accuracy", "training.horizon_s": 300}
    planner = build_chain_planner(settings)
    load = SitePlanner(planner).rollout.build_forecast().tile_load
    counts = [
        0 if s.ground_counts is None else s.ground_counts.sum() for s in roll_out(planner, 300)[1]
    ]
    assert load.max_ground_count == np.diff(counts).max()
    assert 10 < load.max_spooled_count <= 60 < load.total_spooled_count  # A plan covers 60 tiles.


def test_first_round_follows_the_last_tile_that_the_budget_pays_for():
    overrides = {"training.energy_budget_wh": 0.5, "training.horizon_s": 9000}
    schedules, snapshots = roll_out(build_chain_planner(overrides), 100)
    assert snapshots[-1].ground_counts.sum() < 100
    assert any(schedule.ground_round for schedule in schedules)
