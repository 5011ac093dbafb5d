"""When the ground starts and stops its training."""

import pytest
from support.table_jobs import SMALL_JOB, build_pass, run_scenario

pytestmark = pytest.mark.processes

GROUND_JOB = SMALL_JOB | {
    "constellation.period_s": 5700,
    "data.tile_bytes": 1e5,
    "planner.policy": "downlink",
    "ground.tiles_per_s": 2000,
}
UNREACHABLE_TARGET = {"training.target_accuracy": 0.95}
"""With 100 tiles, the plateau is at about 100 s."""


def test_ground_trains_although_all_captures_are_few(tmp_path):
    settings = GROUND_JOB | {"data.tiles_per_satellite": 45, "data.skew": "iid"}
    settings |= {"data.capture_duration_s": 60, "training.target_accuracy": 0.5}
    contacts = [build_pass(index, index, 0, 90_000, [1e9]) for index in range(4)]
    result = run_scenario(tmp_path, settings, contacts=contacts)
    assert result.rounds["mission_time_s"].min() <= result.transfers["end_s"].max() + 300


def test_ground_stops_on_a_plateau_after_a_tile_is_lost(tmp_path):
    result = run_scenario(
        tmp_path,
        GROUND_JOB | UNREACHABLE_TARGET | {"training.horizon_s": 360},
        contacts=[build_pass(0, 0, 0, 9000, [1e9]), build_pass(1, 1, 10, 9000, [1e9])],
        label_counts=[("sat0", *[10] * 10), ("sat1", 1, *[0] * 9)],
        faults=[(1, "wipe_disk", "sat1")],
    )
    assert result.summary["lost_tile_count"] == 1
    assert result.summary["outcome"] == "plateau"


def test_ground_does_not_stop_on_a_plateau_before_the_pass_that_brings_many_tiles(tmp_path):
    result = run_scenario(
        tmp_path,
        GROUND_JOB | UNREACHABLE_TARGET | {"training.horizon_s": 180},
        contacts=[build_pass(0, 0, 0, 9000, [1e9]), build_pass(1, 1, 170, 9000, [1e9])],
        label_counts=[("sat0", *[10] * 10), ("sat1", *[9] * 10)],
    )
    assert result.summary["ground_tile_count"] == 190
