"""A small version of the variant `rings` reaches its target on a budget after losing its leader."""

from pathlib import Path

from cli_runner import run_command, run_json_command
from cluster_support import build_options, list_events, read_records, write_faults

from orbital_rebalancer.records.log import Commit, Genesis, Succession

SCENARIO = Path(__file__).parents[2] / "examples" / "orbit.toml"
SETTINGS = {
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


def run_rings(directory, settings):
    options = build_options(SETTINGS | settings)
    return run_json_command("run", SCENARIO, "--variant", "rings", *options, "--output", directory)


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
