from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest
from support.cgroups import emulate_cgroup
from support.commands import QUICK_OPTIONS, run_json_command
from support.table_jobs import write_scenario

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.processes.parallel import call_in_worker
from orbital_rebalancer.base.processes.system_limits import Limit
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.preview import estimates
from orbital_rebalancer.jobs.preview import resources as estimate
from orbital_rebalancer.jobs.preview.forecasts import ForecastJob, load_forecast
from orbital_rebalancer.jobs.preview.validate import validate_inputs
from orbital_rebalancer.planning.forecast.tile_load import TileLoad
from orbital_rebalancer.runtime.processes import model_workers
from orbital_rebalancer.scenario.loader import load_scenario

LARGE_TILES = {
    "data.tile_size": 64,
    "data.tile_bytes": 12_288,
    "training.algorithm": "fedavgm",
    "training.samples_per_round": 64,
    "training.objective": "accuracy",
    "planner.pilot": False,
}
MOVING_JOB = LARGE_TILES | {
    "constellation.planes": 4,
    "constellation.satellites_per_plane": 4,
    "constellation.altitude_km": 4000,
    "links.max_range_km": 16_000,
    "data.skew": "shards",
    "data.tiles_per_satellite": 12_000,
    "training.model": "mlp",
    "training.tiles_per_s": 10,
    "training.horizon_s": 30,
    "planner.policy": "full",
}
GROUND_JOB = LARGE_TILES | {
    "constellation.planes": 1,
    "constellation.satellites_per_plane": 3,
    "constellation.altitude_km": 20_000,
    "links.max_range_km": 60_000,
    "ground.rate_bps": 8e7,
    "ground.tiles_per_s": 1000,
    "energy.eclipse_factor": 1,
    "energy.allowance_wh_per_orbit": 5000,
    "data.skew": "iid",
    "data.tiles_per_satellite": 60_000,
    "training.horizon_s": 100,
    "planner.policy": "downlink",
}


def test_too_little_disk_is_refused(tmp_path, monkeypatch):
    available = estimate.AvailableResources(memory_bytes=2**40, disk_bytes=2**20)
    monkeypatch.setattr(estimate, "measure_available_resources", lambda directory: available)
    with pytest.raises(InputError, match=r"too little disk space: .* 1 MiB is available"):
        estimate.prepare_run(load_scenario(), tmp_path)


def test_container_memory_limit_is_respected(tmp_path, monkeypatch):
    files = {"memory.max": 30 * 2**20, "memory.stat": f"anon {10 * 2**20}\nfile 5"}
    emulate_cgroup(monkeypatch, tmp_path, files)
    with pytest.raises(InputError, match=r"too little memory: .* 20 MiB .*job_7/memory.max"):
        estimate.prepare_run(load_scenario(), tmp_path / "run")


def test_files_in_shared_memory_count_as_memory(monkeypatch):
    monkeypatch.setattr(estimate, "list_memory_limits", lambda: [Limit(1000, 1000, "a cgroup")])
    available = estimate.measure_available_resources(Path("/dev/shm/run"))
    assert available.compute_fitting_count(estimate.Resources(100, 400)) == 2
    assert "is in memory" in estimate.describe_shortfall(estimate.Resources(600, 600), available)


def test_validate_reports_a_limit_of_processes(tmp_path, monkeypatch):
    emulate_cgroup(monkeypatch, tmp_path, {"pids.max": 20, "pids.current": 3})
    shortfall = validate_inputs(load_inputs(load_scenario()), tmp_path)["shortfall"]
    assert shortfall.endswith("job_7/pids.max is 20, of which 17 are unused")


def test_in_process_run_needs_no_process_per_satellite(tmp_path, monkeypatch):
    emulate_cgroup(monkeypatch, tmp_path, {"pids.max": 20, "pids.current": 3})
    inputs = load_inputs(load_scenario())
    assert validate_inputs(inputs, tmp_path, "in-process")["shortfall"] is None


def test_large_fleet_fits_into_less_memory_in_one_process(tmp_path, monkeypatch):
    available = estimate.AvailableResources(memory_bytes=2**30, disk_bytes=2**40)
    monkeypatch.setattr(estimate, "measure_available_resources", lambda directory: available)
    settings = {"constellation.planes": 15, "constellation.satellites_per_plane": 10}
    scenario = load_scenario(None, settings)
    with pytest.raises(InputError, match="too little memory"):
        estimate.prepare_run(scenario, tmp_path)
    assert estimate.prepare_run(scenario, tmp_path, "in-process").world.satellite_count == 150


def test_model_workers_fit_in_a_memory_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(model_workers, "get_core_count", lambda: 64)
    emulate_cgroup(monkeypatch, tmp_path, {"memory.max": 4 * 2**30})
    resnet = SimpleNamespace(layout=SimpleNamespace(size=11_000_000))
    assert model_workers.count_model_workers(resnet) == 2


@pytest.mark.processes
@pytest.mark.parametrize("policy", ["none", "full"])
def test_disk_estimate_is_just_above_the_size_of_the_run(tmp_path, policy):
    options = [*QUICK_OPTIONS, "--set", "data.tiles_per_satellite=6000", "--policy", policy]
    estimated_bytes = run_json_command("validate", *options)["estimated_disk_bytes"]
    run_json_command("run", *options, "--output", tmp_path)
    estimated_bytes -= estimates.WRITE_AHEAD_LOG_BYTES  # A finished run has none.
    sizes = {path.stat().st_ino: path.stat().st_size for path in tmp_path.rglob("*")}
    assert 1 <= estimated_bytes / sum(sizes.values()) <= 1.5


@pytest.mark.parametrize(
    ("plane_count", "plane_size", "round_count", "measured_mib"),
    [(4, 6, 223, 440), (4, 6, 1049, 471), (8, 10, 2, 775), (8, 10, 239, 1045)],
)
def test_memory_estimate_covers_the_measured_peaks_of_long_jobs(
    plane_count, plane_size, round_count, measured_mib
):
    """The measurements are those of journal/bugs/memory-of-long-jobs.md."""
    settings = {
        "constellation.planes": plane_count,
        "constellation.satellites_per_plane": plane_size,
        "data.tiles_per_satellite": 200,
    }
    inputs = load_inputs(load_scenario(None, settings))
    estimated_bytes = estimates.estimate_memory_bytes(inputs, estimates.Workload(round_count, 0))
    assert 1 <= estimated_bytes / (measured_mib * 2**20) <= 1.3


def test_estimates_are_within_a_quarter_of_the_measured_peaks_of_5000_rounds():
    """The measurements are those of journal/compaction.md, less the stored images."""
    settings = {
        "constellation.planes": 4,
        "constellation.satellites_per_plane": 6,
        "data.tiles_per_satellite": 200,
    }
    inputs = load_inputs(load_scenario(None, settings))
    workload = estimates.Workload(5000, 0, is_led_from_orbit=True)
    disk_bytes = estimates.estimate_disk_bytes(inputs, workload)
    disk_bytes -= estimates.estimate_base_disk_bytes(inputs)
    assert disk_bytes / 2**20 == pytest.approx(210, rel=0.25)
    assert estimates.estimate_memory_bytes(inputs, workload) / 2**20 == pytest.approx(469, rel=0.25)


def test_run_that_ends_at_its_horizon_has_a_smaller_margin_of_rounds():
    margins = []
    for horizon_s in (20, 86400):
        inputs = load_inputs(load_scenario(None, {"training.horizon_s": horizon_s}))
        arguments = inputs.scenario, inputs.world, inputs.label_counts, inputs.class_names
        forecast = call_in_worker(partial(load_forecast, ForecastJob(*arguments, inputs.profile)))
        margins.append(estimates.forecast_workload(inputs).round_count / forecast.round_count)
    assert margins[0] < 1.25 < margins[1]


def test_memory_estimate_omits_the_tensors_that_ordered_training_frees(monkeypatch):
    inputs, workload = load_inputs(load_scenario()), estimates.Workload(1, 0, ("shampoo",))
    monkeypatch.setattr(estimates, "count_model_workers", lambda model: 1)
    monkeypatch.setattr(estimates, "_count_tensor_bytes", lambda *_: 2**40)
    monkeypatch.setattr(estimates, "MAX_BUFFERED_TENSOR_COUNT", 2)
    assert estimates.estimate_memory_bytes(inputs, workload) >> 40 == inputs.world.satellite_count
    monkeypatch.setattr("orbital_rebalancer.runtime.hosts.host.MAX_UNTRIMMED_BYTES", 0)
    assert estimates.estimate_memory_bytes(inputs, workload, host_count=3) >> 40 == 6


def test_estimates_count_the_states_of_a_leading_satellite_and_its_standbys(monkeypatch):
    monkeypatch.setattr(estimates, "_count_state_bytes", lambda *_: 2**40)
    workload = estimates.Workload(1, 0, ("shampoo",))
    ground, auto = (
        load_inputs(load_scenario(None, {"training.aggregator": name}))
        for name in ("ground", "auto")
    )
    for estimate_bytes in (estimates.estimate_memory_bytes, estimates.estimate_disk_bytes):
        assert estimate_bytes(auto, workload) - estimate_bytes(ground, workload) >= 2 * 2**40


def test_satellites_without_a_plan_need_less_memory_and_disk():
    inputs = load_inputs(load_scenario())
    count, round_count = inputs.world.satellite_count, 50
    active, idle = (estimates.Workload(round_count, 0, (), idle) for idle in (0, count // 2))
    memory_bytes = [estimates.estimate_memory_bytes(inputs, item) for item in (active, idle)]
    disk_bytes = [estimates.estimate_disk_bytes(inputs, item) for item in (active, idle)]
    assert 5 < (memory_bytes[0] - memory_bytes[1]) / (count // 2) / 2**20 < 9
    assert disk_bytes[0] - disk_bytes[1] > round_count * (count // 2) * 1000


@pytest.mark.processes
@pytest.mark.parametrize(
    ("settings", "memory_mib", "disk_mib"),
    [(MOVING_JOB, 791, 1997), (GROUND_JOB, 902, 3585)],
    ids=["moves", "ground"],
)
def test_estimates_cover_the_measured_peaks_of_large_tiles(
    tmp_path, monkeypatch, settings, memory_mib, disk_mib
):
    """The measurements are those of journal/bugs/memory-of-tiles.md, on two cores."""
    monkeypatch.setattr(model_workers, "get_core_count", lambda: 2)
    report = validate_inputs(
        load_inputs(load_scenario(write_scenario(tmp_path, settings))), tmp_path
    )
    assert 0.8 <= report["estimated_memory_bytes"] / (memory_mib * 2**20) <= 1.5
    assert 0.8 <= report["estimated_disk_bytes"] / (disk_mib * 2**20) <= 1.5


def test_each_host_needs_the_resources_of_all_ground_tiles(tmp_path, monkeypatch):
    inputs, tile_count = load_inputs(load_scenario()), 10**8
    workload = estimates.Workload(1, tile_count, tile_load=TileLoad(max_ground_count=tile_count))
    for name in ("bound_workload", "forecast_workload"):
        monkeypatch.setattr(estimate, name, lambda inputs: workload)
    byte_count = tile_count * inputs.dataset.spec.record_byte_count
    for limits, resource in ((byte_count, 2**50), "memory"), ((2**50, byte_count), "disk"):
        available = estimate.AvailableResources(*limits)
        monkeypatch.setattr(estimate, "measure_available_resources", lambda _, a=available: a)
        with pytest.raises(InputError, match=f"too little {resource}"):
            estimate.require_host_resources(inputs, tmp_path, host_count=8)


@pytest.mark.processes
def test_starlink_run_that_exhausted_its_machine_is_refused(shared_data):
    """It had 64.7 GiB in round 21 of about 45 (journal/bugs/estimate-of-large-fleets.md)."""
    settings = {
        "constellation.elements": shared_data / "orbits/starlink.tle",
        "data.source": shared_data / "eurosat_rgb.zip",
        "training.horizon_s": 86_400,
        "planner.pilot": False,
    }
    inputs = load_inputs(load_scenario(Path(__file__).parents[3] / "examples/orbit.toml", settings))
    estimated_bytes = estimates.estimate_memory_bytes(inputs, estimates.forecast_workload(inputs))
    assert 70 <= estimated_bytes / 2**30 <= 95


def test_disk_estimate_omits_the_captures_after_the_horizon():
    settings = {"data.tiles_per_satellite": 20_000, "data.capture_duration_s": 10_000}
    inputs = load_inputs(load_scenario(None, settings | {"training.horizon_s": 1000}))
    stored_bytes = inputs.label_counts.sum() / 10 * inputs.dataset.spec.record_byte_count
    disk_bytes = estimates.estimate_disk_bytes(inputs, estimates.Workload(10, 0))
    assert 1 <= (disk_bytes - estimates.estimate_base_disk_bytes(inputs)) / stored_bytes <= 1.25


def test_memory_estimate_counts_the_standby_coordinators():
    """The built-in job with 16 of them peaked at 467 MiB."""
    inputs = load_inputs(load_scenario(None, {"cluster.standby_count": 16}))
    estimated_bytes = estimates.estimate_memory_bytes(inputs, estimates.Workload(16, 12_800))
    assert estimated_bytes / 2**20 == pytest.approx(467, rel=0.2)


@pytest.mark.processes
def test_disk_estimate_of_fedbuff_counts_only_the_satellites_of_each_step():
    settings = {
        "training.algorithm": "fedbuff",
        "training.buffer_size": 1,
        "planner.policy": "none",
    }
    inputs = load_inputs(load_scenario(None, settings | {"training.horizon_s": 3000}))
    workload = estimates.forecast_workload(inputs)
    synchronous = workload._replace(plan_count=None)
    assert workload.round_count <= workload.plan_count
    assert estimates.estimate_disk_bytes(inputs, workload) < estimates.estimate_disk_bytes(
        inputs, synchronous
    )
