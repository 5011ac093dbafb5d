"""A power loss changes no result, and damage that changes one counts as a fault."""

import functools
import shutil

import pytest
from support.commands import run_json_command
from support.launchers import ORBIT_SETTINGS, SCENARIO, build_options, list_commits, write_faults
from support.power_loss import run_until_power_loss

from orbital_rebalancer.base.engines import ENGINES
from orbital_rebalancer.records.history import Debited
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.fault_history import read_debits
from orbital_rebalancer.runtime.files.gauge_file import GAUGE_FILE_NAME, read_gauges
from orbital_rebalancer.runtime.files.state_copy_file import STATE_COPY_FILE_NAME

STATEFUL = {"training.algorithm": "scaffold", "training.horizon_s": 200}
STATEFUL |= {"cluster.failure_timeout_s": 30}  # The emulation makes all syncs wait for one lock.
REPLAY = STATEFUL | {"training.algorithm": "fedavgm", "training.replay_share": 0.5}
REPLAY |= {"training.horizon_s": 300}
"""Its client states are small enough for copies."""
CASES = {
    "replay": (REPLAY, []),
    "orbit_replay": (ORBIT_SETTINGS | REPLAY, []),
    "moves": (STATEFUL, []),
    "faults": (STATEFUL, ["10,wipe_disk,sat0,", "40,stale_disk,sat2,30", "50,crash,sat4,40"]),
    "orbit": (ORBIT_SETTINGS | STATEFUL | {"training.horizon_s": 120}, []),
    "crash": (ORBIT_SETTINGS | STATEFUL, ["40,crash,leader,30"]),
}
"""By name, the settings and the rows of the fault schedule."""


@pytest.fixture(scope="module")
def build_case(tmp_path_factory):
    @functools.cache
    def build_case(name):
        """Return the arguments of `run` up to its directory, and the undisturbed summary."""
        (settings, fault_rows), root = CASES[name], tmp_path_factory.mktemp(name)
        if fault_rows:
            settings = settings | write_faults(root / "faults.csv", fault_rows)
        arguments = ["run", SCENARIO, *build_options(settings), "--output"]
        summary = run_json_command(*arguments, root / "run", "--engine=in-process", exit_status=3)
        return arguments, summary

    return build_case


def assert_same_result(directory, expected):
    summary = run_json_command("resume", directory, "--check", exit_status=3)
    assert (summary["violations"], summary["unscheduled_fault_count"]) == ([], 0)
    for key in "model_sha256", "mission_time_s", "fault_count", "logged_reserve_margin_wh":
        assert summary[key] == expected[key], key
    assert list_commits(summary) == list_commits(expected)


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize(("name", "sync_count"), [("moves", 22), ("faults", 22), ("orbit", 40)])
def test_power_loss_changes_no_result(build_case, tmp_path, engine, name, sync_count):
    """The power fails during a round, before the sync of a client state."""
    (arguments, expected), directory = build_case(name), tmp_path / "run"
    arguments = [*arguments, directory, "--engine", engine]
    run_until_power_loss(directory, "client-state", sync_count, *arguments)
    assert_same_result(directory, expected)


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("name", ["replay", "orbit_replay"])
def test_power_loss_keeps_the_client_states_that_only_their_copies_had(
    build_case, tmp_path, engine, name
):
    (arguments, expected), directory = build_case(name), tmp_path / "run"
    arguments = [*arguments, directory, "--engine", engine]
    killed_directory = run_until_power_loss(directory, STATE_COPY_FILE_NAME, 6, *arguments)
    assert count_state_bytes(directory) < count_state_bytes(killed_directory) / 2
    assert_same_result(directory, expected)


@pytest.mark.parametrize(("name", "sync_count"), [("replay", 9), ("orbit_replay", 40)])
def test_power_loss_keeps_each_recorded_debit(build_case, tmp_path, name, sync_count):
    """The kernel may write the history at any time, so all of it survives here."""
    (arguments, expected), directory = build_case(name), tmp_path / "run"
    arguments = [*arguments, directory]
    killed_directory = run_until_power_loss(directory, GAUGE_FILE_NAME, sync_count, *arguments)
    shutil.copytree(killed_directory / "history", directory / "history", dirs_exist_ok=True)
    gauges, debits = read_gauges(directory), read_debits(RunDirectory(directory), Debited)
    assert debits
    for (satellite, _), loads in debits.items():
        assert all(gauges[satellite].time_s > start_s for start_s, *_ in loads)
    assert_same_result(directory, expected)


def count_state_bytes(directory):
    return sum(path.stat().st_size for path in directory.glob("satellites/*/client-state-*"))


def test_power_loss_keeps_the_tiles_that_a_crashed_satellite_had_staged(build_case, tmp_path):
    """The power fails after the crash of satellite 0, and before its restart."""
    (arguments, expected), directory = build_case("crash"), tmp_path / "run"
    run_until_power_loss(directory, ".checkpoint", 4, *arguments, directory, "--engine=in-process")
    assert_same_result(directory, expected)


@pytest.fixture(scope="module")
def stopped_run(build_case, tmp_path_factory):
    directory = tmp_path_factory.mktemp("stopped") / "run"
    arguments = [*build_case("moves")[0], directory, "--engine=in-process"]
    run_until_power_loss(directory, "client-state", 22, *arguments)
    return directory


def empty_client_states(directory):
    for path in directory.glob("satellites/1/client-state-*"):
        path.write_bytes(b"")


def invert_gauge_bit(directory):
    content = bytearray((directory / "gauges").read_bytes())
    content[512 + 7] ^= 0x80
    (directory / "gauges").write_bytes(content)


@pytest.mark.parametrize("damage_files", [empty_client_states, invert_gauge_bit])
def test_damaged_state_counts_as_a_fault(stopped_run, tmp_path, damage_files):
    damage_files(directory := shutil.copytree(stopped_run, tmp_path / "run"))
    summary = run_json_command("resume", directory, "--check", exit_status=3)
    assert (summary["violations"], summary["unscheduled_fault_count"]) == ([], 1)
