"""Open bug: a leader learns of a slow link only from reports, which the same link can prevent."""

import pytest
from known_issues.support import guard_setup, mark_known_issue

import orbital_rebalancer

SETTINGS = {
    "data.tiles_per_satellite": 200,
    "training.tiles_per_s": 5,
    "training.max_samples_per_round": 32,
    "planner.pilot": False,
}
GROUND_LEADER = {
    "training.aggregator": "ground",
    "planner.policy": "none",
    "training.horizon_s": 200,
}
ORBIT_LEADER = {
    "training.aggregator": "orbit",
    "planner.policy": "full",
    "data.tile_bytes": 27e6,
    "training.horizon_s": 60,
}


def build_scenario(directory, target, factor, settings):
    (path := directory / "faults.csv").write_text(
        f"time_s,kind,target,duration_s,factor\n0,slow_link,{target},9999,{factor}"
    )
    overrides = SETTINGS | settings | {"faults.schedule": str(path)}
    return orbital_rebalancer.load_scenario(None, overrides)


@mark_known_issue("every plan or report times out, so the leader never learns the lower rate")
@pytest.mark.parametrize(
    ("settings", "factor"), [(GROUND_LEADER, 0.9), (ORBIT_LEADER, 0.1)], ids=["ground", "orbit"]
)
def test_job_trains_when_all_links_are_slow(tmp_path, settings, factor):
    scenario = build_scenario(tmp_path, "all", factor, settings)
    result = orbital_rebalancer.run(scenario, tmp_path / "run", engine="in-process")
    with guard_setup():
        assert result.summary["fault_count"] == 1
    assert result.summary["round_count"] > 0
