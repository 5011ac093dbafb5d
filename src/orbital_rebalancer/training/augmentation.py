"""Random flips, rotations, shifts, crops and colors, which make a repeated tile a new sample."""

import math
from functools import cache

import msgspec
import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from orbital_rebalancer.base.arrays import ByteArray, IntArray
from orbital_rebalancer.datasets.spec import TileSpec

BAND_JITTER_RATIO = 0.4
GROUND_JITTER_SCALE = 0.05
"""The color jitter of tiles that the ground reuses."""
MAX_JITTER_ERROR = 0.1
"""The most that color jitter may add to the confusion of two classes' band means."""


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


def jitter_colors(
    spec: TileSpec, tiles: ByteArray, scale: float, rng: np.random.Generator
) -> ByteArray:
    """Scale each tile's mean brightness at random, and less so each band's. Keep its texture."""
    pixels = (
        tiles.reshape(len(tiles), -1, spec.band_count).transpose(0, 2, 1).astype(np.float32, "C")
    )
    noise = rng.normal(size=(len(tiles), 1, 1))
    noise = noise + BAND_JITTER_RATIO * rng.normal(size=(len(tiles), spec.band_count, 1))
    pixels += np.rint(scale * noise * pixels.mean(2, keepdims=True)).astype(np.float32)
    return pixels.clip(0, 255).astype(np.uint8).transpose(0, 2, 1).reshape(tiles.shape)


def estimate_jitter_error(
    spec: TileSpec, tiles: ByteArray, labels: IntArray, scale: float
) -> float:
    """Return the most that jitter_colors adds to the error between two classes' band means.

    The error is that of the linear discriminant of two normal distributions.
    """
    colors, identity = spec.to_images(tiles).mean((1, 2)), np.eye(spec.band_count)
    groups = [colors[labels == label] for label in np.unique(labels)]
    means = np.array([group.mean(0) for group in groups])
    covariances = np.array([np.cov(group.T, bias=True) + 1e-6 * identity for group in groups])
    added_error = 0.0
    for index in range(1, len(groups)):
        offsets, centers = means[:index] - means[index], (means[:index] + means[index]) / 2
        noise = centers[:, :, None] * centers[:, None] * (1 + BAND_JITTER_RATIO**2 * identity)
        spread, errors = (covariances[:index] + covariances[index]) / 2, []
        for covariance in (spread, spread + scale**2 * noise):
            squares = (offsets * np.linalg.solve(covariance, offsets[..., None])[..., 0]).sum(1)
            errors.append([math.erfc(math.sqrt(abs(square) / 8)) / 2 for square in squares])
        added_error = max(added_error, float(np.diff(errors, axis=0).max()))
    return added_error


@cache
def _get_crop_offsets(spec: TileSpec, size: int) -> tuple[IntArray, IntArray, IntArray]:
    """Return each pixel's index in a tile by [row, column], and a crop's rows and columns."""
    one_band = msgspec.structs.replace(spec, band_count=1)
    indices = one_band.to_images(np.arange(spec.tile_size**2)[None])[0, :, :, 0].copy()
    crop = msgspec.structs.replace(one_band, tile_size=size)
    order = crop.to_images(np.arange(size**2)[None]).ravel().argsort()
    return indices, order // size, order % size


@cache
def _get_flat_offsets(spec: TileSpec, size: int) -> IntArray:
    _, rows, columns = _get_crop_offsets(spec, size)
    return rows * spec.tile_size + columns


def crop_randomly(
    spec: TileSpec, tiles: ByteArray, size: int, rng: np.random.Generator
) -> ByteArray:
    """Return a square of each of tiles at a random position, as a tile of that size."""
    indices, rows, columns = _get_crop_offsets(spec, size)
    if len(tiles) == 1:  # The same draws, with a third of the array operations.
        position_count = spec.tile_size - size + 1
        top, left = int(position_count * rng.random()), int(position_count * rng.random())
        window = indices.reshape(-1)[top * spec.tile_size + left :]
        chosen = window.take(_get_flat_offsets(spec, size))
        return np.asarray(tiles.reshape(-1, spec.band_count).take(chosen, axis=0).reshape(1, -1))
    tops, lefts = ((spec.tile_size - size + 1) * rng.random((2, len(tiles), 1))).astype(np.int64)
    chosen = indices[tops + rows, lefts + columns]
    chosen += spec.tile_size**2 * np.arange(len(tiles))[:, None]
    pixels = tiles.reshape(-1, spec.band_count).take(chosen, axis=0)
    return np.asarray(pixels.reshape(len(tiles), -1))
