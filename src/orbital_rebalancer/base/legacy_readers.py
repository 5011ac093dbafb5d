"""Selects the input readers of an earlier release, for the runs that started on their results."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_READER_VERSION: ContextVar[int | None] = ContextVar("reader_version", default=None)
"""The format version in which a stored run started, or None for a new run."""


@contextmanager
def select_readers(reader_version: int | None) -> Iterator[None]:
    """Set the results of the functions below in this thread, and in processes that it forks."""
    token = _READER_VERSION.set(reader_version)
    try:
        yield
    finally:
        _READER_VERSION.reset(token)


def is_resuming() -> bool:
    """Whether the inputs are those of a started run, which a newer check must not refuse."""
    return _READER_VERSION.get() is not None


def is_legacy_reading() -> bool:
    """Whether a reader must return what release 0.3.0 returned, even where that was wrong."""
    return _READER_VERSION.get() in (1, 2, 3)


def is_orientation_ignored() -> bool:
    """Whether an image's orientation tag has no effect, as before release 0.3.0."""
    return _READER_VERSION.get() in (1, 2)


def keeps_float_ids_apart() -> bool:
    """Whether the node ids 1 and 1.0 differ beside ids that are text, as before format 8."""
    return _READER_VERSION.get() in range(8)
