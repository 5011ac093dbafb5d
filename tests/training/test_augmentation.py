import numpy as np
import pytest
from support.rounds import SPEC

from orbital_rebalancer.training.augmentation import BAND_JITTER_RATIO, jitter_colors


def test_jitter_scales_the_mean_of_each_band_and_keeps_the_texture():
    rng, shape = np.random.default_rng(0), (2000, SPEC.tile_size**2, SPEC.band_count)
    pixels = rng.integers(80, 121, shape, np.uint8)
    result = jitter_colors(SPEC, pixels.reshape(len(pixels), -1), 0.05, rng)
    offsets = result.reshape(shape).astype(int) - pixels
    assert not np.ptp(offsets, axis=1).any()
    assert offsets.std() == pytest.approx(5 * np.hypot(1, BAND_JITTER_RATIO), rel=0.1)
