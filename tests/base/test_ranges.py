from itertools import pairwise

from hypothesis import given, settings
from hypothesis import strategies as st

from orbital_rebalancer.base.ranges import (
    clip_ranges,
    count_tiles,
    list_tile_ids,
    merge_ranges,
    select_window,
    subtract_ranges,
)

DETERMINISTIC = settings(derandomize=True, deadline=None, database=None)
RANGE = st.tuples(st.integers(0, 40), st.integers(0, 8)).map(lambda pair: (pair[0], sum(pair)))
MERGED_RANGES = st.lists(RANGE, max_size=6).map(merge_ranges)


def expand_ids(ranges):
    return [tile_id for first, stop in ranges for tile_id in range(first, stop)]


def assert_canonical(ranges, expected_ids):
    assert expand_ids(ranges) == sorted(expected_ids)
    assert all(low < high for low, high in pairwise(bound for bounds in ranges for bound in bounds))


@DETERMINISTIC
@given(st.lists(RANGE, max_size=8))
def test_merge_is_set_union(ranges):
    assert_canonical(merge_ranges(ranges), set(expand_ids(ranges)))


@DETERMINISTIC
@given(MERGED_RANGES, RANGE.filter(lambda bounds: bounds[0] < bounds[1]))
def test_clip_is_set_intersection(ranges, bounds):
    assert_canonical(clip_ranges(ranges, *bounds), set(expand_ids(ranges)) & set(range(*bounds)))


@DETERMINISTIC
@given(MERGED_RANGES, MERGED_RANGES)
def test_subtract_is_set_difference(ranges, removed):
    expected_ids = set(expand_ids(ranges)) - set(expand_ids(removed))
    assert_canonical(subtract_ranges(ranges, removed), expected_ids)


@DETERMINISTIC
@given(MERGED_RANGES.filter(bool), st.data())
def test_window_wraps_around_without_repetition(ranges, data):
    tile_ids = expand_ids(ranges)
    assert list_tile_ids(ranges).tolist() == tile_ids
    offset = data.draw(st.integers(0, count_tiles(ranges) - 1))
    tile_count = data.draw(st.integers(1, count_tiles(ranges)))
    expected_ids = (tile_ids * 2)[offset : offset + tile_count]
    assert expand_ids(select_window(ranges, offset, tile_count)) == expected_ids
