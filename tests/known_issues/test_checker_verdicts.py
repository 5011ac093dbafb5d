"""Open bugs that make `check` fail an honest run, or pass wrong results."""

import contextlib
import signal

import pytest
from support.commands import run_json_command
from support.known_issues import guard_setup, mark_known_issue
from support.launchers import SCENARIO, Launcher, build_hook_environment, build_options

import orbital_rebalancer as orbital

pytestmark = pytest.mark.processes


@mark_known_issue("after a gap in the history, check ignores the damage in the final inventory")
def test_check_accepts_a_counted_corrupt_tile_of_a_killed_and_finished_run(tmp_path):
    directory, environment = tmp_path / "run", build_hook_environment(tmp_path)
    options = build_options({"planner.policy": "none", "data.tiles_per_satellite": 200})
    arguments = "run", SCENARIO, *options, "--engine", "processes", "--output", directory
    with guard_setup():
        launcher = Launcher(directory, *arguments, is_gated=True, environment=environment)
        with contextlib.closing(launcher):
            launcher.wait_for_middle_epoch()
            launcher.stop(signal.SIGKILL)
        data = (path := directory / "satellites/1/segment-0.tiles").read_bytes()
        path.chmod(0o644)
        path.write_bytes(bytes([data[0] ^ 0xFF]) + data[1:])
        summary = run_json_command("resume", directory, "--finish", exit_status=3)
        assert summary["missing_tile_counts"] == {"sat1": 1}
    assert orbital.check(directory).violations == []
