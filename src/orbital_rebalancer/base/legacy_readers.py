"""Selects the input readers of an earlier release, for the runs that started on their results."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_READER_VERSION: ContextVar[int | None] = ContextVar("reader_version", default=None)
"""The format version in which a stored run started, or None for a new run."""
_IS_FIRST_START: ContextVar[bool] = ContextVar("is_first_start", default=False)


@contextmanager
def select_readers(reader_version: int | None, is_first_start: bool = False) -> Iterator[None]:
    """Set the results of the functions below in this thread, and in processes that it forks.

    If is_first_start, the readers repeat the first start of a run of that version.
    """
    token, start_token = _READER_VERSION.set(reader_version), _IS_FIRST_START.set(is_first_start)
    try:
        yield
    finally:
        _READER_VERSION.reset(token)
        _IS_FIRST_START.reset(start_token)


def is_resuming() -> bool:
    """Whether the inputs are those of a started run, which a newer check must not refuse."""
    return _READER_VERSION.get() is not None and not _IS_FIRST_START.get()


def is_legacy_reading() -> bool:
    """Whether a reader must return what release 0.3.0 returned, even where that was wrong."""
    return _READER_VERSION.get() in (1, 2, 3)


def is_orientation_ignored() -> bool:
    """Whether an image's orientation tag has no effect, as before release 0.3.0."""
    return _READER_VERSION.get() in (1, 2)


def keeps_float_ids_apart() -> bool:
    """Whether the node ids 1 and 1.0 differ beside ids that are text, as before format 8."""
    return _READER_VERSION.get() in range(8)


def is_format_8_reading() -> bool:
    """Whether images, labels and placements must be those of format 8, even where it was wrong."""
    return _READER_VERSION.get() in range(9)
