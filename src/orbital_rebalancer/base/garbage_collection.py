"""Limits the cyclic garbage collector in phases that build many long-lived objects."""

import gc
from collections.abc import Iterator
from contextlib import contextmanager

_UNREACHED_THRESHOLD = 2**30


@contextmanager
def defer_full_collections() -> Iterator[None]:
    """Collect only the young generations. A full collection scans every imported module."""
    thresholds = gc.get_threshold()
    gc.set_threshold(*thresholds[:2], _UNREACHED_THRESHOLD)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)
