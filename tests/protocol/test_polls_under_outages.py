"""After the last disk fault, a satellite's outage does not make the job await it again."""

import orbital_rebalancer

SETTINGS = {
    "seed": 13,
    "data.tiles_per_satellite": 500,
    "data.tile_bytes": 27e6,
    "ground.uplink_rate_bps": 1e8,
    "training.tiles_per_s": 20,
    "training.max_samples_per_round": 32,
    "training.horizon_s": 3000,
    "planner.pilot": False,
    "faults.satellite_outage_share": 0.05,
    "faults.burst_s": 30,
}


def test_job_with_short_outages_ends_soon_after_its_target(tmp_path):
    (path := tmp_path / "faults.csv").write_text(
        "time_s,kind,target,duration_s\n3,corrupt_disk,sat5,0"
    )
    scenario = orbital_rebalancer.load_scenario(None, SETTINGS | {"faults.schedule": str(path)})
    result = orbital_rebalancer.run(scenario, tmp_path / "run", engine="in-process")
    assert result.reached_target
    assert result.summary["restoration_s"] < 1500
    assert not any(result.summary["missing_tile_counts"].values())
