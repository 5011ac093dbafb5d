"""The ground archive: the pixels of every tile, as a pure function of its id."""

from bisect import bisect_right
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, FloatArray, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.mapped_arrays import build_row_verifier, verify_array
from orbital_rebalancer.base.processes.parallel import map_in_threads
from orbital_rebalancer.base.segments import expand_ranges
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.datasets.images import crop_center_tiles
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.records.references import Digests, compute_digests, get_digest_keys
from orbital_rebalancer.records.tiles import (
    CHECKSUM_BYTES,
    compute_checksums,
    compute_class_offsets,
    compute_splitmix64,
    get_stored_checksums,
    write_checksum,
)
from orbital_rebalancer.scenario.schema import Scenario

_CHUNK_BYTES = 1 << 24
_MAX_SCALAR_COUNT = 8
"""Up to this many tiles, Python's integers are faster than NumPy's arrays."""
_PRODUCTS_PER_RENDERED_BYTE = 32
"""A matrix product computes this many terms in the time that rendering takes per byte."""
_MAX_EXACT_TERM_COUNT = 2**13
"""A sum of this many products of a byte and a uint32 is exact in float64."""
_BLOCK_LENGTH = 512


class TileArchive:
    """Renders tile records: each is a crop, flip and rotation of a training image.

    Class c owns the ids [class_offsets[c], class_offsets[c + 1]), satellite 0's first. The image
    and the transform are independent draws from a hash of (seed, id), so any id range of a class
    is an unbiased sample (with data.plane_images, of its first owner's plane).

    With a manifest, a tile is instead the center of the image that Dataset.tile_images names.
    """

    def __init__(
        self,
        dataset: Dataset,
        label_counts: IntArray,
        scenario: Scenario,
        world: World,
        origin_counts: IntArray | None = None,
    ) -> None:
        """With dataset.captures, label_counts only lays out the ids.

        origin_counts is the placement whose planes supply the images, if it is not label_counts.
        It has the same total of each class.
        """
        self.spec = dataset.spec
        self.label_counts = np.ascontiguousarray(label_counts, np.int64)
        self.class_offsets = compute_class_offsets(self.label_counts)
        self._images = dataset.training_images
        self._verify_images = build_row_verifier(self._images)
        self._tile_images = dataset.tile_images
        self._salt = compute_splitmix64(scenario.seed)
        self.initial_counts = (
            dataset.captures.initial_counts if dataset.captures else self.label_counts
        )
        # A block is one satellite's tiles of one class. Blocks are listed in id order.
        self._block_offsets = np.concatenate([[0], self.label_counts.T.cumsum()])
        origin_counts = self.label_counts if origin_counts is None else origin_counts
        self._origin_offsets = np.concatenate([[0], origin_counts.T.cumsum()])
        planes = np.zeros(len(label_counts), np.int64)
        if scenario.data.plane_images and dataset.tile_images is None:
            planes = np.unique(world.plane_indices, return_inverse=True)[1]
        if dataset.tile_images is None:
            self._first_images, self._image_counts = _partition_images(dataset, planes)
        self._transforms = _build_transforms(
            self.spec, self._images.shape[1], scenario.data.has_orientation
        )

    def render_records(self, first_id: int, stop_id: int) -> ByteArray:
        """Return the records of the ids [first_id, stop_id)."""
        if not 0 <= first_id <= stop_id <= self.class_offsets[-1]:
            raise ValueError(
                f"tile ids [{first_id}, {stop_id}) are outside [0, {self.class_offsets[-1]})"
            )
        return self.render_tiles(np.arange(first_id, stop_id))

    def list_tiles(self, satellite: int) -> IntArray:
        """Return the ids of a satellite's initial tiles, in ascending order."""
        first_ids = self._block_offsets[satellite : -1 : len(self.label_counts)]
        return expand_ranges(first_ids, self.initial_counts[satellite])

    def render_chunks(self, tile_ids: IntArray) -> Iterator[ByteArray]:
        """Yield the records of tile_ids, in chunks of bounded size."""
        chunk_length = max(1, _CHUNK_BYTES // self.spec.record_byte_count)
        for start in range(0, len(tile_ids), chunk_length):
            yield self.render_tiles(tile_ids[start : start + chunk_length])

    def render_tiles(self, tile_ids: IntArray) -> ByteArray:
        """Return the records of tile_ids."""
        records = np.empty((len(tile_ids), self.spec.record_byte_count), np.uint8)
        pixels = records[:, :-CHECKSUM_BYTES]
        if self._tile_images is None:
            self._write_random_crops(tile_ids, pixels)
        else:
            indices = self._tile_images[tile_ids]
            pixels[:] = crop_center_tiles(self._images[indices], self.spec)
            self._verify_images(indices.tolist())
        if len(tile_ids) == 1:
            write_checksum(records[0], tile_ids.item())
        else:
            get_stored_checksums(records)[:] = compute_checksums(records, tile_ids)
        return records

    def build_digest_function(self, tile_count: int) -> Callable[[IntArray], Digests]:
        """Return a function from tile ids to digests that is fast for tile_count ids in all."""
        product_count = self._images.size * len(self._transforms)
        rendering_cost = tile_count * self.spec.pixel_byte_count * _PRODUCTS_PER_RENDERED_BYTE
        if self._tile_images is not None or rendering_cost < product_count:
            return self._render_digests
        table = _tabulate_digests(self._images.reshape(len(self._images), -1), self._transforms)
        verify_array(self._images)

        def look_up_digests(tile_ids: IntArray) -> Digests:
            images, transforms = self._draw_crops(tile_ids.view(np.uint64))
            digests: Digests = table.take(images * len(self._transforms) + transforms)
            return digests

        return look_up_digests

    def _render_digests(self, tile_ids: IntArray) -> Digests:
        chunks = (records[:, :-CHECKSUM_BYTES] for records in self.render_chunks(tile_ids))
        return np.concatenate([np.empty(0, np.uint32), *map(compute_digests, chunks)])

    def _draw_crops(self, tile_ids: Any) -> tuple[Any, Any]:
        """Return the indices of the image and the transform, of one id or of a uint64 array."""
        draws = compute_splitmix64(tile_ids + self._salt) >> 1
        first_images: Any = self._first_images
        image_counts: Any = self._image_counts
        if isinstance(tile_ids, int):  # A memoryview yields Python integers, which are faster.
            blocks = bisect_right(self._origin_offsets.data, tile_ids) - 1
            first_images, image_counts = first_images.data, image_counts.data
        else:
            draws = draws.view(np.int64)
            blocks = self._origin_offsets.searchsorted(tile_ids.view(np.int64), "right") - 1
        image_draws = draws // len(self._transforms)
        images = first_images[blocks] + image_draws % image_counts[blocks]
        return images, draws - image_draws * len(self._transforms)

    def _write_random_crops(self, tile_ids: IntArray, pixels: ByteArray) -> None:
        crops: Iterator[tuple[int, int]]
        if len(tile_ids) <= _MAX_SCALAR_COUNT:
            crops = map(self._draw_crops, tile_ids.tolist())
        else:
            columns = self._draw_crops(tile_ids.view(np.uint64))
            crops = zip(*(column.tolist() for column in columns), strict=True)
        images, used_indices = self._images.reshape(len(self._images), -1), set()
        for row, (image, transform) in enumerate(crops):
            offset, layout = self._transforms[transform]
            images[image, offset:].take(layout, None, pixels[row], "wrap")  # "raise" would copy
            used_indices.add(image)
        self._verify_images(used_indices)


def _tabulate_digests(images: ByteArray, transforms: list[tuple[int, IntArray]]) -> Digests:
    """Return the digest of each transform (column) of each flat image (row)."""
    table = np.zeros((len(images), len(transforms)), np.uint32)
    for first in range(0, len(transforms), _BLOCK_LENGTH):
        block = transforms[first : first + _BLOCK_LENGTH]
        keys = np.zeros((len(block), images.shape[1]))
        for row, (offset, layout) in zip(keys, block, strict=True):
            row[offset + layout] = get_digest_keys(len(layout))
        add_rows = partial(_add_products, images, keys, table[:, first : first + _BLOCK_LENGTH])
        map_in_threads(add_rows, range(0, len(images), _BLOCK_LENGTH), len(images) // _BLOCK_LENGTH)
    return table


def _add_products(images: ByteArray, keys: FloatArray, table: Digests, first_image: int) -> None:
    """Add images @ keys.T modulo 2**32 to table, for the block of rows from first_image on."""
    rows = slice(first_image, first_image + _BLOCK_LENGTH)
    for first in range(0, images.shape[1], _MAX_EXACT_TERM_COUNT):
        terms = slice(first, first + _MAX_EXACT_TERM_COUNT)
        sums = images[rows, terms].astype(np.float64) @ keys[:, terms].T
        table[rows] += sums.astype(np.int64).astype(np.uint32)


def _partition_images(dataset: Dataset, planes: IntArray) -> tuple[IntArray, IntArray]:
    """Return the first index and the number of the training images that each block draws from."""
    class_sizes = np.bincount(dataset.training_labels)[:, np.newaxis]
    plane_count = planes.max() + 1
    if class_sizes.min() < plane_count:
        raise InputError(
            f"data.plane_images: class {dataset.spec.class_names[class_sizes.argmin()]!r} has "
            f"{class_sizes.min()} training images for {plane_count} orbital planes"
        )
    starts = class_sizes * planes // plane_count
    stops = class_sizes * (planes + 1) // plane_count
    return (class_sizes.cumsum(axis=0) - class_sizes + starts).ravel(), (stops - starts).ravel()


def _build_transforms(
    spec: TileSpec, image_size: int, has_orientation: bool
) -> list[tuple[int, IntArray]]:
    """List every crop and orientation as (offset, layout): tile = flat_image[offset + layout]."""
    byte_indices = np.arange(image_size**2 * spec.band_count).reshape(image_size, image_size, -1)
    corner = byte_indices[: spec.tile_size, : spec.tile_size]
    layouts = spec.list_orientations(corner)[: 1 if has_orientation else None]
    position_count = image_size - spec.tile_size + 1
    offsets = byte_indices[:position_count, :position_count, 0].ravel().tolist()
    return [(offset, layout) for offset in offsets for layout in layouts]
