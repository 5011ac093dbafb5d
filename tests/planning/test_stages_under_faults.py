"""Failures do not make a stage look exhausted: only the samples that arrive count as training."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_planner, build_walker_case

from orbital_rebalancer.planning.planner_state import PlannerState, restore_state
from orbital_rebalancer.planning.stage_choice import select_stage
from orbital_rebalancer.prediction.progress import ProgressState
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.training.stage_release import StageProgress

CLASS_COUNTS = np.full(10, 60)


@pytest.fixture(scope="module")
def planner():
    return build_planner(*build_walker_case())


def add_rounds(progress, class_counts, count):
    first = progress.round_count + 1
    return progress.add_rounds(class_counts, range(first, first + count), time_ratio=3.0)


@pytest.mark.parametrize(("round_count", "loss_share"), [(5, 0.0), (5, 0.75), (4, 0.0)])
def test_training_counts_only_what_the_fifth_round_has_collected(planner, round_count, loss_share):
    before = add_rounds(StageProgress(Stage.TIED), CLASS_COUNTS, 4)
    planned = add_rounds(before, CLASS_COUNTS, 1)
    state = PlannerState(stage_progress=planned, progress=ProgressState(round_count=4))
    snapshot = replace(
        planner.build_initial_snapshot(),
        round_count=round_count,
        last_loss_share=loss_share,
        planner_state=state.to_bytes(),
    )
    predictor = planner.strategy.get_option(state.decision.action).predictor
    restored = restore_state(snapshot, predictor, 0.9)
    collected = (CLASS_COUNTS * (1 - loss_share)).astype(int)
    expected = add_rounds(before, collected, 1) if round_count == 5 else before
    assert restored.stage_progress.training == pytest.approx(expected.training, abs=0.01)
    assert restored.stage_progress.round_count == round_count
    again = restore_state(replace(snapshot, planner_state=restored.to_bytes()), predictor, 0.9)
    assert again.stage_progress == restored.stage_progress


@pytest.mark.parametrize(("follows_rescue", "expected"), [(False, Stage.WHOLE), (True, Stage.TIED)])
def test_flat_accuracy_releases_no_stage_after_a_rescue(planner, follows_rescue, expected):
    progress = StageProgress(Stage.TIED)
    for _ in range(20):
        progress = add_rounds(progress, CLASS_COUNTS, 4)
        progress = progress.add_accuracy(0.7, progress.round_count)
    state = PlannerState(stage_progress=progress)
    snapshot = replace(
        planner.build_initial_snapshot(), round_count=80, follows_rescue=follows_rescue
    )
    select_stage(snapshot, state, [Stage.TIED, Stage.WHOLE], 0.9)
    assert state.stage_progress.stage is expected
    assert not state.stage_progress.is_exhausted(0.9)
