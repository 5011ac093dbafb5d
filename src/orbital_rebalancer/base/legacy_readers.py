"""Selects the input readers of format version 3, for the runs that started on their results."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_IS_LEGACY = ContextVar("is_legacy", default=False)


def is_legacy_reading() -> bool:
    """Whether a reader must return what release 0.3.0 returned, even where that was wrong."""
    return _IS_LEGACY.get()


@contextmanager
def select_readers(is_legacy: bool) -> Iterator[None]:
    """Set is_legacy_reading() in this thread, and in the processes that it forks."""
    token = _IS_LEGACY.set(is_legacy)
    try:
        yield
    finally:
        _IS_LEGACY.reset(token)
