"""A stored run continues on its recorded contacts, although its table now has another origin."""

import inspect
import sys
import tarfile
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from cli_runner import run_command, run_json_command

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.inputs import load_inputs
from orbital_rebalancer.runs.log_reader import read_genesis
from orbital_rebalancer.runs.recorded_inputs import restore_recorded_inputs
from orbital_rebalancer.runs.relocation import read_relocated_scenario
from orbital_rebalancer.runs.stored_readers import select_stored_readers
from orbital_rebalancer.scenario.loader import apply_overrides, load_scenario


@pytest.fixture
def project(tmp_path):
    with tarfile.open(Path(__file__).with_name("version-3-ion.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path / "project"


def test_run_is_extended_on_its_recorded_contacts(project):
    directory = project / "run"
    contacts = (directory / "contacts-v2.bin").read_bytes()
    round_count = run_json_command("status", directory)["round_count"]
    for horizon_s in (80, 120):
        option = f"--set=training.horizon_s={horizon_s}"
        summary = run_json_command("resume", directory, option, exit_status=3)
        assert summary["round_count"] > round_count
        round_count = summary["round_count"]
    assert run_json_command("check", directory)["verdict"] == "passed"
    assert (directory / "contacts-v2.bin").read_bytes() == contacts


def test_recorded_contacts_need_no_local_log(project):
    """An unfinished run on etcd has none."""
    directory = RunDirectory(project / "run")
    directory.commit_log.unlink()
    inputs = restore_recorded_inputs(load_inputs(read_relocated_scenario(directory)), directory)
    assert inputs.world.contacts.rows.tobytes() == directory.contacts.read_bytes()


def test_repeated_command_keeps_the_stored_split(project):
    directory = RunDirectory(project / "run")
    text = directory.scenario.read_text().replace("[data]", "[data]\nbands = [0, 1]")
    directory.scenario.unlink()
    directory.scenario.write_text(text)
    inputs = load_inputs(load_scenario(project / "scenario.toml", ["data.bands=[0, 1]"]))
    restored = restore_recorded_inputs(inputs, directory)
    expected = load_inputs(read_relocated_scenario(directory)).dataset.fingerprint
    assert restored.dataset.fingerprint == expected != inputs.dataset.fingerprint


def test_edited_table_is_still_refused(project):
    path = project / "plan.ionrc"
    path.write_text(path.read_text().replace("125000000", "125"))
    process = run_command("resume", project / "run", "--set=training.horizon_s=80", exit_status=2)
    assert "plan.ionrc" in process.stderr


def test_stored_run_keeps_the_layout_and_metadata_of_its_model(project, monkeypatch):
    pytest.importorskip("torch")
    monkeypatch.setitem(sys.modules, "user_models", SimpleNamespace(build=build_tracking_module))
    directory = RunDirectory(project / "run")
    scenario = read_relocated_scenario(directory)
    inputs = load_inputs(apply_overrides(scenario, {"training.model": "user_models:build"}))
    spec = msgspec.structs.replace(inputs.dataset.spec, source_ranges=((0.0, 1.0),) * 3)
    recorded_spec = msgspec.structs.replace(spec, source_scaling="", source_levels=(1.0, 1.0))
    inputs = replace(inputs, dataset=replace(inputs.dataset, spec=recorded_spec))
    restored = restore_recorded_inputs(inputs, directory)
    assert restored.dataset.spec == spec
    assert restored.trainer.parameter_count == inputs.trainer.parameter_count - spec.class_count


LEGACY_LAYOUT_PATCH = """
from orbital_rebalancer.runs.inputs import Inputs
Inputs.__init__.__defaults__ = (True,)  # has_legacy_layout
"""


def build_tracking_module(class_count, band_count, tile_size):
    """Its buffer does not change under the initial weights."""
    import torch

    def track_logits(layer, inputs, logits):
        if layer.training:
            layer.mean.lerp_(logits.detach().mean(0), 0.5)

    layer = torch.nn.Linear(band_count * tile_size**2, class_count, bias=False)
    torch.nn.init.zeros_(layer.weight)
    layer.register_buffer("mean", torch.zeros(class_count), persistent=False)
    layer.register_forward_hook(track_logits)
    return torch.nn.Sequential(torch.nn.Flatten(), layer)


def test_host_without_the_old_history_takes_the_layout_from_the_log(project, monkeypatch):
    """A host that replaced one of release 0.3.0 has only history of format 4."""
    pytest.importorskip("torch")
    (project / "user_models.py").write_text(inspect.getsource(build_tracking_module))
    (release := project / "release").mkdir()
    (release / "sitecustomize.py").write_text(LEGACY_LAYOUT_PATCH)
    (project / "scenario.toml").write_text(
        "constellation = {planes = 1, satellites_per_plane = 4, altitude_km = 8000}\n"
        "links.max_range_km = 30000\n"
        'data = {tile_size = 4, tiles_per_satellite = 100, tile_bytes = 1e4, skew = "iid"}\n'
        'training = {algorithm = "fedavg", aggregator = "ground", horizon_s = 10}\n'
        'planner = {policy = "none", pilot = false}\n'
    )
    directory = RunDirectory(project / "legacy")
    options = ["--set=training.model=user_models:build_tracking_module", "--output", directory.root]
    with monkeypatch.context() as context:
        context.setenv("PYTHONPATH", str(release))
        first = run_json_command("run", project / "scenario.toml", *options, exit_status=3)
    genesis = read_genesis(directory)
    assert genesis.parameter_count == 3 * 4**2 * len(genesis.class_names)
    option = "--set=training.horizon_s=20"
    summary = run_json_command("resume", directory.root, option, exit_status=3)
    assert summary["round_count"] > first["round_count"]
    assert run_json_command("check", directory.root)["verdict"] == "passed"


def test_stored_readers_compute_the_recorded_contacts(project):
    """An empty replacement host has no recorded rows."""
    with select_stored_readers(directory := RunDirectory(project / "run")):
        contacts = load_inputs(read_relocated_scenario(directory)).world.contacts
    assert contacts.rows.tobytes() == directory.contacts.read_bytes()
