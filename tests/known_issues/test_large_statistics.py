"""An open bug in the quantization of a custom algorithm's statistics."""

import numpy as np
from known_issues.support import guard_setup, mark_known_issue
from round_support import Fleet

from orbital_rebalancer.training.update_codec import Update, UpdateGrid, build_update_codec


@mark_known_issue("the elements of a large statistic share the buckets of its overflow sketch")
def test_large_statistic_is_accurate_in_the_first_round():
    with guard_setup():
        layout, expected = Fleet().layout, np.linspace(2, 30, 1000, dtype=np.float32)
        codec = build_update_codec(layout, {"counts": expected.shape}, 8, has_exact_overflow=True)
        update = Update(np.zeros(layout.size, np.float32), {"counts": expected}, 1.0)
        grid = UpdateGrid(1.0, codec.initial_ranges, 0)
        mean, _ = codec.decode(codec.encode(update, 1, grid, np.random.default_rng(0)))
    assert np.abs(mean.statistics["counts"] - expected).max() < 0.05 * expected.max()
