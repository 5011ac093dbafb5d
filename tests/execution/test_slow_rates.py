"""Slow links and processors cost time until the reports have revealed them."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.orbit_jobs import build_mesh_job
from support.recording import get_codes
from support.true_worlds import build_rate_fault, record_job

from orbital_rebalancer.constellation.true_rates import FactorProfile, TrueRates
from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.planning.scheduling.links import get_leader_links
from orbital_rebalancer.protocol.satellite.local_round import limit_quotas
from orbital_rebalancer.protocol.state import committed_state
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.history import FaultInjected, ParcelSent, Trained
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.scenario.faults import Fault

AGGREGATORS = ["ground", "orbit"]
SATELLITES = (0, 1, 2, 3)


def record_fault(directory, aggregator, *fault, **settings):
    settings |= {"training.aggregator": aggregator, "training.horizon_s": 200}
    return record_job(build_mesh_job(directory, **settings), [build_rate_fault(*fault)])


def list_rounds(run, start_s, end_s):
    """Return the plan and the commit of each epoch with a round in the interval."""
    plans = {item.epoch: item for item in run.records if type(item) is Plan and not item.attempt}
    return [
        (plans[item.epoch], item)
        for item in run.records
        if type(item) is Commit and item.get_round() and start_s < item.time_s < end_s
    ]


def test_overlapping_factors_multiply():
    rows = [(10, 30, 0.5), (20, 40, 0.5), (50, 60, 0.0)]
    factors = FactorProfile(build_rate_fault("slow_link", (0,), *row) for row in rows)
    assert [factors.get_factor(time_s) for time_s in (5, 10, 25, 30, 40)] == [1, 0.5, 0.25, 0.5, 1]
    assert factors.compute_mean(0, 40) == 22.5 / 40
    assert [factors.find_end_s(0, work_s) for work_s in (10, 16, 33.5)] == [10, 24, 61]


@pytest.mark.parametrize(
    ("targets", "includes_coordinator", "expected"),
    [
        ((0,), False, {(0, 1), (0, 2), (0, 3)}),
        ((0, 1), False, {(0, 1)}),
        ((0, 1, 2), False, {(0, 1), (0, 2), (1, 2)}),
        ((1,), True, {(1, 3)}),
        ((), True, {(0, 3), (1, 3), (2, 3)}),
    ],
)
def test_targets_select_links(targets, includes_coordinator, expected):
    rates = TrueRates([Fault(0, "slow_link", targets, includes_coordinator, 9, (), 0.5)], 3)
    pairs = [(first, second) for second in range(4) for first in range(second)]
    assert {pair for pair in pairs if rates.get_link(*pair[::-1])} == expected


def test_finished_samples_keep_the_mix_of_classes():
    counts = [limit_quotas([18, 2, 0], 5, (0, 0, epoch)) for epoch in range(1000)]
    assert np.mean(counts, axis=0) == pytest.approx([4.5, 0.5, 0], abs=0.06)


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", AGGREGATORS)
def test_throttled_satellites_send_what_they_finished_and_then_get_time(tmp_path, aggregator):
    run = record_fault(tmp_path, aggregator, "slow_processor", SATELLITES, 30, 120, 0.5)
    assert run.check().violations == []
    counts = [
        commit.get_round().contributions["sample_count"] for _, commit in list_rounds(run, 30, 120)
    ]
    assert all(len(row) == 4 for row in counts)
    assert 7 <= min(map(min, counts[:2])) < 16 == min(map(min, counts[2:]))
    durations_s = [
        [commit.time_s - plan.schedule.start_s for plan, commit in list_rounds(run, *interval_s)]
        for interval_s in ((0, 30), (70, 120), (160, 200))
    ]
    assert np.mean(durations_s[1]) > 1.7 * np.mean(durations_s[0])
    assert np.mean(durations_s[2]) == pytest.approx(np.mean(durations_s[0]), rel=0.1)


@pytest.mark.simulated
def test_job_continues_after_all_processors_have_stopped(tmp_path):
    run = record_fault(tmp_path, "orbit", "slow_processor", SATELLITES, 30, 100, 0.0)
    assert run.check().violations == []
    assert not [event for event in run.events if type(event) is Trained and 40 < event.end_s < 100]
    assert len(list_rounds(run, 100, 150)) >= 3


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", AGGREGATORS)
def test_later_plans_use_the_measured_link_rate(tmp_path, aggregator):
    run = record_fault(tmp_path, aggregator, "slow_link", SATELLITES, 30, 500, 0.25)
    assert run.check().violations == []
    rounds = list_rounds(run, 70, 200)
    assert len(rounds) >= 8
    for plan, commit in rounds:
        assert len(commit.get_round().contributions) == 4
        hops = plan.schedule.hops
        hops = hops[
            (np.maximum(hops["source"], hops["target"]) < 4) & (hops["kind"] == HopKind.REDUCE)
        ]
        assert (hops["bits"] / (hops["end_s"] - hops["start_s"])).max() == pytest.approx(
            0.25e9, rel=0.01
        )


@pytest.mark.simulated
def test_parcel_on_a_slow_link_arrives_late(tmp_path):
    run = record_fault(tmp_path, "orbit", "slow_link", (2, 3, 4, 5), 0, 500, 0.1)
    assert run.check().violations == []
    _, parcel = run.find_event(
        ParcelSent, lambda event: event.target >= 4 and event.tensor_byte_count
    )
    duration_s = sum(end_s - start_s for start_s, end_s in parcel.segments)
    assert parcel.bits / duration_s == pytest.approx(0.1e9)
    run.edit_event(parcel, bits=2 * parcel.bits)
    assert "rate-exceeded" in get_codes(run.check())


@pytest.mark.simulated
def test_recorded_fault_cannot_raise_a_rate(tmp_path):
    run = record_fault(tmp_path, "orbit", "slow_link", (2, 3, 4, 5), 0, 500, 0.1)
    index, fault = run.find_event(FaultInjected)
    run.events.insert(index, replace(fault, fault_id="faster", factor=100.0))
    _, parcel = run.find_event(
        ParcelSent, lambda event: event.target >= 4 and event.tensor_byte_count
    )
    run.edit_event(parcel, bits=20 * parcel.bits)
    assert "rate-exceeded" in get_codes(run.check())


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", AGGREGATORS)
def test_check_finds_a_slow_charge_after_a_report_of_full_speed(tmp_path, monkeypatch, aggregator):
    update_slow_rates = committed_state.update_slow_rates
    monkeypatch.setattr(
        committed_state, "update_slow_rates", lambda *args: update_slow_rates(*args) or args[0]
    )
    run = record_fault(tmp_path, aggregator, "slow_processor", SATELLITES, 30, 100, 0.5)
    assert get_codes(run.check()) == {"wrong-training-charge"}


@pytest.mark.simulated
@pytest.mark.parametrize(("silence_s", "is_expired"), [(100, False), (150, True)])
def test_check_finds_a_slow_charge_after_its_report_has_expired(tmp_path, silence_s, is_expired):
    """The edit removes the reports of sat1, which is still charged at half of its speed."""
    run = record_fault(tmp_path, "ground", "slow_processor", (1,), 0, 200, 0.5)
    for commit in list(run.records):
        if type(commit) is Commit and 20 < commit.time_s < 20 + silence_s:
            reported = commit.reported & (np.arange(len(SATELLITES)) != 1)
            run.edit_record(commit, reported=reported, measured_rates=())
    assert ("wrong-training-charge" in get_codes(run.check())) == is_expired


@pytest.mark.simulated
def test_check_finds_a_hop_at_the_planned_rate(tmp_path, monkeypatch):
    monkeypatch.setattr(FaultGate, "_is_late", lambda *_: False)
    run = record_fault(tmp_path, "ground", "slow_link", SATELLITES, 30, 100, 0.5)
    assert get_codes(run.check()) == {"rate-exceeded"}


@pytest.mark.simulated
def test_check_finds_training_at_the_planned_speed(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "orbital_rebalancer.protocol.satellite.state_machine.limit_quotas",
        lambda quotas, *_: quotas,
    )
    run = record_fault(tmp_path, "ground", "slow_processor", (1,), 30, 100, 0.9)
    assert get_codes(run.check()) == {"training-too-fast"}


@pytest.mark.simulated
@pytest.mark.parametrize("rate", [(1, 1, 0.25), (2, 2, 0.5), (1, 2, 0.5)])
def test_check_finds_a_rate_that_no_report_measured(tmp_path, rate):
    run = record_fault(tmp_path, "ground", "slow_processor", (1,), 30, 100, 0.5)
    _, commit = run.find_commit(lambda commit: commit.measured_rates == ((1, 1, 0.5),))
    run.edit_record(commit, measured_rates=(rate,))
    assert "unreported-knowledge" in get_codes(run.check())


@pytest.mark.parametrize(("factor", "expected"), [(0.5, 0.5), (0.01, 1)])
def test_unseen_link_is_planned_like_the_slow_ones(tmp_path, factor, expected):
    """No report of sat2 or sat3 has arrived, so nothing is known about their link."""
    job = build_mesh_job(tmp_path)
    snapshot = CommittedState.from_genesis(job.build_leader_config(0).genesis).build_snapshot()
    snapshot = replace(snapshot, time_s=50, slow_rates=((0, 1, factor),), unconfirmed=(2, 3))
    links = get_leader_links(job.world, snapshot, 50, 60)
    factors = dict(
        zip(zip(links.source, links.target, strict=True), links.rate_bps / 1e9, strict=True)
    )
    assert [factors[pair] for pair in [(1, 0), (0, 2), (2, 3), (4, 2)]] == [factor, 1, expected, 1]
