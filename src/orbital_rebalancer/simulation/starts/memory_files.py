"""Run directories in memory. A file holds an immutable object, and each write is atomic."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from fnmatch import fnmatchcase
from functools import cached_property
from typing import Any, TypeVar

from orbital_rebalancer.records.log_head import LogHead, build_log_head
from orbital_rebalancer.storage.commit_log import Leadership, LogEntry, TermRecord
from orbital_rebalancer.storage.sqlite_log import SqliteLog

_Result = TypeVar("_Result")


@dataclass
class Directory:
    """Only the oracle reads the fields after files. They follow a copy and a backup."""

    files: dict[str, Any] = field(default_factory=dict)
    """By path relative to the directory."""
    creation_step: int = 0
    member_run_id: str = ""
    """The run in which the directory may take part."""

    def copy(self) -> "Directory":
        return replace(self, files=dict(self.files))


@dataclass(eq=False)
class Machine:
    """before_write gets each path and its new content, which is None for a deletion."""

    index: int
    before_write: Callable[["MemoryPath", Any], None]
    directories: dict[str, Directory] = field(default_factory=dict)
    etcd_outage_end_s: float = 0.0


@dataclass(frozen=True, slots=True)
class MemoryPath:
    """Replaces Path. It has no __fspath__, so that I/O without a substitute raises TypeError."""

    machine: Machine
    root: str
    relative: str = ""

    def __truediv__(self, name: str) -> "MemoryPath":
        relative = f"{self.relative}/{name}" if self.relative else name
        return MemoryPath(self.machine, self.root, relative)

    def __str__(self) -> str:
        return f"{self.root}/{self.relative}".rstrip("/")

    @property
    def name(self) -> str:
        return str(self).rpartition("/")[2]

    @property
    def parent(self) -> "MemoryPath":
        return MemoryPath(self.machine, self.root, self.relative.rpartition("/")[0])

    @property
    def directory(self) -> Directory:
        return self.machine.directories.get(self.root) or Directory()

    def read_content(self, default: Any = None) -> Any:
        return self.directory.files.get(self.relative, default)

    def write_content(self, content: Any) -> None:
        self.machine.before_write(self, content)
        self.directory.files[self.relative] = content

    def unlink(self, missing_ok: bool = False) -> None:
        if self.exists():
            self.machine.before_write(self, None)
            del self.directory.files[self.relative]
        elif not missing_ok:
            raise FileNotFoundError(str(self))

    def exists(self) -> bool:
        return self.is_file() or self.is_dir()

    def is_file(self) -> bool:
        return self.relative in self.directory.files

    def is_dir(self) -> bool:
        prefix = f"{self.relative}/".lstrip("/")
        return any(name.startswith(prefix) for name in self.directory.files)

    def mkdir(self, exist_ok: bool) -> None:
        pass

    def samefile(self, other: "MemoryPath") -> bool:
        return self == other

    def match(self, pattern: str) -> bool:
        return fnmatchcase(self.name, pattern)

    def glob(self, pattern: str) -> list["MemoryPath"]:
        """Return the matching files. Unlike in Path.glob, * also matches a slash."""
        pattern = (self / pattern).relative
        names = (name for name in self.directory.files if fnmatchcase(name, pattern))
        return [MemoryPath(self.machine, self.root, name) for name in names]

    def iterdir(self) -> list["MemoryPath"]:
        return self.glob("*")


@dataclass(frozen=True)
class LogFile:
    """The content of commit-log.sqlite."""

    entries: tuple[LogEntry, ...] = ()
    terms: tuple[TermRecord, ...] = ()

    @cached_property
    def head(self) -> LogHead:
        first_indices = (record.first_index for record in self.terms)
        return build_log_head(
            len(self.entries), first_indices, lambda index: self.entries[index].payload
        )


EMPTY_LOG_FILE = LogFile()


class MemorySqliteLog(SqliteLog):
    """SqliteLog's rules for terms, appends and imports, on a LogFile."""

    def __init__(self, path: Any, create: bool = True) -> None:
        self._path, self._file_path = path, path
        self._transaction: LogFile | None = None

    @property
    def _content(self) -> LogFile:
        content: LogFile = self._transaction or self._file_path.read_content(EMPTY_LOG_FILE)
        return content

    def get_leadership(self) -> Leadership:
        terms = self._content.terms
        return Leadership(*terms[-1][:2]) if terms else Leadership()

    def read_terms(self) -> list[TermRecord]:
        return list(self._content.terms)

    def get_length(self) -> int:
        return len(self._content.entries)

    def read_entry(self, index: int) -> LogEntry:
        return self._content.entries[index]

    def read_entries(self, first_index: int = 0) -> Iterator[LogEntry]:
        return iter(self._content.entries[first_index:])

    def close(self) -> None:
        pass

    def _insert_entry(self, entry: LogEntry) -> None:
        self._transaction = LogFile((*self._content.entries, entry), self._content.terms)

    def _insert_term(self, record: TermRecord) -> None:
        self._transaction = LogFile(self._content.entries, (*self._content.terms, record))

    def _run_in_transaction(self, operation: Callable[[], _Result]) -> _Result:
        """The directory's lock leaves one writer."""
        try:
            result = operation()
            if self._transaction is not None:
                self._file_path.write_content(self._transaction)
            return result
        finally:
            self._transaction = None
