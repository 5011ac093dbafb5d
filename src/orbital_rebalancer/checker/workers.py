"""Runs tasks in forked workers, which share the memory of the calling process."""

import multiprocessing
import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from itertools import pairwise
from typing import Any, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

BATCHES_PER_WORKER = 4

_inherited_functions: list[Callable[[Any], Any]] = []


def _call_inherited_function(item: Any) -> Any:
    return _inherited_functions[-1](item)


def _limit_worker_count(max_worker_count: int) -> int:
    return min(max_worker_count, len(os.sched_getaffinity(0)))


@contextmanager
def start_tasks(
    function: Callable[[Item], Result], items: Sequence[Item], max_worker_count: int
) -> Iterator[Iterator[Result]]:
    """Yield map(function, items). With two or more workers, it is computed in the background."""
    if (worker_count := _limit_worker_count(max_worker_count)) < 2:
        yield map(function, items)
        return
    pool = ProcessPoolExecutor(
        worker_count,
        multiprocessing.get_context("fork"),
        initializer=_inherited_functions.append,  # a forked worker inherits initargs unpickled
        initargs=(function,),
    )
    try:
        yield pool.map(_call_inherited_function, items)
    finally:
        pool.shutdown(cancel_futures=True)


def split_satellites(satellites: range, max_worker_count: int) -> list[range]:
    """Return consecutive batches, several per worker so that the workers finish together."""
    worker_count = _limit_worker_count(max_worker_count)
    batch_count = BATCHES_PER_WORKER * worker_count if max_worker_count > 1 else 1
    bounds = (len(satellites) * index // batch_count for index in range(batch_count + 1))
    return [satellites[first:stop] for first, stop in pairwise(bounds) if first < stop]
