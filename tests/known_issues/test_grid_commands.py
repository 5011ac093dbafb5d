"""Open bugs in the state, the events and the inputs of a grid."""

import shutil
from types import SimpleNamespace

import pytest
from support.known_issues import guard_setup, mark_known_issue
from support.manifest_projects import write_project
from support.orbit_jobs import wrap_function
from support.table_jobs import RING_JOB, write_scenario

import orbital_rebalancer as orbital
from orbital_rebalancer.experiments import grid
from orbital_rebalancer.results import version_events
from orbital_rebalancer.results.status import read_status

pytestmark = pytest.mark.processes

MAX_POLL_COUNT = 100


@guard_setup()
def compare_policies(directory, names, **options):
    """The variant `baseline` has the same settings as the policy `none`."""
    settings = RING_JOB | {"variants.baseline.planner.policy": "none"}
    path = write_scenario(directory, settings)
    return orbital.compare(path, names, [1], output=directory / "grid", **options)


@mark_known_issue("a grid counts as running only while a worker has the lock of a cell")
def test_grid_is_running_before_its_first_worker_starts(tmp_path, monkeypatch):
    states = []

    @wrap_function(monkeypatch, grid, "_execute_pending")
    def execute_pending(original, *arguments):
        states.append(read_status(tmp_path / "grid")["state"])
        original(*arguments)

    compare_policies(tmp_path, ["none"])
    assert states == ["running"]


@mark_known_issue("a follower waits for every cell, whether or not a command is running")
def test_follower_of_a_stopped_grid_ends(tmp_path, monkeypatch):
    directory, intervals_s = compare_policies(tmp_path, ["none"]).directory, []
    with guard_setup():
        shutil.rmtree(directory / "runs")
        assert read_status(directory)["state"] == "stopped"

    def count_poll(interval_s):
        intervals_s.append(interval_s)
        assert len(intervals_s) < MAX_POLL_COUNT

    monkeypatch.setattr(version_events, "time", SimpleNamespace(sleep=count_poll))
    assert list(version_events.iterate_events(directory, follow=True)) == []


@mark_known_issue("cells with equal settings share a directory, and so the labels of its events")
def test_cells_with_equal_settings_both_have_events(tmp_path):
    names, events = ["none", "baseline"], []
    result = compare_policies(tmp_path, names, on_version=events.append)
    sources = events, orbital.read_events(result.directory)
    assert [{item["labels"]["policy"] for item in source} for source in sources] == [set(names)] * 2


@mark_known_issue("the fingerprint of a source covers every file below it, even the grid's output")
def test_grid_works_with_its_output_inside_the_source(tmp_path):
    with guard_setup():
        scenario = orbital.load_scenario(write_project(tmp_path), {"training.horizon_s": 3})
        result = orbital.compare(scenario, ["none"], [1], output=tmp_path / "images/grid")
    assert result.status_counts.get("failed", 0) == 0
