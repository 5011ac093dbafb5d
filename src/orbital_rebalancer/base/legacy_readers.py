"""Selects the input readers of an earlier release, for the runs that started on their results."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import NamedTuple


class _Selection(NamedTuple):
    is_legacy: bool = False
    has_started: bool = False
    ignores_orientation: bool = False
    has_legacy_geometry: bool = False
    predates_format_6: bool = False
    predates_format_7: bool = False


_DEFAULT_SELECTION = _Selection()
_SELECTION = ContextVar("selection", default=_DEFAULT_SELECTION)


def is_legacy_reading() -> bool:
    """Whether a reader must return what release 0.3.0 returned, even where that was wrong."""
    return _SELECTION.get().is_legacy


def is_resuming() -> bool:
    """Whether the inputs are those of a started run, which a newer check must not refuse."""
    return is_legacy_reading() or _SELECTION.get().has_started


def is_orientation_ignored() -> bool:
    """Whether an image's orientation tag has no effect, as before release 0.3.0."""
    return _SELECTION.get().ignores_orientation


def has_legacy_geometry() -> bool:
    """Whether eclipses and the rows of computed contacts are those from before format version 6."""
    return is_legacy_reading() or _SELECTION.get().has_legacy_geometry


def predates_format_6() -> bool:
    """Whether images, OMM keywords and ION commands are read as before format version 6."""
    return is_legacy_reading() or _SELECTION.get().predates_format_6


def predates_format_7() -> bool:
    """Whether a sidecar's no-data value and KVN comments are read as before format version 7."""
    return predates_format_6() or _SELECTION.get().predates_format_7


@contextmanager
def select_readers(
    is_legacy: bool,
    has_started: bool = False,
    ignores_orientation: bool = False,
    has_legacy_geometry: bool = False,
    predates_format_6: bool = False,
    predates_format_7: bool = False,
) -> Iterator[None]:
    """Set the results of the functions above in this thread, and in processes that it forks."""
    token = _SELECTION.set(
        _Selection(
            is_legacy,
            has_started,
            ignores_orientation,
            has_legacy_geometry,
            predates_format_6,
            predates_format_7,
        )
    )
    try:
        yield
    finally:
        _SELECTION.reset(token)
