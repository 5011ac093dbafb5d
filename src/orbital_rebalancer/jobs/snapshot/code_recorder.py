"""Finds the modules that a new job needs: those that it executes, or names in an import."""

import os
import pickle
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

from orbital_rebalancer.jobs.snapshot.executions import Execution, Observer, observe_executions
from orbital_rebalancer.jobs.snapshot.user_code import find_module, list_import_names


@dataclass
class RecordedSource:
    content: bytes
    """At the first execution, so that a later edit cannot enter the snapshot."""
    module_names: set[str] = field(default_factory=set)
    is_compared: bool = False
    """Whether all hosts must have this module."""


class CodeRecorder:
    """Collects the modules that are executed inside its blocks, also in forked processes."""

    def __init__(self) -> None:
        self.sources: dict[str, RecordedSource] = {}
        self.generated_paths: set[str] = set()
        self.search_directories: dict[str, None] = {}
        """Every entry that sys.path had in a block. The user's code may extend it."""

    @contextmanager
    def record_modules(self) -> Iterator[None]:
        with tempfile.TemporaryDirectory() as directory:
            # A descriptor that stayed open would be taken for one of the user's.
            (log_path := Path(directory, "events")).touch()

            def append_event(path: str, execution: Execution | None, content: bytes) -> None:
                with log_path.open("ab", buffering=0) as file:
                    file.write(pickle.dumps((path, execution, content, sys.path)))

            def record_execution(execution: Execution) -> None:
                append_event(execution.path, execution, Path(execution.path).read_bytes())

            def record_write(path: str) -> None:
                if path.endswith(".py"):
                    append_event(path, None, b"")

            try:
                with observe_executions(Observer(record_execution, record_write)):
                    yield
            finally:
                # A fork that was killed in a write leaves an incomplete event.
                with log_path.open("rb") as log, suppress(EOFError, pickle.UnpicklingError):
                    while True:
                        self._apply_event(*pickle.load(log))

    def _apply_event(
        self, path: str, execution: Execution | None, content: bytes, directories: list[str]
    ) -> None:
        self.search_directories |= dict.fromkeys(map(os.path.abspath, directories))
        if execution is None:
            self.generated_paths.add(path)
            return
        source = self.sources.setdefault(path, RecordedSource(content))
        source.module_names |= {execution.module_name} - {""}
        source.is_compared |= execution.is_requested_by_user

    def add_module(self, path: Path, name: str = "") -> None:
        """Add a module that need not have been executed. Without name, search for its names."""
        key = os.path.abspath(path)
        source = self.sources.get(key) or RecordedSource(path.read_bytes())
        self.sources[key], source.is_compared = source, True
        source.module_names.update([name] if name else self._find_names(key))

    def _find_names(self, path: str) -> Iterator[str]:
        directories = [*self.search_directories, *map(os.path.abspath, sys.path)]
        for name in list_import_names(Path(path)):
            spec = find_module(name, directories)
            if spec and spec.origin and os.path.abspath(spec.origin) == path:
                yield name
