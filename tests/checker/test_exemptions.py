"""The rules for captures, FedBuff and the ground's rounds exempt only what has a recorded cause."""

import numpy as np
import pytest
from checker.recording import Recording, get_codes
from orbit_support import build_fault, get_violation_codes, wrap_function
from protocol import test_capture, test_fedbuff

from orbital_rebalancer.protocol import ground_owner
from orbital_rebalancer.protocol.capture import Camera
from orbital_rebalancer.protocol.fedbuff.server import FedBuffServer
from orbital_rebalancer.protocol.version_store import VersionStore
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


def test_fault_of_another_satellite_explains_no_missed_capture(monkeypatch):
    @wrap_function(monkeypatch, Camera, "__init__")
    def initialize(original, self, schedule, satellite, render_tiles, read_faults):
        original(self, schedule, satellite, render_tiles, lambda: [fault])

    fault = build_fault("crash", (2,), 31, 51)
    cluster = test_capture.run_cluster(test_capture.build_job(policy="none"), [fault])
    assert get_violation_codes(cluster) == {"capture-dropped"}


def test_report_cannot_have_a_tile_that_was_captured_after_it_had_left():
    run = record_passing_run(test_capture.run_cluster(test_capture.build_job(policy="none")))
    commit = next(commit for commit in reversed(list_commits(run)) if commit.captures)
    times_s = run.world.captures.schedule.times_s
    tile_ids = np.concatenate([np.arange(*bounds) for bounds in commit.captures[0].tiles])
    times_s[tile_ids[times_s[tile_ids].argmax()]] = commit.time_s
    assert get_codes(run.check()) == {"capture-unscheduled"}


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

    cluster = test_fedbuff.run_cluster(has_restarts=has_restarts)
    assert "lost" in test_fedbuff.list_discard_reasons(cluster)
    assert get_violation_codes(cluster) == (set() if has_restarts else {"wrong-buffer"})


def test_update_needs_its_message_in_an_epoch_without_a_broadcast():
    def has_only_arrivals(commit):
        exchange = commit.exchange
        return exchange and exchange.arrivals and not (exchange.confirmed or exchange.applied)

    run = record_passing_run(test_fedbuff.run_reference("moves"))
    plan, commit = run.find_commit(has_only_arrivals)
    run.edit_record(plan, round=None)
    satellite = commit.exchange.arrivals[0].satellite
    key = commit.epoch, satellite, HopKind.REDUCE
    _, sent = run.find_event(Sent, lambda event: (event.epoch, event.source, event.kind) == key)
    byte_count = sent.byte_count - sent.tensor_byte_count
    run.edit_event(sent, byte_count=byte_count, tensor_byte_count=0)
    assert get_codes(run.check()) == {"contribution-not-sent"}


def test_training_that_outlasts_the_log_is_debited_in_full():
    plans = Recording.from_cluster(test_fedbuff.run_reference("few_tiles")).records
    plan = next(
        plan
        for plan in plans
        if type(plan) is Plan and (plan.schedule.training["end_s"] > plan.schedule.deadline_s).any()
    )
    run = record_passing_run(test_fedbuff.run_cluster("few_tiles", epoch_count=plan.epoch))
    deadline_s = plan.schedule.deadline_s
    _, trained = run.find_event(Trained, lambda event: event.end_s > deadline_s)
    key = trained.satellite, trained.epoch
    _, debit = run.find_event(Debited, lambda event: (event.satellite, event.epoch) == key)
    loads = [(start_s, min(end_s, deadline_s), power_w) for start_s, end_s, power_w in debit.loads]
    run.edit_event(debit, loads=loads)
    assert get_codes(run.check()) == {"uncharged-energy"}


def test_round_of_the_ground_covers_its_planned_classes(monkeypatch):
    @wrap_function(monkeypatch, ground_owner, "LocalStep")
    def omit_first_class(original, model, recipe, broadcast, offsets, key, quotas, state):
        quotas[np.flatnonzero(quotas)[0]] *= int(np.count_nonzero(quotas) == 1)
        return original(model, recipe, broadcast, offsets, key, quotas, state)

    cluster = InProcessCluster(build_ground_job(1))
    cluster.run_until_epoch(14)
    assert get_violation_codes(cluster) == {"class-not-covered"}
