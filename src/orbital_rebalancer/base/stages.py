"""What the process is doing, for the progress display of a command."""

from collections.abc import Iterator
from contextlib import contextmanager

_descriptions: list[str] = []


@contextmanager
def enter_stage(description: str) -> Iterator[None]:
    """Name a step that may take seconds. Also usable as a decorator."""
    _descriptions.append(description)
    try:
        yield
    finally:
        _descriptions.pop()


def get_stage() -> str | None:
    """Return the description of the innermost stage."""
    return _descriptions[-1] if _descriptions else None
