from hypothesis import given
from hypothesis import strategies as st

from orbital_rebalancer.checker.tiles.tile_set import TileSet, find_repeated

RANGES = st.lists(st.tuples(st.integers(0, 30), st.integers(0, 30)).map(sorted).map(tuple))


def list_ids(ranges):
    return [tile_id for first, stop in ranges for tile_id in range(first, stop)]


@given(st.lists(st.tuples(st.booleans(), RANGES), max_size=6), RANGES)
def test_tile_set_agrees_with_a_set_of_ids(operations, query):
    tiles, expected = TileSet(), set()
    for is_addition, ranges in operations:
        (tiles.add if is_addition else tiles.remove)(ranges)
        (expected.update if is_addition else expected.difference_update)(list_ids(ranges))
    bounds = [bound for tile_range in tiles.list_ranges() for bound in tile_range]
    assert bounds == sorted(set(bounds))
    assert list_ids(tiles.list_ranges()) == sorted(expected)
    assert list_ids(tiles.find_present(query)) == [i for i in list_ids(query) if i in expected]
    assert list_ids(tiles.find_absent(query)) == [i for i in list_ids(query) if i not in expected]


@given(RANGES)
def test_find_repeated_returns_the_ids_that_occur_twice(ranges):
    ids = list_ids(ranges)
    assert set(list_ids(find_repeated(ranges))) == {i for i in ids if ids.count(i) > 1}
