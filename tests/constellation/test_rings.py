import numpy as np
import pytest

from orbital_rebalancer.base.segments import merge_intervals
from orbital_rebalancer.constellation.rings import find_plane_neighbors


def get_links(world, end_s):
    """Return the in-plane and the cross-plane links that start before end_s."""
    indices = world.contacts.get_overlapping(0, end_s)
    rows = world.contacts.rows[indices]
    rows = rows[(rows["source"] < rows["target"]) & (rows["target"] < world.satellite_count)]
    links = merge_intervals(rows["source"].astype(np.int64) * 10_000 + rows["target"], rows)
    is_in_plane = world.plane_indices[links["source"]] == world.plane_indices[links["target"]]
    return links[is_in_plane], links[~is_in_plane]


def test_every_satellite_links_to_both_neighbors_with_setup_gaps(create_world):
    world = create_world(
        {"links.pattern": "rings", "links.cross_plane_share": 0, "links.max_contact_s": 240}
    )
    in_plane, cross_plane = get_links(world, 1080)
    expected = {tuple(sorted((i, i - i % 25 + (i + 1) % 25))) for i in range(600)}
    assert {link[:2] for link in in_plane.tolist()} == expected
    assert len(cross_plane) == 0
    open_s = (np.minimum(in_plane["end_s"], 1080) - in_plane["start_s"]).sum()
    assert open_s / (600 * 1080) == pytest.approx(240 / 270)


@pytest.mark.parametrize("max_contact_s", [240, None])
def test_cross_plane_links_are_a_share_of_one_terminals_links(create_world, max_contact_s):
    def get_cross_plane_links(overrides):
        world = create_world({"links.max_contact_s": max_contact_s} | overrides)
        return set(get_links(world, 1500)[1].tolist())

    candidates = get_cross_plane_links({"links.terminal_count": 1})
    rings = {"links.pattern": "rings", "links.cross_plane_share": 0.25}
    selected = get_cross_plane_links(rings)
    assert selected <= candidates
    assert len(selected) / len(candidates) == pytest.approx(0.25, abs=0.06)
    assert get_cross_plane_links(rings) == selected != get_cross_plane_links(rings | {"seed": 1})


@pytest.mark.parametrize(("plane_size", "pair_count"), [(1, 0), (2, 3), (7, 21)])
def test_neighbors_follow_the_orbit_and_not_the_satellite_order(
    create_world, plane_size, pair_count
):
    orbits = create_world(planes=3, satellites_per_plane=plane_size).orbits
    order = np.random.default_rng(0).permutation(3 * plane_size)
    pairs = np.sort(order[find_plane_neighbors(orbits.select(order))], axis=1)
    assert sorted(pairs.tolist()) == find_plane_neighbors(orbits).tolist()
    assert len(pairs) == pair_count
