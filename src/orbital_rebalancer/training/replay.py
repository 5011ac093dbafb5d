"""A satellite's table of the tiles that it has trained on, from which it repeats the hard ones.

The table is client state: it may be lost or stale. A tile is repeated only while the satellite may
train on it, and at most once in a round (P3). journal/replay.md has the measurements.
"""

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
        self, drawn_ids: IntArray, is_usable: BoolArray, share: float, rng: np.random.Generator
    ) -> IntArray:
        """Replace about share of the distinct drawn_ids with usable entries. Return sorted ids."""
        candidates = np.flatnonzero(is_usable & ~self._find_entries(np.sort(drawn_ids)))
        expected_count = share * min(len(drawn_ids), len(candidates) / RAMP_ROUNDS)
        count = int(expected_count + rng.random())
        if not count:
            return np.sort(drawn_ids)
        priorities = self._compute_priorities() * np.minimum(self.ages / COOLDOWN_ROUNDS, 1)
        # The largest of these keys are a sample without replacement, in proportion to priority.
        keys = priorities[candidates] / rng.exponential(size=len(candidates))
        repeated_ids = self.tile_ids[candidates[keys.argsort(kind="stable")[-count:]]]
        return np.sort(np.concatenate([repeated_ids, rng.permutation(drawn_ids)[count:]]))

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
