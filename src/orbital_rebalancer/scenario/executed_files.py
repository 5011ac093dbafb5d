"""Tracks the source files that this process and its forks execute as modules.

Unlike sys.modules, this covers runpy and importlib.util.spec_from_file_location.
"""

import functools
import os
import sys
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

_paths: list[str] = []
_callbacks: list[Callable[[str], None]] = []
_write_callbacks: list[Callable[[str], None]] = []
_written_paths = deque[str](maxlen=1024)
"""The files that this process has last opened for writing, and may yet rename to a module."""


def _handle_audit_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "exec" and (name := getattr(arguments[0], "co_filename", "")).endswith(".py"):
        _paths.append(path := name if os.path.isabs(name) else os.path.join(os.getcwd(), name))
        for callback in _callbacks:
            callback(path)
    elif _write_callbacks and event in ("open", "os.rename") and not isinstance(arguments[0], int):
        with suppress(OSError):  # The working directory may have been deleted.
            if event == "open" and arguments[2] & os.O_ACCMODE != os.O_RDONLY:
                _report_write(arguments[0])
            elif event == "os.rename" and _normalize_path(arguments[0]) in _written_paths:
                _report_write(arguments[1])


def _normalize_path(path: str | bytes) -> str:
    return os.path.abspath(os.fsdecode(path))


def _report_write(name: str | bytes) -> None:
    _written_paths.append(path := _normalize_path(name))
    for callback in _write_callbacks if path.endswith(".py") else ():
        callback(path)


@functools.cache
def track_executed_files() -> None:
    """Install the audit hook. Call this before the user's code is imported."""
    sys.addaudithook(_handle_audit_event)


def list_executed_files() -> list[str]:
    """Return each absolute path since track_executed_files once."""
    return list(dict.fromkeys(_paths))


@contextmanager
def observe_executed_files(
    on_execute: Callable[[str], None], on_write: Callable[[str], None]
) -> Iterator[None]:
    """Pass a source file's absolute path to on_execute or on_write, before that operation."""
    track_executed_files()
    _callbacks.append(on_execute)
    _write_callbacks.append(on_write)
    try:
        yield
    finally:
        _callbacks.remove(on_execute)
        _write_callbacks.remove(on_write)
