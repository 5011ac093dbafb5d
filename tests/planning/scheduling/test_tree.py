"""Pointer jumping against edge-by-edge recurrences."""

import numpy as np
import pytest

from orbital_rebalancer.planning.scheduling.tree import Tree


@pytest.mark.parametrize("edge_count", [0, 1, 2, 300])
def test_sums_and_times_match_their_recurrences(edge_count):
    rng = np.random.default_rng(edge_count)
    children = np.arange(edge_count)
    parents = children - rng.integers(1, 4, edge_count)
    inner_edges = children[parents >= 0]
    tree = Tree(np.where(parents < 0, edge_count - parents, parents), children)
    values, delays_s = 50 * rng.random(edge_count), rng.random(edge_count)
    sums, downward_s, upward_s = values.copy(), values.copy(), values.copy()
    for edge in inner_edges:
        downward_s[edge] = max(values[edge], downward_s[parents[edge]] + delays_s[edge])
    for edge in inner_edges[::-1]:
        parent = parents[edge]
        sums[parent] += sums[edge]
        upward_s[parent] = max(upward_s[parent], upward_s[edge] + delays_s[parent])
    assert tree.sum_subtrees(values) == pytest.approx(sums)
    assert tree.propagate_times(values, delays_s) == pytest.approx(downward_s)
    assert tree.propagate_times(values, delays_s, is_upward=True) == pytest.approx(upward_s)
