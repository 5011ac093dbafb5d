"""A leader in orbit on real processes. Every run must reach the target and pass `check`."""

import shutil
import signal

import pytest
from support.commands import wait_until
from support.launchers import (
    HOST_COUNT,
    ORBIT_SETTINGS,
    get_outcome,
    list_events,
    read_records,
    stop_launchers,
    write_faults,
)
from support.processes import stop_processes

from orbital_rebalancer.records.log import Commit, Delivery, Lease, Plan, Succession

BLOCKED_EPOCH = 3
SETTINGS = ORBIT_SETTINGS | {"cluster.failure_timeout_s": 60}
"""The long timeout keeps the watchdog from ending block_epoch."""


def block_epoch(launcher):
    """Stop a trainer, so that BLOCKED_EPOCH cannot end. Return the last schedule and it."""
    launcher.advance_to_epoch(BLOCKED_EPOCH - 2)
    wait_until(lambda: read_records(launcher.directory, Commit)[-1].epoch == BLOCKED_EPOCH - 1)
    schedule = read_records(launcher.directory, Plan)[-1].schedule
    assert schedule.leader is not None and schedule.standbys
    trainers = set(schedule.training["satellite"].tolist()) - {schedule.leader}
    process = launcher.find_satellite(max(trainers))
    stop_processes([process])
    launcher.release()
    run = {"directory": launcher.directory}
    wait_until(lambda: any(event.epoch == BLOCKED_EPOCH for event in list_events(run, "Trained")))
    return schedule, process


@pytest.fixture
def gated_run(start_run):
    return start_run(SETTINGS, is_gated=True)


def test_three_hosts_give_the_result_of_one(start_host, orbit_reference):
    launchers = [start_host(index, SETTINGS) for index in range(HOST_COUNT)]
    summaries = [launcher.wait() for launcher in launchers]
    assert get_outcome(summaries[0]) == get_outcome(orbit_reference)


def test_resume_polls_the_satellites_of_other_hosts(start_host, orbit_reference):
    """Their launchers relay the polls. A lost reply would count as the satellite's failure."""
    launchers = [start_host(index, SETTINGS, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].advance_to_epoch(BLOCKED_EPOCH)
    stop_launchers(launchers, signal.SIGKILL)
    launchers = [start_host(index, SETTINGS) for index in range(HOST_COUNT)]
    summaries = [launcher.wait() for launcher in launchers]
    assert get_outcome(summaries[0]) == get_outcome(orbit_reference)


def test_resume_in_mid_epoch_gives_the_same_result(gated_run, start_launcher, orbit_reference):
    block_epoch(gated_run)
    gated_run.stop(signal.SIGKILL)
    summary = start_launcher(gated_run.directory, "resume", gated_run.directory).wait()
    assert [event.epoch for event in list_events(summary, "Rewound")] == [BLOCKED_EPOCH]
    assert get_outcome(summary) == get_outcome(orbit_reference)


def test_leader_that_restarts_in_mid_epoch_keeps_its_standbys(start_run):
    """The round is shorter than the standbys' takeover delay."""
    gated_run = start_run(SETTINGS | {"training.tiles_per_s": 100}, is_gated=True)
    schedule, trainer = block_epoch(gated_run)
    coordinator, leader = gated_run.find_coordinator(), gated_run.find_satellite(schedule.leader)
    stop_processes([coordinator])  # no mission time passes during the restart
    leader.kill()
    wait_until(lambda: gated_run.find_satellite(schedule.leader) not in (None, leader))
    trainer.resume()
    coordinator.resume()
    summary = gated_run.wait()
    assert summary["unscheduled_fault_count"] == 1
    steps = {(event.satellite, event.epoch) for event in list_events(summary, "StepRepeated")}
    assert steps >= {(standby, BLOCKED_EPOCH - 1) for standby in schedule.standbys}


def test_leader_restart_that_races_a_takeover_keeps_the_state_in_orbit(gated_run):
    """Either the first standby takes over, or the leader goes on with its standbys."""
    schedule, trainer = block_epoch(gated_run)
    gated_run.find_satellite(schedule.leader).kill()
    trainer.resume()
    summary = gated_run.wait()
    assert summary["unscheduled_fault_count"] == 1
    steps = {(event.satellite, event.epoch) for event in list_events(summary, "StepRepeated")}
    _, succession = read_records(gated_run.directory, Succession)
    if succession.cause == "takeover":
        assert succession.leader == schedule.standbys[0]
        assert (schedule.standbys[1], BLOCKED_EPOCH + 1) in steps
    else:
        assert succession.leader == schedule.leader
        assert steps >= {(standby, BLOCKED_EPOCH - 1) for standby in schedule.standbys}


def test_lease_survives_a_kill_of_the_time_service(gated_run):
    _, trainer = block_epoch(gated_run)
    gated_run.find_coordinator().kill()
    trainer.resume()
    summary = gated_run.wait()
    assert (summary["term_count"], summary["unscheduled_fault_count"]) == (2, 1)
    assert sum(lease.holder is not None for lease in read_records(gated_run.directory, Lease)) == 1


def test_forked_chain_loses_no_tile(start_run, tmp_path):
    side = ";".join(f"sat{index}" for index in range(12, 24))
    settings = write_faults(tmp_path / "faults.csv", [f"40,partition,leader;{side},80"])
    summary = start_run(ORBIT_SETTINGS | settings).wait()
    assert "takeover" in {entry.cause for entry in read_records(tmp_path / "run", Succession)}
    assert summary["abandoned_round_count"] > 0
    assert summary["missing_tile_counts"] == {}


@pytest.mark.parametrize(("rate_bps", "start_s", "duration_s"), [(1e6, 66, 10), (3e5, 50, 30)])
def test_resume_while_relays_are_paused_gives_the_same_result(
    start_run, start_launcher, tmp_path, rate_bps, start_s, duration_s
):
    """The pause begins and ends within the downlink of one checkpoint."""
    relays = ";".join(f"sat{index}" for index in range(1, 24))
    rows = [f"{start_s},pause,{relays},{duration_s}"]
    settings = ORBIT_SETTINGS | write_faults(tmp_path / "faults.csv", rows)
    settings |= {"ground.rate_bps": rate_bps, "training.target_accuracy": 0.2}
    expected = get_outcome(start_run(settings).wait())
    expected_times_s = [entry.time_s for entry in read_records(tmp_path / "run", Delivery)]
    shutil.rmtree(directory := tmp_path / "run")
    launcher = start_run(settings, environment={"BLOCKED_COMMIT_EPOCH": "4"})
    wait_until(lambda: launcher.read_progress()["epoch"] >= 3)
    launcher.stop(signal.SIGKILL)
    assert get_outcome(start_launcher(directory, "resume", directory).wait()) == expected
    assert [entry.time_s for entry in read_records(directory, Delivery)] == expected_times_s


def test_returning_host_learns_a_fault_that_was_aimed_at_a_role(start_host, tmp_path):
    settings = ORBIT_SETTINGS | write_faults(tmp_path / "faults.csv", ["20,pause,standbys,5000"])
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].advance_to_epoch(1)
    launchers[2].stop(signal.SIGKILL)
    launchers[0].advance_to_epoch(4)
    assert list_events({"directory": launchers[0].directory}, "FaultInjected")
    returned = start_host(2, settings)

    def has_returned():
        return not launchers[0].read_progress()["warnings"]

    wait_until(lambda: "Waiting for 3 hosts" in returned.read_stderr() or has_returned())
    # The gate can block the coordinator's event loop, so the host may need further epochs to join.
    while not has_returned():
        launchers[0].advance_to_epoch(launchers[0].read_progress()["epoch"] + 1)
    launchers[0].wait()
    assert list_events({"directory": returned.directory}, "FaultInjected")
