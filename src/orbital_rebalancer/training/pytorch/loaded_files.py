"""Finds the safetensors files from which a factory loads its weights."""

import json
import os
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import safetensors.numpy
import safetensors.torch

_HEADER_OFFSET = 8
"""A file starts with the byte count of its JSON header."""


class LoadedFile(NamedTuple):
    path: Path | None
    """None if safetensors received the file's bytes."""
    metadata_entries: dict[str, str]


@contextmanager
def record_loaded_files() -> Iterator[list[LoadedFile]]:
    """Yield the list of the files from which safetensors reads a tensor inside the block.

    safetensors opens a file in native code, which raises no audit event.
    """
    files: list[LoadedFile] = []
    unread_paths: dict[int, Path] = {}

    def record_open(handle: object, filename: str, *arguments: object, **options: object) -> None:
        unread_paths[id(handle)] = Path(os.path.realpath(os.fsdecode(filename)))
        open(filename, "rb").close()  # The audit event makes a grid's result depend on the file.

    def record_read(handle: Any, *arguments: object, **options: object) -> None:
        if path := unread_paths.pop(id(handle), None):
            files.append(LoadedFile(path, handle.metadata() or {}))

    def record_bytes(data: bytes) -> None:
        header_end = _HEADER_OFFSET + int.from_bytes(data[:_HEADER_OFFSET], "little")
        header = json.loads(data[_HEADER_OFFSET:header_end])
        files.append(LoadedFile(None, header.get("__metadata__") or {}))

    with ExitStack() as stack:
        _attach_callback(stack, safetensors.safe_open, "__init__", record_open)
        for name in ("get_tensor", "get_tensors", "get_slice"):
            _attach_callback(stack, safetensors.safe_open, name, record_read)
        for module in (safetensors.numpy, safetensors.torch):
            _attach_callback(stack, module, "deserialize", record_bytes)
        yield files


def _attach_callback(
    stack: ExitStack, owner: object, name: str, callback: Callable[..., None]
) -> None:
    """Until stack closes, pass the arguments of each successful call of owner.name to callback."""
    if (function := getattr(owner, name, None)) is None:  # Absent from an older safetensors.
        return

    def call_function(*arguments: Any, **options: Any) -> Any:
        # Once it is overridden, object.__init__ rejects the arguments of __new__.
        result = None if function is object.__init__ else function(*arguments, **options)
        callback(*arguments, **options)
        return result

    with suppress(TypeError):  # The type may be immutable in another release of safetensors.
        setattr(owner, name, call_function)
        stack.callback(setattr, owner, name, function)
