"""Open bugs in when the ground starts and stops its training."""

import pytest
from support.known_issues import guard_setup, mark_known_issue
from support.table_jobs import SMALL_JOB, build_pass, run_scenario

pytestmark = pytest.mark.processes

GROUND_JOB = SMALL_JOB | {
    "constellation.period_s": 5700,
    "data.tile_bytes": 1e5,
    "planner.policy": "downlink",
    "ground.tiles_per_s": 2000,
}


@mark_known_issue("with under 20 tiles of a class, the ground waits for 5% of the horizon")
def test_ground_trains_once_it_has_every_capture(tmp_path):
    settings = GROUND_JOB | {"data.tiles_per_satellite": 45, "data.skew": "iid"}
    settings |= {"data.capture_duration_s": 60, "training.target_accuracy": 0.5}
    contacts = [build_pass(index, index, 0, 90_000, [1e9]) for index in range(4)]
    result = run_scenario(tmp_path, settings, contacts=contacts)
    assert result.rounds["mission_time_s"].min() <= result.transfers["end_s"].max() + 300


@mark_known_issue("the plateau detector counts only the tiles in orbit, of which all are lost")
def test_ground_stops_on_a_plateau_after_a_tile_is_lost(tmp_path):
    """The plateau is at about 240 rounds, and the horizon allows 500."""
    result = run_scenario(
        tmp_path,
        GROUND_JOB | {"training.target_accuracy": 0.95, "training.horizon_s": 180},
        contacts=[build_pass(0, 0, 0, 9000, [1e9]), build_pass(1, 1, 10, 9000, [1e9])],
        label_counts=[("sat0", *[10] * 10), ("sat1", 1, *[0] * 9)],
        faults=[(1, "wipe_disk", "sat1")],
    )
    with guard_setup():
        assert result.summary["lost_tile_count"] == 1
    assert result.summary["outcome"] == "plateau"
