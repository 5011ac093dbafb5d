"""A satellite's training step: sample owned tiles, and compute an update from them."""

from collections.abc import Callable
from copy import deepcopy
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Ranges
from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.base.ranges import (
    clip_ranges,
    contains_tiles,
    count_tiles,
    list_tile_ids,
    merge_ranges,
    select_window,
    subtract_ranges,
)
from orbital_rebalancer.protocol.effects import (
    Effects,
    GetHeldRanges,
    LoadClientState,
    ReadTiles,
    Train,
)
from orbital_rebalancer.protocol.messages import PlanHeader
from orbital_rebalancer.records.tensor_files import NamedTensors
from orbital_rebalancer.records.tiles import CHECKSUM_BYTES
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.model import Model
from orbital_rebalancer.training.replay import ReplayRound, ReplayTable
from orbital_rebalancer.training.round import ClientResult, read_class_counts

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


def sample_tiles(
    usable: Ranges, class_offsets: list[int], quotas: list[int], positions: list[float]
) -> Ranges:
    """Take a cyclic window of each class. Ids are shuffled, so a window is a random sample."""
    ranges = []
    for class_index, quota in enumerate(quotas):
        candidates = clip_ranges(usable, *class_offsets[class_index : class_index + 2])
        candidate_count = count_tiles(candidates)
        if sample_count := min(quota, candidate_count):
            offset = int(positions[class_index] * candidate_count)
            ranges += select_window(candidates, offset, sample_count)
    return ranges


def train_round(
    model: Model,
    header: PlanHeader,
    broadcast: ByteArray,
    owned: Ranges,
    class_offsets: list[int],
    quotas: list[int],
    rng: np.random.Generator,
    end_s: float,
    compute_update: Callable[..., ClientResult],
) -> Effects[Contribution | None]:
    """Train on intact owned tiles, or return None if there are none.

    At most quotas[c] are drawn from class c. Replay may replace a draw with another class.
    Raises DivergenceError if the update cannot be aggregated.
    """
    positions = rng.random(len(quotas)).tolist()
    recipe, table, records = header.round.recipe, ReplayTable(), None
    if recipe.replay_share:
        table = ReplayTable.from_state((yield LoadClientState(header.model_version)))
    class_counts = read_class_counts(model.layout, recipe, broadcast)
    replay_round = ReplayRound(recipe.replay_share, class_offsets, class_counts)
    while records is None:  # each failed read removes the corrupt tiles from the store
        lost = subtract_ranges(owned, (yield GetHeldRanges()))
        usable = subtract_ranges(owned, lost) if lost else owned
        ranges = sample_tiles(usable, class_offsets, quotas, positions)
        if not ranges:
            return None
        tile_ids = list_tile_ids(ranges)
        if recipe.replay_share:
            is_usable = contains_tiles(usable, table.tile_ids)
            tile_ids = table.substitute_tiles(tile_ids, is_usable, replay_round, rng)
            ranges = merge_ranges((tile_id, tile_id + 1) for tile_id in tile_ids.tolist())
        records = yield ReadTiles(ranges, end_s)
    tiles, labels = records[:, :-CHECKSUM_BYTES], replay_round.find_labels(tile_ids)

    recompute: Callable[[], ClientResult] | None = None
    input_byte_count = 0

    def compute_result(client_state: NamedTensors) -> ClientResult:
        nonlocal recompute, input_byte_count
        if model.layout.size >= MIN_RELEASED_PARAMETER_COUNT:
            saved = deepcopy((rng, client_state))
            input_byte_count = sum(part.nbytes for part in (broadcast, tiles, *saved[1].values()))

            def recompute() -> ClientResult:
                return compute_update(model, recipe, broadcast, tiles, labels, *deepcopy(saved))

        result = compute_update(model, recipe, broadcast, tiles, labels, rng, client_state)
        if recipe.replay_share:
            result.client_state.update(table.add_round(tile_ids, result.errors).to_state())
        return result

    result: ClientResult | None = yield Train(compute_result, header.model_version)
    if result is None:
        raise DivergenceError
    sample_counts = np.bincount(labels, minlength=len(quotas)).tolist()
    if input_byte_count >= result.update.nbytes:
        recompute = None
    return Contribution(ranges, sample_counts, result.update, result.checksum, recompute)
