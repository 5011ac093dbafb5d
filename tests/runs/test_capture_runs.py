"""The inputs, forecast and summary of a job that captures its tiles."""

import csv

import numpy as np
import pytest
from msgspec.structs import replace
from support.commands import run_command, run_json_command
from support.manifest_projects import write_project

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.planning.forecast.run_forecast import forecast_run
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.prediction.ground_training import estimate_ground_training
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.scenario.loader import load_scenario

CAPTURE_SETTINGS = {
    "data.capture_duration_s": 600,
    "data.tiles_per_satellite": 200,
    "data.plane_images": "clustered",
    "training.target_accuracy": 0.6,
    "planner.pilot": False,
}


def test_the_planner_and_the_forecast_get_no_label():
    jobs = [
        load_inputs(load_scenario(overrides=CAPTURE_SETTINGS | {"data.skew": skew}))
        for skew in ("shards", "hot_spot")
    ]
    assert not np.array_equal(*(inputs.dataset.captures.label_counts for inputs in jobs))
    assert np.array_equal(jobs[0].label_counts, jobs[1].label_counts)
    assert jobs[0].profile == jobs[1].profile
    forecasts = [
        forecast_run(
            Planner(job.scenario, job.world, job.label_counts, job.class_names, job.profile)
        )
        for job in jobs
    ]
    assert encode(forecasts[0].final_counts) == encode(forecasts[1].final_counts)
    assert forecasts[0].mission_time_s == forecasts[1].mission_time_s
    assert forecasts[0].round_count > 0


def test_a_forecast_starts_with_tiles_if_the_fleet_has_more_satellites_than_it_needs_tiles():
    settings = {"constellation.planes": 12, "constellation.satellites_per_plane": 12}
    job = load_inputs(load_scenario(overrides=CAPTURE_SETTINGS | settings))
    planner = Planner(job.scenario, job.world, job.label_counts, job.class_names, job.profile)
    snapshot = planner.build_initial_snapshot()
    assert (snapshot.held_counts.sum(axis=1) == 1).all()
    assert snapshot.held_counts.any(axis=0).all()


def test_training_on_the_ground_is_estimated_to_wait_for_the_captures():
    inputs = load_inputs(load_scenario(overrides=CAPTURE_SETTINGS))
    job = inputs.scenario, inputs.world, inputs.label_counts
    held_s = estimate_ground_training(*job, replace(inputs.profile, imaging=None))
    assert held_s < inputs.dataset.captures.times_s.min()
    assert inputs.dataset.captures.times_s.min() < estimate_ground_training(*job, inputs.profile)


def test_each_satellite_captures_at_equal_intervals():
    captures = load_inputs(load_scenario(overrides=CAPTURE_SETTINGS)).dataset.captures
    times_s, counts = np.unique(captures.times_s, return_counts=True)
    assert times_s == pytest.approx(np.arange(3, 601, 3))
    assert (counts == len(captures.label_counts)).all()


def test_a_ground_track_gives_each_image_the_land_cover_below_it(tmp_path):
    percent = np.array([[[100, 0]], [[0, 100]]])  # forest in the north, and water in the south
    np.savez(tmp_path / "cover.npz", percent=percent, class_names=["Mixed Forests", "Water Bodies"])
    settings = {"data.skew": "ground_track", "data.landcover": tmp_path / "cover.npz"}
    settings |= {"data.capture_duration_s": 20_000}
    inputs = load_inputs(load_scenario(overrides=CAPTURE_SETTINGS | settings))
    counts, times_s = inputs.dataset.captures.label_counts, inputs.dataset.captures.times_s
    classes, satellites = np.divmod(np.arange(counts.size).repeat(counts.T.ravel()), len(counts))
    latitudes_deg = inputs.world.get_subpoints(times_s)[0][satellites, np.arange(len(times_s))]
    is_forest = classes == inputs.class_names.index("Forest")
    assert 0 < is_forest.sum() < len(times_s)
    assert latitudes_deg[is_forest].min() >= 0 >= latitudes_deg[~is_forest].max()


def test_a_policy_that_needs_all_tiles_at_the_start_is_refused():
    with pytest.raises(InputError, match="'free' needs every tile at mission time 0"):
        load_inputs(load_scenario(overrides=CAPTURE_SETTINGS | {"planner.policy": "free"}))


@pytest.mark.processes
def test_a_manifest_with_capture_times_runs_resumes_and_counts_its_captures(tmp_path):
    """Each satellite has 30 training rows. The first five are on board at the start."""
    scenario = write_project(tmp_path / "project")
    manifest = scenario.with_name("manifest.csv")
    rows = list(csv.reader(manifest.read_text().splitlines()))
    times = ["Capture time (s)", *([""] * 10), *(index // 2 for index in range(len(rows) - 11))]
    manifest.write_text("\n".join(",".join([*row, str(times.pop(0))]) for row in rows))
    scenario.with_name("faults.csv").write_text("time_s,kind,target,duration_s\n7.5,crash,beta,4\n")
    options = ["--policy", "none", "--set", "data.storage_bytes=2.8e5", "--engine", "in-process"]
    options += ["--set", "training.objective=accuracy", "--check", "--output", tmp_path / "run"]
    first = run_json_command("run", scenario, *options, "--set", "training.horizon_s=6")
    assert first["unreported_capture_count"] + first["tile_count"] < 30
    summary = run_json_command(
        "resume", tmp_path / "run", "--set", "training.horizon_s=60", "--check"
    )
    names = (
        "tile_count",
        "skipped_capture_count",
        "missed_capture_count",
        "unreported_capture_count",
    )
    assert [summary[name] for name in names] == [54, 2, 4, 0]
    run_command("report", tmp_path / "run")
    assert "must not be set" in (
        run_command(
            "validate", scenario, "--set", "data.capture_duration_s=9", exit_status=2
        ).stderr
    )
