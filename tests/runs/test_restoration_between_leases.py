"""What a restoration between two leases may cost the training of a Walker constellation."""

import csv

import numpy as np
import pytest

import orbital_rebalancer

pytestmark = pytest.mark.processes

WALKER_SETTINGS = {
    "constellation.planes": 2,
    "constellation.satellites_per_plane": 4,
    "constellation.altitude_km": 6000.0,
    "links.max_range_km": 20000.0,
    "data.tile_size": 4,
    "data.tiles_per_satellite": 100,
    "data.tile_bytes": 2.7e7,
    "data.skew": "iid",
    "training.aggregator": "orbit",
    "training.model": "mlp",
    "training.model_bytes": 1e6,
    "training.samples_per_round": 32,
    "training.tiles_per_s": 4,
    "planner.pilot": False,
    "planner.policy": "none",
}


def run_walker_job(directory, satellite, settings):
    """The disk of satellite is wiped at 20 s."""
    path = directory / "faults.csv"
    path.write_text(f"time_s,kind,target,duration_s\n20,wipe_disk,{satellite},0")
    settings = WALKER_SETTINGS | settings | {"faults.schedule": str(path)}
    scenario = orbital_rebalancer.load_scenario(None, settings)
    return orbital_rebalancer.run(scenario, directory / "run", engine="in-process")


def read_times_s(path, column):
    with path.open(encoding="utf-8-sig", newline="") as file:
        return [float(row[column]) for row in csv.DictReader(file)]


def test_training_resumes_after_the_last_transfer_of_a_restoration(tmp_path):
    """The longest epoch routes the tiles over three hops, and the shortened one over one."""
    settings = {"training.objective": "accuracy", "training.horizon_s": 600}
    settings["ground.uplink_rate_bps"] = 7.5e7
    assert run_walker_job(tmp_path, "sat1", settings).summary["restored_tile_count"] == 100
    end_s = max(read_times_s(tmp_path / "run/transfers.csv", "end_s"))
    round_times_s = read_times_s(tmp_path / "run/rounds.csv", "mission_time_s")
    assert any(end_s < time_s < end_s + 100 for time_s in round_times_s)


@pytest.mark.parametrize(
    ("initial_wh", "allowance_wh", "min_restored_count"), [(49.2, 140, 100), (48.3, 60, 5)]
)
def test_restoration_with_little_energy_does_not_wait_for_a_direct_pass(
    tmp_path, initial_wh, allowance_wh, min_restored_count
):
    """The reserve is 48 Wh. The owner's own pass begins only at 430 s."""
    settings = {"training.objective": "accuracy", "training.horizon_s": 600}
    settings |= {"ground.uplink_rate_bps": 7.5e7, "energy.initial_wh": initial_wh}
    settings |= {"energy.eclipse_factor": 1, "energy.allowance_wh_per_orbit": allowance_wh}
    summary = run_walker_job(tmp_path, "sat1", settings).summary
    assert summary["restored_tile_count"] >= min_restored_count
    round_times_s = read_times_s(tmp_path / "run/rounds.csv", "mission_time_s")
    assert np.diff([*round_times_s, 600]).max() < 120


def test_restoration_does_not_forfeit_a_target_in_the_second_half_of_the_horizon(tmp_path):
    settings = {"training.target_accuracy": 0.6, "training.horizon_s": 370}
    result = run_walker_job(tmp_path, "sat3", settings | {"ground.uplink_rate_bps": 1.3e8})
    assert result.summary["lost_tile_count"] == 100
    assert result.reached_target
    assert result.summary["mission_time_s"] > 370 / 2


def test_target_shortly_before_the_horizon_leaves_time_for_the_restoration(tmp_path):
    """The target is reached at 241 s. The owner must answer a poll before its uplink."""
    settings = {"training.target_accuracy": 0.6, "training.horizon_s": 280}
    result = run_walker_job(tmp_path, "sat3", settings | {"ground.uplink_rate_bps": 5e8})
    assert result.reached_target
    assert result.summary["restored_tile_count"] == 100
