"""Random flips, rotations and shifts, which make a repeated tile a new sample."""

from functools import cache

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from orbital_rebalancer.base.arrays import ByteArray, IntArray
from orbital_rebalancer.datasets.spec import TileSpec


@cache
def _get_permutations(spec: TileSpec) -> IntArray:
    """Return indices[orientation, byte] that gather each orientation from a tile."""
    return spec.list_orientations(spec.to_images(np.arange(spec.pixel_byte_count)[None])[0])


def orient_randomly(spec: TileSpec, tiles: ByteArray, rng: np.random.Generator) -> ByteArray:
    """Return each of tiles in one of its eight orientations."""
    permutations = _get_permutations(spec)
    if len(tiles) == 1:
        choice = int(len(permutations) * rng.random())
        return np.asarray(tiles.take(permutations[choice], axis=1))
    choices = (len(permutations) * rng.random(len(tiles))).astype(np.int64)
    result = np.empty(tiles.shape, np.uint8)
    for choice in set(choices.tolist()):
        is_chosen = choices == choice
        result[is_chosen] = tiles[is_chosen].take(permutations[choice], axis=1)
    return result


def shift_randomly(spec: TileSpec, tiles: ByteArray, rng: np.random.Generator) -> ByteArray:
    """Return each of tiles shifted by -1, 0 or 1 rows and columns. Reflection fills the border."""
    padded = np.pad(spec.to_images(tiles), ((0, 0), (1, 1), (1, 1), (0, 0)), "reflect")
    windows = sliding_window_view(padded, (3, 3), (1, 2))
    rows, columns = rng.integers(3, size=(2, len(tiles)))
    return spec.from_images(windows[np.arange(len(tiles)), ..., rows, columns])
