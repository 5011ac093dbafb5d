"""Divides the satellites among the checker's workers."""

from itertools import pairwise

from orbital_rebalancer.base.parallel import get_core_count

BATCHES_PER_WORKER = 4


def split_satellites(satellites: range, max_worker_count: int) -> list[range]:
    """Return consecutive batches, several per worker so that the workers finish together."""
    worker_count = min(max_worker_count, get_core_count())
    batch_count = BATCHES_PER_WORKER * worker_count if max_worker_count > 1 else 1
    bounds = (len(satellites) * index // batch_count for index in range(batch_count + 1))
    return [satellites[first:stop] for first, stop in pairwise(bounds) if first < stop]
