"""A leader on the ground is charged for its strategy searches, and the checker verifies it."""

import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from support.recording import get_codes

from orbital_rebalancer.planning.search import review, strategy
from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.scenario import planning_charge
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job

PLANNING_S = 20
SETTINGS = {"planner.policy": "none", "planner.planning_s": PLANNING_S}


@pytest.fixture
def frequent_reviews(monkeypatch):
    """Make a search due whenever none is pending."""

    def force_review(planner, snapshot, state):
        state.review_progress = 0.0
        state.decision = replace(state.decision, expiry_s=0.0)
        review.review_decision(planner, snapshot, state)

    monkeypatch.setattr("orbital_rebalancer.planning.planner.review_decision", force_review)


def run_epochs(epoch_count, overrides=None):
    cluster = InProcessCluster(build_custom_job(SETTINGS | (overrides or {})))
    cluster.run_until_epoch(epoch_count)
    return cluster


@pytest.mark.simulated
@pytest.mark.usefixtures("frequent_reviews")
def test_first_search_delays_training_and_later_searches_run_concurrently():
    cluster = run_epochs(8)
    schedules = [record.schedule for record in cluster.read_records() if isinstance(record, Plan)]
    delays_s = [schedule.hops["start_s"].min() - schedule.start_s for schedule in schedules]
    assert delays_s == [PLANNING_S] + [0] * 7
    reviewed = next(schedule for schedule in schedules if schedule.strategy_search_s)
    assert reviewed.start_s >= reviewed.strategy_search_s + PLANNING_S
    assert get_codes(cluster.check_history()) == set()


@pytest.mark.simulated
@pytest.mark.usefixtures("frequent_reviews")
@pytest.mark.parametrize("uncharged_epoch", [1, 2])
def test_uncharged_search_is_a_violation(monkeypatch, uncharged_epoch):
    cluster = run_epochs(uncharged_epoch - 1)
    monkeypatch.setattr(strategy.Strategy, "charge_planning", lambda *_: 0.0)
    cluster.run_until_epoch(uncharged_epoch)
    assert get_codes(cluster.check_history()) == {"uncharged-planning-time"}


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", ["ground", "orbit", "auto"])
@pytest.mark.parametrize("planning_s", [101, 1e18])
def test_search_that_outlasts_the_horizon_commits_no_round(aggregator, planning_s):
    overrides = {"planner.planning_s": planning_s, "training.aggregator": aggregator}
    cluster = run_epochs(2, overrides | {"training.horizon_s": 100})
    assert cluster.read_records()[-1].status == "horizon"
    assert cluster.leader.committed.round_count == 0


def test_restarted_planner_waits_for_the_rest_of_a_measured_search(monkeypatch):
    clock = SimpleNamespace(perf_counter=itertools.count(step=500.0).__next__)
    monkeypatch.setattr(review, "time", clock)
    settings = SETTINGS | {"planner.planning_s": "measured", "training.aggregator": "ground"}
    first, restarted = (
        build_custom_job(settings | {"training.horizon_s": horizon_s}).planner
        for horizon_s in (100, 1000)
    )
    schedule = first.schedule_epoch(snapshot := first.build_initial_snapshot())
    assert schedule.deadline_s < 500
    snapshot = replace(snapshot, time_s=schedule.deadline_s, planner_state=schedule.planner_state)
    assert restarted.schedule_epoch(snapshot).hops["start_s"].min() >= 500


@pytest.mark.simulated
@pytest.mark.parametrize("is_charged", [True, False])
def test_default_charge_follows_the_size_and_the_checker_verifies_it(monkeypatch, is_charged):
    """Each cell costs more here, so that a small fleet exceeds the least charge."""
    monkeypatch.setattr(planning_charge, "SEARCH_S_PER_ROOT_CELL", 2.0 * is_charged)
    cluster = run_epochs(2, {"planner.planning_s": "auto"})
    genesis, *records = cluster.read_records()
    first = next(record.schedule for record in records if isinstance(record, Plan))
    expected_s = 2 * genesis.initial_counts.size**0.5 if is_charged else 1.0
    assert first.hops["start_s"].min() == pytest.approx(expected_s)
    monkeypatch.setattr(planning_charge, "SEARCH_S_PER_ROOT_CELL", 2.0)
    expected_codes = set() if is_charged else {"uncharged-planning-time"}
    assert get_codes(cluster.check_history()) == expected_codes
