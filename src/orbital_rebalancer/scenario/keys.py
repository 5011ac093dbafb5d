"""The schema as a flat table of dotted keys."""

import difflib
import functools
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import msgspec
from msgspec import inspect

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario.schema import Scenario, Section

_MIN_KEY_SIMILARITY = 0.8
_SYNONYMS = {
    **dict.fromkeys(("optimizer", "optimiser", "server_optimizer", "aggregator"), "algorithm"),
    **dict.fromkeys(("dataset", "path", "images"), "source"),
    **dict.fromkeys(("architecture", "network"), "model"),
    "lr": "learning_rate",
    "partition": "skew",
}
"""What other federated learning tools call a key."""


class Key(NamedTuple):
    """One scenario key."""

    name: str
    annotation: Any
    default: Any
    description: str
    is_path: bool


@functools.cache
def get_keys() -> dict[str, Key]:
    """Return every key except the variants by dotted name, in schema order."""
    return {key.name: key for key in _list_keys(Scenario, "")}


def _list_keys(section: type[Section], prefix: str) -> Iterator[Key]:
    for field in msgspec.structs.fields(section):
        if isinstance(field.type, type) and issubclass(field.type, Section):
            yield from _list_keys(field.type, f"{field.name}.")
        elif field.name != "variants":
            metadata = field.type.__metadata__[-1]
            is_path = bool(metadata.extra and metadata.extra["is_path"])
            yield Key(prefix + field.name, field.type, field.default, metadata.description, is_path)


def get_values(scenario: Scenario) -> dict[str, Any]:
    """Return the scenario's value of every key."""
    return {name: functools.reduce(getattr, name.split("."), scenario) for name in get_keys()}


def flatten_tables(tables: Mapping[str, Any], prefix: str = "") -> dict[str, Any]:
    """Turn nested tables into lower-case dotted keys. A key's own table value stays whole."""
    values: dict[str, Any] = {}
    for table_key, value in tables.items():
        name = prefix + table_key.lower()
        if not isinstance(value, Mapping) or name in get_keys():
            new_values = {name: value}
        elif value or name in Scenario.__struct_fields__:
            new_values = flatten_tables(value, f"{name}.")
        else:
            suggestion = suggest_name(name, Scenario.__struct_fields__)
            raise InputError(f"unknown section {name!r}.{suggestion}")
        if repeated_names := values.keys() & new_values.keys():
            raise InputError(f"key {min(repeated_names)!r} appears twice.")
        values |= new_values
    return values


def nest_values(values: Mapping[str, Any]) -> dict[str, Any]:
    """Turn dotted keys into nested tables."""
    tables: dict[str, Any] = {}
    for name, value in values.items():
        section, _, field = name.rpartition(".")
        (tables.setdefault(section, {}) if section else tables)[field] = value
    return tables


def suggest_name(name: str, candidates: Iterable[str]) -> str:
    """Return ' Did you mean ...?' with the nearest candidate, or '' if none is near."""
    by_folded_name = {candidate.casefold(): candidate for candidate in candidates}
    matches = difflib.get_close_matches(name.casefold(), by_folded_name, n=1, cutoff=0.5)
    return f" Did you mean {by_folded_name[matches[0]]!r}?" if matches else ""


def suggest_key(name: str) -> str:
    """Like suggest_name, but also finds a synonym, or a key that is in the wrong section."""
    section, _, field = name.casefold().rpartition(".")
    field = _SYNONYMS.get(field, field)

    def compute_similarity(key: str) -> float:
        key_section, _, key_field = key.rpartition(".")
        ratio = difflib.SequenceMatcher(None, field, key_field).ratio()
        if set(field.split("_")) <= set(key_field.split("_")):
            ratio = max(ratio, _MIN_KEY_SIMILARITY)
        return ratio + 0.2 * (difflib.SequenceMatcher(None, section, key_section).ratio() > 0.7)

    keys = get_keys()  # Of two equally similar keys, an optional one is the less likely.
    nearest = max(keys, key=lambda key: (compute_similarity(key), keys[key].default is not None))
    if compute_similarity(nearest) >= _MIN_KEY_SIMILARITY:
        return f" Did you mean {nearest!r}?"
    if fields := [key.rpartition(".")[2] for key in get_keys() if key.startswith(f"{section}.")]:
        return f" The keys of [{section}] are {', '.join(fields)}."
    return " docs/reference/scenario.md lists the keys."


def describe_type(key: Key) -> str:
    """Return the values that the key accepts, such as 'a number >= 0 and <= 1'."""
    if key.is_path:
        return "a list of paths" if isinstance(key.default, tuple) else "a path"
    return _describe_type(key.annotation)


def _describe_type(annotation: Any) -> str:
    info = annotation if isinstance(annotation, inspect.Type) else inspect.type_info(annotation)
    match info:
        case inspect.Metadata():
            return _describe_type(info.type)
        case inspect.UnionType():
            return " or ".join(filter(None, map(_describe_type, info.types)))
        case inspect.IntType() | inspect.FloatType():
            limits = {">": info.gt, ">=": info.ge, "<": info.lt, "<=": info.le}
            bounds = [f"{sign} {limit:.10g}" for sign, limit in limits.items() if limit is not None]
            kind = "an integer" if isinstance(info, inspect.IntType) else "a number"
            multiple = f", a multiple of {info.multiple_of}" if info.multiple_of else ""
            return f"{kind} {' and '.join(bounds)}{multiple}"
        case inspect.LiteralType():
            return " or ".join(f'"{value}"' for value in info.values)
        case inspect.VarTupleType():
            kind = "a non-empty list" if info.min_length else "a list"
            return f"{kind}, each item {_describe_type(info.item_type)}"
        case inspect.TupleType():
            return f"[{', '.join(map(_describe_type, info.item_types))}]"
    return {
        inspect.BoolType: "true or false",
        inspect.DateTimeType: "a date and time",
        inspect.DictType: "a table",
        inspect.NoneType: "",
        inspect.StrType: "a string",
    }[type(info)]
