"""Runs of each released format open, check, report and resume. create_fixtures.py recorded them."""

import csv
import json
import shutil

import pytest
from support.commands import run_command, run_json_command
from support.stored_projects import read_files, read_payloads, unpack_project

from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.log import decode_log_record
from orbital_rebalancer.scenario.stored import read_stored_scenario

only_version_1 = pytest.mark.parametrize("format_version", [1])


@pytest.fixture(params=[1, 2, 3, 7, 8])
def format_version(request):
    return request.param


@pytest.fixture
def runs(tmp_path, format_version):
    return unpack_project(format_version, tmp_path) / "runs"


def read_rounds(directory):
    with (directory / "rounds.csv").open() as file:
        return [(row["mission_time_s"], row["validation_accuracy"]) for row in csv.DictReader(file)]


@pytest.mark.processes
def test_finished_run_is_read_without_a_change(runs, tmp_path):
    directory = runs / "finished"
    files, summary = read_files(directory), json.loads((directory / "summary.json").read_text())
    assert run_json_command("status", directory)["state"] == "finished"
    report = run_json_command("check", directory)
    assert report["violations"] == []
    assert report["counts"]["verified_tile_count"] == 900
    run_command("report", directory, "--output", tmp_path / "report.html")
    assert "sat4" in (tmp_path / "report.html").read_text()
    assert run_json_command("resume", directory)["model_sha256"] == summary["model_sha256"]
    assert read_files(directory) == files


@pytest.mark.processes
def test_killed_run_is_checked_without_a_change(runs):
    directory = runs / "killed"
    files = read_files(directory)
    assert run_json_command("status", directory)["state"] == "stopped"
    assert run_json_command("check", directory)["counts"]["verified_tile_count"] == 900
    assert read_files(directory) == files


@pytest.mark.processes
def test_killed_run_resumes_and_keeps_its_entries(runs, format_version):
    directory = runs / "killed"
    old_payloads = read_payloads(directory)
    summary = run_json_command("resume", directory, "--check")
    assert summary["reached_target"]
    payloads = read_payloads(directory)
    assert payloads[: len(old_payloads)] == old_payloads
    versions = [decode_log_record(payload).format_version for payload in payloads]
    assert set(versions[: len(old_payloads)]) == {format_version}
    assert set(versions[len(old_payloads) :]) == {FORMAT_VERSION}
    assert read_rounds(directory)[:2] == read_rounds(runs / "finished")[:2]
    assert json.loads((directory / "run.json").read_text())["format_version"] == FORMAT_VERSION
    run_command("report", directory)


@pytest.mark.processes
@pytest.mark.parametrize("format_version", [2, 3])
def test_lost_model_is_rewritten_without_split_records(runs):
    path = max((runs / "killed/tensors").glob("*model*"))
    expected = path.read_bytes()
    path.unlink()
    run_command("resume", runs / "killed", "--check")
    assert path.read_bytes() == expected


@only_version_1
def test_stored_scenario_resolves_to_the_released_trainer(runs):
    training = read_stored_scenario(runs / "finished/scenario.toml").training
    assert (training.server_momentum, training.min_participation) == (0.7, 0.8)
    assert (training.learning_rate, training.gradient_clip) == (0.25, 2.0)


@pytest.mark.processes
def test_stored_scenario_starts_a_new_run(runs):
    arguments = [runs / "finished/scenario.toml", "--output", runs / "new", "--check"]
    arguments += ["--set", f"faults.schedule={runs.parent / 'faults.csv'}"]
    assert run_json_command("run", *arguments)["reached_target"]


@pytest.mark.processes
@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("split_seed = 0", "split_seed = 1", "the tiles"),
        ("tiles_per_satellite = 100", "tiles_per_satellite = 101", "the label counts"),
        ("max_rate_bps = 2500000000.0", "max_rate_bps = 3e9", "the contacts"),
    ],
)
def test_killed_run_does_not_resume_as_another_job(runs, format_version, old, new, expected):
    expected = expected if format_version == 1 else f"{old.split()[0]} was"
    path = runs / "killed/scenario.toml"
    path.write_text(path.read_text().replace(old, new))
    files = read_files(path.parent)
    assert expected in run_command("resume", path.parent, exit_status=2).stderr
    assert read_files(path.parent) == files


@pytest.mark.processes
def test_finished_run_gets_its_lost_tiles_back(runs):
    directory = runs / "finished"
    released = json.loads((directory / "summary.json").read_text())
    shutil.rmtree(directory / "satellites/2")
    summary = run_json_command("resume", directory, "--check")
    assert summary["restored_tile_count"] > 0
    for key in ("mission_time_s", "energy_wh", "test_accuracy"):
        assert summary[key] == released[key]


@pytest.mark.processes
@pytest.mark.parametrize("format_version", [3, 7, 8])
def test_runs_that_a_satellite_led_check_and_resume(runs):
    released = json.loads((runs / "orbit-finished/summary.json").read_text())
    for name in ("orbit-finished", "orbit-killed"):
        assert run_json_command("check", runs / name)["violations"] == []
        assert run_json_command("resume", runs / name, "--check")["reached_target"]
        run_command("report", runs / name)
    summary = json.loads((runs / "orbit-finished/summary.json").read_text())
    assert summary == released


@pytest.mark.processes
@pytest.mark.parametrize("format_version", [7])
def test_run_of_an_unreleased_format_is_refused_without_a_change(runs):
    path = runs / "killed/run.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"format_version": 5}))
    files = read_files(path.parent)
    assert "development version" in run_command("resume", path.parent, exit_status=2).stderr
    assert read_files(path.parent) == files
