"""One federated round as pure functions, for the cluster and for link-free trials alike.

build_broadcast -> compute_update on each satellite -> packing.add_updates -> apply_update

A layout is always that of the whole model. A state may be in any stage.
"""

import math
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray
from orbital_rebalancer.base.errors import DivergenceError, InputError
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.updates import PackedUpdate, WeightedSum
from orbital_rebalancer.training.algorithms.factor_reporter import collect_factors
from orbital_rebalancer.training.algorithms.factors import get_factor_shapes
from orbital_rebalancer.training.algorithms.fedbuff import decode_buffer
from orbital_rebalancer.training.algorithms.interface import (
    ServerOptimizer,
)
from orbital_rebalancer.training.class_balance import compute_class_weights
from orbital_rebalancer.training.client_round import ClientResult, compute_update
from orbital_rebalancer.training.codecs.broadcast import Broadcast
from orbital_rebalancer.training.codecs.model_codec import (
    MAX_WEIGHT,
    fits_range,
)
from orbital_rebalancer.training.codecs.packing import compute_checksum
from orbital_rebalancer.training.codecs.statistic_codec import StatisticCodec
from orbital_rebalancer.training.codecs.tally import (
    count_tally_values,
    split_tally,
)
from orbital_rebalancer.training.codecs.update_codec import (
    MAX_MAGNITUDE,
    SEED_COUNT,
    UpdateCodec,
    UpdateGrid,
    compute_weight_unit,
)
from orbital_rebalancer.training.components import RoundComponents, decode_broadcast, get_components
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.models.model import Tensors
from orbital_rebalancer.training.models.stages import (
    convert_state,
    expand_published_parameters,
    label_state,
)
from orbital_rebalancer.training.models.whitening import (
    needs_moments,
)
from orbital_rebalancer.training.recovery import get_backoff, supervise_round
from orbital_rebalancer.training.schedule import compute_schedule
from orbital_rebalancer.training.server_state import (
    ServerState,
    get_scalar,
    select_prefix,
    select_task_state,
)
from orbital_rebalancer.training.server_step import take_server_step

__all__ = [
    "ClientResult",
    "RoundResult",
    "apply_update",
    "build_broadcast",
    "compute_update",
    "count_exact_values",
    "decode_broadcast",
    "get_components",
]


class RoundResult(NamedTuple):
    state: ServerState
    parameters: Float32Array
    """The published model, expanded to the whole model's flat vector."""
    loss: float
    """The mean training loss of the round's samples."""
    is_recovery: bool


def build_broadcast(
    layout: ParameterLayout, state: ServerState, recipe: Recipe, sample_counts: IntArray
) -> ByteArray:
    """Return the bytes that every participant needs. sample_counts[N, C] is the round's plan."""
    components = get_components(layout, recipe)
    if recipe.omits_model and get_scalar(state, "round_count"):
        raise AssertionError("recipe.omits_model is set, but state is not the initial one")
    source_hash = xxh3_64_intdigest(state["parameters"].data)
    state = convert_state(layout, state, recipe.stage)
    schedule = compute_schedule(state, recipe, sample_counts.sum(axis=0))
    rate_factor = 1.0 if components.server.is_normalized else schedule.rate_factor
    class_mix = sample_counts.sum(axis=0) / max(sample_counts.sum(), 1)
    broadcast = Broadcast(
        source_hash=source_hash,
        rate_factor=get_backoff(state) * rate_factor,
        needs_moments=needs_moments(select_prefix(state, "whitening")),
        class_counts=sample_counts.sum(axis=0),
        grid=UpdateGrid(
            compute_weight_unit(sample_counts, compute_class_weights(recipe, class_mix)),
            _get_ranges(components.update_codec, state, recipe),
            int(get_scalar(state, "round_count")) % SEED_COUNT,
        ),
        parameters=_compute_start_parameters(state, recipe),
        server_vectors=_get_server_vectors(components.server, state),
    )
    factors = collect_factors(components.client, select_prefix(state, "factors"))
    return components.broadcast_codec.encode(broadcast, factors)


def _compute_start_parameters(state: ServerState, recipe: Recipe) -> Float32Array:
    last_step = state.get(f"{recipe.algorithm}/last_step")
    parameters: Float32Array = state["parameters"]
    if last_step is None:
        return parameters
    return np.asarray(parameters + recipe.lookahead * last_step, np.float32)


def _get_server_vectors(server: ServerOptimizer, state: ServerState) -> Tensors:
    """Return the vectors of server.broadcast_names as float32. One that is not set yet is 0."""
    algorithm, shape = server.recipe.algorithm, (server.layout.size,)
    task_state, vectors = select_task_state(select_prefix(state, algorithm)), {}
    for name in server.broadcast_names:
        vector = task_state[name] if name in task_state else np.zeros(shape, np.float32)
        if vector.shape != shape:
            raise InputError(
                f"training.algorithm = {algorithm!r}: task.state[{name!r}] is in broadcast_names "
                f"and has the shape {vector.shape}, expected {shape}."
            )
        vectors[name] = np.asarray(vector, np.float32)
    return vectors


def count_exact_values(layout: ParameterLayout, recipe: Recipe) -> int:
    """Return the length of PackedUpdate.exact."""
    client, _, codec, _, _ = get_components(layout, recipe)
    return codec.exact_count + count_tally_values(client.layout, recipe)


def apply_update(
    layout: ParameterLayout, state: ServerState, recipe: Recipe, update_sum: PackedUpdate
) -> RoundResult:
    """Take the server's step. The result depends only on the arguments, which are not modified."""
    checksum = np.array([compute_checksum(update_sum)], np.uint64)
    components, state = get_components(layout, recipe), convert_state(layout, state, recipe.stage)
    client = components.client
    update_sum, tally = split_tally(client.layout, recipe, update_sum)
    codec, step_key = components.update_codec, f"{recipe.algorithm}/step_count"
    if isinstance(update_sum, WeightedSum):
        mean, peaks = decode_buffer(codec, update_sum)
    else:
        mean, peaks = codec.decode(update_sum)
    ranges = _get_ranges(codec, state, recipe)
    skips_step = isinstance(codec, StatisticCodec) and codec.has_unfit_range(
        update_sum, ranges, peaks, int(get_scalar(state, step_key))
    )
    with np.errstate(all="ignore"):
        next_state = take_server_step(components.server, state, mean, tally, skips_step)
    step_count = int(get_scalar(next_state, step_key))
    if step_count or skips_step or (recipe.sketches_factors and mean.statistics):
        next_state[f"{recipe.algorithm}/ranges"] = codec.predict_ranges(
            ranges, peaks, recipe.range_headroom, step_count
        )
    for name in get_factor_shapes(client.layout, client.recipe) if components.is_shaped else ():
        next_state[f"factors/{name}"] = mean.statistics[name]
    failure = _describe_failed_step(components, recipe, next_state)
    is_recovery = False
    if recipe.has_recovery:
        loss = mean.loss if not failure and mean.loss < MAX_MAGNITUDE / 2 else math.inf
        next_state, is_recovery = supervise_round(state, next_state, loss, tally)
    elif failure:
        raise DivergenceError(
            f"the server step of {recipe.algorithm} {failure}; lower "
            "training.server_learning_rate or training.learning_rate"
        )
    next_state["checksum_sum"] = state.get("checksum_sum", 0) + checksum  # for the checker
    next_state = label_state(next_state, recipe.stage)
    parameters = expand_published_parameters(layout, next_state)
    return RoundResult(next_state, parameters, mean.loss, is_recovery)


def _describe_failed_step(components: RoundComponents, recipe: Recipe, state: ServerState) -> str:
    """Return why state cannot be broadcast and checkpointed, or an empty string."""
    if not all(np.isfinite(tensor).all() for tensor in state.values()):
        return "is not finite"
    server, models = components.server, [state["parameters"]]
    if recipe.lookahead:
        models.append(_compute_start_parameters(state, recipe))
    if not all(fits_range(server.layout.matrices, model, MAX_WEIGHT) for model in models):
        return f"gives the model a weight beyond {MAX_WEIGHT:.0f}"
    for name, vector in _get_server_vectors(server, state).items():
        if not components.broadcast_codec.model_codec.can_encode(vector):
            return (
                f"gives the broadcast vector {name!r} a value beyond the range of "
                f"training.broadcast_bits = {recipe.broadcast_bits:g}"
            )
    return ""


def _get_ranges(codec: UpdateCodec, state: ServerState, recipe: Recipe) -> Float32Array:
    ranges = state.get(f"{recipe.algorithm}/ranges", codec.initial_ranges)
    return ranges if len(ranges) == len(codec.initial_ranges) else codec.initial_ranges
