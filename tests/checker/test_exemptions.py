"""The rules for captures, FedBuff and the ground's rounds exempt only what has a recorded cause."""

import numpy as np
import pytest
from msgspec.structs import replace
from support import capture_jobs, fedbuff_jobs
from support.orbit_jobs import build_fault, get_violation_codes, list_records, wrap_function
from support.recording import Recording, get_codes

from orbital_rebalancer.protocol.fedbuff.server import FedBuffServer
from orbital_rebalancer.protocol.ground import ground_owner
from orbital_rebalancer.protocol.ground.version_store import VersionStore
from orbital_rebalancer.protocol.satellite.capture import Camera
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.captures import CaptureReport
from orbital_rebalancer.records.history import Debited, ReceiptIssued, Sent, Trained
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.ground_simulator import build_ground_job
from orbital_rebalancer.simulation.jobs import build_custom_job


def record_passing_run(cluster):
    run = Recording.from_cluster(cluster)
    assert run.check().violations == []
    return run


def list_commits(run):
    return [record for record in run.records if type(record) is Commit]


@pytest.mark.simulated
def test_fault_of_another_satellite_explains_no_missed_capture(monkeypatch):
    @wrap_function(monkeypatch, Camera, "__init__")
    def initialize(original, self, schedule, satellite, render_tiles, read_faults, log):
        original(self, schedule, satellite, render_tiles, lambda: [fault], log)

    fault = build_fault("crash", (2,), 31, 51)
    cluster = capture_jobs.run_cluster(capture_jobs.build_job(policy="none"), [fault])
    assert get_violation_codes(cluster) == {"capture-dropped"}


@pytest.mark.simulated
def test_fault_explains_no_capture_that_is_missed_after_its_end(monkeypatch):
    @wrap_function(monkeypatch, Camera, "__init__")
    def initialize(original, self, schedule, satellite, render_tiles, read_faults, log):
        def extend_faults():
            return [replace(fault, duration_s=fault.duration_s + 2) for fault in read_faults()]

        original(self, schedule, satellite, render_tiles, extend_faults, log)

    faults = [build_fault("crash", (2,), 31, 51)]
    cluster = capture_jobs.run_cluster(capture_jobs.build_job(policy="none"), faults)
    assert get_violation_codes(cluster) == {"capture-dropped"}


@pytest.mark.simulated
@pytest.mark.parametrize(
    ("capacity", "faults", "number"),
    [
        (30, [], 0),
        (1000, [build_fault("wipe_disk", (2,), 51, 51)], 0),
        (1000, [build_fault("wipe_disk", (2,), 5, 5)], 39),
    ],
    ids=["later_full_store", "later_damage", "earlier_damage"],
)
def test_store_explains_no_capture_that_is_skipped_at_another_time(
    monkeypatch, capacity, faults, number
):
    @wrap_function(monkeypatch, Camera, "store_tiles")
    def store_tiles(original, self, unlogged_ids, first_number, epoch, time_s, capacity):
        is_due = self._satellite == 2 and first_number <= number < self.count_due_captures(time_s)
        return original(self, unlogged_ids[:0], first_number + is_due, epoch, time_s, capacity)

    job = capture_jobs.build_job(policy="none", capacity=capacity)
    assert get_violation_codes(capture_jobs.run_cluster(job, faults)) == {"capture-dropped"}


@pytest.mark.simulated
def test_report_cannot_have_a_tile_that_was_captured_after_it_had_left():
    run = record_passing_run(capture_jobs.run_cluster(capture_jobs.build_job(policy="none")))
    commit = next(commit for commit in reversed(list_commits(run)) if commit.captures)
    times_s = run.world.captures.schedule.times_s
    tile_ids = np.concatenate([np.arange(*bounds) for bounds in commit.captures[0].tiles])
    times_s[tile_ids[times_s[tile_ids].argmax()]] = commit.time_s
    assert get_codes(run.check()) == {"capture-unscheduled"}


@pytest.mark.simulated
def test_job_without_cameras_has_no_capture_that_gives_a_tile_a_second_owner():
    job = build_custom_job({"planner.policy": "full", "energy.allowance_wh_per_orbit": 1000})
    cluster = InProcessCluster(job)
    while not any(len(getattr(record, "handoffs", ())) for record in cluster.read_records()):
        cluster.run_until_epoch(cluster.leader.committed.epoch + 1)
    run = record_passing_run(cluster)
    commit = list_commits(run)[-1]
    transfer, *bounds = commit.handoffs.item(0)
    plan = run.find_record(Plan, lambda plan: plan.epoch == commit.handoff_epochs[0])
    source, tiles = int(plan.schedule.transfers["source"][transfer]), [tuple(bounds)]
    index, _ = run.find_event(Debited, lambda e: (e.satellite, e.epoch) == (source, commit.epoch))
    run.events.insert(index + 1, ReceiptIssued(source, commit.epoch, tiles))
    run.edit_record(commit, captures=(CaptureReport(source, 1, tiles, 0),))
    assert "log-malformed" in get_codes(run.check())


@pytest.mark.simulated
@pytest.mark.parametrize("has_restarts", [False, True])
def test_only_a_new_term_can_lose_a_buffered_update(monkeypatch, has_restarts):
    @wrap_function(monkeypatch, FedBuffServer, "_fill_buffer")
    def fill_buffer(original, self, committed, updates):
        if not has_restarts and updates and updates[0].file and updates[0].epoch == 1:
            del self._updates[updates[0].key]
        return original(self, committed, updates)

    @wrap_function(monkeypatch, VersionStore, "load_report")
    def load_no_report(original, self, name):
        yield from original(self, name)
        return []

    cluster = fedbuff_jobs.run_cluster(has_restarts=has_restarts)
    assert "lost" in fedbuff_jobs.list_discard_reasons(cluster)
    assert get_violation_codes(cluster) == (set() if has_restarts else {"wrong-buffer"})


@pytest.mark.simulated
def test_update_needs_its_message_in_an_epoch_without_a_broadcast():
    """After a lost report, a session fetches the overdue update and carries no slice."""

    def has_only_arrivals(commit):
        exchange = commit.exchange
        return exchange and exchange.arrivals and not (exchange.confirmed or exchange.applied)

    plans = list_records(fedbuff_jobs.run_reference("few_tiles"), Plan)
    hop = next(
        hop
        for schedule in (plan.schedule for plan in plans)
        for hop in schedule.hops[schedule.hops["kind"] == HopKind.REDUCE]
        if hop["source"] in schedule.training["satellite"]
        and hop["source"] in dict(schedule.exchange.list_completed_updates())
    )
    nodes, interval_s = hop[["source", "target"]].tolist(), hop[["start_s", "end_s"]].tolist()
    faults = [build_fault("link_drop", nodes, *interval_s)]
    run = record_passing_run(fedbuff_jobs.run_cluster("few_tiles", faults))
    plan, commit = run.find_commit(has_only_arrivals)
    run.edit_record(plan, round=None)
    satellite = commit.exchange.arrivals[0].satellite
    key = commit.epoch, satellite, HopKind.REDUCE
    _, sent = run.find_event(Sent, lambda event: (event.epoch, event.source, event.kind) == key)
    byte_count = sent.byte_count - sent.tensor_byte_count
    run.edit_event(sent, byte_count=byte_count, tensor_byte_count=0)
    assert get_codes(run.check()) == {"contribution-not-sent"}


@pytest.mark.simulated
@pytest.mark.parametrize(
    "faults", [[], [build_fault("crash", (0,), 9e4, 9e4)]], ids=["no_fault", "fault"]
)
def test_training_that_outlasts_the_log_is_debited_in_full(faults):
    plans = Recording.from_cluster(fedbuff_jobs.run_reference("few_tiles")).records
    plan = next(
        plan
        for plan in plans
        if type(plan) is Plan and (plan.schedule.training["end_s"] > plan.schedule.deadline_s).any()
    )
    run = record_passing_run(fedbuff_jobs.run_cluster("few_tiles", faults, plan.epoch))
    deadline_s = plan.schedule.deadline_s
    _, trained = run.find_event(Trained, lambda event: event.end_s > deadline_s)
    key = trained.satellite, trained.epoch
    _, debit = run.find_event(Debited, lambda event: (event.satellite, event.epoch) == key)
    loads = [(start_s, min(end_s, deadline_s), power_w) for start_s, end_s, power_w in debit.loads]
    run.edit_event(debit, loads=loads)
    assert get_codes(run.check()) == {"uncharged-energy"}


@pytest.mark.simulated
def test_round_of_the_ground_covers_its_planned_classes(monkeypatch):
    @wrap_function(monkeypatch, ground_owner, "LocalStep")
    def omit_first_class(original, model, recipe, broadcast, draw, state):
        quotas = draw.quotas
        quotas[np.flatnonzero(quotas)[0]] *= int(np.count_nonzero(quotas) == 1)
        return original(model, recipe, broadcast, draw, state)

    cluster = InProcessCluster(build_ground_job(1))
    cluster.run_until_epoch(14)
    assert get_violation_codes(cluster) == {"class-not-covered"}
