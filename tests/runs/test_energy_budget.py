"""Whole runs under an energy budget: one that `resume` adds, and one that loses its leader."""

import signal

import pytest
from support.commands import run_command, run_json_command
from support.launchers import (
    SCENARIO,
    Launcher,
    build_options,
    list_events,
    read_records,
    wait_until,
    write_faults,
)
from support.paths import REPOSITORY_ROOT

from orbital_rebalancer.records.log import Commit, Genesis, Succession

pytestmark = pytest.mark.processes

SETTINGS = {
    "training.aggregator": "orbit",
    "training.horizon_s": 130,
    "training.target_accuracy": 0.99,
    "planner.policy": "none",
    "data.tiles_per_satellite": 100,
}
ORBIT_EXAMPLE_PATH = REPOSITORY_ROOT / "examples" / "orbit.toml"
RING_SETTINGS = {
    "constellation.planes": 5,
    "constellation.satellites_per_plane": 4,
    "constellation.altitude_km": 4000,
    "links.max_range_km": 16000,
    "links.cross_plane_share": 0.1,
    "data.source": "synthetic",
    "data.tile_size": 8,
    "data.tiles_per_satellite": 200,
    "training.model": "mlp",
    "training.aggregator": "orbit",
    "training.target_accuracy": 0.4,
    "planner.pilot": "false",
    "cluster.restoration_timeout_s": 1,  # ends the polling of the lost leader
}


def test_added_budget_counts_the_earlier_lease(tmp_path):
    directory = tmp_path / "run"
    arguments = "run", SCENARIO, *build_options(SETTINGS), "--output", directory
    spent_wh = run_json_command(*arguments, exit_status=3)["energy_wh"]
    limits = {"training.horizon_s": 2000, "training.energy_budget_wh": 1.5 * spent_wh}
    summary = run_json_command("resume", directory, *build_options(limits), exit_status=3)
    assert "is exhausted" in summary["reason"]
    assert 1.2 * spent_wh < summary["energy_wh"] <= 1.5 * spent_wh
    run_command("check", directory)


def test_extension_after_finish_counts_the_debits_of_an_open_epoch_once(tmp_path):
    directory = tmp_path / "run"
    settings = {"training.aggregator": "ground", "planner.policy": "gated_policy:GatedPolicy"}
    arguments = "run", SCENARIO, *build_options(SETTINGS | settings), "--output", directory
    launcher = Launcher(directory, *arguments, environment={"BLOCKED_COMMIT_EPOCH": "2"})

    def count_debits(epoch):
        events = list_events({"directory": directory}, "Debited")
        return len({event.satellite for event in events if event.epoch == epoch})

    try:
        wait_until(lambda: launcher.read_progress()["epoch"] >= 1)
        wait_until(lambda: count_debits(2) >= count_debits(1) > 0)
        launcher.stop(signal.SIGINT)
    finally:
        launcher.close()
    spent_wh = run_json_command("resume", directory, "--finish", exit_status=3)["energy_wh"]
    limits = {"training.horizon_s": 2000, "training.energy_budget_wh": 4.6 * spent_wh}
    summary = run_json_command("resume", directory, *build_options(limits), exit_status=3)
    assert "is exhausted" in summary["reason"]
    assert summary["energy_wh"] > 3.6 * spent_wh
    run_command("check", directory)


def run_rings(directory, settings):
    options = build_options(RING_SETTINGS | settings)
    return run_json_command(
        "run", ORBIT_EXAMPLE_PATH, "--variant", "rings", *options, "--output", directory
    )


def test_twice_the_need_survives_a_leader_that_never_returns(tmp_path):
    reference = run_rings(tmp_path / "reference", {})
    budget_wh, faults = 2 * reference["energy_wh"], tmp_path / "faults.csv"
    write_faults(faults, [f"{reference['mission_time_s'] / 2},crash,leader,1e7"])
    settings = {"training.energy_budget_wh": budget_wh, "faults.schedule": faults}
    summary = run_rings(tmp_path / "run", settings)
    assert summary["reached_target"]
    assert summary["fault_count"] == 1
    # The lost leader counts as silent only if a later plan addresses it.
    (fault,) = list_events(summary, "FaultInjected")
    (leader,) = fault.targets
    names = read_records(tmp_path / "run", Genesis)[0].node_names
    assert summary["silent_satellites"] in ([], [names[leader]])
    last_commit = read_records(tmp_path / "run", Commit)[-1]
    assert last_commit.leader != leader and not last_commit.reported[leader]
    _, *successions = read_records(tmp_path / "run", Succession)
    assert any(succession.cause != "handover" for succession in successions)
    assert summary["energy_wh"] + summary["energy_after_target_wh"] <= budget_wh
    run_command("check", tmp_path / "run")
