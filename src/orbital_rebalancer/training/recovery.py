"""Recovery from divergence and stalls. It changes what later versions start from, and no commit."""

import math

from orbital_rebalancer.training.server_state import (
    ServerState,
    add_prefix,
    build_scalars,
    get_published_parameters,
    get_scalar,
    select_prefix,
)

DIVERGENCE_BACKOFF = 0.5
STALL_BACKOFF = 0.7
MIN_STALL_BACKOFF = 0.2
MAX_LOSS_RATIO = 4.0
"""A loss above this multiple of the first round's, and of a uniform guess's, is divergence."""
UNSTABLE_LOSS_RATIO = 1.2
"""So is a loss above this multiple of a uniform guess's, once the accuracy has stopped rising."""
MAX_CHANCE_RATIO = 1.1
"""So is a stall below this multiple of chance accuracy: shorter steps revive no dead units."""
COLLAPSE_ROUNDS = 3
MIN_COLLAPSE = 0.1
"""Training has diverged if it loses half of its gain over chance, and at least this accuracy."""
MIN_STALL_ROUNDS = 20
STALL_SHARE = 0.5
"""Training has stalled if this share of all rounds has passed since the best accuracy."""


def get_backoff(state: ServerState) -> float:
    """Return the factor by which recoveries have reduced the step sizes."""
    return get_scalar(state, "recovery/backoff", 1.0)


def supervise_round(
    previous: ServerState, state: ServerState, accuracy: float, loss: float, class_count: int
) -> tuple[ServerState, bool]:
    """Return the state to continue from, and whether that is a recovery.

    After divergence, training restarts from the best model with an empty optimizer state and
    shorter steps. After a stall it only shortens the steps.
    """
    history = select_prefix(previous, "recovery")
    round_count, backoff = get_scalar(state, "round_count"), get_backoff(previous)
    best_parameters = history.get("best_parameters", get_published_parameters(previous))
    best_accuracy = get_scalar(history, "best_accuracy")
    progress_round = get_scalar(history, "progress_round")
    first_loss = get_scalar(history, "first_loss", loss if math.isfinite(loss) else 0.0)

    max_drop = max((best_accuracy - 1 / class_count) / 2, MIN_COLLAPSE)
    is_collapsed = accuracy < best_accuracy - max_drop
    collapse_count = get_scalar(history, "collapse_count") + 1 if is_collapsed else 0
    max_loss = MAX_LOSS_RATIO * max(first_loss, math.log(class_count))
    rounds_since_progress = round_count - progress_round
    is_stalled = rounds_since_progress >= max(MIN_STALL_ROUNDS, STALL_SHARE * round_count)
    is_unstable = loss > UNSTABLE_LOSS_RATIO * math.log(class_count)
    has_diverged = (
        loss > max_loss
        or collapse_count >= COLLAPSE_ROUNDS
        or (is_unstable and rounds_since_progress >= COLLAPSE_ROUNDS)
        or (is_stalled and accuracy * class_count < MAX_CHANCE_RATIO)
    )
    is_recovery = False
    if accuracy > best_accuracy and math.isfinite(loss):
        best_parameters = get_published_parameters(state)
        best_accuracy, progress_round = accuracy, round_count
    elif has_diverged:
        state = {
            "parameters": best_parameters,
            "average": get_published_parameters(state),
            "round_count": state["round_count"],
        }
        backoff *= DIVERGENCE_BACKOFF
        progress_round, collapse_count, is_recovery = round_count, 0, True
    elif is_stalled:
        is_recovery = backoff * STALL_BACKOFF >= MIN_STALL_BACKOFF
        backoff *= STALL_BACKOFF if is_recovery else 1
        progress_round = round_count
    history = {"best_parameters": best_parameters} | build_scalars(
        best_accuracy=best_accuracy,
        progress_round=progress_round,
        first_loss=first_loss,
        collapse_count=collapse_count,
        backoff=backoff,
    )
    return state | add_prefix(history, "recovery"), is_recovery
