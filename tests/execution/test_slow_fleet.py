"""A leader learns of slow links even if they prevent every plan and report."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.orbit_jobs import build_mesh_job
from support.recording import get_codes
from support.true_worlds import build_rate_fault, record_job

import orbital_rebalancer
from orbital_rebalancer.planning.scheduling.links import get_leader_links
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.simulation.jobs import build_custom_job

SETTINGS = {
    "data.tiles_per_satellite": 200,
    "training.tiles_per_s": 5,
    "training.max_samples_per_round": 32,
    "planner.pilot": False,
}
GROUND_LEADER = {
    "training.aggregator": "ground",
    "planner.policy": "none",
    "training.horizon_s": 200,
}
ORBIT_LEADER = {
    "training.aggregator": "orbit",
    "planner.policy": "full",
    "data.tile_bytes": 27e6,
    "training.horizon_s": 60,
}
STATIONS = (4, 5)


def build_scenario(directory, target, factor, settings):
    (path := directory / "faults.csv").write_text(
        f"time_s,kind,target,duration_s,factor\n0,slow_link,{target},9999,{factor}"
    )
    overrides = SETTINGS | settings | {"faults.schedule": str(path)}
    return orbital_rebalancer.load_scenario(None, overrides)


@pytest.mark.processes
@pytest.mark.parametrize(
    ("settings", "factor"), [(GROUND_LEADER, 0.9), (ORBIT_LEADER, 0.1)], ids=["ground", "orbit"]
)
def test_job_trains_when_all_links_are_slow(tmp_path, settings, factor):
    scenario = build_scenario(tmp_path, "all", factor, settings)
    result = orbital_rebalancer.run(scenario, tmp_path / "run", engine="in-process")
    assert result.summary["fault_count"] == 1
    assert result.summary["round_count"] > 0
    assert orbital_rebalancer.check(result).violations == []


@pytest.mark.processes
def test_station_does_not_measure_a_hop_that_ends_after_the_commit(tmp_path):
    (path := tmp_path / "faults.csv").write_text(
        "time_s,kind,target,duration_s,factor\n4,slow_link,all,99,0.3"
    )
    downlink = {"planner.policy": "downlink", "ground.tiles_per_s": 20, "data.tile_bytes": 1e7}
    overrides = SETTINGS | downlink | {"faults.schedule": str(path), "training.horizon_s": 6}
    scenario = orbital_rebalancer.load_scenario(None, overrides)
    result = orbital_rebalancer.run(scenario, tmp_path / "run", engine="in-process")
    assert result.transfers.query("epoch == 1")["end_s"].max() > 4
    assert orbital_rebalancer.check(result).violations == []


def record_slow_stations(directory, factor, end_s):
    job = build_mesh_job(directory, **{"training.aggregator": "ground", "training.horizon_s": 200})
    return record_job(
        job, [build_rate_fault("slow_link", (node,), 0, end_s, factor) for node in STATIONS]
    )


@pytest.mark.simulated
@pytest.mark.parametrize("factor", [0.99, 0.1])
def test_slow_uplinks_cost_one_epoch_and_blame_no_satellite(tmp_path, factor):
    run = record_slow_stations(tmp_path, factor, 100)
    first, *later = (record for record in run.records if type(record) is Commit)
    assert not first.reported.any()
    assert first.measured_rates == tuple((node, node, factor) for node in STATIONS)
    assert all(commit.reported.all() and commit.get_round() for commit in later)
    assert not any(commit.suspects.any() or commit.failed_links for commit in (first, *later))
    assert not later[-1].measured_rates
    assert get_codes(run.check()) == set()


@pytest.mark.simulated
@pytest.mark.parametrize("rate", [(4, 4, 0.4), (6, 6, 0.5), (2, 4, 0.5)])
def test_check_finds_a_rate_that_no_station_measured(tmp_path, rate):
    run = record_slow_stations(tmp_path, 0.5, 9000)
    _, commit = run.find_commit(lambda commit: not commit.reported.any())
    run.edit_record(commit, measured_rates=(rate,))
    assert "unreported-knowledge" in get_codes(run.check())


def test_links_that_a_full_report_omits_count_as_unmeasured(tmp_path):
    rows = [f"sat{first},sat{second},0,900,1e9" for second in range(9) for first in range(second)]
    (path := tmp_path / "contacts.csv").write_text(
        "\n".join(["source,target,start_s,end_s,rate_bps", *rows, "gs0,sat0,0,900,1e9"])
    )
    (sunlight := tmp_path / "sunlight.csv").write_text(
        "\n".join(["satellite,start_s,end_s", *(f"sat{index},0,900" for index in range(9))])
    )
    tables = {"constellation.contacts": str(path), "constellation.sunlight": str(sunlight)}
    job = build_custom_job(tables | {"constellation.period_s": 5730})
    rates = tuple((first, second, 0.5) for second in range(9) for first in range(min(second, 6)))
    snapshot = replace(job.planner.build_initial_snapshot(), time_s=50, slow_rates=rates)
    links = get_leader_links(job.world, snapshot, 50, 60)
    assert np.unique(links.rate_bps[links.is_crosslink(9)]).tolist() == [0.5e9]
