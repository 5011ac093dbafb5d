"""Faults on real processes. Every run must reach the target and pass `check`."""

import json
import shutil
import signal

import pytest
from support.commands import wait_until
from support.launchers import (
    SATELLITE_COUNT,
    SCENARIO,
    assert_only_amendments_differ,
    build_options,
    list_commits,
    list_events,
    read_epochs,
    read_records,
    write_faults,
)
from support.processes import list_listening_addresses, send_signals

from orbital_rebalancer.checker.check import check_run
from orbital_rebalancer.jobs.outputs import read_json
from orbital_rebalancer.records.log import Commit, Succession
from orbital_rebalancer.scenario.faults import (
    FAULT_KINDS,
    LIVE_DISK_FAULT_KINDS,
    OLD_COPY_FAULT_KINDS,
)

SATELLITES = [f"sat{index}" for index in range(SATELLITE_COUNT)]
FAULT_ROWS = {
    "crash": ["2.5,crash,sat0;sat4,40", "100,crash,all,0"],
    "pause": ["2.5,pause,sat0;sat4,40"],
    "partition": ["2.5,partition,sat0;sat1;sat2,40"],
    "link_drop": [f"2.5,link_drop,sat0;{peer},40" for peer in [*SATELLITES[1:], "coordinator"]],
    "wipe_disk": ["50,wipe_disk,sat0,"],
    "stale_disk": ["50,stale_disk,sat0;sat1,50"],
    # By 50 s the damaged tiles may have reached their next owner, which needs no restoration.
    "corrupt_disk": ["0,corrupt_disk,sat1,", "50,corrupt_disk,sat0,"],
    "full_disk": ["2.5,full_disk,sat0;sat4,40"],
    "wipe_live_disk": ["50,wipe_live_disk,sat0,"],
    "stale_live_disk": ["50,stale_live_disk,sat0;sat1,50"],
}
LOSSY_KINDS = ("wipe_disk", "stale_disk", "corrupt_disk", *LIVE_DISK_FAULT_KINDS)


@pytest.mark.parametrize("aggregator", ["ground", "auto"])
@pytest.mark.parametrize("kind", FAULT_KINDS)
def test_cluster_recovers_from_fault(start_run, tmp_path, kind, aggregator):
    settings = write_faults(tmp_path / "faults.csv", FAULT_ROWS[kind])
    if aggregator == "auto":  # A slower step in orbit makes the ground the first leader.
        settings["training.flops"] = 3e8
    summary = start_run(settings | {"training.aggregator": aggregator}).wait()
    assert summary["fault_count"] == len(FAULT_ROWS[kind])
    assert (summary["silenced_count"] > 0) == (kind not in LIVE_DISK_FAULT_KINDS)
    assert (summary["restored_tile_count"] > 0) == (kind in LOSSY_KINDS)
    if kind == "corrupt_disk":
        recoveries = list_events(summary, "Recovered")
        assert {event.satellite for event in recoveries if event.has_bad_tiles} == {0, 1}
    assert (summary["silent_satellites"], summary["missing_tile_counts"]) == ([], {})


@pytest.mark.parametrize("kind", FAULT_KINDS)
def test_job_recovers_from_fault_of_the_leader_that_auto_chooses(start_launcher, tmp_path, kind):
    """If sat0 leads, its outage causes a succession instead of silencing it."""
    settings = write_faults(tmp_path / "faults.csv", FAULT_ROWS[kind])
    options = ["--engine", "in-process", *build_options(settings | {"training.aggregator": "auto"})]
    directory = tmp_path / "run"
    summary = start_launcher(directory, "run", SCENARIO, *options, "--output", directory).wait()
    assert summary["fault_count"] == len(FAULT_ROWS[kind])
    causes = {record.cause for record in read_records(directory, Succession)}
    has_outage = summary["silenced_count"] > 0 or bool(causes - {"lease", "handover"})
    assert has_outage == (kind not in LIVE_DISK_FAULT_KINDS)
    has_returns = any(commit.returns for commit in read_records(directory, Commit))
    if (kind, "rescue" in causes) != ("stale_disk", True):  # A rescue abandons the undone handoffs.
        assert (summary["restored_tile_count"] > 0 or has_returns) == (kind in LOSSY_KINDS)
    assert (summary["silent_satellites"], summary["missing_tile_counts"]) == ([], {})


def test_former_owners_replace_new_tiles_without_an_archive(start_run, tmp_path):
    rows = ["30,stale_live_disk,sat0;sat1,30"]  # undoes the first epoch, whose copies are retained
    settings = write_faults(tmp_path / "faults.csv", rows) | {"ground.archive": "false"}
    summary = start_run(settings).wait()
    assert (summary["missing_tile_counts"], summary["restored_tile_count"]) == ({}, 0)
    assert any(epoch.commit.returns for epoch in read_epochs(summary["directory"]))


def test_summary_counts_the_copies_that_the_horizon_kept_from_returning(
    start_run, start_launcher, tmp_path
):
    settings = write_faults(tmp_path / "faults.csv", ["30,stale_live_disk,sat0;sat1,30"])
    launcher = start_run(settings | {"ground.archive": "false", "training.horizon_s": 90})
    launcher.wait(exit_status=3)
    directory = launcher.directory
    summary = read_json(directory / "summary.json")
    assert summary["recoverable_tile_count"] == sum(summary["missing_tile_counts"].values()) > 0
    summary = start_launcher(
        directory, "resume", directory, "--set", "training.horizon_s=10000"
    ).wait()
    assert (summary["missing_tile_counts"], summary["recoverable_tile_count"]) == ({}, 0)


@pytest.mark.parametrize("kind", LOSSY_KINDS)
def test_lost_tiles_stay_missing_without_an_archive(start_run, tmp_path, kind):
    # An old copy loses tiles only once their former owners have deleted them. At 120 s they have,
    # and the policy's next moves have not begun.
    rows = [f"120,{kind},sat0;sat1,120"] if kind in OLD_COPY_FAULT_KINDS else FAULT_ROWS[kind]
    settings = write_faults(tmp_path / "faults.csv", rows) | {"ground.archive": "false"}
    summary = start_run(settings).wait(exit_status=4)
    assert (summary["verdict"], summary["violations"]) == ("incomplete", [])
    missing_count = check_run(summary["directory"]).counts["missing_tile_count"]
    assert sum(summary["missing_tile_counts"].values()) == missing_count > 0
    epochs = read_epochs(summary["directory"])
    assert epochs[-1].is_in_results
    for epoch in epochs:
        assert (epoch.plans[0].schedule.transfers["source"] < SATELLITE_COUNT).all()


def test_cluster_survives_random_faults(start_run):
    settings = {"faults.random_per_epoch": 2, "faults.random_max_duration_s": 40}
    settings["training.min_participation"] = 0.5  # with 9 satellites, 0.8 fails most rounds
    assert start_run(settings).wait()["fault_count"] >= 10


@pytest.mark.parametrize("standby_count", [0, 1])
def test_leader_crash_and_pause_on_sqlite_keep_the_model(
    start_run, tmp_path, reference, standby_count
):
    rows = ["2.5,crash,coordinator,0", "100,pause,coordinator,0"]
    settings = write_faults(tmp_path / "faults.csv", rows)
    summary = start_run(settings | {"cluster.standby_count": standby_count}).wait()
    assert summary["term_count"] >= 2 + standby_count
    assert_only_amendments_differ(summary, reference, 2)


@pytest.mark.parametrize(
    ("signal_number", "max_duration_s"), [(signal.SIGKILL, 20), (signal.SIGINT, 60)]
)
def test_runs_with_all_fault_kinds_commit_the_same_despite_a_resume(
    start_launcher, tmp_path, signal_number, max_duration_s
):
    settings = {"faults.random_per_epoch": 3, "faults.random_max_duration_s": max_duration_s}
    settings |= {"faults.random_kinds": json.dumps(FAULT_KINDS), "training.min_participation": 0.5}
    arguments = ["run", SCENARIO, *build_options(settings), "--output"]
    uninterrupted = start_launcher(tmp_path / "first", *arguments, tmp_path / "first")
    directory = tmp_path / "second"
    killed = start_launcher(directory, *arguments, directory, is_gated=True)
    killed.wait_for_middle_epoch()
    killed.stop(signal_number)
    second = start_launcher(directory, "resume", directory).wait()
    first = uninterrupted.wait()
    assert first["fault_count"] >= 2 * len(FAULT_KINDS)
    assert list_commits(first) == list_commits(second)


def test_resume_in_an_amendment_does_not_damage_a_disk_twice(start_run, start_launcher, tmp_path):
    rows = ["50,corrupt_disk,sat8,", "60,crash,coordinator,0"]
    settings = write_faults(tmp_path / "faults.csv", rows)
    expected = list_commits(start_run(settings).wait())
    shutil.rmtree(directory := tmp_path / "run")
    launcher = start_run(settings, environment={"BLOCKED_COMMIT_EPOCH": "2"})
    wait_until(lambda: list_events({"directory": directory}, "DiskDamaged"))
    launcher.stop(signal.SIGINT)
    assert list_commits(start_launcher(directory, "resume", directory).wait()) == expected


def test_resume_does_not_train_on_tiles_that_its_own_epoch_restored(
    start_run, start_launcher, tmp_path
):
    settings = write_faults(tmp_path / "faults.csv", ["0,corrupt_disk,sat1,"])
    summary = start_run(settings).wait()
    expected, directory = list_commits(summary), tmp_path / "run"
    number = next(
        epoch.commit.epoch
        for epoch in read_epochs(directory)
        if (epoch.plans[0].schedule.transfers["source"] >= SATELLITE_COUNT).any()
    )
    shutil.rmtree(directory)
    launcher = start_run(settings, environment={"BLOCKED_COMMIT_EPOCH": str(number)})
    wait_until(
        lambda: (
            (1, number)
            in {(event.satellite, event.epoch) for event in list_events(summary, "Stored")}
        )
    )
    launcher.stop(signal.SIGKILL)
    assert list_commits(start_launcher(directory, "resume", directory).wait()) == expected


def test_endless_coordinator_outage_ends_at_the_horizon(start_run, tmp_path):
    launcher = start_run(write_faults(tmp_path / "faults.csv", ["30,crash,coordinator,1e9"]))
    launcher.wait(exit_status=3)
    summary = json.loads((launcher.directory / "summary.json").read_text())
    assert summary["mission_time_s"] == 10000
    assert check_run(launcher.directory).verdict == "passed"


def test_processes_killed_from_outside_are_restarted(start_run):
    launcher = start_run(is_gated=True)
    launcher.wait_for_middle_epoch()
    endpoints = list(filter(list_listening_addresses, launcher.list_children()))
    assert len(endpoints) == SATELLITE_COUNT + 1
    send_signals(endpoints, signal.SIGKILL)
    summary = launcher.wait()
    assert (summary["term_count"], summary["silent_satellites"]) == (2, [])
    assert len(list_events(summary, "Recovered")) == 2 * SATELLITE_COUNT
