from types import SimpleNamespace

import pytest
from cli_runner import QUICK_OPTIONS, run_json_command

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.runs import estimates
from orbital_rebalancer.runs import resources as estimate
from orbital_rebalancer.runs.inputs import load_inputs
from orbital_rebalancer.scenario.loader import load_scenario


def test_too_little_disk_is_refused(tmp_path, monkeypatch):
    available = estimate.Resources(memory_bytes=2**40, disk_bytes=2**20)
    monkeypatch.setattr(estimate, "measure_available_resources", lambda directory: available)
    with pytest.raises(InputError, match=r"too little disk space: .* 1 MiB is available"):
        estimate.prepare_run(load_scenario(), tmp_path)


def test_container_memory_limit_is_respected(tmp_path, monkeypatch):
    (tmp_path / "memory.max").write_text(f"{30 * 2**20}\n")
    (tmp_path / "memory.stat").write_text(f"anon {10 * 2**20}\nfile 5\n")
    monkeypatch.setattr(estimate, "CGROUP_DIRECTORY", tmp_path)
    with pytest.raises(InputError, match=r"too little memory: .* 20 MiB is available"):
        estimate.prepare_run(load_scenario(), tmp_path / "run")


def test_cached_tiles_count_as_available_disk(tmp_path, monkeypatch):
    monkeypatch.setenv("ORBITAL_REBALANCER_CACHE", str(tmp_path))
    monkeypatch.setattr(estimate.shutil, "disk_usage", lambda path: SimpleNamespace(free=5))
    (tmp_path / "entries" / "key").mkdir(parents=True)
    (tmp_path / "entries" / "key" / "0.tiles").write_bytes(bytes(100))
    assert estimate.measure_available_resources(tmp_path / "a" / "b").disk_bytes == 105


@pytest.mark.parametrize("policy", ["none", "full"])
def test_disk_estimate_is_just_above_the_size_of_the_run(tmp_path, policy):
    options = [*QUICK_OPTIONS, "--set", "data.tiles_per_satellite=6000", "--policy", policy]
    estimated_bytes = run_json_command("validate", *options)["estimated_disk_bytes"]
    run_json_command("run", *options, "--output", tmp_path)
    sizes = {path.stat().st_ino: path.stat().st_size for path in tmp_path.rglob("*")}
    assert 1 <= estimated_bytes / sum(sizes.values()) <= 1.5


def test_memory_estimate_omits_the_tensors_that_ordered_training_frees(monkeypatch):
    inputs, workload = load_inputs(load_scenario()), estimates.Workload(1, 0, ("shampoo",))
    monkeypatch.setattr(estimates, "count_model_workers", lambda model: 1)
    monkeypatch.setattr(estimates, "_count_tensor_bytes", lambda *_: 2**40)
    monkeypatch.setattr(estimates, "MAX_BUFFERED_TENSOR_COUNT", 2)
    assert estimates.estimate_memory_bytes(inputs, workload) >> 40 == inputs.world.satellite_count
    monkeypatch.setattr("orbital_rebalancer.runtime.host.MAX_UNTRIMMED_BYTES", 0)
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
