"""A satellite's table of the tiles that it has trained on, from which it repeats the hard ones.

The table is client state: it may be lost or stale. A tile is repeated only while the satellite may
train on it, and at most once in a round (P3). journal/replay.md has the measurements.
"""

from bisect import bisect_right
from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array, IntArray
from orbital_rebalancer.base.ranges import (
    RangeSequence,
    contains_tiles,
    exclude_ranges,
)
from orbital_rebalancer.training.server_state import ServerState

ERROR_FLOOR = 0.015
REPEAT_DECAY = 0.78
"""A tile's priority is (error + ERROR_FLOOR) * REPEAT_DECAY ** repeats."""
COOLDOWN_ROUNDS = 10
"""A tile regains its full priority over this many of the satellite's rounds."""
RAMP_ROUNDS = 16
"""The replayed share is full once the table holds this many rounds of samples."""
MIN_CAPACITY = 256
CAPACITY_ROUNDS = 32
MIN_FREQUENT_SAMPLE_COUNT = 10


class ReplayRound(NamedTuple):
    share: float
    class_offsets: Sequence[int]
    """The first tile id of each class, and then the end of the last."""
    class_counts: Sequence[int]
    """The samples that all satellites' quotas add up to."""

    def find_labels(self, tile_ids: Iterable[int]) -> list[int]:
        return [bisect_right(self.class_offsets, tile_id) - 1 for tile_id in tile_ids]

    def select_planned(self, ranges: RangeSequence) -> RangeSequence:
        """The loss of a class that the round does not plan for is not defined."""
        if all(self.class_counts):
            return ranges
        classes = zip(pairwise(self.class_offsets), self.class_counts, strict=True)
        return exclude_ranges(ranges, [bounds for bounds, count in classes if not count])

    def list_replaceable_draws(self, sorted_ids: Sequence[int]) -> tuple[list[int], int]:
        """Return their indices, and the number of draws to which share applies.

        A satellite keeps one draw of each scarce class, so that the round covers that class.
        """
        indices, previous_label, has_frequent_class = [], -1, False
        for index, label in enumerate(self.find_labels(sorted_ids)):
            is_frequent = self.class_counts[label] >= MIN_FREQUENT_SAMPLE_COUNT
            if is_frequent or label == previous_label:
                indices.append(index)
            previous_label, has_frequent_class = label, has_frequent_class or is_frequent
        # Replacing the kept draws' share too could remove a frequent class from the whole round.
        return indices, len(indices if has_frequent_class else sorted_ids)


class ReplayTable(NamedTuple):
    """One entry per tile, in any order."""

    tile_ids: IntArray = np.empty(0, np.int64)
    errors: Float32Array = np.empty(0, np.float32)
    """1 minus the probability that the model last gave the tile's label."""
    repeat_counts: Float32Array = np.empty(0, np.float32)
    ages: Float32Array = np.empty(0, np.float32)
    """The satellite's rounds since the tile's last use."""

    @staticmethod
    def from_state(client_state: ServerState) -> "ReplayTable":
        if _STATE_NAMES[0] not in client_state:
            return ReplayTable()
        return ReplayTable._make(map(client_state.__getitem__, _STATE_NAMES))

    def to_state(self) -> ServerState:
        return dict(zip(_STATE_NAMES, self, strict=True))

    def substitute_tiles(
        self,
        sorted_ids: list[int],
        usable: RangeSequence,
        replay_round: ReplayRound,
        rng: np.random.Generator,
    ) -> list[int]:
        """Replace some of the distinct sorted_ids with entries in usable. Return sorted ids."""
        replaceable, draw_count = replay_round.list_replaceable_draws(sorted_ids)
        offset = rng.random()

        def count_repeats(candidate_count: int) -> int:
            expected_count = replay_round.share * min(draw_count, candidate_count / RAMP_ROUNDS)
            return min(int(expected_count + offset), len(replaceable))

        if not count_repeats(len(self.tile_ids)):
            return sorted_ids
        drawn = [(tile_id, tile_id + 1) for tile_id in sorted_ids]
        allowed = exclude_ranges(replay_round.select_planned(usable), drawn)
        candidates = contains_tiles(allowed, self.tile_ids).nonzero()[0]
        if not (count := count_repeats(len(candidates))):
            return sorted_ids
        priorities = self._compute_priorities() * np.minimum(self.ages, COOLDOWN_ROUNDS)
        # The largest of these keys are a sample without replacement, in proportion to priority.
        keys = priorities[candidates] / rng.standard_exponential(len(candidates))
        repeated_ids = self.tile_ids[candidates[keys.argsort(kind="stable")[-count:]]].tolist()
        if count < len(replaceable):
            rng.shuffle(replaceable)
        tile_ids = sorted_ids.copy()
        for index, tile_id in zip(replaceable, repeated_ids, strict=False):
            tile_ids[index] = tile_id
        return sorted(tile_ids)

    def add_round(self, sorted_ids: IntArray, errors: Float32Array) -> "ReplayTable":
        """Return the table after a round on sorted_ids, in which the tiles had errors."""
        indices = sorted_ids.searchsorted(self.tile_ids)
        is_kept = sorted_ids.take(indices, mode="clip") != self.tile_ids
        repeated = (~is_kept).nonzero()[0]
        repeat_counts, kept = np.zeros(len(errors), np.float32), self
        ages = repeat_counts + 1
        if len(repeated):
            repeat_counts[indices[repeated]] = self.repeat_counts[repeated] + 1
            kept = ReplayTable._make([column[is_kept] for column in self])
        table = ReplayTable(
            np.concatenate([kept.tile_ids, sorted_ids]),
            np.concatenate([kept.errors, errors]),
            np.concatenate([kept.repeat_counts, repeat_counts]),
            np.concatenate([kept.ages + 1, ages]),
        )
        if len(table.tile_ids) > (capacity := max(MIN_CAPACITY, CAPACITY_ROUNDS * len(errors))):
            order = table._compute_priorities().argsort(kind="stable")[-capacity:]
            return ReplayTable._make([column[order] for column in table])
        return table

    def _compute_priorities(self) -> Float32Array:
        priorities: Float32Array = (self.errors + ERROR_FLOOR) * REPEAT_DECAY**self.repeat_counts
        return priorities


_STATE_NAMES = [f"replay/{name}" for name in ReplayTable._fields]
