"""Open bugs that make `check` fail an honest run, or pass wrong results."""

import contextlib
import json
import shutil
import signal

import pytest
from support.commands import run_json_command
from support.known_issues import guard_setup, mark_known_issue
from support.launchers import SCENARIO, Launcher, build_hook_environment, build_options
from support.table_jobs import ORBIT_JOB, RING_JOB, build_mesh, build_pass, run_scenario

import orbital_rebalancer as orbital

pytestmark = pytest.mark.processes


@pytest.fixture(scope="module")
def passed_directory(tmp_path_factory):
    settings = RING_JOB | {"training.horizon_s": 60, "data.capture_duration_s": 10}
    result = run_scenario(tmp_path_factory.mktemp("passed"), settings)
    with guard_setup():
        assert orbital.check(result).passed
    return result.directory


@pytest.fixture
def run_directory(passed_directory, tmp_path):
    return shutil.copytree(passed_directory, tmp_path / "run")


@mark_known_issue("the log and the checker disagree on the debits of a crashed leader's last epoch")
def test_check_passes_a_crash_of_the_leader_during_the_last_downlink(tmp_path):
    """The downlink is so slow that several epochs begin while sat1 relays a checkpoint."""
    contacts = [*build_mesh(range(3)), build_pass(0, 1, rates_bps=[2e7])]
    settings = ORBIT_JOB | {"training.tiles_per_s": 5, "training.horizon_s": 20_000}
    del settings["training.flops"]
    with guard_setup():
        reference = run_scenario(tmp_path / "reference", settings, contacts=contacts)
        starts_s = reference.uncommitted_epochs["start_s"]
        start_s = starts_s[starts_s < reference.mission_time_s - 1].max()
        faults = [(start_s + 0.001, "crash", "leader", 600)]
        result = run_scenario(tmp_path / "fault", settings, contacts=contacts, faults=faults)
        assert result.reached_target
    assert orbital.check(result).passed


@mark_known_issue("check does not compare these keys of summary.json with the log")
@pytest.mark.parametrize(
    ("key", "value"),
    [("policy", "planned"), ("seed", 7), ("last_epoch", 9999), ("unreported_capture_count", 9999)],
)
def test_check_fails_an_edited_summary(run_directory, key, value):
    summary = json.loads((path := run_directory / "summary.json").read_text())
    with guard_setup():
        assert summary[key] != value
    path.unlink()
    path.write_text(json.dumps(summary | {key: value}))
    assert not orbital.check(run_directory).passed


@mark_known_issue("check does not notice that rows of a table are absent")
@pytest.mark.parametrize("name", ["rounds.csv", "transfers.csv", "best_versions.csv"])
def test_check_fails_a_truncated_table(run_directory, name):
    lines = (path := run_directory / name).read_text().splitlines(keepends=True)
    with guard_setup():
        assert len(lines) > 1
    path.unlink()
    path.write_text("".join(lines[: len(lines) // 2]))
    assert not orbital.check(run_directory).passed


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
