"""Finds the safetensors files from which a factory loads its weights."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import torch


@contextmanager
def record_mapped_files() -> Iterator[set[Path]]:
    """Yield the set of the files that PyTorch maps inside the block.

    safetensors opens a file in native code, which raises no audit event, and then has it mapped.
    """
    storage_type: Any = torch.UntypedStorage
    paths, map_file = set[Path](), storage_type.from_file

    def record_file(filename: str, *arguments: Any, **options: Any) -> Any:
        paths.add(Path(os.path.realpath(os.fsdecode(filename))))
        return map_file(filename, *arguments, **options)

    storage_type.from_file = staticmethod(record_file)
    try:
        yield paths
    finally:
        storage_type.from_file = staticmethod(map_file)
