"""The algorithm and the codecs that a recipe selects."""

import math
from dataclasses import replace
from functools import lru_cache
from typing import NamedTuple

from orbital_rebalancer.base.arrays import ByteArray
from orbital_rebalancer.records.recipe import Recipe, Stage
from orbital_rebalancer.training.algorithms.factor_reporter import ensure_factors
from orbital_rebalancer.training.algorithms.factors import get_factor_shapes
from orbital_rebalancer.training.algorithms.head import HEAD_ALGORITHM
from orbital_rebalancer.training.algorithms.interface import (
    ClientAlgorithm,
    ServerOptimizer,
)
from orbital_rebalancer.training.algorithms.metering import MeteredClient
from orbital_rebalancer.training.algorithms.registry import ALGORITHMS, load_algorithm
from orbital_rebalancer.training.codecs.broadcast import Broadcast, BroadcastCodec
from orbital_rebalancer.training.codecs.model_codec import (
    MIN_GRID_BITS,
    GridCodec,
    ModelCodec,
)
from orbital_rebalancer.training.codecs.shaped_codec import UNFACTORED_BITS, ShapedCodec
from orbital_rebalancer.training.codecs.statistic_codec import StatisticCodec
from orbital_rebalancer.training.codecs.update_codec import (
    StochasticCodec,
    UpdateCodec,
    build_update_codec,
)
from orbital_rebalancer.training.global_random import fork_random_states
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.models.model import Model
from orbital_rebalancer.training.models.stages import get_stage_layout, project_parameters


class RoundComponents(NamedTuple):
    client: ClientAlgorithm
    server: ServerOptimizer
    update_codec: UpdateCodec
    broadcast_codec: BroadcastCodec
    is_shaped: bool


@lru_cache(maxsize=64)
def get_components(layout: ParameterLayout, recipe: Recipe) -> RoundComponents:
    """layout is the whole model's. The components have that of recipe.stage."""
    layout = get_stage_layout(layout, recipe.stage)
    algorithm = HEAD_ALGORITHM if recipe.stage is Stage.HEAD else load_algorithm(recipe.algorithm)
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
        model_codec,
        layout,
        len(update_codec.initial_ranges),
        server.broadcast_names,
        recipe.omits_model,
    )
    return RoundComponents(client, server, update_codec, broadcast_codec, is_shaped)


def decode_sent_weights(layout: ParameterLayout, recipe: Recipe, broadcast: ByteArray) -> Broadcast:
    """Return the broadcast, with the preinstalled weights if recipe.omits_model."""
    received = get_components(layout, recipe).broadcast_codec.decode(broadcast)
    if recipe.omits_model:
        initial = layout.get_preinstalled_vector()
        received.parameters[:] = project_parameters(layout, recipe.stage, initial)
    return received


def decode_broadcast(model: Model, recipe: Recipe, broadcast: ByteArray) -> Broadcast:
    """Return the broadcast with its frozen weights, also if recipe.omits_frozen."""
    received = decode_sent_weights(model.layout, recipe, broadcast)
    if recipe.omits_frozen and (segments := get_stage_layout(model.layout, recipe.stage).frozen):
        for segment, values in zip(segments, model.frozen_weights, strict=True):
            segment.write(received.parameters, values)
    return received
