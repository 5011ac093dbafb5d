"""The result of os.scandir for a stored directory, with the paths of the original directory."""

import os
from collections.abc import Iterator
from typing import Any, Self


class StoredEntry:
    """An os.DirEntry of a stored copy. Its path is that of the original."""

    def __init__(self, entry: os.DirEntry[Any], original_directory: Any) -> None:
        self._entry = entry
        self.path = os.path.join(original_directory, entry.name)

    def __fspath__(self) -> Any:
        return self.path

    def __getattr__(self, name: str) -> Any:
        return getattr(self._entry, name)


class StoredListing(Iterator[StoredEntry]):
    """Has the interface of the iterator that os.scandir returns."""

    def __init__(self, entries: Any, original_directory: Any) -> None:
        self._entries, self._original_directory = entries, original_directory

    def __next__(self) -> StoredEntry:
        return StoredEntry(next(self._entries), self._original_directory)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._entries.close()
