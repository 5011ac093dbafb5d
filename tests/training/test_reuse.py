"""Rounds that draw few tiles many times."""

import numpy as np
import pytest
from support.rounds import SPEC

from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.augmentation import shift_randomly
from orbital_rebalancer.training.reuse import adapt_to_reuse

SAMPLE_COUNTS = np.array([[10, 10], [0, 0]])
HELD_COUNTS = np.array([[100, 10**6], [10**6, 10**6]])


@pytest.mark.parametrize(
    ("round_count", "augments", "named_share", "expected"),
    [
        (30, True, None, (0.6, False)),
        (50, True, None, (0.0, True)),
        (50, True, 0.6, (0.6, True)),
        (50, False, None, (0.0, False)),
    ],
)
def test_shifts_replace_replay_after_two_draws_per_tile(
    round_count, augments, named_share, expected
):
    recipe = adapt_to_reuse(
        Recipe(augments=augments, replay_share=0.6),
        TrainingSettings(replay_share=named_share),
        SAMPLE_COUNTS,
        HELD_COUNTS,
        round_count,
    )
    assert (recipe.replay_share, recipe.shifts) == expected


def test_shifts_cover_the_nine_offsets():
    rng, size = np.random.default_rng(0), SPEC.tile_size - 2
    tile = rng.integers(256, size=(1, SPEC.pixel_byte_count), dtype=np.uint8)
    image = SPEC.to_images(tile)[0]
    expected = {image[row:, column:][:size, :size].tobytes() for row, column in np.ndindex(3, 3)}
    images = SPEC.to_images(shift_randomly(SPEC, tile.repeat(200, axis=0), rng))
    assert {image[1:-1, 1:-1].tobytes() for image in images} == expected
