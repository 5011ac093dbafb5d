"""Divides the checker's work among its workers."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from itertools import pairwise

from orbital_rebalancer.base.processes.parallel import Item, Result, get_core_count, start_map

BATCHES_PER_WORKER = 4


def split_satellites(satellites: range, max_worker_count: int) -> list[range]:
    """Return consecutive batches, several per worker so that the workers finish together."""
    worker_count = min(max_worker_count, get_core_count())
    batch_count = BATCHES_PER_WORKER * worker_count if max_worker_count > 1 else 1
    bounds = (len(satellites) * index // batch_count for index in range(batch_count + 1))
    return [satellites[first:stop] for first, stop in pairwise(bounds) if first < stop]


@contextmanager
def start_grouped_map(
    function: Callable[[Item], Result],
    items: Sequence[Item],
    max_worker_count: int,
    group_size: int,
) -> Iterator[Iterator[Result]]:
    """Like start_map, whose results stay in memory until its end, for group_size items at once."""

    def start_group(first: int) -> Iterator[Result]:
        stack.close()
        group = items[first : first + group_size]
        return stack.enter_context(start_map(function, group, max_worker_count))

    def iterate_results(results: Iterator[Result]) -> Iterator[Result]:
        yield from results
        for first in range(group_size, len(items), group_size):
            yield from start_group(first)

    with ExitStack() as stack:
        yield iterate_results(start_group(0))
