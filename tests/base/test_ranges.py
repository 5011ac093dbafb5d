from itertools import pairwise

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.operation_counts import count_executed_lines

from orbital_rebalancer.base.ranges import (
    RangeSet,
    clip_ranges,
    contains_tiles,
    count_tiles,
    exclude_ranges,
    list_tile_ids,
    merge_ranges,
    subtract_ranges,
    unite_ranges,
)

DETERMINISTIC = settings(derandomize=True, deadline=None, database=None)
RANGE = st.tuples(st.integers(0, 40), st.integers(0, 8)).map(lambda pair: (pair[0], sum(pair)))
MERGED_RANGES = st.lists(RANGE, max_size=6).map(merge_ranges)
MANY_RANGES = [(first, first + 2) for first in range(0, 300, 3)]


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
def test_range_set_numbers_its_ids(ranges, data):
    tile_ids, members = expand_ids(ranges), RangeSet.from_ranges(ranges)
    assert list_tile_ids(ranges).tolist() == tile_ids
    assert count_tiles(members) == count_tiles(ranges) == len(tile_ids)
    offset = data.draw(st.integers(0, len(tile_ids) - 1))
    tile_count = data.draw(st.integers(0, len(tile_ids) - offset))
    assert members.list_ids(offset, tile_count) == tile_ids[offset : offset + tile_count]
    for tile_id in range(50):
        assert members.count_lower_ids(tile_id) == sum(key < tile_id for key in tile_ids)


@DETERMINISTIC
@given(MERGED_RANGES, RANGE)
def test_range_set_behaves_as_its_list(ranges, bounds):
    members = RangeSet.from_ranges(reversed(ranges))
    assert members == ranges == list(members) != [*ranges, bounds] != members
    assert members[1:] == ranges[1:]
    assert clip_ranges(members, *bounds) == clip_ranges(ranges, *bounds)
    assert subtract_ranges([bounds], members) == subtract_ranges([bounds], ranges)


@DETERMINISTIC
@given(st.lists(st.integers(0, 12), max_size=12))
def test_columns_may_have_empty_and_touching_ranges(bounds):
    rows = np.sort(np.array(bounds[len(bounds) % 2 :], np.int64)).reshape(-1, 2)
    assert RangeSet.from_columns(*rows.T) == merge_ranges(map(tuple, rows.tolist()))


@DETERMINISTIC
@given(MERGED_RANGES, st.lists(RANGE, max_size=8))
def test_unite_and_exclude_accept_any_order_and_keep_their_argument(ranges, others):
    tile_ids, other_ids = set(expand_ids(ranges)), set(expand_ids(others))
    assert_canonical(unite_ranges(ranges, others), tile_ids | other_ids)
    assert_canonical(exclude_ranges(ranges, others), tile_ids - other_ids)
    assert_canonical(ranges, tile_ids)


@DETERMINISTIC
@given(st.lists(st.sets(st.integers(0, 310), max_size=5), min_size=2, max_size=2))
def test_subtract_finds_each_difference_between_similar_sets(toggled_ids):
    id_sets = [set(expand_ids(MANY_RANGES)) ^ toggled for toggled in toggled_ids]
    ranges, removed = (RangeSet.from_ranges((key, key + 1) for key in ids) for ids in id_sets)
    assert_canonical(subtract_ranges(ranges, removed), id_sets[0] - id_sets[1])
    assert_canonical(unite_ranges(ranges, removed), id_sets[0] | id_sets[1])


@pytest.mark.parametrize("is_one_range", [False, True])
def test_subtract_skips_the_covered_ranges(is_one_range):
    ranges = RangeSet.from_ranges((first, first + 1) for first in range(0, 20_000, 2))
    removed = exclude_ranges([(0, 20_000)] if is_one_range else ranges, [(5000, 5001)])
    assert count_executed_lines(lambda: subtract_ranges(ranges, removed)) < 100


@DETERMINISTIC
@given(st.lists(st.integers(0, 310), max_size=12))
def test_contains_is_set_membership(tile_ids):
    expected = [tile_id in expand_ids(MANY_RANGES) for tile_id in tile_ids]
    for ranges in MANY_RANGES, RangeSet.from_ranges(MANY_RANGES):
        assert contains_tiles(ranges, np.array(tile_ids, np.int64)).tolist() == expected
