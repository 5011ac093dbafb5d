"""One satellite's training step, from the draw of its tiles to its next client state."""

from collections.abc import Sequence
from hashlib import blake2b
from typing import Any, NamedTuple

import numpy as np
from numpy.random.bit_generator import ISeedSequence
from numpy.typing import DTypeLike, NDArray

from orbital_rebalancer.base.arrays import ByteArray, IntArray, Ranges
from orbital_rebalancer.base.ranges import RangeSequence, RangeSet, merge_ranges
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.tiles import CHECKSUM_BYTES
from orbital_rebalancer.training.client_round import ClientInput, ClientResult, UpdateFunction
from orbital_rebalancer.training.codecs.broadcast import read_class_counts
from orbital_rebalancer.training.models.model import Model, Tensors
from orbital_rebalancer.training.replay import ReplayRound, ReplayTable


class _HashedSeed(ISeedSequence):
    """Seeds a generator in a quarter of the time that numpy.random.SeedSequence takes."""

    def __init__(self, entropy: bytes) -> None:
        self._entropy = entropy

    def generate_state(self, n_words: int, dtype: DTypeLike = np.uint32) -> NDArray[Any]:
        return np.frombuffer(blake2b(self._entropy).digest(), dtype, n_words)


def sample_tiles(
    usable: RangeSet, class_offsets: Sequence[int], quotas: Sequence[int], rng: np.random.Generator
) -> list[int]:
    """Return the sorted ids of a cyclic window of each class.

    Ids are shuffled, so a window is a random sample.
    """
    tile_ids: list[int] = []
    for class_index, quota in enumerate(quotas):
        if quota:
            first = usable.count_lower_ids(class_offsets[class_index])
            candidate_count = usable.count_lower_ids(class_offsets[class_index + 1]) - first
            offset, count = int(rng.random() * candidate_count), min(quota, candidate_count)
            wrapped_count = max(offset + count - candidate_count, 0)
            tile_ids += usable.list_ids(first + offset, count - wrapped_count)
            if wrapped_count:
                tile_ids += usable.list_ids(first, wrapped_count)
    return sorted(tile_ids)


class TileDraw(NamedTuple):
    """Decides which of the usable tiles a step trains on."""

    class_offsets: Sequence[int]
    key: tuple[int, int, int]
    """The job's seed, the satellite and the model version. It seeds every random draw."""
    quotas: Sequence[int]
    """The most tiles of each class."""


class LocalStep:
    """Call draw_tiles, provide those tiles, and call compute_result. It does no I/O.

    Both methods can be repeated, and then return the same result for the same arguments.
    """

    tile_ids: IntArray
    labels: IntArray
    tiles: ByteArray
    flip_seed: int | None = None
    """Set by the harness, to inject the fault bit_flip."""

    def __init__(
        self,
        model: Model,
        recipe: Recipe,
        broadcast: ByteArray,
        draw: TileDraw,
        client_state: Tensors,
    ) -> None:
        self.model, self.recipe, self.broadcast = model, recipe, broadcast
        self.client_state = client_state
        self._class_offsets, self._key, self._quotas = draw
        self._table = ReplayTable.from_state(client_state)
        self._rng: np.random.Generator | None = None
        """The generator after the last draw_tiles, until training has used it."""
        self._usable: RangeSequence = []

    @property
    def sample_counts(self) -> list[int]:
        """The drawn tiles of each class."""
        counts = [0] * len(self._quotas)
        for label in self.labels.tolist():
            counts[label] += 1
        return counts

    def draw_tiles(self, usable: RangeSequence) -> Ranges:
        """Return at most quotas[c] tiles of each class c. Replay may substitute other classes."""
        self._usable = usable = RangeSet.from_ranges(usable)
        seed: Any = _HashedSeed(b"%d %d %d" % self._key)  # NumPy's stubs omit ISeedSequence
        self._rng = rng = np.random.Generator(np.random.PCG64(seed))
        tile_ids = sample_tiles(usable, self._class_offsets, self._quotas, rng)
        class_counts = read_class_counts(self.broadcast, len(self._quotas))
        replay_round = ReplayRound(self.recipe.replay_share, self._class_offsets, class_counts)
        if replay_round.share:
            tile_ids = self._table.substitute_tiles(tile_ids, usable, replay_round, rng)
        self.tile_ids = np.array(tile_ids, np.int64)
        self.labels = np.array(replay_round.find_labels(tile_ids), np.int64)
        return merge_ranges([(tile_id, tile_id + 1) for tile_id in tile_ids])

    def set_records(self, records: ByteArray) -> None:
        """Take the tiles from the stored records of the result of draw_tiles."""
        self.tiles = records[:, :-CHECKSUM_BYTES]

    def compute_result(self, compute_update: UpdateFunction) -> ClientResult:
        """Train with a function like client_round.compute_update, and update the replay table."""
        inputs = self.take_inputs()
        return self.add_table(compute_update(self.model, self.recipe, self.broadcast, inputs))

    def take_inputs(self) -> ClientInput:
        """Return the inputs of one computation of the update, which consumes their generator."""
        if self._rng is None:
            self.draw_tiles(self._usable)
        rng, self._rng = self._rng, None
        assert rng is not None
        return ClientInput(self.tiles, self.labels, rng, self.client_state, self.flip_seed)

    def add_table(self, result: ClientResult) -> ClientResult:
        """Put the next replay table into the client state of result, and return result."""
        if self.recipe.replay_share:
            table = self._table.add_round(self.tile_ids, result.errors)
            result.client_state.update(table.to_state())
        return result
