"""A leader in orbit on real processes. Every run must reach the target and pass `check`."""

import signal

import pytest
from cli_runner import wait_until
from cluster_support import (
    GATE_EPOCH,
    HOST_COUNT,
    ORBIT_SETTINGS,
    get_outcome,
    list_events,
    read_records,
    write_faults,
)

from orbital_rebalancer.records.log import Commit, Lease, Plan, Succession


def wait_for_gate(launcher):
    """Return the schedule of the last epoch before the gate, once that has its commit."""
    launcher.wait_for_middle_epoch()
    wait_until(lambda: read_records(launcher.directory, Commit)[-1].epoch == GATE_EPOCH - 1)
    schedule = read_records(launcher.directory, Plan)[-1].schedule
    assert schedule.leader is not None and schedule.standbys
    return schedule


def block_next_epoch(launcher):
    """Stop a trainer, so that the epoch after the gate begins and cannot end."""
    schedule = wait_for_gate(launcher)
    trainers = set(schedule.training["satellite"].tolist()) - {schedule.leader}
    process = launcher.find_satellite(max(trainers))
    process.suspend()
    launcher.release()
    run = {"directory": launcher.directory}
    wait_until(lambda: any(event.epoch == GATE_EPOCH for event in list_events(run, "Trained")))
    return schedule, process


@pytest.fixture
def gated_run(start_run):
    """The long timeout keeps the watchdog from ending block_next_epoch."""
    return start_run(ORBIT_SETTINGS | {"cluster.failure_timeout_s": 60}, is_gated=True)


def test_three_hosts_give_the_result_of_one(start_host, orbit_reference):
    settings = ORBIT_SETTINGS | {"cluster.failure_timeout_s": 60}
    launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
    summaries = [launcher.wait() for launcher in launchers]
    assert get_outcome(summaries[0]) == get_outcome(orbit_reference)


def test_resume_in_mid_epoch_gives_the_same_result(gated_run, start_launcher, orbit_reference):
    block_next_epoch(gated_run)
    gated_run.stop(signal.SIGKILL)
    summary = start_launcher(gated_run.directory, "resume", gated_run.directory).wait()
    assert [event.epoch for event in list_events(summary, "Rewound")] == [GATE_EPOCH]
    assert get_outcome(summary) == get_outcome(orbit_reference)


def test_leader_that_restarts_in_mid_epoch_keeps_its_standbys(gated_run):
    schedule, trainer = block_next_epoch(gated_run)
    gated_run.find_satellite(schedule.leader).kill()
    trainer.resume()
    summary = gated_run.wait()
    assert summary["unscheduled_fault_count"] == 1
    steps = {(event.satellite, event.epoch) for event in list_events(summary, "StepRepeated")}
    assert steps >= {(standby, GATE_EPOCH - 1) for standby in schedule.standbys}


def test_lease_survives_a_kill_of_the_time_service(gated_run):
    _, trainer = block_next_epoch(gated_run)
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
