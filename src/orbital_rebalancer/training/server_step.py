"""The server's step from a decoded mean: what every ServerOptimizer has in common."""

import numpy as np

from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.training.algorithms.interface import ServerOptimizer, ServerTask
from orbital_rebalancer.training.algorithms.registry import ALGORITHMS
from orbital_rebalancer.training.codecs.tally import Tally
from orbital_rebalancer.training.codecs.update_codec import Update
from orbital_rebalancer.training.global_random import seed_python_and_numpy
from orbital_rebalancer.training.models.initialization import condition_weights
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout
from orbital_rebalancer.training.models.whitening import add_moments
from orbital_rebalancer.training.recovery import get_backoff
from orbital_rebalancer.training.schedule import compute_schedule
from orbital_rebalancer.training.server_state import (
    RESERVED_NAMES,
    ServerState,
    add_prefix,
    build_scalars,
    escape_names,
    get_published_parameters,
    get_scalar,
    select_prefix,
    select_task_state,
)

BUFFER_UNIT = 2**10
"""Changes of buffers are sent in this unit, since a BatchNorm variance can exceed MAX_MAGNITUDE."""


def take_server_step(
    server: ServerOptimizer,
    state: ServerState,
    mean: Update,
    tally: Tally | None,
    skips_optimizer: bool,
) -> ServerState:
    """Return the next state. The caller sets the tensors of the codec and of recovery."""
    layout, recipe = server.layout, server.recipe
    whitening = select_prefix(state, "whitening") if recipe.whitening_power else {}
    if tally is not None and len(tally.input_moments):
        first_matrix, power = layout.matrices[0], recipe.whitening_power
        whitening = add_moments(first_matrix, power, whitening, tally.input_moments)
    shared = add_prefix(whitening, "whitening")
    if _needs_conditioning(layout, recipe, state):
        # The gradient is that of the weights that this step replaces, so it is not applied.
        parameters = condition_weights(
            layout, state["parameters"], recipe.initial_scale, whitening.get("matrix")
        )
        stepped: ServerState = {"parameters": parameters}
    elif skips_optimizer:
        stepped = state
    else:
        stepped = _apply_optimizer(server, state | shared, mean, tally)
    return stepped | shared | build_scalars(round_count=get_scalar(state, "round_count") + 1)


def _needs_conditioning(layout: ParameterLayout, recipe: Recipe, state: ServerState) -> bool:
    is_new = not (layout.is_pretrained or get_scalar(state, "round_count"))
    return is_new and recipe.initial_scale > 0


def _apply_optimizer(
    server: ServerOptimizer, state: ServerState, mean: Update, tally: Tally | None
) -> ServerState:
    layout, recipe, previous = server.layout, server.recipe, state["parameters"]
    parameters = previous.copy()
    for buffer in layout.buffers:
        buffer.read(parameters)[:] += BUFFER_UNIT * buffer.read(mean.change)
        buffer.read(mean.change).fill(0)
    optimizer_state = select_prefix(state, recipe.algorithm)
    step_count = int(get_scalar(optimizer_state, "step_count")) + 1
    schedule = compute_schedule(state, recipe, None if tally is None else tally.class_counts)
    rate = recipe.server_learning_rate
    scheduled_rate = rate * get_backoff(state) * schedule.rate_factor
    task = ServerTask(
        parameters=previous,
        change=mean.change,
        statistics=mean.statistics,
        state=select_task_state(optimizer_state),
        step_count=step_count,
        learning_rate=scheduled_rate if server.is_normalized else rate,
        loss=mean.loss,
        weight=schedule.weight,
        whitening=state.get("whitening/matrix"),
    )
    if recipe.algorithm not in ALGORITHMS:
        seed_python_and_numpy(b"%d" % step_count + previous.tobytes())
    proposed_step, step = server.compute_step(task), np.zeros_like(previous)
    for part in layout.trainable:
        shrinkage = scheduled_rate * recipe.weight_decay * isinstance(part, Matrix)
        for span in part.ranges:
            decrease = shrinkage * previous[span] if layout.has_gradient(span, mean.change) else 0
            np.subtract(proposed_step[span], decrease, out=step[span])
    parameters += step

    reserved = {name: value for name, value in optimizer_state.items() if name in RESERVED_NAMES}
    optimizer_state = escape_names(task.state) | reserved | build_scalars(step_count=step_count)
    if recipe.lookahead:
        optimizer_state["last_step"] = step
    next_state: ServerState = {"parameters": parameters}
    if recipe.critical_sample_count:
        optimizer_state |= build_scalars(progress=schedule.optimizer_progress)
        next_state |= build_scalars(progress=schedule.progress)
    if schedule.inherited_progress:
        next_state |= build_scalars(inherited_progress=schedule.inherited_progress)
    if decay := schedule.average_decay:
        next_state["average"] = parameters + decay * (get_published_parameters(state) - parameters)
    return next_state | add_prefix(optimizer_state, recipe.algorithm)
