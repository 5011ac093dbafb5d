"""The accuracy for which the rounds of a job with a fixed duration are predicted.

The best round size, recipe and move depend on how far the model gets: near its ceiling, it needs
far larger rounds and more distinct tiles than in the first minutes of training.
"""

import dataclasses
from bisect import bisect_left

import numpy as np

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.planning.epoch_scheduler import EpochScheduler
from orbital_rebalancer.planning.search.action_search import Search
from orbital_rebalancer.planning.search.actions import Action
from orbital_rebalancer.planning.search.cost_model import CostModel
from orbital_rebalancer.prediction.builtin import BuiltinPredictor
from orbital_rebalancer.prediction.formula import MIN_GAP
from orbital_rebalancer.prediction.predictor import bind_target

HORIZON_RATIO = 2.0
"""The accuracy needs this multiple of the horizon, so that no candidate's roll-out ends early."""
MAX_GAP = 0.6
GAP_COUNT = 31
"""The gaps below the predictor's ceiling that are compared."""


def estimate_horizon_accuracy(planner: EpochScheduler) -> float | None:
    """Return the accuracy that ideal data gives after HORIZON_RATIO times training.horizon_s.

    Return None if the predictor has no target to set, or if the job cannot start.
    """
    predictor = planner.strategy.get_option(Action()).predictor
    if not isinstance(predictor, BuiltinPredictor):
        return None
    horizon_s = planner.scenario.training.horizon_s
    try:
        snapshot = planner.build_initial_snapshot()
        search = planner.strategy.build_search(snapshot, planner.start_epoch(snapshot), horizon_s)
    except InfeasibleError:  # The first epoch raises it again.
        return None

    def is_out_of_reach(accuracy: float) -> bool:
        models = {key: _bind_model(model, accuracy) for key, model in search.models.items()}
        return Search(models).estimate_ideal_time() >= HORIZON_RATIO * horizon_s

    accuracies = predictor.constants["ceiling"] - np.geomspace(MAX_GAP, MIN_GAP, GAP_COUNT)
    return float(accuracies[bisect_left(accuracies[:-1].tolist(), True, key=is_out_of_reach)])


def _bind_model(model: CostModel, accuracy: float) -> CostModel:
    options = [
        option._replace(predictor=bind_target(option.predictor, accuracy))
        for option in model.options
    ]
    return dataclasses.replace(model, options=options)
