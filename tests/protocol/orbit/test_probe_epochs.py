"""Suspects rejoin even if no probe fits in the epochs without them."""

from itertools import combinations, pairwise

import pytest
from support.orbit_jobs import build_fault, build_mesh_job, list_records
from support.orbit_scripts import run_planned_job

from orbital_rebalancer.records.log import Commit, Plan

pytestmark = pytest.mark.simulated


def list_mesh_rows(satellites):
    return [f"sat{first},sat{second},1e9,1e9,0" for first, second in combinations(satellites, 2)]


GATEWAY_ROWS = ["gs0,sat0,1e9,0,0", "sat3,gs1,1e9,0,0"]
RING_ROWS = [
    "gs0,sat0,1e9,1e9,0",
    *(f"sat{index},sat{(index + 1) % 4},1e9,0,0" for index in range(4)),
]
DISTANT_ROWS = ["gs0,sat0,1e9,1e9,0", *list_mesh_rows(range(3)), "sat0,sat3,1e9,1e9,6"]


def run_table_job(directory, rows, aggregator, faults, **settings):
    header = "source,target,rate_bps,reverse_rate_bps,light_s,start_s,end_s"
    path = directory / "directed_contacts.csv"
    path.write_text("\n".join([header, *(f"{row},0,9000" for row in rows)]))
    settings |= {"constellation.contacts": str(path), "training.aggregator": aggregator}
    settings |= {"training.horizon_s": 300, "planner.policy": "none"}
    return run_planned_job(build_mesh_job(directory, **settings), faults)


def list_final_suspects(cluster):
    commits = list_records(cluster, Commit)
    assert any(commit.get_suspects().any() for commit in commits)
    return commits[-1].get_suspects().nonzero()[0].tolist()


@pytest.mark.parametrize("satellite", [0, 3], ids=["uplink", "downlink"])
def test_gateway_of_one_direction_rejoins(tmp_path, satellite):
    faults = [build_fault("crash", (satellite,), 20, 35)]
    cluster = run_table_job(tmp_path, GATEWAY_ROWS + list_mesh_rows(range(4)), "ground", faults)
    assert list_final_suspects(cluster) == []


@pytest.mark.parametrize("relay", [1, 2])
def test_gateways_rejoin_although_a_relay_between_them_stays_down(tmp_path, relay):
    rows = [row for pair in [(0, 1), (0, 2), (1, 3), (2, 3)] for row in list_mesh_rows(pair)]
    faults = [build_fault("crash", (0,), 20, 35), build_fault("crash", (relay,), 20, 9000)]
    cluster = run_table_job(tmp_path, GATEWAY_ROWS + rows, "ground", faults)
    assert list_final_suspects(cluster) == [relay]


def test_satellite_in_a_one_way_ring_rejoins(tmp_path):
    cluster = run_table_job(tmp_path, RING_ROWS, "orbit", [build_fault("crash", (2,), 20, 35)])
    assert list_final_suspects(cluster) == []


@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
@pytest.mark.parametrize(("recovery_s", "expected"), [(50, []), (9000, [3])])
def test_distant_suspect_is_probed_in_a_small_share_of_the_time(
    tmp_path, aggregator, recovery_s, expected
):
    faults, settings = (
        [build_fault("crash", (3,), 20, recovery_s)],
        {"training.min_participation": 1},
    )
    cluster = run_table_job(tmp_path, DISTANT_ROWS, aggregator, faults, **settings)
    assert list_final_suspects(cluster) == expected
    probes_s = [
        plan.schedule.deadline_s - plan.schedule.start_s
        for plan in list_records(cluster, Plan)
        if 3 in plan.schedule.hops["target"] and not (plan.attempt or len(plan.schedule.training))
    ]
    assert 0 < sum(probes_s) < 40


def test_probe_epoch_keeps_the_standbys(tmp_path):
    rows = [f"{pair},1e9,0,0" for pair in ("sat0,sat12", "sat12,sat13", "sat13,sat1")]
    rows += ["gs0,sat5,1e9,1e9,0", *list_mesh_rows(range(12))]
    path = tmp_path / "fleet_sunlight.csv"
    path.write_text("satellite,start_s,end_s\n" + "".join(f"sat{n},0,9000\n" for n in range(14)))
    settings = {"constellation.sunlight": str(path), "data.tiles_per_satellite": 200}
    faults = [build_fault("crash", (12,), 20, 9000)]
    cluster = run_table_job(tmp_path, rows, "orbit", faults, **settings)
    schedules = [plan.schedule for plan in list_records(cluster, Plan)]
    standby_pairs = [
        (previous.standbys, schedule.standbys)
        for previous, schedule in pairwise(schedules)
        if previous.standbys and 12 in schedule.hops["target"] and not len(schedule.training)
    ]
    assert standby_pairs
    assert all(actual == expected for expected, actual in standby_pairs)
