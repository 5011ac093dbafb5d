"""A job without faults does not idle, and more of a resource does not make it much later."""

import pytest
from support.table_jobs import build_crosslink, build_pass, run_scenario

pytestmark = pytest.mark.processes

MESH_JOB = {
    "constellation.planes": 2,
    "constellation.satellites_per_plane": 4,
    "constellation.altitude_km": 6000,
    "links.max_range_km": 20_000,
    "training.tiles_per_s": 1,
    "training.model_bytes": 1e7,
}
PLANE_JOB = {"constellation.planes": 1, "ground.uplink_rate_bps": 1e5}


def test_fast_satellite_with_few_tiles_does_not_idle_the_job(tmp_path):
    """If sat0 is as slow as the others, the job takes 54 s."""
    label_counts = [(f"sat{index}", *[400 if index else 25] * 10) for index in range(8)]
    tables = {"overrides": [("sat0", 500, 250 * 2.7e7)], "label_counts": label_counts}
    assert run_scenario(tmp_path, MESH_JOB | {"training.horizon_s": 81}, **tables).reached_target


def test_move_uses_the_first_contact_with_the_only_holder_of_a_class(tmp_path):
    contacts = [build_crosslink(index, (index + 1) % 6) for index in range(6)]
    contacts.append(build_pass(0, 0, rates_bps=[1e9]))
    contacts += [build_crosslink(2, 6, start_s, start_s + 240) for start_s in (4500, 10_200)]
    label_counts = [(f"sat{index}", *[300] * 7, 0, 0, 0) for index in range(6)]
    label_counts.append(("sat6", *[0] * 7, 1000, 1000, 1000))
    settings = {"constellation.period_s": 5700, "training.horizon_s": 7000}
    settings |= {"training.tiles_per_s": 0.05, "training.model_bytes": 1e7}
    result = run_scenario(tmp_path, settings, contacts=contacts, label_counts=label_counts)
    assert result.reached_target


def test_more_stations_do_not_delay_a_job(tmp_path):
    """With only the first of the eight default stations, the job takes 119 s."""
    settings = PLANE_JOB | {
        "constellation.satellites_per_plane": 6,
        "constellation.altitude_km": 4000,
        "links.max_range_km": 16_000,
        "ground.rate_bps": 5e6,
        "data.tiles_per_satellite": 4000,
        "data.skew": "shards",
        "training.horizon_s": 400,
    }
    assert run_scenario(tmp_path, settings).reached_target


def test_fastest_satellite_trains_wherever_it_is_in_the_ring(tmp_path):
    """If sat2 is the fast one, the job takes 29 s."""
    settings = PLANE_JOB | {
        "constellation.satellites_per_plane": 12,
        "constellation.altitude_km": 1200,
        "links.max_range_km": 6000,
        "links.pattern": "rings",
        "ground.rate_bps": 1e8,
        "data.tiles_per_satellite": 4000,
        "data.skew": "iid",
        "training.tiles_per_s": 0.2,
        "training.model_bytes": 1e7,
        "training.horizon_s": 80,
    }
    assert run_scenario(tmp_path, settings, overrides=[("sat1", 20)]).reached_target


def test_planner_selects_the_faster_leader(tmp_path):
    settings = PLANE_JOB | {
        "constellation.satellites_per_plane": 6,
        "constellation.altitude_km": 6000,
        "links.max_range_km": 20_000,
        "links.min_rate_bps": 1e7,
        "links.max_rate_bps": 2.5e7,
        "energy.idle_w": 5,
        "energy.reserve_wh": 40,
        "data.tile_bytes": 49_152,
        "data.tiles_per_satellite": 300,
        "data.skew": "shards",
        "data.classes_per_satellite": 3,
        "training.tiles_per_s": 10,
        "training.target_accuracy": 0.75,
        "training.max_samples_per_round": 256,
        "training.horizon_s": 40_000,
        "training.algorithm": "kfac",
    }
    in_orbit = run_scenario(tmp_path / "orbit", settings | {"training.aggregator": "orbit"})
    planned = run_scenario(tmp_path / "planned", settings)
    assert planned.mission_time_s <= 1.4 * in_orbit.mission_time_s
