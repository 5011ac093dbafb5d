"""The policy downlink on real processes: both engines, `resume`, and a takeover by another host."""

import json
import signal

from support.engines import IMPORT_SETTINGS, select_results
from support.launchers import (
    HOST_COUNT,
    SCENARIO,
    build_options,
    get_outcome,
    list_events,
    write_faults,
)

SETTINGS = {
    "planner.policy": "downlink",
    "ground.tiles_per_s": 4,
    "ground.rate_bps": 8e6,
    "ground.archive": "false",
    "data.tiles_per_satellite": 100,
    "training.model": "mlp",
    "training.samples_per_round": 12,
    "training.target_accuracy": 0.99,
    "training.horizon_s": 80,
}
"""A tile takes 2 s on a downlink, and a round 3 s. The target is out of reach."""
FAULTS = ["2.5,crash,sat0;sat4,20", "20,crash,gs0,10", "35,crash,coordinator,5"]
TAKEOVER_EPOCH = 12


def read_summary(launcher):
    output, _ = launcher.process.communicate()
    assert launcher.process.returncode == 3, launcher.read_stderr()
    summary = json.loads(output)
    assert (summary["violations"], summary["missing_tile_counts"]) == ([], {})
    assert summary["ground_tile_count"] > 0 < summary["round_count"]
    return summary


def test_engines_agree_under_faults_and_after_resume(start_launcher, tmp_path):
    settings = SETTINGS | write_faults(tmp_path / "faults.csv", FAULTS)
    options = build_options(settings | {"training.algorithm": "auto"})
    paths = tmp_path / "processes", tmp_path / "in-process"
    first, second = (
        read_summary(
            start_launcher(path, "run", SCENARIO, "--engine", path.name, "--output", path, *options)
        )
        for path in paths
    )
    assert select_results(first) == select_results(second)
    assert first["fault_count"] >= len(FAULTS)
    resumed = [
        read_summary(start_launcher(path, "resume", path, "--set", "training.horizon_s=110"))
        for path in paths
    ]
    assert get_outcome(resumed[0]) == get_outcome(resumed[1])
    assert resumed[0]["ground_tile_count"] > first["ground_tile_count"]
    assert resumed[0]["round_count"] > first["round_count"]


def test_another_host_trains_on_the_tiles_that_a_killed_host_took_over(start_host):
    settings = SETTINGS | IMPORT_SETTINGS | {"training.algorithm": "gated_downlink:fedyogi"}
    settings |= {"cluster.failure_timeout_s": 1, "cluster.standby_count": 2}
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    for launcher in launchers[1:]:
        launcher.move_gate(TAKEOVER_EPOCH)
    launchers[0].advance_to_epoch(TAKEOVER_EPOCH)
    assert launchers[0].read_progress()["moved_tile_count"] > 0
    launchers[0].stop(signal.SIGKILL)
    for launcher in launchers[1:]:
        launcher.release()
    assert [launcher.wait()["host_index"] for launcher in launchers[1:]] == [1, 2]
    summary = read_summary(start_host(0, settings))
    assert summary["term_count"] >= 2
    assert max(event.epoch for event in list_events(summary, "GroundTrained")) > TAKEOVER_EPOCH + 2
