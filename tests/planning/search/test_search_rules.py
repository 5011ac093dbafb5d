"""The margins, candidate filters and review intervals of the search, one rule per test."""

import math

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import (
    build_planner,
    build_shard_counts,
    build_table_world,
    connect_pairs,
)
from support.search_cases import AUTO, GROUND, build_late_class_case, decide_first

from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.search.actions import Action, Decision, Outcome
from orbital_rebalancer.planning.search.cost_model import count_distinct_tiles, select_trainers
from orbital_rebalancer.prediction.progress import ProgressState
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient

OUTCOME = Outcome(time_s=100, expected_s=100, training_wh=1)


def build_mesh_planner(overrides, satellite_count=2):
    """Return a planner whose satellites have permanent links to the station and to satellite 0."""
    pairs = [(satellite_count, index) for index in range(satellite_count)]
    pairs += [(0, index) for index in range(1, satellite_count)]
    case = build_table_world(satellite_count, connect_pairs(pairs, end_s=2e4), overrides)
    return build_planner(*case, np.full((satellite_count, 10), 2000))


def build_search(planner, round_count=0, time_s=0.0, **state_fields):
    snapshot = replace(planner.build_initial_snapshot(), round_count=round_count)
    return planner.strategy.build_search(snapshot, PlannerState(**state_fields), time_s)


def compute_margin(search, action):
    """Return the cost of action minus that of the default action, given equal outcomes."""
    search.predict_outcome = lambda _: OUTCOME
    return search.compute_cost(action) - search.compute_cost(Action())


def list_local_step_indices(model):
    return [
        index
        for index in model.remaining_progress
        if not sends_one_gradient(model.options[index].recipe.algorithm)
    ]


def test_local_steps_need_a_margin_over_one_gradient():
    search = build_search(build_mesh_planner(GROUND, 8))
    index = list_local_step_indices(search.models[False])[0]
    assert compute_margin(search, Action(option_index=index)) == pytest.approx(0.2)


def test_energy_breaks_a_tie_in_time():
    search = build_search(build_mesh_planner(GROUND))
    search.predict_outcome = lambda action: OUTCOME._replace(training_wh=action.sample_total)
    assert search.compute_cost(Action(sample_total=1)) < search.compute_cost(Action(sample_total=2))


def test_an_aggregator_cannot_start_local_steps_after_the_first_round():
    planner = build_mesh_planner(AUTO, 8)
    indices = list_local_step_indices(build_search(planner).models[False])
    search = build_search(planner, 1, decision=Decision(Action(option_index=indices[-1])))
    assert len(indices) > 1
    assert list_local_step_indices(search.models[False]) == indices[-1:]


@pytest.mark.parametrize(("option_index", "expected_indices"), [(0, [0]), (1, [0, 1])])
def test_a_running_aggregator_falls_back_only_to_earlier_options(option_index, expected_indices):
    decision = Decision(Action(option_index=option_index))
    search = build_search(build_mesh_planner(GROUND), 1, decision=decision)
    assert list(search.models[False].remaining_progress) == expected_indices


def test_another_algorithm_or_aggregator_adds_a_restart_to_the_shared_estimate():
    models = build_search(
        build_mesh_planner(AUTO),
        round_count=1,
        decision=Decision(Action(option_index=1)),
        progress=ProgressState(0.5),
        remaining_progress=0.8,
    ).models
    assert models[False].remaining_progress == pytest.approx({0: 0.9, 1: 0.8})
    assert min(models[True].remaining_progress.values()) == pytest.approx(0.9)


def test_at_least_eight_trainers_are_selected():
    assert select_trainers(build_shard_counts(60), 1 / 32).sum() == 8


def test_turnover_multiplies_initial_tiles_but_not_received_tiles():
    distinct_counts = count_distinct_tiles(np.array([[10, 10]]), np.array([[10, 0]]), 3.0)
    assert distinct_counts.tolist() == [[30, 10]]


def test_a_subset_of_trainers_is_charged_for_its_relays():
    search = build_search(build_mesh_planner(GROUND, 16))
    complete, subset = (
        search.predict_outcome(Action(sample_total=64, trainer_share=share)) for share in (1, 0.5)
    )
    complete_wh = complete.training_wh / complete.sample_count
    assert subset.training_wh / subset.sample_count > 1.01 * complete_wh


def test_the_cost_model_waits_for_an_absent_class():
    search = build_search(build_planner(*build_late_class_case()), time_s=1000)
    assert search.decide({}, False).outcome.time_s > 550


def test_the_timeline_of_a_permanently_connected_fleet_ends_after_3000_seconds():
    search = build_search(build_mesh_planner(GROUND), time_s=10_000)
    assert search.models[False].cohorts.timeline.bounds_s[-1] == pytest.approx(3000)


@pytest.mark.parametrize(("ideal_s", "expected_review_s"), [(100, 40), (math.inf, 1200)])
def test_a_pessimistic_decision_is_reviewed_early(ideal_s, expected_review_s):
    state = PlannerState()
    state.adopt_decision(Decision(outcome=Outcome(time_s=1e6), ideal_s=ideal_s), 0.0)
    assert state.review_s == pytest.approx(expected_review_s)


def test_a_job_beyond_its_predicted_end_has_a_tenth_of_its_progress_remaining():
    planner = build_mesh_planner(GROUND)
    snapshot = replace(
        planner.build_initial_snapshot(),
        round_count=100,
        planner_state=PlannerState(predicted_rounds=50).to_bytes(),
    )
    assert planner.restore_state(snapshot).remaining_progress == pytest.approx(0.2)


@pytest.mark.parametrize(("budget_wh", "selects_trainers"), [(None, False), (1000, True)])
def test_one_gradient_searches_trainer_subsets_only_under_a_budget(budget_wh, selects_trainers):
    overrides = {"training.algorithm": "shampoo", "training.energy_budget_wh": budget_wh}
    search, shares = build_search(build_mesh_planner(GROUND | overrides)), set()
    predict_outcome = search.predict_outcome

    def record_share(action):
        shares.add(action.trainer_share)
        return predict_outcome(action)

    search.predict_outcome = record_share
    search.decide({}, False)
    assert (min(shares) < 1) == selects_trainers


def test_faster_training_is_preferred_if_both_jobs_wait_for_the_same_downlink():
    contacts = connect_pairs([(1, 0)], 0, 60) + connect_pairs([(1, 0)], 3000)
    overrides = AUTO | {"training.algorithm": "shampoo", "training.aggregator": "orbit"}
    slow, fast = (
        decide_first(
            *build_table_world(1, contacts, overrides | {"training.tiles_per_s": tiles_per_s}),
            np.full((1, 10), 2000),
        ).outcome
        for tiles_per_s in (10, 50)
    )
    assert slow.time_s == pytest.approx(fast.time_s, rel=0.01)
    assert slow.expected_s / slow.time_s > 1.001 * fast.expected_s / fast.time_s
