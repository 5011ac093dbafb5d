"""A move table that does not fit a seed is a bad file, and no missed target."""

import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.experiments.preflight import find_infeasibility
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.job_setup import build_job
from orbital_rebalancer.scenario.loader import load_scenario

pytestmark = pytest.mark.processes


@pytest.mark.parametrize(("tile_count", "message"), [(30, "than it holds"), (9000, "scenario has")])
def test_move_table_with_too_many_tiles_makes_no_seed_infeasible(tmp_path, tile_count, message):
    path = tmp_path / "moves.csv"
    path.write_text(f"source,target,class,tile_count\nsat0,sat1,Forest,{tile_count}")
    overrides = {"constellation.planes": 2, "constellation.satellites_per_plane": 4}
    overrides |= {"data.skew": "iid", "data.tiles_per_satellite": 100, "planner.pilot": False}
    scenario = load_scenario(None, overrides | {"planner.policy": f"table:{path}"})
    with pytest.raises(InputError, match=message) as caught:
        build_job(inputs := load_inputs(scenario), "job", inputs.profile)
    assert find_infeasibility(scenario, tmp_path, caught.value) is None
