"""A satellite's table of the tiles that it has trained on, from which it repeats the hard ones.

The table is client state: it may be lost or stale. A tile is repeated only while the satellite may
train on it, and at most once in a round (P3). journal/replay.md has the measurements.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, Float32Array, IntArray
from orbital_rebalancer.training.server_state import ServerState, add_prefix, select_prefix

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
    class_counts: IntArray
    """The samples that all satellites' quotas add up to."""

    def find_labels(self, tile_ids: IntArray) -> IntArray:
        return np.searchsorted(self.class_offsets, tile_ids, "right") - 1

    def is_frequent(self, tile_ids: IntArray) -> BoolArray:
        return self.class_counts[self.find_labels(tile_ids)] >= MIN_FREQUENT_SAMPLE_COUNT

    def list_replaceable_draws(self, sorted_ids: IntArray) -> IntArray:
        """A satellite keeps one draw of each scarce class, so that the round covers that class."""
        labels = self.find_labels(sorted_ids)
        is_replaceable = self.is_frequent(sorted_ids)
        is_replaceable[1:] |= labels[1:] == labels[:-1]
        return np.flatnonzero(is_replaceable)


class ReplayTable(NamedTuple):
    """One entry per tile, sorted by tile_ids."""

    tile_ids: IntArray = np.empty(0, np.int64)
    errors: Float32Array = np.empty(0, np.float32)
    """1 minus the probability that the model last gave the tile's label."""
    repeat_counts: Float32Array = np.empty(0, np.float32)
    ages: Float32Array = np.empty(0, np.float32)
    """The satellite's rounds since the tile's last use."""

    @staticmethod
    def from_state(client_state: ServerState) -> "ReplayTable":
        return ReplayTable(**select_prefix(client_state, "replay"))

    def to_state(self) -> ServerState:
        return add_prefix(self._asdict(), "replay")

    def substitute_tiles(
        self,
        drawn_ids: IntArray,
        is_usable: BoolArray,
        replay_round: ReplayRound,
        rng: np.random.Generator,
    ) -> IntArray:
        """Replace some of the distinct drawn_ids with usable entries. Return sorted ids."""
        drawn_ids = np.sort(drawn_ids)
        # The loss of a class that the round does not plan for is not defined.
        is_planned = replay_round.class_counts[replay_round.find_labels(self.tile_ids)] > 0
        candidates = np.flatnonzero(is_usable & is_planned & ~self._find_entries(drawn_ids))
        replaceable = replay_round.list_replaceable_draws(drawn_ids)
        # Replacing the kept draws' share too could remove a frequent class from the whole round.
        has_frequent_class = replay_round.is_frequent(drawn_ids).any()
        draw_count = len(replaceable if has_frequent_class else drawn_ids)
        expected_count = replay_round.share * min(draw_count, len(candidates) / RAMP_ROUNDS)
        count = min(int(expected_count + rng.random()), len(replaceable))
        if not count:
            return drawn_ids
        priorities = self._compute_priorities() * np.minimum(self.ages / COOLDOWN_ROUNDS, 1)
        # The largest of these keys are a sample without replacement, in proportion to priority.
        keys = priorities[candidates] / rng.exponential(size=len(candidates))
        repeated_ids = self.tile_ids[candidates[keys.argsort(kind="stable")[-count:]]]
        drawn_ids[rng.permutation(replaceable)[:count]] = repeated_ids
        return np.sort(drawn_ids)

    def add_round(self, tile_ids: IntArray, errors: Float32Array) -> "ReplayTable":
        """Return the table after a round on the sorted tile_ids."""
        is_repeated = self._find_entries(tile_ids)
        repeat_counts = np.zeros(len(tile_ids), np.float32)
        indices = tile_ids.searchsorted(self.tile_ids[is_repeated])
        repeat_counts[indices] = self.repeat_counts[is_repeated] + 1
        added = ReplayTable(tile_ids, errors, repeat_counts, np.ones_like(repeat_counts))
        kept = self._replace(ages=self.ages + 1)._select_entries(np.flatnonzero(~is_repeated))
        table = ReplayTable(*(np.r_[pair] for pair in zip(kept, added, strict=True)))
        if len(table.tile_ids) > (capacity := max(MIN_CAPACITY, CAPACITY_ROUNDS * len(tile_ids))):
            order = table._compute_priorities().argsort(kind="stable")
            table = table._select_entries(order[-capacity:])
        return table._select_entries(table.tile_ids.argsort(kind="stable"))

    def _find_entries(self, sorted_ids: IntArray) -> BoolArray:
        """Return whether each entry is among sorted_ids."""
        nearest_ids = sorted_ids.take(sorted_ids.searchsorted(self.tile_ids), mode="clip")
        return np.asarray(nearest_ids == self.tile_ids)

    def _select_entries(self, indices: IntArray) -> "ReplayTable":
        return ReplayTable(**{name: column[indices] for name, column in self._asdict().items()})

    def _compute_priorities(self) -> Float32Array:
        return np.asarray((self.errors + ERROR_FLOOR) * REPEAT_DECAY**self.repeat_counts)
