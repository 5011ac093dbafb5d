"""A leader in orbit collects the updates that a failure has cut off, within the same round."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
    wrap_function,
)
from support.orbit_scripts import finish_job
from support.recording import Recording, get_codes
from support.true_worlds import build_rate_fault

from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.summary.values import _bound_fault_counts, _sum_hop_energy
from orbital_rebalancer.protocol.leading import model_server
from orbital_rebalancer.protocol.leading.epoch import EpochOutcome
from orbital_rebalancer.protocol.orbit import repair
from orbital_rebalancer.protocol.satellite.partial_sum import PartialSum
from orbital_rebalancer.records.arrays import NO_CARRIER, HopKind
from orbital_rebalancer.records.history import Published
from orbital_rebalancer.records.log import Commit, Plan, Succession

pytestmark = pytest.mark.simulated

CUT_S = 5.0
"""While the satellites train in the first round."""
LINK_DROP = build_fault("link_drop", (0, 3), CUT_S, 9000)


class LossyPlanner(ScriptedPlanner):
    """Expects losses from the start, and so gives every round a window."""

    def schedule_epoch(self, snapshot):
        return super().schedule_epoch(replace(snapshot, loss_share=0.5))


@pytest.fixture
def job(tmp_path):
    return build_mesh_job(tmp_path, **{"training.horizon_s": 45})


def run_lossy_job(job, faults, standbys=()):
    return finish_job(build_cluster(job, faults, LossyPlanner(job.planner, standbys)))


def list_amendments(cluster):
    return [plan for plan in list_records(cluster, Plan) if plan.attempt]


def list_contributors(cluster):
    rounds = filter(None, (commit.round for commit in list_records(cluster, Commit)))
    return [outcome.contributions["satellite"].tolist() for outcome in rounds]


def test_update_behind_a_dead_link_takes_a_detour_in_its_round(job):
    assert list_contributors(finish_job(build_cluster(job, [LINK_DROP])))[0] == [0, 1, 2]
    cluster = run_lossy_job(job, [LINK_DROP])
    assert all(contributors == [0, 1, 2, 3] for contributors in list_contributors(cluster))
    (amendment,) = list_amendments(cluster)
    hops = amendment.schedule.hops
    assert hops["target"][(hops["kind"] == HopKind.REDUCE) & (hops["source"] == 3)] in (1, 2)
    commit = next(item for item in list_records(cluster, Commit) if item.epoch == amendment.epoch)
    assert (NO_CARRIER, 3, 0) in commit.missed_hops[0]
    assert not any(item.get_suspects().any() for item in list_records(cluster, Commit))
    assert get_violation_codes(cluster) == set()


def test_repaired_round_gives_the_model_of_an_undisturbed_one(job):
    first_rounds = (
        next(filter(None, (commit.round for commit in list_records(cluster, Commit))))
        for cluster in (run_lossy_job(job, [LINK_DROP]), run_lossy_job(job, []))
    )
    assert len({outcome.update_checksum for outcome in first_rounds}) == 1


def test_repair_under_a_budget_is_charged_or_omitted(tmp_path):
    def run_with_budget(budget_wh):
        settings = {"training.horizon_s": 20, "training.energy_budget_wh": budget_wh}
        cluster = run_lossy_job(build_mesh_job(tmp_path, **settings), [LINK_DROP])
        assert get_violation_codes(cluster) == set()
        return list_contributors(cluster)[:1]

    low_wh, high_wh = 0.0, 2.0
    assert run_with_budget(high_wh) == [[0, 1, 2, 3]]
    for _ in range(12):  # bisect between a budget without a round and one with the repair
        if (contributors := run_with_budget(budget_wh := (low_wh + high_wh) / 2)) == [[0, 1, 2]]:
            break
        low_wh, high_wh = (low_wh, budget_wh) if contributors else (budget_wh, high_wh)
    assert contributors == [[0, 1, 2]]


def test_sum_that_breaks_on_its_hop_is_collected_again(job):
    plan = next(item for item in list_records(run_lossy_job(job, []), Plan) if item.round)
    hops = plan.schedule.hops
    (hop,) = hops[(hops["kind"] == HopKind.REDUCE) & (hops["source"] == 3)]
    break_s = float(hop["start_s"] + hop["end_s"]) / 2
    cluster = run_lossy_job(job, [build_fault("link_drop", (0, 3), break_s, 9000)])
    assert list_amendments(cluster)[0].targets.tolist() == [False, False, False, True]
    assert list_contributors(cluster)[0] == [0, 1, 2, 3]
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize("fault_count", [1, 2])
def test_only_repeated_losses_open_windows(tmp_path, fault_count):
    job = build_mesh_job(tmp_path, **{"training.horizon_s": 120})
    rounds = [plan for plan in list_records(finish_job(build_cluster(job)), Plan) if plan.round]
    faults = [
        build_fault("link_drop", (0, peer), plan.schedule.start_s + 1, 9000)
        for peer, plan in zip((3, 2)[:fault_count], rounds, strict=False)
    ]
    plans = list_records(finish_job(build_cluster(job, faults)), Plan)
    has_window = [bool(repair.find_repair_window(plan.schedule)) for plan in plans if plan.round]
    assert has_window[:7] == [False, False, *[fault_count == 2] * 3, False, False]


def test_broken_sum_counts_as_a_loss_even_if_it_is_repaired(job):
    """The relay's report arrives, but without its update."""
    faults = [LINK_DROP]
    plan = [item for item in list_records(run_lossy_job(job, faults), Plan) if item.round][1]
    hops = plan.schedule.hops
    (hop,) = hops[(hops["kind"] == HopKind.REDUCE) & (hops["source"] == 3)]
    break_s = float(hop["start_s"] + hop["end_s"]) / 2
    faults.append(build_fault("link_drop", (int(hop["target"]), 3), break_s, 9000))
    commits = list_records(run_lossy_job(job, faults), Commit)
    commit = next(item for item in commits if item.epoch == plan.epoch)
    assert commit.round.contributions["satellite"].tolist() == [0, 1, 2, 3]
    assert commit.loss_share == 2 / 4


def interrupt_window(job, kind, targets, duration_s):
    """Return the faults of a repair, and one that begins during its first hops."""
    hops = list_amendments(run_lossy_job(job, [LINK_DROP], (1,)))[0].schedule.hops
    time_s = float(hops["start_s"][hops["has_model"]].min()) + 1e-3
    return [LINK_DROP, build_fault(kind, targets, time_s, time_s + duration_s)]


INTERRUPTIONS = {
    "restart": ("crash", (0,), 0.1),
    "takeover": ("crash", (0,), 9000),
    "fork": ("partition", (0, 2, 4), 25),
    "relay": ("crash", (1, 2), 1),
}


@pytest.mark.parametrize("name", INTERRUPTIONS)
def test_restart_during_an_interrupted_repair_gives_the_same_run(job, name):
    faults = interrupt_window(job, *INTERRUPTIONS[name])
    planner, stop_steps, step_count = LossyPlanner(job.planner, (1,)), [], 0
    expected = build_cluster(job, faults, planner)
    while expected.run_step():
        step_count += 1
        records = expected.read_records()[-2:] if len(stop_steps) < 150 else []
        if any(isinstance(record, Plan) and record.attempt for record in records):
            stop_steps.append(step_count)
    causes = [item.cause for item in list_records(expected, Succession)]
    assert name not in ("restart", "takeover") or causes[1] == name
    assert get_violation_codes(expected) == set()
    for stop_step in stop_steps[:: len(stop_steps) // 5]:
        cluster = build_cluster(job, faults, planner)
        for _ in range(stop_step):
            cluster.run_step()
        cluster.restart_job()
        assert list_payloads(finish_job(cluster)) == list_payloads(expected), f"{stop_step=}"
        assert get_violation_codes(cluster) == set(), f"{stop_step=}"


@pytest.mark.parametrize("name", INTERRUPTIONS)
def test_check_counts_only_the_amendments_in_the_committed_chain(job, monkeypatch, name):
    """A standby may commit an epoch without knowing its amendment."""
    cluster, logs = run_lossy_job(job, interrupt_window(job, *INTERRUPTIONS[name]), (1,)), []

    @wrap_function(monkeypatch, LogReplay, "__init__")
    def store_log(original, log, *arguments):
        original(log, *arguments)
        logs.append(log)

    assert get_violation_codes(cluster) == set()
    states = logs[0].head.list_ancestors()
    count = sum(isinstance(state.record, Plan) and state.record.attempt > 0 for state in states)
    assert _bound_fault_counts(logs[0], states)["amendment_count"] == (count, count)


def list_payloads(cluster):
    return [entry.payload for entry in cluster.log.read_entries()]


def test_check_finds_a_sum_that_is_counted_twice(job, monkeypatch):
    monkeypatch.setattr(EpochOutcome, "get_collected", lambda self: np.zeros(4, bool))
    monkeypatch.setattr(model_server, "verify_sum", lambda *args: None)

    @wrap_function(monkeypatch, PartialSum, "merge")
    def merge_without_guard(original, total, reports, update_sum):
        for report in reports:
            total.reports.pop(report.satellite, None)
        original(total, reports, update_sum)

    assert "update-sum-mismatch" in get_violation_codes(run_lossy_job(job, [LINK_DROP]))


def test_check_finds_a_commit_with_reports_that_omits_its_amendments_energy(job):
    run = Recording.from_cluster(run_lossy_job(job, [LINK_DROP]))
    amendment = run.find_record(Plan, lambda plan: plan.attempt)
    commit = run.find_record(Commit, lambda item: item.epoch == amendment.epoch)
    energy_wh = commit.energy_wh - _sum_hop_energy(run.world, amendment.schedule.hops)
    run.edit_record(commit, previous_hash=amendment.previous_hash, energy_wh=energy_wh)
    assert "uncharged-energy" in get_codes(run.check())


def test_check_finds_an_unpublished_amendment_that_a_commit_with_reports_omits(job):
    run = Recording.from_cluster(run_lossy_job(job, [LINK_DROP]))
    commit = run.find_record(Commit, lambda item: len(item.missed_hops) > 1)
    run.edit_record(commit, missed_hops=commit.missed_hops[:1])
    run.remove_events(Published, lambda event: event.attempt)
    assert "history-incomplete" in get_codes(run.check())


def test_check_finds_a_repair_over_a_closed_link(job, monkeypatch):
    @wrap_function(monkeypatch, LossyPlanner, "schedule_amendment")
    def use_ground_contact(original, *arguments):
        schedule = original(*arguments)
        is_changed = schedule.hops["has_model"] & (schedule.hops["source"] == 3)
        schedule.hops["contact"][is_changed] = job.world.contacts.rows["source"].argmax()
        return schedule

    @wrap_function(monkeypatch, type(job), "build_satellite_config")
    def accept_every_link(original, *arguments):
        return dataclasses.replace(original(*arguments), is_link_open=lambda hop: True)

    assert "closed-link" in get_violation_codes(run_lossy_job(job, [LINK_DROP]))


@pytest.mark.parametrize("shifts_s", [(-0.1, 0.0), (0.0, 0.1)], ids=["early", "late"])
def test_check_finds_a_repair_outside_its_window(job, monkeypatch, shifts_s):
    @wrap_function(monkeypatch, repair, "find_repair_window")
    def widen_window(original, schedule):
        return (window_s := original(schedule)) and tuple(np.add(window_s, shifts_s).tolist())

    assert "causality" in get_violation_codes(run_lossy_job(job, [LINK_DROP]))


@pytest.mark.parametrize(("initial_wh", "is_repaired"), [(60, True), (48.35, False)])
def test_satellite_with_low_income_repairs_only_what_it_can_afford(
    tmp_path, initial_wh, is_repaired
):
    """Its income stops while it trains. From the lower level, it then shuts down."""
    settings = {"training.horizon_s": 20, "energy.initial_wh": initial_wh, "energy.idle_w": 200}
    low_income = build_rate_fault("low_income", (3,), 1.5, 9000, 0.0)
    cluster = run_lossy_job(build_mesh_job(tmp_path, **settings), [low_income, LINK_DROP])
    assert (3 in list_contributors(cluster)[0]) == is_repaired
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize(("factor", "first_contributors"), [(0.95, [0, 1, 2, 3]), (0.5, [0, 1, 2])])
def test_slow_link_blames_nothing_and_its_update_is_late(job, factor, first_contributors):
    """At half the rate, the update no longer fits into the first round's window."""
    cluster = run_lossy_job(job, [build_rate_fault("slow_link", (3,), CUT_S, 9000, factor)])
    first, *later = list_contributors(cluster)
    assert first == first_contributors
    assert later == [[0, 1, 2, 3]] * len(later) != []
    commits = list_records(cluster, Commit)
    assert not any(commit.get_suspects().any() or commit.failed_links for commit in commits)
    assert get_violation_codes(cluster) == set()
