"""The ground archive: the pixels of every tile, as a pure function of its id."""

from collections.abc import Iterator

import numpy as np
from xxhash import xxh3_128

from orbital_rebalancer.base.arrays import ByteArray, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.segments import expand_ranges
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.datasets.images import crop_center_tiles
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.records.tiles import (
    compute_checksums,
    compute_class_offsets,
    compute_splitmix64,
    get_stored_checksums,
)
from orbital_rebalancer.scenario.schema import Scenario

FORMAT_VERSION = 2
"""Part of the fingerprint. Increment it when the record of a tile id changes."""
_CHUNK_BYTES = 1 << 24


class TileArchive:
    """Renders tile records: each is a crop, flip and rotation of a training image.

    Class c owns the ids [class_offsets[c], class_offsets[c + 1]), satellite 0's first. The image
    and the transform are independent draws from a hash of (seed, id), so any id range of a class
    is an unbiased sample (with data.plane_images, of its first owner's plane).

    With a manifest, a tile is instead the center of the image that Dataset.tile_images names.
    """

    def __init__(
        self, dataset: Dataset, label_counts: IntArray, scenario: Scenario, world: World
    ) -> None:
        self.spec = dataset.spec
        self.label_counts = np.ascontiguousarray(label_counts, np.int64)
        self.class_offsets = compute_class_offsets(self.label_counts)
        self._images = dataset.training_images
        self._tile_images = dataset.tile_images
        self._salt = compute_splitmix64(np.array([scenario.seed], np.uint64))
        # A block is one satellite's tiles of one class. Blocks are listed in id order.
        self._block_offsets = np.concatenate([[0], self.label_counts.T.cumsum()])
        planes = np.zeros(len(label_counts), np.int64)
        if scenario.data.plane_images and dataset.tile_images is None:
            planes = np.unique(world.plane_indices, return_inverse=True)[1]
        if dataset.tile_images is None:
            self._first_images, self._image_counts = _partition_images(dataset, planes)
        self._transforms = _build_transforms(
            self.spec, self._images.shape[1], scenario.data.has_orientation
        )

        digest = xxh3_128(f"{FORMAT_VERSION} {dataset.fingerprint} {scenario.seed}".encode())
        digest.update(self.label_counts.tobytes() + planes.tobytes())
        digest.update(b"oriented" * scenario.data.has_orientation)
        self.fingerprint = digest.hexdigest()

    def render_records(self, first_id: int, stop_id: int) -> ByteArray:
        """Return the records of the ids [first_id, stop_id)."""
        if not 0 <= first_id <= stop_id <= self.class_offsets[-1]:
            raise ValueError(
                f"tile ids [{first_id}, {stop_id}) are outside [0, {self.class_offsets[-1]})"
            )
        return self._render_ids(np.arange(first_id, stop_id))

    def render_segment(self, satellite: int) -> Iterator[ByteArray]:
        """Yield a satellite's initial records in id order, in chunks of bounded size."""
        first_ids = self._block_offsets[satellite : -1 : len(self.label_counts)]
        tile_ids = expand_ranges(first_ids, self.label_counts[satellite])
        chunk_length = max(1, _CHUNK_BYTES // self.spec.record_byte_count)
        for start in range(0, len(tile_ids), chunk_length):
            yield self._render_ids(tile_ids[start : start + chunk_length])

    def _render_ids(self, tile_ids: IntArray) -> ByteArray:
        records = np.empty((len(tile_ids), self.spec.record_byte_count), np.uint8)
        if self._tile_images is None:
            self._write_random_crops(tile_ids, records)
        else:
            images = self._images[self._tile_images[tile_ids]]
            records[:, : self.spec.pixel_byte_count] = crop_center_tiles(images, self.spec)
        get_stored_checksums(records)[:] = compute_checksums(records, tile_ids)
        return records

    def _write_random_crops(self, tile_ids: IntArray, records: ByteArray) -> None:
        blocks = np.searchsorted(self._block_offsets, tile_ids, side="right") - 1
        draws = (compute_splitmix64(tile_ids.astype(np.uint64) + self._salt) >> 1).astype(np.int64)
        draws, transform_indices = np.divmod(draws, len(self._transforms))
        image_indices = self._first_images[blocks] + draws % self._image_counts[blocks]

        images = self._images.reshape(len(self._images), -1)
        order = np.argsort(transform_indices.astype(np.int32))
        used_indices, starts = np.unique(transform_indices[order], return_index=True)
        for transform_index, rows in zip(used_indices, np.split(order, starts)[1:], strict=True):
            offset, layout = self._transforms[transform_index]
            pixels = images.take(image_indices[rows], axis=0).take(layout + offset, axis=1)
            records[rows, : self.spec.pixel_byte_count] = pixels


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
