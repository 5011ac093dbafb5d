"""Without an archive, `resume` deletes no copy of a tile that its owner lost during the stop."""

import json
import shutil
import signal

import pytest
from support.commands import wait_until
from support.etcd import SECRET
from support.launchers import HOST_COUNT, SCENARIO, build_options, read_epochs, read_records
from support.processes import stop_processes

from orbital_rebalancer.base.ranges import (
    count_tiles,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
)
from orbital_rebalancer.protocol.state.retention import RELEASED_EPOCH, list_intervals
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.faults.disk_injector import read_fault_checkpoint

SETTINGS = {
    "ground.archive": "false",
    "data.tiles_per_satellite": 100,
    "cluster.failure_timeout_s": 30,  # a stall of the test machine is not a fault
    "training.target_accuracy": 0.99,
    "training.horizon_s": 400,
}
FORK_SCENARIO = """
constellation.contacts = "contacts.csv"
data = { tiles_per_satellite = 200, tile_size = 8, skew = "iid" }
ground.archive = false
planner = { policy = "table:moves.csv", pilot = false }
faults.schedule = "faults.csv"

[training]
aggregator = "orbit"
algorithm = "fedavgm"
model = "mlp"
samples_per_round = 32
tiles_per_s = 5
target_accuracy = 0.99
horizon_s = 45.5
"""
FORK_CONTACTS = """source,target,start_s,end_s,rate_bps
sat0,sat1,0,9000,2e9
sat0,sat3,0,9000,2e9
sat1,sat3,0,9000,2e9
sat1,sat2,0,45.5,2e9
sat1,sat2,150,9000,2e9
gs0,sat0,0,48.5,1e10
gs0,sat0,150,9000,1e10
gs1,sat3,150,9000,1e10
"""
ENVIRONMENT = {"ORBITAL_REBALANCER_SECRET": SECRET}


def find_pending_release(epochs, first_owner=0):
    """Return the first commit with a release, an owner, and its tiles with no other copy."""
    for epoch in epochs:
        ownership, retained = epoch.committed.ownership, epoch.committed.retained
        for owner in range(first_owner, ownership.satellite_count):
            owned = list_intervals(ownership, ownership.owners == owner)
            # Of 9 satellites on 3 hosts, these holders are not on the owner's host.
            is_selected = (retained[:, 3] <= RELEASED_EPOCH) & (retained[:, 2] // 3 != owner // 3)
            selected, others = (
                merge_ranges(map(tuple, retained[mask, :2].tolist()))
                for mask in (is_selected, ~is_selected)
            )
            copies = subtract_ranges(selected, others)
            if tiles := intersect_ranges(owned, copies):
                return epoch.commit, owner, tiles
    raise AssertionError("no release")


def assert_tiles_have_returned(directory, tiles):
    epochs = read_epochs(directory)
    returned = merge_ranges(row[1:] for epoch in epochs for row in epoch.commit.returns)
    assert count_tiles(intersect_ranges(returned, tiles)) == count_tiles(tiles) > 0


def list_results(epochs):
    return [
        (epoch.commit.time_s, epoch.committed.accuracies, epoch.committed.retained.tolist())
        for epoch in epochs
    ]


@pytest.fixture
def uninterrupted(start_launcher, tmp_path):
    directory = tmp_path / "uninterrupted"
    arguments = "run", SCENARIO, "--output", directory, *build_options(SETTINGS)
    start_launcher(directory, *arguments).wait(exit_status=3)
    return read_epochs(directory)


def test_extension_returns_released_tiles(start_run, start_launcher, uninterrupted):
    commit, owner, tiles = find_pending_release(uninterrupted)
    launcher = start_run(SETTINGS | {"training.horizon_s": commit.time_s + 1})
    launcher.wait(exit_status=3)
    directory = launcher.directory
    assert read_epochs(directory)[-1].commit.epoch == commit.epoch
    shutil.rmtree(directory / f"satellites/{owner}")
    start_launcher(directory, "resume", directory, "--set", "training.horizon_s=400").wait(3)
    assert_tiles_have_returned(directory, tiles)


def test_new_lease_does_not_execute_a_release_that_an_abandoned_lease_revoked(
    start_launcher, tmp_path
):
    """The leader crashes after the resume, before sat2 or a station is in contact again."""
    for name, text in {
        "scenario.toml": FORK_SCENARIO,
        "contacts.csv": FORK_CONTACTS,
        "moves.csv": "source,target,class,tile_count\nsat1,sat2,Forest,15\n",
        "faults.csv": "time_s,kind,target,duration_s\n85.5,crash,leader,200\n",
    }.items():
        (tmp_path / name).write_text(text)
    directory = tmp_path / "run"
    options = build_options({"cluster.failure_timeout_s": 30})
    scenario_path = tmp_path / "scenario.toml"
    start_launcher(directory, "run", scenario_path, "--output", directory, *options).wait(3)
    retained = read_epochs(directory)[-1].committed.retained
    tiles = merge_ranges(map(tuple, retained[retained[:, 3] <= RELEASED_EPOCH, :2].tolist()))
    shutil.rmtree(directory / "satellites/2")
    start_launcher(directory, "resume", directory, "--set", "training.horizon_s=400").wait(3)
    assert json.loads((directory / "summary.json").read_text())["abandoned_round_count"] > 0
    assert_tiles_have_returned(directory, tiles)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_killed_job_changes_only_if_it_is_damaged(
    start_run, start_launcher, uninterrupted, tmp_path, is_damaged
):
    commit, owner, tiles = find_pending_release(uninterrupted)
    (gate_path := tmp_path / "gate").write_text(str(commit.epoch + 1))
    launcher = start_run(SETTINGS, environment={"GATE_FILE": str(gate_path)})
    directory = launcher.directory
    wait_until(lambda: launcher.read_progress()["epoch"] >= 0)
    wait_until(lambda: len(read_records(directory, Commit)) == commit.epoch)
    launcher.stop(signal.SIGKILL)
    if is_damaged:
        shutil.rmtree(directory / f"satellites/{owner}")
    start_launcher(directory, "resume", directory).wait(exit_status=3)
    if is_damaged:
        assert_tiles_have_returned(directory, tiles)
    else:
        assert list_results(read_epochs(directory)) == list_results(uninterrupted)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_loss_on_another_host_revokes_the_release(
    start_host, start_launcher, uninterrupted, is_replaced
):
    commit, owner, tiles = find_pending_release(uninterrupted, first_owner=3)  # not on host 0
    settings = SETTINGS | {"training.horizon_s": commit.time_s + 1}
    launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
    directories = [launcher.directory for launcher in launchers]
    for index, launcher in enumerate(launchers):
        launcher.wait(exit_status=0 if index else 3)
    shutil.rmtree(directories[owner // 3] / f"satellites/{owner}")
    if is_replaced:
        shutil.rmtree(directories[owner // 3])

    def resume_host(directory):
        if not directory.exists():
            return start_host(owner // 3, SETTINGS)
        arguments = "resume", directory, "--set", "training.horizon_s=400"
        return start_launcher(directory, *arguments, environment=ENVIRONMENT)

    leader = resume_host(directories[0])
    wait_until(lambda: "Waiting for 3 hosts" in leader.read_stderr() or leader.process.poll())
    others = list(map(resume_host, directories[1:]))
    leader.wait(exit_status=3)
    assert [launcher.wait()["host_index"] for launcher in others] == [1, 2]
    assert_tiles_have_returned(directories[0], tiles)


@pytest.mark.parametrize(("is_damaged", "has_record"), [(False, True), (True, True), (True, False)])
def test_owner_is_verified_before_it_recovers_from_a_disk_fault(
    start_launcher, uninterrupted, tmp_path, is_damaged, has_record
):
    commit, owner, tiles = find_pending_release(uninterrupted)
    retained = next(e for e in uninterrupted if e.commit is commit).committed.retained
    holders = set(retained[:, 2].tolist()) - {owner}
    (schedule := tmp_path / "faults.csv").write_text(
        f"time_s,kind,target,duration_s\n{commit.time_s - 1e-6},corrupt_disk,sat{owner},100\n"
    )
    arguments = "run", SCENARIO, *build_options(SETTINGS | {"faults.schedule": schedule})
    (gate_path := tmp_path / "gate").write_text(str(commit.epoch + 1))
    directory, environment = tmp_path / "run", {"GATE_FILE": str(gate_path)}
    launcher = start_launcher(directory, *arguments, "--output", directory, environment=environment)
    wait_until(lambda: launcher.read_progress()["epoch"] >= 0)
    wait_until(lambda: len(read_records(directory, Commit)) == commit.epoch)
    stop_processes(launcher.find_satellites(holders))  # The kill precedes their deletions.
    gate_path.unlink()
    wait_until(lambda: read_fault_checkpoint(RunDirectory(directory)).dead)
    launcher.stop(signal.SIGKILL)
    if not has_record:  # Earlier releases did not write it.
        RunDirectory(directory).get_intact_tiles_path(owner).unlink()
    if is_damaged:
        shutil.rmtree(directory / f"satellites/{owner}")
    start_launcher(directory, "resume", directory).wait(exit_status=3)
    epochs = read_epochs(directory)
    if is_damaged:
        returned = merge_ranges(row[1:] for epoch in epochs for row in epoch.commit.returns)
        assert intersect_ranges(returned, tiles)
    else:
        reference = tmp_path / "reference"
        start_launcher(reference, *arguments, "--output", reference).wait(exit_status=3)
        assert list_results(epochs) == list_results(read_epochs(reference))
