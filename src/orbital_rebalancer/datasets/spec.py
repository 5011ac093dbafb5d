"""The shape, classes and scaling of a data set's tiles."""

from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from orbital_rebalancer.base.arrays import ByteArray
from orbital_rebalancer.records.tiles import CHECKSUM_BYTES


class TileSpec(msgspec.Struct, frozen=True):
    """Everything needed to turn a source image into a model input.

    Tiles are uint8 rows in patch order, with the axes (block row, block column, patch row, patch
    column, pixel row, pixel column, band). Models see (x - pixel_mean[band]) / pixel_scale[band].
    """

    class_names: tuple[str, ...]
    tile_size: int
    band_count: int
    pixel_mean: tuple[float, ...]
    pixel_scale: tuple[float, ...]
    bands: tuple[int, ...] | None = None
    """Indices of the source bands that tiles hold, or None for all."""
    source_ranges: tuple[tuple[float, float], ...] | None = None
    """Per band, the source values that map to 0 and 255, or None for 8-bit sources."""
    source_scaling: str | msgspec.UnsetType = msgspec.UNSET
    """The scales and offsets that the images declare. Unset for 8-bit sources."""
    source_levels: tuple[float, float] | msgspec.UnsetType = msgspec.UNSET
    """The result of measure_levels. Unset for 8-bit sources. Models of 0.3.0 lack both."""
    source_band_count: int | msgspec.UnsetType = msgspec.UNSET
    """The number of bands that bands selects from. Unset without bands, and in models of 0.3.0."""

    @property
    def class_count(self) -> int:
        return len(self.class_names)

    @property
    def pixel_byte_count(self) -> int:
        return self.tile_size * self.tile_size * self.band_count

    @property
    def record_byte_count(self) -> int:
        return self.pixel_byte_count + CHECKSUM_BYTES

    def to_images(self, tiles: NDArray[Any]) -> NDArray[Any]:
        """Reorder tiles[n, pixel_byte_count] into images[n, row, column, band]."""
        block_count = self.tile_size // 4
        patches = tiles.reshape(len(tiles), block_count, block_count, 2, 2, 2, 2, self.band_count)
        return patches.transpose(0, 1, 3, 5, 2, 4, 6, 7).reshape(
            len(tiles), self.tile_size, self.tile_size, self.band_count
        )

    def list_orientations(self, image: NDArray[Any]) -> NDArray[Any]:
        """Return the eight flips and rotations of image[row, column, band] as tiles."""
        views = [np.rot90(view, turns) for view in (image, image[::-1]) for turns in range(4)]
        return self.from_images(np.stack(views))

    def from_images(self, images: ByteArray) -> ByteArray:
        """Reorder images[n, row, column, band] into tiles[n, pixel_byte_count]."""
        block_count = self.tile_size // 4
        patches = images.reshape(len(images), block_count, 2, 2, block_count, 2, 2, self.band_count)
        return patches.transpose(0, 1, 4, 2, 5, 3, 6, 7).reshape(len(images), self.pixel_byte_count)
