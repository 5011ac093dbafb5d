"""Which checkpoints become versions if reports are lost, late, repeated or outdated."""

import pytest
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    list_version_times_s,
    run_job,
    wrap_function,
)
from support.orbit_scripts import write_rows
from support.table_jobs import (
    ORBIT_JOB,
    SMALL_JOB,
    build_crosslink,
    build_mesh,
    build_pass,
    run_scenario,
)

from orbital_rebalancer.protocol.orbit.bundles import Report
from orbital_rebalancer.protocol.orbit.lease_manager import LeaseManager
from orbital_rebalancer.protocol.orbit.report_order import is_obsolete, list_extensions
from orbital_rebalancer.records.lease_rules import MIN_HEARTBEAT_INTERVAL_S
from orbital_rebalancer.records.log import Delivery

SECOND_PASS_S = 62


def build_report(chain, tensors=b"model", **fields):
    """Each letter of chain is a digest. The first is that of the parent."""
    parent_hash, *digests = (letter.encode() for letter in chain)
    entries = [(digest, b"") for digest in digests]
    return Report(
        lease=1, leader=0, tensors=tensors, parent_hash=parent_hash, entries=entries, **fields
    )


def test_report_is_extended_by_the_entries_of_a_later_one():
    reports = {"full": build_report("abcde", repeated_count=3), "blocked": build_report("cd")}
    blocked, full = list_extensions(reports, b"b")
    assert (blocked.name, blocked.entries) == ("blocked", build_report("bcd").entries)
    assert blocked.has_overtaken
    assert full.has_overtaken
    assert not list_extensions(reports, b"d")[1].has_overtaken


def test_fork_that_arrived_first_is_preferred_to_a_shorter_one():
    reports = {
        "long": build_report("abcd"),
        "fork": build_report("abx"),
        "first": build_report("ab"),
    }
    assert [item.name for item in list_extensions(reports, b"a")] == ["first", "long"]


def test_report_without_a_checkpoint_commits_no_entry_of_another():
    reports = {"first": build_report("ab"), "second": build_report("bc", tensors=b"")}
    assert [item.name for item in list_extensions(reports, b"a")] == ["first"]


@pytest.mark.parametrize(
    ("chain", "expected"),
    [("ab", True), ("bc", True), ("abx", True), ("bcd", False), ("cd", False), ("de", False)],
)
def test_report_is_obsolete_if_the_log_has_passed_or_left_its_chain(chain, expected):
    assert is_obsolete(build_report(chain), b"c", {b"a", b"b", b"c"}.__contains__) == expected


def build_relay_job(directory):
    """sat2 carries the first two checkpoints to a pass at 60 s, and sat3 the next one."""
    rows = ["sat0,sat1,0,9000,1e9", "gs0,sat0,0,5,1e9", "sat0,sat2,18,20,1e9"]
    rows += ["sat0,sat3,26,28,1e9", "gs0,sat2,60,9000,1e9", f"gs1,sat3,{SECOND_PASS_S},9000,1e9"]
    rows += ["gs0,sat0,110,9000,1e9"]
    return build_mesh_job(directory, **write_rows(directory, rows), **{"planner.policy": "none"})


def list_version_rounds(cluster):
    deliveries = list_records(cluster, Delivery)
    return [item.round_count for record in deliveries for item in record.checkpoints]


@pytest.mark.simulated
def test_overtaken_checkpoints_become_versions_if_they_are_a_little_late(tmp_path):
    job = build_relay_job(tmp_path)
    cluster = run_job(job, [build_fault("crash", (2,), 55, 66)])
    assert list_version_rounds(cluster) == list_version_rounds(run_job(job))
    assert list_version_times_s(cluster)[0] > 66
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
@pytest.mark.parametrize("restarts", [False, True])
def test_checkpoint_is_committed_without_the_ones_that_it_has_overtaken(tmp_path, restarts):
    job = build_relay_job(tmp_path)
    cluster = build_cluster(job, [build_fault("crash", (2,), 55, 90)], ScriptedPlanner(job.planner))
    while cluster.run_step():
        if restarts and list_records(cluster, Delivery)[-1:] and has_arrived(cluster):
            cluster.restart_job()
            restarts = False
    expected_s = SECOND_PASS_S + MIN_HEARTBEAT_INTERVAL_S
    assert not restarts
    assert list_version_times_s(cluster)[0] == pytest.approx(expected_s, abs=1)
    assert list_version_rounds(cluster)[0] > 1
    assert get_violation_codes(cluster) == set()


def has_arrived(cluster):
    return list_records(cluster, Delivery)[-1].time_s > SECOND_PASS_S + 0.01


@pytest.mark.simulated
@pytest.mark.parametrize("overhead_s", [0, 3])
def test_repeated_reports_change_no_version(tmp_path, monkeypatch, overhead_s):
    job = build_mesh_job(tmp_path, **{"ground.round_overhead_s": overhead_s})
    expected, reports = list_version_times_s(run_job(job)), []

    @wrap_function(monkeypatch, LeaseManager, "_open_bundle")
    def open_bundle(original, manager, name, fragments, checkpoint_holders):
        yield from original(manager, name, fragments, checkpoint_holders)
        if checkpoint_holders:
            reports.append((name, fragments, checkpoint_holders))
        for report in reversed(reports):
            yield from original(manager, *report)

    cluster = run_job(job)
    assert len(expected) > 5
    assert list_version_times_s(cluster) == pytest.approx(expected, abs=0.01)
    assert get_violation_codes(cluster) == set()


@pytest.mark.processes
def test_late_checkpoint_does_not_block_later_versions(tmp_path):
    """sat6 carries the first two checkpoints, and sat7 four that meet the target."""
    contacts = [*build_mesh(range(6)), build_pass(0, 0, 0, 10), build_pass(0, 0, 12_000, 12_600)]
    contacts += [build_crosslink(0, 6, 41, 49), build_pass(0, 6, 100, 200)]
    contacts += [build_crosslink(0, 7, 241, 249), build_pass(1, 7, 300, 900)]
    contacts.append(build_pass(0, 6, 6000, 6600))
    settings, faults = ORBIT_JOB | {"training.horizon_s": 900}, [(95, "crash", "sat6", 240)]
    assert run_scenario(tmp_path, settings, contacts=contacts, faults=faults).reached_target


@pytest.mark.processes
def test_short_pass_carries_the_newest_checkpoints(tmp_path):
    """A checkpoint needs 11 s, so the pass of 38 s can carry the three that the target needs."""
    contacts = [build_crosslink(0, index, rate_bps=1e10) for index in (1, 2, 3)]
    contacts += [build_pass(0, 0, 0, 5, [1e9]), build_pass(0, 1, 500, 538, [1e8, 8e6])]
    contacts.append(build_pass(0, 1, 2000, rates_bps=[1e8, 8e6]))
    settings = SMALL_JOB | {
        "constellation.period_s": 5700,
        "data.tiles_per_satellite": 1000,
        "data.tile_bytes": 49_152,
        "data.skew": "iid",
        "planner.policy": "none",
        "training.model_bytes": 4e7,
        "training.aggregator": "orbit",
        "training.algorithm": "fedavg",
        "training.samples_per_round": 16,
        "training.tiles_per_s": 2,
        "training.target_accuracy": 0.5,
        "training.horizon_s": 4000,
    }
    assert run_scenario(tmp_path, settings, contacts=contacts).mission_time_s < 2000
