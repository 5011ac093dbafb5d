"""An earlier run continues on inputs that this release reads differently or refuses."""

import subprocess
import sys
import tarfile
from pathlib import Path

import openpyxl
import pytest
from cli_runner import run_command, run_json_command
from cluster_support import SCENARIO

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.datasets.dataset import load_dataset
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.report.baselines import rebuild_world
from orbital_rebalancer.scenario.loader import load_scenario

EXTENSION = "--set=training.horizon_s=6"
LEGACY_PROGRAM = """
import runpy
from orbital_rebalancer.base.legacy_readers import select_readers

with select_readers(3):
    runpy.run_module("orbital_rebalancer", run_name="__main__")
"""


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


def run_with_legacy_readers(arguments, output_directory):
    process = subprocess.run([sys.executable, "-c", LEGACY_PROGRAM, *arguments], check=False)
    assert process.returncode == 3
    (history,) = output_directory.glob("history/*.jsonl")
    history.write_text(history.read_text().replace('"format_version":8', '"format_version":3', 1))


def test_ambiguous_move_table_is_still_read(tmp_path):
    workbook = openpyxl.Workbook()
    workbook.active.append(["source", "target", "class", "tile_count", "Notes"])
    workbook.active.append(["sat0", "sat1", "Forest", 1, "first pass"])
    workbook.active.append(["#sat2", "sat1", "Forest", 5])
    workbook.save(path := tmp_path / "moves.xlsx")
    options = ["--set=training.horizon_s=50", "--set=data.tiles_per_satellite=100"]
    arguments = ["run", SCENARIO, f"--policy=table:{path}", "--output", tmp_path / "run", *options]
    assert "ambiguous" in run_command(*arguments, exit_status=2).stderr
    run_with_legacy_readers(arguments, tmp_path / "run")
    run_command("resume", tmp_path / "run", "--set=training.horizon_s=100", exit_status=3)


def test_stored_run_keeps_class_names_that_were_decoded_as_cp437(project):
    path, directory = project / "images.zip", project / "cp437"
    data = path.read_bytes()
    path.write_bytes(data.replace(b"Forest", "Forêt".encode()))
    run_with_legacy_readers(["run", project / "scenario.toml", "--output", directory], directory)
    summary = run_json_command("resume", directory, EXTENSION, exit_status=3)
    assert list(summary["test_recalls"]) == ["For├¬t", "River"]
    assert run_json_command("check", directory)["verdict"] == "passed"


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
