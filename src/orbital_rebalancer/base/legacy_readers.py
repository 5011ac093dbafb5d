"""Selects the input readers of format version 3, for the runs that started on their results."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_IS_LEGACY = ContextVar("is_legacy", default=False)
_IS_RESUMING = ContextVar("is_resuming", default=False)


def is_legacy_reading() -> bool:
    """Whether a reader must return what release 0.3.0 returned, even where that was wrong."""
    return _IS_LEGACY.get()


def is_resuming() -> bool:
    """Whether the inputs are those of a started run, which a newer check must not refuse."""
    return _IS_LEGACY.get() or _IS_RESUMING.get()


@contextmanager
def select_readers(is_legacy: bool, has_started: bool = False) -> Iterator[None]:
    """Set is_legacy_reading() and is_resuming() in this thread, and in processes that it forks."""
    token, resuming_token = _IS_LEGACY.set(is_legacy), _IS_RESUMING.set(has_started)
    try:
        yield
    finally:
        _IS_LEGACY.reset(token)
        _IS_RESUMING.reset(resuming_token)
