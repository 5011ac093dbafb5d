"""Observes which files of the user's this process and its forks execute as modules.

Unlike sys.modules, an audit hook also covers runpy and importlib.util.spec_from_file_location.
"""

import functools
import inspect
import os
import sys
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

from orbital_rebalancer.jobs.snapshot.libraries import PACKAGE_DIRECTORY, is_library_file
from orbital_rebalancer.jobs.snapshot.user_code import list_import_names

_LOADER_PACKAGES = ("importlib", "runpy", "_frozen_importlib", "_frozen_importlib_external")


class Execution(NamedTuple):
    """A file that is about to be executed as a module."""

    path: str
    module_name: str
    """Empty if the file is loaded by its path."""
    is_requested_by_user: bool
    """False if a library loads the file by its path, as a compiler does with its cache."""


class Observer(NamedTuple):
    """Callbacks, each of which precedes its operation. Paths are absolute."""

    on_execute: Callable[[Execution], None]
    on_write: Callable[[str], None]
    on_read: Callable[[str], None] = lambda path: None


_observers: list[Observer] = []
_written_paths = deque[str](maxlen=1024)
"""The files that this process has last opened for writing, and may yet rename."""


def is_user_file(path: str) -> bool:
    return not (Path(path).is_relative_to(PACKAGE_DIRECTORY) or is_library_file(Path(path)))


def _find_module_name(file_name: str) -> str:
    """The import system adds a module to sys.modules before it executes the module."""
    for name in list_import_names(Path(os.path.abspath(file_name))):
        if inspect.getattr_static(sys.modules.get(name), "__file__", None) == file_name:
            return name
    return ""


def _is_caller_user_code() -> bool:
    frame = inspect.currentframe()
    while frame and (
        frame.f_globals is globals()
        or str(frame.f_globals.get("__name__")).partition(".")[0] in _LOADER_PACKAGES
    ):
        frame = frame.f_back
    return frame is not None and is_user_file(os.path.abspath(frame.f_code.co_filename))


def _report_execution(file_name: str) -> None:
    if is_user_file(path := os.path.abspath(file_name)) and os.path.isfile(path):
        name = _find_module_name(file_name)
        _observers[-1].on_execute(Execution(path, name, bool(name) or _is_caller_user_code()))


def _report_write(path: str) -> None:
    _written_paths.append(path)
    _observers[-1].on_write(path)


def _handle_audit_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in ("exec", "import", "open", "os.rename") or not _observers:
        return
    with suppress(FileNotFoundError):  # The working directory may have been deleted.
        if event == "exec":
            if (file_name := getattr(arguments[0], "co_filename", "")).endswith(".py"):
                _report_execution(file_name)
        elif event == "import":  # Only the event of an extension module has a file name.
            if arguments[1] and is_user_file(path := os.path.abspath(arguments[1])):
                _observers[-1].on_execute(Execution(path, arguments[0], True))
        elif not isinstance(arguments[0], int):
            path = os.path.abspath(os.fsdecode(arguments[0]))
            if event == "os.rename":
                if path in _written_paths:
                    _report_write(os.path.abspath(os.fsdecode(arguments[1])))
            elif arguments[2] & os.O_ACCMODE == os.O_RDONLY:
                _observers[-1].on_read(path)
            elif arguments[2] & (os.O_ACCMODE | os.O_TRUNC) == os.O_RDWR and path[-3:] != ".py":
                _observers[-1].on_read(path)  # np.memmap reads in this mode by default.
            else:
                _report_write(path)


@functools.cache
def _install_audit_hook() -> None:
    sys.addaudithook(_handle_audit_event)


@contextmanager
def observe_executions(observer: Observer) -> Iterator[None]:
    """Report to observer, in place of the observer of an enclosing block."""
    _install_audit_hook()
    _observers.append(observer)
    try:
        yield
    finally:
        _observers.remove(observer)
