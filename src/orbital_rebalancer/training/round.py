"""One federated round as pure functions, for the cluster and for link-free trials alike.

build_broadcast -> compute_update on each satellite -> packing.add_updates -> apply_update
"""

import math
from dataclasses import replace
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray
from orbital_rebalancer.base.errors import DivergenceError, InputError
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.algorithms.factor_reporter import collect_factors, ensure_factors
from orbital_rebalancer.training.algorithms.factors import get_factor_shapes
from orbital_rebalancer.training.algorithms.interface import (
    ClientAlgorithm,
    LocalTask,
    ServerOptimizer,
)
from orbital_rebalancer.training.algorithms.metering import MeteredClient
from orbital_rebalancer.training.algorithms.registry import ALGORITHMS, load_algorithm
from orbital_rebalancer.training.augmentation import orient_randomly, shift_randomly
from orbital_rebalancer.training.broadcast import Broadcast, BroadcastCodec
from orbital_rebalancer.training.class_balance import compute_class_balance, compute_class_weights
from orbital_rebalancer.training.global_random import fork_random_states, seed_python_and_numpy
from orbital_rebalancer.training.layout import ParameterLayout
from orbital_rebalancer.training.model import Model, Tensors
from orbital_rebalancer.training.model_codec import (
    MAX_WEIGHT,
    MIN_GRID_BITS,
    GridCodec,
    ModelCodec,
    fits_range,
)
from orbital_rebalancer.training.packing import compute_checksum
from orbital_rebalancer.training.recovery import get_backoff, supervise_round
from orbital_rebalancer.training.schedule import compute_schedule
from orbital_rebalancer.training.server_state import (
    ServerState,
    add_prefix,
    get_published_parameters,
    get_scalar,
    select_prefix,
    select_task_state,
)
from orbital_rebalancer.training.server_step import BUFFER_UNIT, take_server_step
from orbital_rebalancer.training.shaped_codec import UNFACTORED_BITS, ShapedCodec
from orbital_rebalancer.training.statistic_codec import StatisticCodec
from orbital_rebalancer.training.tally import (
    append_tally,
    compute_tally,
    count_tally_values,
    split_tally,
)
from orbital_rebalancer.training.update_codec import (
    MAX_MAGNITUDE,
    SEED_COUNT,
    StochasticCodec,
    Update,
    UpdateCodec,
    UpdateGrid,
    build_update_codec,
    compute_peak,
    compute_statistic_limit,
    compute_weight_unit,
)
from orbital_rebalancer.training.whitening import (
    MomentEstimator,
    needs_moments,
)

MIN_NORMALIZED_SAMPLE_COUNT = 4
"""On a satellite with fewer samples, BatchNorm uses its running statistics."""


class ClientResult(NamedTuple):
    update: PackedUpdate
    checksum: int
    client_state: Tensors
    """For this satellite's next compute_update. It need not be durable."""
    errors: Float32Array
    """For each tile, 1 minus the probability that the model gave its label."""


class RoundResult(NamedTuple):
    state: ServerState
    parameters: Float32Array
    """The published model."""
    loss: float
    """The mean training loss of the round's samples."""
    is_recovery: bool


class RoundComponents(NamedTuple):
    client: ClientAlgorithm
    server: ServerOptimizer
    update_codec: UpdateCodec
    broadcast_codec: BroadcastCodec
    is_shaped: bool


@lru_cache(maxsize=64)
def get_components(layout: ParameterLayout, recipe: Recipe) -> RoundComponents:
    algorithm = load_algorithm(recipe.algorithm)
    with fork_random_states(b"constructor"):
        client, server = algorithm.client(layout, recipe), algorithm.server(layout, recipe)
    if recipe.algorithm not in ALGORITHMS:
        client = MeteredClient(layout, client.recipe, client)
    is_shaped = recipe.broadcast_bits < MIN_GRID_BITS and any(
        matrix.rows_per_tile for matrix in layout.matrices
    )
    sent_layout = replace(
        layout, vectors=layout.vectors + (() if recipe.omits_frozen else layout.frozen)
    )
    model_codec: ModelCodec
    if is_shaped:
        client, model_codec = (
            ensure_factors(client),
            ShapedCodec(sent_layout, recipe.broadcast_bits),
        )
    else:
        bits = recipe.broadcast_bits
        model_codec = GridCodec(
            sent_layout, math.ceil(bits) if bits >= MIN_GRID_BITS else UNFACTORED_BITS
        )
    shapes, factor_shapes = client.get_statistic_shapes(), get_factor_shapes(layout, client.recipe)
    update_codec = build_update_codec(
        layout,
        shapes,
        recipe.update_bits,
        factor_shapes,
        recipe.sketches_factors,
        recipe.has_exact_overflow,
    )
    if recipe.scales_statistics and isinstance(update_codec, StochasticCodec):
        update_codec = StatisticCodec(update_codec, shapes, factor_shapes)
    broadcast_codec = BroadcastCodec(
        model_codec, layout, len(update_codec.initial_ranges), server.broadcast_names
    )
    return RoundComponents(client, server, update_codec, broadcast_codec, is_shaped)


def build_broadcast(
    layout: ParameterLayout, state: ServerState, recipe: Recipe, sample_counts: IntArray
) -> ByteArray:
    """Return the bytes that every participant needs. sample_counts[N, C] is the round's plan."""
    components = get_components(layout, recipe)
    schedule = compute_schedule(state, recipe, sample_counts.sum(axis=0))
    rate_factor = 1.0 if components.server.is_normalized else schedule.rate_factor
    class_mix = sample_counts.sum(axis=0) / max(sample_counts.sum(), 1)
    broadcast = Broadcast(
        source_hash=xxh3_64_intdigest(state["parameters"].data),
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


def read_class_counts(layout: ParameterLayout, recipe: Recipe, broadcast: ByteArray) -> IntArray:
    """Return the round's planned samples of each class, without decoding the model."""
    return get_components(layout, recipe).broadcast_codec.decode_class_counts(broadcast)


def decode_broadcast(model: Model, recipe: Recipe, broadcast: ByteArray) -> Broadcast:
    """Return the broadcast with its frozen weights, also if recipe.omits_frozen."""
    received = get_components(model.layout, recipe).broadcast_codec.decode(broadcast)
    if recipe.omits_frozen:
        for segment, values in zip(model.layout.frozen, model.frozen_weights, strict=True):
            segment.write(received.parameters, values)
    return received


def compute_update(
    model: Model,
    recipe: Recipe,
    broadcast: ByteArray,
    tiles: ByteArray,
    labels: IntArray,
    rng: np.random.Generator,
    client_state: Tensors | None = None,
) -> ClientResult:
    """Train on one or more tiles. Raises DivergenceError unless recipe.has_recovery."""
    received = decode_broadcast(model, recipe, broadcast)
    result = train_on_broadcast(model, recipe, received, tiles, labels, rng, client_state)
    model.release_buffers()
    return result


def train_on_broadcast(
    model: Model,
    recipe: Recipe,
    received: Broadcast,
    tiles: ByteArray,
    labels: IntArray,
    rng: np.random.Generator,
    client_state: Tensors | None = None,
) -> ClientResult:
    """compute_update for a process that serves many satellites, and decodes once for all."""
    layout = model.layout
    components = get_components(layout, recipe)
    class_weights, logit_offsets = compute_class_balance(recipe, labels, received.class_mix)
    estimator = MomentEstimator(layout, recipe, rng)
    if recipe.shifts:
        tiles = shift_randomly(model.spec, tiles, rng)
    task = LocalTask(
        model=model,
        start_parameters=received.parameters,
        server_vectors=received.server_vectors,
        state=select_prefix(client_state or {}, recipe.algorithm),
        learning_rate=recipe.learning_rate * received.rate_factor,
        tiles=orient_randomly(model.spec, tiles, rng) if recipe.augments else tiles,
        labels=labels,
        order=rng.permutation(len(labels)),
        logit_offsets=logit_offsets,
        class_weights=class_weights,
        observe=estimator.observe if received.needs_moments and len(estimator.moments) else None,
    )
    freezes_statistics = recipe.freezes_statistics or len(labels) < MIN_NORMALIZED_SAMPLE_COUNT
    model.start_training(rng, components.client.get_batch_size(len(labels)), freezes_statistics)
    model.parameters[:] = received.parameters
    if recipe.algorithm not in ALGORITHMS:
        seed_python_and_numpy(repr(rng.bit_generator.state).encode())
    with np.errstate(all="ignore"):
        try:
            change = components.client.train(task)
        except np.linalg.LinAlgError:  # a damped factor is singular only if it has overflowed
            if recipe.algorithm not in ALGORITHMS:
                raise
            change = np.full(layout.size, np.nan, np.float32)
        for buffer in layout.buffers:
            difference = buffer.read(model.parameters) - buffer.read(received.parameters)
            buffer.write(change, (difference / BUFFER_UNIT).clip(-MAX_MAGNITUDE, MAX_MAGNITUDE))
    update = Update(change, task.statistics, task.loss_sum / len(labels))
    magnitude = compute_peak(change)
    is_finite = all(np.isfinite(value).all() for value in task.statistics.values())
    if is_finite and math.isfinite(update.loss) and magnitude <= MAX_MAGNITUDE:
        failure = _describe_large_statistic(recipe, task.statistics, received.class_counts)
        if failure and recipe.algorithm not in ALGORITHMS:
            raise InputError(
                f"training.algorithm = {recipe.algorithm!r}: {failure}. Scale it down."
            )
    else:
        failure = (
            f"the loss is {update.loss}, and a parameter changed by {magnitude} (the limit is "
            f"{MAX_MAGNITUDE})"
        )
    if failure:
        if not recipe.has_recovery:
            raise DivergenceError(
                f"local training diverged: {failure}; lower training.learning_rate or "
                "training.gradient_clip"
            )
        statistics = {name: np.zeros_like(value) for name, value in task.statistics.items()}
        update, task.state = Update(np.zeros_like(change), statistics, MAX_MAGNITUDE), {}
    packed = components.update_codec.encode(update, len(labels), received.grid, rng)
    if recipe.has_tally:
        tally = compute_tally(labels, class_weights, logit_offsets)
        packed = append_tally(packed, tally._replace(input_moments=estimator.moments))
    client_state = add_prefix(task.state, recipe.algorithm)
    return ClientResult(packed, compute_checksum(packed), client_state, np.fmin(task.errors, 1))


def _describe_large_statistic(recipe: Recipe, statistics: Tensors, class_counts: IntArray) -> str:
    """Name a statistic that the update cannot hold, or return an empty string."""
    limit = compute_statistic_limit(recipe.update_bits, int(class_counts.sum()))
    for name, value in statistics.items() if math.isfinite(limit) else ():
        if (peak := float(np.abs(value).max(initial=0))) > limit:
            return (
                f"the statistic {name!r} reaches {peak:g}, but update_bits = {recipe.update_bits} "
                f"holds at most {limit:g} in this round"
            )
    return ""


def count_exact_values(layout: ParameterLayout, recipe: Recipe) -> int:
    """Return the length of PackedUpdate.exact."""
    codec = get_components(layout, recipe).update_codec
    return codec.exact_count + count_tally_values(layout, recipe)


def apply_update(
    layout: ParameterLayout, state: ServerState, recipe: Recipe, update_sum: PackedUpdate
) -> RoundResult:
    """Take the server's step. The result depends only on the arguments, which are not modified."""
    checksum = np.array([compute_checksum(update_sum)], np.uint64)
    update_sum, tally = split_tally(layout, recipe, update_sum)
    components = get_components(layout, recipe)
    codec, step_key = components.update_codec, f"{recipe.algorithm}/step_count"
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
    for name in get_factor_shapes(layout, components.client.recipe) if components.is_shaped else ():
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
    return RoundResult(next_state, get_published_parameters(next_state), mean.loss, is_recovery)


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
