"""A satellite's training step: sample owned tiles, and compute an update from them."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Ranges
from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.base.ranges import RangeSequence, exclude_ranges, subtract_ranges
from orbital_rebalancer.protocol.effects import (
    Effects,
    GetHeldRanges,
    LoadClientState,
    ReadTiles,
    Train,
)
from orbital_rebalancer.protocol.messages import PlanHeader
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.client_round import ClientResult, UpdateFunction
from orbital_rebalancer.training.local_step import LocalStep, TileDraw
from orbital_rebalancer.training.models.model import Model

MIN_RELEASED_PARAMETER_COUNT = 2**20
"""The update of a smaller model stays in memory until the next epoch."""


class Contribution(NamedTuple):
    """The update from ranges, which hold sample_counts tiles of each class."""

    ranges: Ranges
    sample_counts: list[int]
    update: PackedUpdate | None
    """None between release_update and restore_update."""
    checksum: int
    recompute: Callable[[], ClientResult] | None = None
    """Repeats the computation. It is set only if its inputs are smaller than the update."""

    def release_update(self) -> "Contribution":
        """Save real memory. In mission time, the satellite still holds the update."""
        return self if self.recompute is None else self._replace(update=None)

    def restore_update(self) -> "Contribution | None":
        """Undo release_update. Return None if a user's algorithm does not repeat its result."""
        if self.update is not None or self.recompute is None:
            return self
        result = self.recompute()
        return self._replace(update=result.update) if result.checksum == self.checksum else None


def limit_quotas(quotas: list[int], sample_count: int, key: tuple[int, int, int]) -> list[int]:
    """Return the classes' counts in a random subset of the samples, which key seeds."""
    if sample_count >= sum(quotas):
        return quotas
    rng = np.random.default_rng([*key, *b"throttle"])
    counts: list[int] = rng.multivariate_hypergeometric(quotas, sample_count).tolist()
    return counts


class RoundAssignment(NamedTuple):
    """The training that a plan asks of one satellite."""

    header: PlanHeader
    broadcast: ByteArray
    owned: RangeSequence
    quotas: list[int]
    """At most quotas[c] tiles are drawn from class c. Replay may replace one with another class."""
    end_s: float


def train_round(
    model: Model,
    assignment: RoundAssignment,
    class_offsets: list[int],
    seed: tuple[int, int],
    compute_update: UpdateFunction,
) -> Effects[Contribution | None]:
    """Train on intact owned tiles, or return None if there are none.

    seed is that of the job, and the satellite.
    Raises DivergenceError if the update cannot be aggregated.
    """
    header, broadcast, owned, quotas, end_s = assignment
    recipe, version, records = header.round.recipe, header.model_version, None
    client_state = yield LoadClientState(version)
    draw = TileDraw(class_offsets, (*seed, version), quotas)
    step = LocalStep(model, recipe, broadcast, draw, client_state)
    while records is None:  # each failed read removes the corrupt tiles from the store
        lost = subtract_ranges(owned, (yield GetHeldRanges()))
        ranges = step.draw_tiles(exclude_ranges(owned, lost))
        if not ranges:
            return None
        records = yield ReadTiles(ranges, end_s)
    step.set_records(records)
    result: ClientResult | None = yield Train(step, compute_update, version)
    if result is None:
        raise DivergenceError
    recompute = None
    if model.layout.size >= MIN_RELEASED_PARAMETER_COUNT:
        inputs = broadcast, records, *client_state.values()
        if sum(array.nbytes for array in inputs) < result.update.nbytes:
            recompute = partial(step.compute_result, compute_update)
    return Contribution(ranges, step.sample_counts, result.update, result.checksum, recompute)
