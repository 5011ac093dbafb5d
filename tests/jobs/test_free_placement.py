"""The policy `free` starts with the tiles that the other policies can move."""

import numpy as np

from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.job_setup import build_job
from orbital_rebalancer.scenario.loader import load_scenario

OVERRIDES = {"data.skew": "plane_shards", "data.plane_images": True, "planner.pilot": False}
OVERRIDES |= {"data.tiles_per_satellite": 20, "data.tile_size": 8}


def build_archive(policy):
    inputs = load_inputs(load_scenario(None, OVERRIDES | {"planner.policy": policy}))
    return build_job(inputs, "", inputs.profile).archive


def test_free_has_the_tiles_of_the_skewed_placement():
    skewed, free = build_archive("none"), build_archive("free")
    assert not np.array_equal(free.initial_counts, skewed.initial_counts)
    tile_ids = np.arange(skewed.class_offsets[-1])
    expected = skewed.render_tiles(tile_ids)
    assert np.array_equal(free.render_tiles(tile_ids), expected)
    assert np.array_equal(free.render_tiles(tile_ids[::50][:8]), expected[::50][:8])
    with select_readers(8):  # A stored run keeps its pixels.
        assert not np.array_equal(build_archive("free").render_tiles(tile_ids), expected)
