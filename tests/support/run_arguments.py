"""Settings and commands of short runs on one host."""

from support.commands import run_json_command
from support.launchers import SCENARIO, build_options

import orbital_rebalancer as orbital

OPTIONS = ["--engine", "in-process", "--check", "--set", "planner.pilot=false"]
OPTIONS += ["--set", "training.model=mlp"]
OPTIONS += ["--set", "data.tile_size=4", "--set", "data.tiles_per_satellite=200"]
SHORT_HORIZON_SETTINGS = {
    "training.horizon_s": 130,
    "training.target_accuracy": 0.99,
    "planner.policy": "none",
    "data.tiles_per_satellite": 100,
}
EXTENSION = ("--set", "training.horizon_s=260")
STALL_TIMEOUT_SETTINGS = {
    "data.tiles_per_satellite": 100,
    "data.tile_size": 4,
    "planner.policy": "none",
    "cluster.stall_timeout_s": 1,
}


def run_files(directory, files):
    for name, lines in files.items():
        (directory / name).write_text("\n".join(lines) + "\n")
    result = orbital.run(
        orbital.load_scenario(directory / "scenario.toml"), output=directory / "run"
    )
    assert orbital.check(directory / "run").violations == []
    return result


def run_to_horizon(directory, settings):
    arguments = (
        "run",
        SCENARIO,
        *build_options(SHORT_HORIZON_SETTINGS | settings),
        "--output",
        directory,
    )
    return run_json_command(*arguments, exit_status=3)
