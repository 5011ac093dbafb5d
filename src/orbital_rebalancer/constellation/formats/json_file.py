"""Typed JSON input with errors that name the file and the location."""

import json
from pathlib import Path
from typing import TypeVar

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario.tables import read_text

T = TypeVar("T")


def read_json(path: Path, expected_type: type[T]) -> T:
    """Return the file's value as expected_type. Numbers may be quoted."""
    text = read_text(path)
    try:
        # The standard parser is used because its errors have a line and a column.
        return msgspec.convert(json.loads(text), expected_type, strict=False)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: {error}.") from error
