"""A stored run continues on its recorded contacts, although its table now has another origin."""

import sys
import tarfile
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from support.commands import run_command, run_json_command
from support.stored_projects import unpack_project

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.compat.conversion.recorded_inputs import restore_recorded_inputs
from orbital_rebalancer.compat.conversion.recorded_world import rebuild_older_world
from orbital_rebalancer.compat.conversion.relocation import read_relocated_scenario
from orbital_rebalancer.compat.conversion.stored_readers import select_stored_readers
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_reader import read_genesis
from orbital_rebalancer.scenario.loader import apply_overrides, load_scenario


@pytest.fixture
def project(tmp_path):
    with tarfile.open(Path(__file__).with_name("version-3-ion.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path / "project"


@pytest.mark.processes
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


@pytest.mark.processes
def test_edited_table_is_still_refused(project):
    path = project / "plan.ionrc"
    path.write_text(path.read_text().replace("125000000", "125"))
    process = run_command("resume", project / "run", "--set=training.horizon_s=80", exit_status=2)
    assert "plan.ionrc" in process.stderr


def test_report_of_an_unconverted_run_refuses_an_edited_table(project):
    directory = RunDirectory(project / "run")
    assert rebuild_older_world(directory).satellite_count == 2
    path = project / "plan.ionrc"
    path.write_text(path.read_text().replace("125000000", "125"))
    with pytest.raises(InputError, match="changed since the run"):
        rebuild_older_world(directory)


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


@pytest.mark.processes
def test_run_is_extended_with_the_shorter_flat_vector_of_its_release(tmp_path):
    pytest.importorskip("torch")
    directory = RunDirectory(unpack_project("3-ends", tmp_path) / "runs/model")
    genesis = read_genesis(directory)
    assert genesis.parameter_count == 3 * 4**2 * len(genesis.class_names)
    round_count = run_json_command("status", directory.root)["round_count"]
    for horizon_s in (100, 130):  # The second extension reads only the snapshot.
        options = f"--set=training.horizon_s={horizon_s}", "--check"
        summary = run_json_command("resume", directory.root, *options, exit_status=3)
        assert summary["verdict"] == "passed"
        assert summary["round_count"] > round_count
        round_count = summary["round_count"]
        (tmp_path / "project/tracking_model.py").unlink(missing_ok=True)


def test_stored_readers_compute_the_recorded_contacts(project):
    with select_stored_readers(directory := RunDirectory(project / "run")):
        contacts = load_inputs(read_relocated_scenario(directory)).world.contacts
    assert contacts.rows.tobytes() == directory.contacts.read_bytes()
