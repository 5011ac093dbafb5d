"""Fixed-radius neighbor search on a cubic grid.

Importing scipy.spatial.KDTree costs more than a run's contact plan
(journal/contact-plan.md).
"""

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.base.segments import expand_ranges
from orbital_rebalancer.constellation.geometry import compute_dot_products

_AXIS_CELL_COUNT = 2**20
_MIN_CELL_KM = 100.0
# Cells that differ only in z have consecutive keys. A point's own column and these four cover each
# pair of adjacent cells once.
_COLUMN_OFFSETS = _AXIS_CELL_COUNT * np.array(
    [[0], [1], [_AXIS_CELL_COUNT - 1], [_AXIS_CELL_COUNT], [_AXIS_CELL_COUNT + 1]]
)


def find_near_pairs(positions_km: FloatArray, radius_km: float) -> tuple[IntArray, IntArray]:
    """Return the indices (first < second) of all pairs of points at most radius_km apart."""
    x, y, z = np.floor(positions_km / max(radius_km, _MIN_CELL_KM)).astype(np.int64).T
    keys = (x * _AXIS_CELL_COUNT + y) * _AXIS_CELL_COUNT + z
    order = keys.argsort()
    keys, positions_km = keys[order], positions_km.take(order, 0)
    points = np.arange(len(keys))
    starts = keys.searchsorted(keys + _COLUMN_OFFSETS - 1)
    starts[0] = points + 1
    counts = (keys.searchsorted(keys + _COLUMN_OFFSETS + 2) - starts).ravel()
    firsts = np.tile(points, len(_COLUMN_OFFSETS)).repeat(counts)
    seconds = expand_ranges(starts.ravel(), counts)
    offsets_km = positions_km.take(firsts, 0) - positions_km.take(seconds, 0)
    near = np.flatnonzero(compute_dot_products(offsets_km, offsets_km) <= radius_km**2)
    firsts, seconds = order[firsts[near]], order[seconds[near]]
    return np.minimum(firsts, seconds), np.maximum(firsts, seconds)
