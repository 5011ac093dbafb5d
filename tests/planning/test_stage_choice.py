"""When the planner releases a stage, given the forecast and the cost of the next stage."""

import math

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs
from support.search_cases import GROUND

from orbital_rebalancer.planning.planner_state import PlannerState, decode_state
from orbital_rebalancer.planning.stage_choice import record_stage_rounds, select_stage
from orbital_rebalancer.prediction.defaults import GENERIC_ERROR_MODEL, ErrorModel
from orbital_rebalancer.prediction.progress import ProgressState
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.training.stage_release import StageProgress

FITTED_ERROR_MODEL = ErrorModel(0.42, 15.5)


def build_pass_planner(pass_s):
    contacts = connect_pairs([(2, 0), (2, 1)], 0, pass_s, rate_bps=1e7)
    case = build_table_world(2, contacts, GROUND | {"training.algorithm": "shampoo"})
    return build_planner(*case, np.full((2, 10), 2000))


@pytest.mark.parametrize(
    ("progress", "error_model", "expected_stage"),
    [
        (0.4, FITTED_ERROR_MODEL, Stage.TIED),
        (0.7, FITTED_ERROR_MODEL, Stage.WHOLE),
        (0.4, GENERIC_ERROR_MODEL, Stage.WHOLE),
    ],
)
def test_a_stage_is_kept_while_its_curve_meets_a_fitted_forecast(
    progress, error_model, expected_stage
):
    """The target needs about three times the training, and the next stage twice the time."""
    stage_progress, round_count = StageProgress(Stage.TIED), 20
    for number in range(1, round_count + 1):
        stage_progress = stage_progress.add_rounds(np.full(10, 400), range(number, number + 1), 2.0)
        accuracy = 0.8 + 0.1 * (math.log(number / round_count) - 0.7)
        stage_progress = stage_progress.add_accuracy(accuracy, number)
    assert stage_progress.is_exhausted(0.8)
    state = PlannerState(
        progress=ProgressState(progress, round_count, evaluated_progress=progress),
        remaining_progress=1.2,
        stage_progress=stage_progress,
    )
    planner = build_pass_planner(1000)
    snapshot = replace(planner.build_initial_snapshot(), round_count=round_count)
    predictor = planner.strategy.get_current_option(state).predictor
    predictor = replace(predictor, error_model=error_model)
    select_stage(snapshot, state, (Stage.TIED, Stage.WHOLE), 0.8, None, predictor)
    assert state.stage_progress.stage is expected_stage


@pytest.mark.parametrize(
    ("pass_start_s", "error_model", "expected_stage"),
    [
        (0, FITTED_ERROR_MODEL, Stage.TIED),
        (500, FITTED_ERROR_MODEL, Stage.WHOLE),
        (0, GENERIC_ERROR_MODEL, Stage.WHOLE),
    ],
)
def test_a_leader_that_outruns_an_open_downlink_keeps_its_stage(
    pass_start_s, error_model, expected_stage
):
    contacts = connect_pairs([(0, 1)]) + connect_pairs([(2, 1)], pass_start_s, rate_bps=1e6)
    case = build_table_world(2, contacts, {"training.algorithm": "shampoo"})
    planner = build_planner(*case, np.full((2, 10), 2000))
    state = PlannerState(progress=ProgressState(2.0, 30), stage_progress=StageProgress(Stage.TIED))
    snapshot = replace(planner.build_initial_snapshot(), leader=0, round_count=30)
    predictor = planner.strategy.get_current_option(state).predictor
    predictor = replace(predictor, error_model=error_model)
    select_stage(snapshot, state, (Stage.TIED, Stage.WHOLE), 0.8, None, predictor, planner.world)
    assert state.stage_progress.stage is expected_stage


def test_a_next_stage_whose_model_outlasts_the_pass_counts_as_much_slower():
    ratios = []
    for pass_s in 3000, 400:
        planner = build_pass_planner(pass_s)
        snapshot = planner.build_initial_snapshot()
        state = decode_state(planner.schedule_epoch(snapshot))
        draft, _ = planner.sample_epoch(snapshot, state)
        cost = planner.strategy.get_current_option(state).demand.cost
        state.stage_progress = StageProgress(Stage.TIED)
        costs = cost, cost._replace(broadcast_bits=500 * 1e7)
        record_stage_rounds(planner.world, snapshot, state, draft, costs)
        ratios.append(state.stage_progress.next_time_s / state.stage_progress.time_s)
    assert ratios[1] > 2 * ratios[0]
