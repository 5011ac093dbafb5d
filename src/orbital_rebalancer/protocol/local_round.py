"""A satellite's training step: sample owned tiles, and compute an update from them."""

from functools import partial
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Ranges
from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.base.ranges import (
    clip_ranges,
    count_tiles,
    select_window,
    subtract_ranges,
)
from orbital_rebalancer.protocol.effects import Effects, GetHeldRanges, ReadTiles, Train
from orbital_rebalancer.protocol.messages import PlanHeader
from orbital_rebalancer.records.tiles import CHECKSUM_BYTES
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.model import Model
from orbital_rebalancer.training.round import ClientResult, compute_update


class Contribution(NamedTuple):
    """The update from ranges, which hold sample_counts tiles of each class."""

    ranges: Ranges
    sample_counts: list[int]
    update: PackedUpdate
    checksum: int


def sample_tiles(
    usable: Ranges, class_offsets: list[int], quotas: list[int], positions: list[float]
) -> tuple[Ranges, list[int]]:
    """Take a cyclic window of each class. Ids are shuffled, so a window is a random sample."""
    ranges, sample_counts = [], []
    for class_index, quota in enumerate(quotas):
        candidates = clip_ranges(usable, *class_offsets[class_index : class_index + 2])
        candidate_count = count_tiles(candidates)
        sample_counts.append(min(quota, candidate_count))
        if sample_counts[-1]:
            offset = int(positions[class_index] * candidate_count)
            ranges += select_window(candidates, offset, sample_counts[-1])
    return ranges, sample_counts


def train_round(
    model: Model,
    header: PlanHeader,
    broadcast: ByteArray,
    owned: Ranges,
    class_offsets: list[int],
    quotas: list[int],
    rng: np.random.Generator,
    end_s: float,
) -> Effects[Contribution | None]:
    """Train on intact owned tiles, at most quotas[c] of class c. None if there are none.

    Raises DivergenceError if the update cannot be aggregated.
    """
    positions = rng.random(len(quotas)).tolist()
    records = None
    while records is None:  # each failed read removes the corrupt tiles from the store
        lost = subtract_ranges(owned, (yield GetHeldRanges()))
        usable = subtract_ranges(owned, lost) if lost else owned
        ranges, sample_counts = sample_tiles(usable, class_offsets, quotas, positions)
        if not ranges:
            return None
        records = yield ReadTiles(ranges, end_s)
    labels = np.repeat(np.arange(len(quotas)), sample_counts)
    tiles = records[:, :-CHECKSUM_BYTES]
    compute = partial(compute_update, model, header.round.recipe, broadcast, tiles, labels, rng)
    result: ClientResult | None = yield Train(compute, header.model_version)
    if result is None:
        raise DivergenceError
    return Contribution(ranges, sample_counts, result.update, result.checksum)
