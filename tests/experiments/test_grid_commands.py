"""The state, the events and the inputs of a grid."""

import shutil
from types import SimpleNamespace

import pytest
from support.manifest_projects import write_project
from support.orbit_jobs import wrap_function
from support.table_jobs import RING_JOB, write_scenario

import orbital_rebalancer as orbital
from orbital_rebalancer.experiments import compare, grid
from orbital_rebalancer.results import version_events
from orbital_rebalancer.results.status import read_status, register_grid_command

pytestmark = pytest.mark.processes

MAX_POLL_COUNT = 100


def compare_policies(directory, names, **options):
    """The variant `baseline` has the same settings as the policy `none`."""
    settings = RING_JOB | {"variants.baseline.planner.policy": "none"}
    path = write_scenario(directory, settings)
    return orbital.compare(path, names, [1], output=directory / "grid", **options)


def test_grid_is_running_before_its_first_worker_starts(tmp_path, monkeypatch):
    states = []

    @wrap_function(monkeypatch, grid, "_execute_pending")
    def execute_pending(original, *arguments):
        states.append(read_status(tmp_path / "grid")["state"])
        original(*arguments)

    compare_policies(tmp_path, ["none"])
    assert states == ["running"]
    assert read_status(tmp_path / "grid")["state"] == "finished"


def test_grid_is_running_until_its_tables_exist(tmp_path, monkeypatch):
    states = []

    @wrap_function(monkeypatch, compare, "write_rows")
    def write_rows(original, *arguments):
        states.append(read_status(tmp_path / "grid")["state"])
        original(*arguments)

    compare_policies(tmp_path, ["none"])
    assert set(states) == {"running"}


def test_follower_waits_for_a_cell_while_a_command_is_running(tmp_path, monkeypatch):
    directory = compare_policies(tmp_path, ["none"]).directory
    expected, (path,) = list(orbital.read_events(directory)), directory.glob("runs/*/result.json")
    hidden_path = path.rename(tmp_path / path.name)

    def finish_cell(interval_s):
        if interval_s:
            hidden_path.rename(path)

    monkeypatch.setattr(version_events, "time", SimpleNamespace(sleep=finish_cell))
    with register_grid_command(directory):
        assert list(version_events.iterate_events(directory, follow=True)) == expected != []


def test_follower_of_a_stopped_grid_ends(tmp_path, monkeypatch):
    directory, intervals_s = compare_policies(tmp_path, ["none"]).directory, []
    shutil.rmtree(directory / "runs")
    assert read_status(directory)["state"] == "stopped"

    def count_poll(interval_s):
        intervals_s.append(interval_s)
        assert len(intervals_s) < MAX_POLL_COUNT

    monkeypatch.setattr(version_events, "time", SimpleNamespace(sleep=count_poll))
    assert list(version_events.iterate_events(directory, follow=True)) == []


def test_cells_with_equal_settings_both_have_events(tmp_path):
    names, events = ["none", "baseline"], []
    result = compare_policies(tmp_path, names, on_version=events.append)
    sources = events, orbital.read_events(result.directory)
    assert [{item["labels"]["policy"] for item in source} for source in sources] == [set(names)] * 2
    compare_policies(tmp_path, names[::-1], on_version=events.append)
    assert len(events) == len(set(map(repr, events)))


def test_grid_works_with_its_output_inside_the_source(tmp_path):
    scenario = orbital.load_scenario(write_project(tmp_path), {"training.horizon_s": 3})
    result = orbital.compare(scenario, ["none"], [1], output=tmp_path / "images/runs/grid")
    assert result.status_counts == {"missed": 1}
    repeated = orbital.compare(scenario, ["none"], [1], output=result.directory)
    assert len(list(repeated.directory.glob("runs/*/result.json"))) == 1
