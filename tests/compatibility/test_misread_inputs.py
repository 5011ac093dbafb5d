"""A run of release 0.3.0 continues on inputs that this release reads differently or refuses."""

import tarfile
from pathlib import Path

import pytest
from cli_runner import run_command, run_json_command

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.baselines import rebuild_world
from orbital_rebalancer.scenario.loader import load_scenario

EXTENSION = "--set=training.horizon_s=6"


@pytest.fixture
def project(tmp_path):
    with tarfile.open(Path(__file__).with_name("version-3-misread.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path / "project"


def test_stopped_run_is_finished_and_extended_on_its_own_tiles(project):
    directory = project / "run"
    expected = run_json_command("status", directory)
    (directory / "summary.json").unlink()
    summary = run_json_command("resume", directory, "--finish", exit_status=3)
    assert summary["test_recalls"] == expected["test_recalls"]
    summary = run_json_command("resume", directory, EXTENSION, exit_status=3)
    assert summary["round_count"] > expected["round_count"]
    assert run_json_command("check", directory)["verdict"] == "passed"
    assert rebuild_world(RunDirectory(directory)).node_names == ("a", "b", "Total", "NA")
    with pytest.raises(InputError, match="bit depth"):  # A new run shares no cache entry with it.
        load_dataset(load_scenario(project / "scenario.toml"))


def test_edited_input_is_still_refused(project):
    path = project / "contacts.csv"
    path.write_text(path.read_text().replace("2e9", "3e9"))
    process = run_command("resume", project / "run", EXTENSION, exit_status=2)
    assert "has changed" in process.stderr
