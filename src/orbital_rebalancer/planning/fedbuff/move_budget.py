"""What the moves of a FedBuff job may spend of training.energy_budget_wh.

No predictor knows after how many steps FedBuff reaches a target. So a move cannot be told apart
from one that leaves the training too little (journal/bugs/fedbuff-budget-limits-moves.md).
"""

import math
from collections.abc import Callable

from orbital_rebalancer.planning.fedbuff.forecast import FedBuffForecast
from orbital_rebalancer.scenario.schema import TrainingSettings

MIN_MOVE_SHARE = 0.25
"""The moves may spend this share of any budget."""


def compute_move_budget(
    training: TrainingSettings, requested_wh: float, forecast: Callable[[], FedBuffForecast]
) -> float:
    """Return the limit on the energy of all moves, which would be requested_wh with the next one.

    forecast() predicts the job without a budget, up to its horizon or until it exceeds the budget.
    If it stays within, the training keeps its predicted energy. Otherwise, with a target, it keeps
    as much as the moves request, so that a budget of twice their energy never limits them.
    """
    budget_wh = training.energy_budget_wh or math.inf
    if requested_wh <= (min_wh := MIN_MOVE_SHARE * budget_wh):
        return min_wh
    prediction, reserved_wh = forecast(), budget_wh
    if prediction.energy_wh <= budget_wh:
        reserved_wh = prediction.energy_wh - prediction.move_energy_wh
    if not training.has_fixed_duration:
        reserved_wh = min(reserved_wh, max(prediction.move_energy_wh, requested_wh))
    return max(min_wh, budget_wh - reserved_wh)
