"""Replay, flips and rotations."""

import numpy as np
import pytest
from support.rounds import SPEC

from orbital_rebalancer.training.augmentation import orient_randomly
from orbital_rebalancer.training.replay import CAPACITY_ROUNDS, ReplayRound, ReplayTable

REPLAY_ROUND = ReplayRound(0.6, [0, 5000, 10_000], [60, 60])
ALL_TILES = [(0, 10_000)]


def test_replay_prefers_high_errors_and_takes_only_usable_tiles():
    rng, tile_ids = np.random.default_rng(0), np.arange(1000)
    table = ReplayTable().add_round(tile_ids, (tile_ids % 2).astype(np.float32))
    drawn_ids = list(range(5000, 5010))
    chosen = np.ravel(
        [table.substitute_tiles(drawn_ids, [(0, 500)], REPLAY_ROUND, rng) for _ in range(200)]
    )
    repeated = chosen[chosen < 5000]
    assert len(repeated) / len(chosen) == pytest.approx(0.6)
    assert repeated.max() < 500
    assert (repeated % 2).mean() > 0.95


@pytest.mark.parametrize("tile_count", [10, 40, 10_000])
def test_no_tile_is_used_twice_in_a_round_and_the_table_is_bounded(tile_count):
    rng, table = np.random.default_rng(0), ReplayTable()
    for _ in range(200):
        drawn_ids = sorted(rng.choice(tile_count, 10, replace=False).tolist())
        tile_ids = table.substitute_tiles(drawn_ids, ALL_TILES, REPLAY_ROUND, rng)
        assert len(set(tile_ids)) == len(tile_ids) == 10
        table = table.add_round(np.array(tile_ids), rng.random(10, np.float32))
        table = ReplayTable.from_state(table.to_state())
    assert len(set(table.tile_ids)) == len(table.errors) == min(tile_count, 10 * CAPACITY_ROUNDS)


@pytest.mark.parametrize(("planned_count", "min_kept_count"), [(2, 1), (60, 0)])
def test_a_scarce_class_keeps_a_draw(planned_count, min_kept_count):
    rng, drawn_ids = np.random.default_rng(0), [5000, 5001]
    table = ReplayTable().add_round(np.arange(100), np.ones(100, np.float32))
    replay_round = REPLAY_ROUND._replace(class_counts=[60, planned_count])
    rounds = [table.substitute_tiles(drawn_ids, ALL_TILES, replay_round, rng) for _ in range(50)]
    assert (np.array(rounds) >= 5000).sum(axis=1).min() == min_kept_count


def test_the_only_frequent_class_loses_only_the_replay_share():
    rng, drawn_ids = np.random.default_rng(0), [500, 1000, 2000, 3000]
    table = ReplayTable().add_round(np.arange(100), np.ones(100, np.float32))
    replay_round = ReplayRound(0.6, range(0, 5000, 1000), [9, 9, 9, 10])
    rounds = [table.substitute_tiles(drawn_ids, ALL_TILES, replay_round, rng) for _ in range(500)]
    assert np.mean([3000 in tile_ids for tile_ids in rounds]) == pytest.approx(0.4, abs=0.07)


def test_a_tile_takes_exactly_its_eight_orientations():
    rng = np.random.default_rng(0)
    tile = rng.integers(0, 256, (1, SPEC.pixel_byte_count), np.uint8)
    image = SPEC.to_images(tile)[0]
    expected = {
        view[::row_step, ::column_step].tobytes()
        for view in (image, image.swapaxes(0, 1))
        for row_step in (1, -1)
        for column_step in (1, -1)
    }
    images = SPEC.to_images(orient_randomly(SPEC, tile.repeat(200, axis=0), rng))
    assert {image.tobytes() for image in images} == expected
