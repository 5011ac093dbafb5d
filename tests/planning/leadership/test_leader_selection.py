"""The first leader, given slow links and passes after the horizon."""

from itertools import combinations

import numpy as np
import pytest
from support.orbit_jobs import build_mesh_job, list_version_times_s
from support.orbit_scripts import run_planned_job, write_rows
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs

from orbital_rebalancer.datasets.synthetic import CLASS_NAMES

SLOW_LINK_CASES = [(5e6, 0), (2e9, 5)]


def select_first_leader(outbound_bps, light_s, gateway):
    """The links of sat0 have outbound_bps and light_s. Only gateway has a ground contact."""
    contacts = connect_pairs([*combinations(range(1, 6), 2), (6, gateway)], rate_bps=2e9)
    for other in range(1, 6):
        contacts += [(0, other, 0, 1e4, outbound_bps, light_s), (other, 0, 0, 1e4, 2e9, light_s)]
    settings = {"training.aggregator": "orbit", "training.algorithm": "kfac"}
    settings |= {"training.target_accuracy": 0.6, "training.tiles_per_s": 50}
    planner = build_planner(*build_table_world(6, contacts, settings), np.full((6, 10), 500))
    return planner.schedule_epoch(planner.build_initial_snapshot()).successor


@pytest.mark.parametrize(("outbound_bps", "light_s"), SLOW_LINK_CASES)
@pytest.mark.parametrize("gateway", [5, 0])
def test_slow_transmitter_or_distant_satellite_gets_no_lease(outbound_bps, light_s, gateway):
    assert select_first_leader(outbound_bps, light_s, gateway) == 1


def test_pair_with_slow_links_to_all_others_gets_no_lease():
    contacts = connect_pairs([(0, 1), *combinations(range(2, 8), 2)], rate_bps=2e9)
    contacts += connect_pairs([(0, other) for other in range(2, 8)], rate_bps=5e6)
    contacts += connect_pairs([(8, 0), (8, 2)], rate_bps=2e7)
    overrides = {"training.algorithm": "kfac", "training.min_participation": "auto"}
    overrides |= {"training.aggregator": "orbit", "training.tiles_per_s": 50}
    planner = build_planner(*build_table_world(8, contacts, overrides), np.full((8, 10), 500))
    assert planner.schedule_epoch(planner.build_initial_snapshot()).successor in range(2, 8)


def test_satellite_leads_if_only_a_pass_after_the_horizon_can_carry_an_update():
    contacts = connect_pairs([*combinations(range(4), 2)], 0, 5e4, 2e9)
    for start_s, duration_s in [*((start_s, 20) for start_s in range(0, 20_000, 40)), (3e4, 600)]:
        end_s = start_s + duration_s
        contacts += [(4, 1, start_s, end_s, 1e6), (1, 4, start_s, end_s, 8e6)]
    settings = {"training.aggregator": "auto", "training.max_contact_wait_s": 300}
    settings |= {"training.algorithm": "auto", "training.min_participation": "auto"}
    settings |= {"training.target_accuracy": 0.5, "training.tiles_per_s": 5}
    settings |= {"training.samples_per_round": 64, "training.model": "mlp", "data.tile_size": 8}
    settings |= {"training.horizon_s": 900}
    planner = build_planner(*build_table_world(4, contacts, settings), np.full((4, 10), 30))
    assert planner.schedule_epoch(planner.build_initial_snapshot()).successor is not None


def select_small_job_leader(satellite_count, contacts, horizon_s):
    settings = {"training.aggregator": "orbit", "training.horizon_s": horizon_s}
    settings |= {"training.algorithm": "auto", "training.min_participation": "auto"}
    settings |= {"training.target_accuracy": 0.5, "training.tiles_per_s": 5}
    settings |= {"training.samples_per_round": "auto", "training.model": "mlp", "data.tile_size": 8}
    scenario, world = build_table_world(satellite_count, contacts, settings)
    planner = build_planner(scenario, world, np.full((satellite_count, 10), 30))
    return planner.schedule_epoch(planner.build_initial_snapshot()).successor


@pytest.mark.parametrize(("end_s", "rate_bps"), [(60, 1e9), (2e4, 1e5)])
def test_pair_leads_if_the_larger_group_has_a_shorter_or_slower_downlink(end_s, rate_bps):
    contacts = connect_pairs([(0, 1), *combinations(range(2, 6), 2)], 0, 2e4, 2e9)
    contacts += connect_pairs([(0, 3)], 0, 2e4, 1e6) + connect_pairs([(6, 0)], 0, 2e4, 1e9)
    contacts += connect_pairs([(6, 5)], 0, end_s, rate_bps)
    assert select_small_job_leader(6, contacts, horizon_s=400) in (0, 1)


@pytest.mark.parametrize("horizon_s", [200, 2000])
def test_short_horizon_gives_no_lease_to_an_isolated_satellite_with_the_last_pass(horizon_s):
    contacts = connect_pairs([*combinations(range(1, 7), 2)], 0, 2e4, 2e9)
    for satellite, period_s, duration_s in [(0, 90, 60), (6, 360, 30)]:
        for start_s in range(0, 9000, period_s):
            contacts += connect_pairs([(7, satellite)], start_s, start_s + duration_s, 1e9)
    assert select_small_job_leader(7, contacts, horizon_s) in range(1, 7)


def select_chain_leader(
    directory, skew="shards", first_tiles_per_s=2, last_downlink_bps=1e9, **settings
):
    """In a chain of four satellites, sat1 has almost no spare energy."""
    path = directory / "overrides.csv"
    header = "satellite,initial_wh,idle_w,allowance_wh_per_orbit,tiles_per_s"
    path.write_text(f"{header}\nsat0,,,,{first_tiles_per_s}\nsat1,48.01,0,0.1,")
    rows = [f"sat{index},sat{index + 1},0,9000,1e9" for index in range(3)]
    rows += ["gs0,sat0,0,9000,1e9", f"gs0,sat3,0,9000,{last_downlink_bps}"]
    settings |= {"constellation.overrides": str(path), "data.skew": skew}
    planner = build_mesh_job(directory, **write_rows(directory, rows), **settings).planner
    return planner.schedule_epoch(planner.build_initial_snapshot()).successor


@pytest.mark.parametrize("last_downlink_bps", [1e9, 5e8])
def test_satellite_behind_a_drained_relay_gets_no_lease(tmp_path, last_downlink_bps):
    assert select_chain_leader(tmp_path, last_downlink_bps=last_downlink_bps) in (2, 3)


def test_fast_satellite_that_needs_no_relay_gets_the_lease(tmp_path):
    assert select_chain_leader(tmp_path, "iid", first_tiles_per_s=40) == 0


def test_satellite_with_all_classes_and_most_tiles_gets_the_lease(tmp_path):
    rows = [f"sat{index}" + f",{count}" * 10 for index, count in enumerate((300, 1, 1, 1))]
    path = tmp_path / "counts.csv"
    path.write_text("\n".join(["satellite," + ",".join(CLASS_NAMES), *rows]))
    assert select_chain_leader(tmp_path, **{"data.label_counts": str(path)}) == 0


@pytest.mark.parametrize(
    ("class_count", "other_tile_count", "expected_leaders"),
    [(9, 2, (0,)), (9, 10, (2, 3)), (4, 1, (2, 3))],
)
def test_satellite_that_lacks_classes_gets_the_lease_only_with_nearly_all_tiles(
    tmp_path, class_count, other_tile_count, expected_leaders
):
    rows = ["sat0" + ",300" * class_count + ",0" * (10 - class_count)]
    rows += [f"sat{index}" + f",{other_tile_count}" * 10 for index in (1, 2, 3)]
    path = tmp_path / "counts.csv"
    path.write_text("\n".join(["satellite," + ",".join(CLASS_NAMES), *rows]))
    settings = {"data.label_counts": str(path), "training.target_accuracy": 0.5}
    assert select_chain_leader(tmp_path, **settings) in expected_leaders


@pytest.mark.simulated
def test_leader_leaves_a_group_whose_only_downlink_follows_the_horizon(tmp_path):
    rows = [f"sat{first},sat{second},0,9000,1e9" for first, second in combinations(range(3), 2)]
    rows += ["sat2,sat3,0,100,1e9", "gs0,sat3,0,9000,1e9", "gs1,sat0,8000,8300,1e9"]
    settings = {"training.horizon_s": 300, "training.tiles_per_s": 0.5}
    settings |= {"training.samples_per_round": 16, "constellation.period_s": 200}
    cluster = run_planned_job(build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **settings))
    assert max(list_version_times_s(cluster)) > 200
