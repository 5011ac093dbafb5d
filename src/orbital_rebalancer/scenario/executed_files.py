"""Tracks the source files that this process and its forks execute as modules.

Unlike sys.modules, this covers runpy and importlib.util.spec_from_file_location.
"""

import functools
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

_paths: list[str] = []
_callbacks: list[Callable[[str], None]] = []


def _handle_audit_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "exec" and (name := getattr(arguments[0], "co_filename", "")).endswith(".py"):
        _paths.append(path := name if os.path.isabs(name) else os.path.join(os.getcwd(), name))
        for callback in _callbacks:
            callback(path)


@functools.cache
def track_executed_files() -> None:
    """Install the audit hook. Call this before the user's code is imported."""
    sys.addaudithook(_handle_audit_event)


def list_executed_files() -> list[str]:
    """Return each absolute path since track_executed_files once."""
    return list(dict.fromkeys(_paths))


@contextmanager
def observe_executed_files(callback: Callable[[str], None]) -> Iterator[None]:
    """Call callback with each absolute path so far, and with each later one before it executes."""
    track_executed_files()
    for path in list_executed_files():
        callback(path)
    _callbacks.append(callback)
    try:
        yield
    finally:
        _callbacks.remove(callback)
