"""Open bugs that the planner's test on generated small fleets has found."""

import importlib

import pytest
from support.known_issues import mark_known_issue
from support.paths import REPOSITORY_ROOT

import orbital_rebalancer as orbital

pytestmark = pytest.mark.processes


@pytest.fixture
def write_fleet(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY_ROOT)
    fleets = importlib.import_module("benchmarks.planner.small_fleets")
    return lambda index, resource: fleets.write_small_scenario(
        fleets.draw_small_fleet(index, resource), tmp_path / resource
    )


@mark_known_issue("the path search proposes a leadership transfer that the leader then refuses")
def test_faster_processor_does_not_delay_the_forecast_of_a_split_mesh(write_fleet):
    """The runs take 1,231 s and 2,541 s."""
    baseline_s, faster_s = (
        orbital.plan(write_fleet(70, name)).predicted_mission_time_s
        for name in ("baseline", "processor")
    )
    assert faster_s <= 1.5 * baseline_s


@mark_known_issue("journal/small-fleets.md describes each fleet")
@pytest.mark.parametrize(
    ("index", "resource", "baseline_s"),
    [(2044, "stations", 237), (2121, "energy", 4134), (2178, "processor", 257)],
)
def test_more_of_a_resource_does_not_delay_a_run(
    index, resource, baseline_s, write_fleet, tmp_path
):
    result = orbital.run(write_fleet(index, resource), tmp_path / "run", engine="in-process")
    assert result.mission_time_s <= 1.5 * baseline_s
