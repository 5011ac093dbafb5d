"""The paths in a scenario, and their stored form."""

import os
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any
from urllib.parse import unquote_to_bytes

import msgspec

from orbital_rebalancer.scenario.imports import is_source_function
from orbital_rebalancer.scenario.keys import get_keys, get_values, nest_values
from orbital_rebalancer.scenario.schema import Scenario

TABLE_PREFIX = "table:"
URI_PREFIX = "file://"


def encode_path(path: str) -> str:
    """Return an absolute path, or its file URI if it is not UTF-8, which TOML requires."""
    try:
        return path.encode().decode()
    except UnicodeEncodeError:
        return Path(path).as_uri()


def decode_path(text: str) -> str:
    """Undo encode_path."""
    if text.startswith(URI_PREFIX):
        return os.fsdecode(unquote_to_bytes(text.removeprefix(URI_PREFIX)))
    return text


def map_value_paths(name: str, value: Any, convert: Callable[[str], str]) -> Any:
    """Apply convert to each path in the value of key name."""
    if name == "planner.policy" and value.startswith(TABLE_PREFIX):
        return TABLE_PREFIX + convert(value.removeprefix(TABLE_PREFIX))
    if not get_keys()[name].is_path or not value:
        return value
    if name == "data.source" and (value == "synthetic" or is_source_function(value)):
        return value
    return convert(value) if isinstance(value, str) else tuple(map(convert, value))


def map_paths(scenario: Scenario, convert: Callable[[str], str]) -> Scenario:
    """Return a copy of scenario with convert applied to each path, also those of its variants."""

    def map_values(values: Mapping[str, Any]) -> dict[str, Any]:
        return {name: map_value_paths(name, value, convert) for name, value in values.items()}

    variants = {name: map_values(overrides) for name, overrides in scenario.variants.items()}
    tables = nest_values(map_values(get_values(scenario))) | {"variants": variants}
    return msgspec.convert(tables, Scenario)
