"""Runs on an etcd commit log, with TLS."""

import json
import signal

from support.etcd import SECRET
from support.launchers import (
    HOST_COUNT,
    SCENARIO,
    assert_only_amendments_differ,
    build_options,
    get_outcome,
    read_epochs,
    stop_launchers,
    write_faults,
)

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import read_contacts
from orbital_rebalancer.report.writer import write_report

ENVIRONMENT = {"ORBITAL_REBALANCER_SECRET": SECRET}
SETTINGS = {
    "faults.contact_failure_share": 0.05,
    "faults.ground_contact_failure_share": 0.1,
    "faults.satellite_outage_share": 0.05,
    "faults.bit_flip_share": 0.2,
    "faults.burst_s": 30,
    "training.horizon_s": 300,
    "cluster.failure_timeout_s": 30,  # a stall of the test machine is not a fault
}
ROWS = [
    "0,low_income,sat1;sat7,150,0",
    "20,slow_processor,sat0;sat8,100,0.6",
    "30,bit_flip,sat4;sat8,,",
    "60,slow_link,sat5,100,0.3",
]


def test_three_launchers_give_the_result_of_one(start_host, reference):
    settings = {"cluster.failure_timeout_s": 30}  # a stall of the test machine is not a fault
    launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
    summaries = [launcher.wait() for launcher in launchers]
    assert get_outcome(summaries[0]) == get_outcome(reference)


def test_leader_crash_and_pause_on_etcd_keep_the_model(
    start_run, etcd_settings, tmp_path, reference
):
    rows = ["2.5,crash,coordinator,0", "100,pause,coordinator,0"]
    settings = write_faults(tmp_path / "faults.csv", rows) | {"cluster.standby_count": 1}
    summary = start_run(etcd_settings | settings, environment=ENVIRONMENT).wait()
    assert summary["term_count"] >= 3
    assert_only_amendments_differ(summary, reference, 2)


def test_run_continues_after_every_launcher_was_killed(start_host):
    settings = {"cluster.failure_timeout_s": 30, "cluster.standby_count": 1}
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGKILL)
    launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
    summaries = [launcher.wait() for launcher in launchers]
    assert summaries[0]["term_count"] >= 2
    assert (summaries[0]["silent_satellites"], summaries[0]["missing_tile_counts"]) == ([], {})


def test_host_zero_writes_the_results_if_it_returns_after_the_end(start_host):
    settings = {"cluster.failure_timeout_s": 1, "cluster.standby_count": 2}
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    launchers[0].stop(signal.SIGKILL)
    for launcher in launchers[1:]:
        launcher.release()
    assert [launcher.wait()["host_index"] for launcher in launchers[1:]] == [1, 2]
    contacts_path = RunDirectory(launchers[0].directory).contacts
    known_contacts = contacts_path.read_bytes()
    contacts_path.write_bytes(b"")
    summary = start_host(0, settings).wait()
    assert (summary["verdict"], summary["violations"]) == ("passed", [])
    for launcher in launchers[1:]:
        for path in (launcher.directory / "history").iterdir():
            assert (
                launchers[0].directory / "history" / path.name
            ).read_bytes() == path.read_bytes()
    assert summary["missing_tile_counts"] == {}
    assert summary["reached_target"]
    assert summary["silent_satellites"]
    # The planner looks ahead, so either file can be the longer.
    shorter, longer = sorted((known_contacts, contacts_path.read_bytes()), key=len)
    assert shorter
    assert longer.startswith(shorter)
    row_count = len(read_contacts(RunDirectory(launchers[0].directory)))
    for epoch in read_epochs(launchers[0].directory):
        assert all((plan.schedule.hops["contact"] < row_count).all() for plan in epoch.plans)
    assert write_report(launchers[0].directory).exists()


def test_three_hosts_give_the_result_of_one_process(start_host, start_launcher, tmp_path):
    """Several hosts meet the same failures and true rates as one."""
    settings = SETTINGS | write_faults(tmp_path / "faults.csv", ROWS)
    launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
    arguments = "run", SCENARIO, "--engine", "in-process", "--output", tmp_path / "one"
    launchers.append(start_launcher(tmp_path / "one", *arguments, *build_options(settings)))
    outputs = [launcher.process.communicate()[0] for launcher in launchers]
    summary, expected = json.loads(outputs[0]), json.loads(outputs[-1])
    assert summary["violations"] == expected["violations"] == []
    assert get_outcome(summary) == get_outcome(expected)
    for key in ("round_count", "fault_count", "corrupted_update_count"):
        assert summary[key] == expected[key] > 0
