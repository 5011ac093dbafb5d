"""Procedural land-cover images, for runs that need no download.

A class is a mean color and a texture. Colors overlap between classes and vary between images, so
a model must learn the textures too. The class names are EuroSAT's, so that the defaults of
data.water_class and data.landcover_classes apply.
"""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, IntArray

IMAGES_PER_CLASS = 1000


class _Style(NamedTuple):
    color: tuple[int, int, int]
    contrast: float  # standard deviation of the texture, in pixel values
    cycle_count: float  # dominant spatial frequency, in cycles an image
    direction_count: int  # 1 gives stripes, 2 a grid, more an isotropic texture


_STYLES = {
    "AnnualCrop": _Style((135, 122, 105), 14, 2.0, 1),
    "Forest": _Style((45, 78, 70), 7, 7.0, 6),
    "HerbaceousVegetation": _Style((100, 108, 88), 9, 2.0, 6),
    "Highway": _Style((98, 102, 104), 28, 3.0, 1),
    "Industrial": _Style((128, 128, 138), 36, 4.0, 2),
    "Pasture": _Style((70, 108, 82), 8, 2.0, 2),
    "PermanentCrop": _Style((122, 118, 98), 16, 7.0, 1),
    "Residential": _Style((108, 102, 110), 22, 7.5, 2),
    "River": _Style((66, 90, 102), 20, 1.5, 1),
    "SeaLake": _Style((42, 68, 92), 2, 1.0, 6),
}
CLASS_NAMES = tuple(_STYLES)


def generate_images(size: int) -> tuple[ByteArray, IntArray]:
    """Return RGB images[n, size, size, 3] and their indices into CLASS_NAMES."""
    rng = np.random.default_rng(0)
    images = np.concatenate([_generate_class(style, size, rng) for style in _STYLES.values()])
    return images, np.arange(len(_STYLES)).repeat(IMAGES_PER_CLASS)


def _generate_class(style: _Style, size: int, rng: np.random.Generator) -> ByteArray:
    shape = (IMAGES_PER_CLASS, 1, 1)
    rows, columns = np.ogrid[:size, :size]
    first_angles = rng.uniform(0, np.pi, shape)
    textures = np.zeros((IMAGES_PER_CLASS, size, size))
    for direction in range(style.direction_count):
        angles = first_angles + np.pi * direction / style.direction_count
        frequencies = 2 * np.pi * style.cycle_count / size * rng.lognormal(0, 0.3, shape)
        distances = rows * np.cos(angles) + columns * np.sin(angles)
        textures += np.sin(frequencies * distances + rng.uniform(0, 2 * np.pi, shape))
    textures *= style.contrast * np.sqrt(2 / style.direction_count) * rng.lognormal(0, 0.35, shape)
    illumination = rng.normal(0, 16, shape)
    colors = style.color + rng.normal(0, 9, (*shape, 3))
    noise = rng.normal(0, 5, (IMAGES_PER_CLASS, size, size, 3))
    pixels = (textures + illumination)[..., np.newaxis] + colors + noise
    return np.asarray(np.rint(pixels).clip(0, 255), np.uint8)
