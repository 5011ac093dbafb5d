"""An earlier run continues on inputs that this release reads differently or refuses."""

import tarfile
from pathlib import Path

import pytest
from support.commands import run_command, run_json_command
from support.stored_projects import unpack_project

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.planning.policies.table import COLUMN_NAMES
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.baselines import rebuild_world
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.scenario.tables import read_table

pytestmark = pytest.mark.processes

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


def test_run_keeps_its_ambiguous_move_table_and_its_cp437_class_names(tmp_path):
    project = unpack_project("3-names", tmp_path)
    summary = run_json_command("resume", project / "run", EXTENSION, "--check", exit_status=3)
    assert list(summary["test_recalls"]) == ["For├¬t", "River"]
    assert (summary["moved_tile_count"], summary["verdict"]) == (1, "passed")
    with pytest.raises(InputError, match="ambiguous"):  # as in a new run
        read_table(project / "moves.xlsx", COLUMN_NAMES)


def test_edited_cp437_class_name_is_refused(tmp_path):
    project = unpack_project("3-names", tmp_path)
    path = project / "images.zip"
    path.write_bytes(path.read_bytes().replace("Forêt".encode(), "Forét".encode()))
    assert "has changed" in run_command("resume", project / "run", EXTENSION, exit_status=2).stderr


def test_run_of_format_2_continues_without_its_orientation_tags(tmp_path):
    with tarfile.open(Path(__file__).with_name("version-2-rotated.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    directory = tmp_path / "project/run"
    with select_readers(3):  # A run of format 3 has cached the rotated images.
        load_dataset(load_scenario(tmp_path / "project/scenario.toml"))
    round_count = run_json_command("status", directory)["round_count"]
    for horizon_s in (6, 12):  # The second extension follows the migration.
        option = f"--set=training.horizon_s={horizon_s}"
        summary = run_json_command("resume", directory, option, "--check", exit_status=3)
        assert summary["verdict"] == "passed"
        assert summary["round_count"] > round_count
        round_count = summary["round_count"]
