"""Runs of format 8 open and continue in each mode of create_fixtures.MODES."""

import json
import shutil

import pytest
from support.commands import run_command, run_json_command
from support.stored_projects import read_files, read_payloads, unpack_project

import orbital_rebalancer as orbital
from orbital_rebalancer.records.codec import FORMAT_VERSION

pytestmark = pytest.mark.processes

MODES = "capture", "fedbuff", "downlink", "duration", "scaffold", "modules"
RUN_NAMES = [
    *(f"{mode}-{end}" for mode in MODES for end in ("finished", "killed")),
    "long-finished",
]


@pytest.fixture
def directory(tmp_path, name):
    """The run, without the project that has its original inputs."""
    project = unpack_project("8-modes", tmp_path)
    directory = shutil.move(project / "runs" / name, tmp_path / "received")
    shutil.rmtree(project)
    return directory


@pytest.mark.parametrize("name", RUN_NAMES)
def test_run_is_read_without_a_change(directory, name, tmp_path):
    files = read_files(directory)
    assert orbital.check(directory).violations == []
    run = orbital.open_run(directory)
    if name.endswith("finished"):
        assert len(run.rounds) > 0
        assert run.summary == json.loads((directory / "summary.json").read_text())
    run_command("report", directory, "--output", tmp_path / "report.html")
    assert read_files(directory) == files


@pytest.mark.parametrize("name", RUN_NAMES)
def test_run_continues_from_its_stored_inputs(directory, name):
    if name.startswith(("modules", "long")):
        pytest.importorskip("torch")
    old_payloads, version_count = read_payloads(directory), len(orbital.open_run(directory).rounds)
    horizon_s = 12000 if name.startswith("fedbuff") else 400
    summary = orbital.resume(directory, {"training.horizon_s": horizon_s}).summary
    assert summary["model_version"] > version_count
    assert summary["unscheduled_fault_count"] == 0
    assert read_payloads(directory)[: len(old_payloads)] == old_payloads
    assert orbital.check(directory).violations == []
    assert json.loads((directory / "run.json").read_text())["format_version"] == FORMAT_VERSION


@pytest.mark.parametrize("name", ["comparison"])
def test_comparison_is_read_without_a_change(directory, tmp_path):
    files = read_files(directory)
    assert run_json_command("status", directory)["status_counts"] == {"reached": 4}
    run_command("report", directory, "--output", tmp_path / "report.html")
    assert "full" in (tmp_path / "report.html").read_text()
    assert read_files(directory) == files
