"""Reading, overriding and writing scenarios."""

import re
import tomllib
from collections.abc import Container, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeAlias

import msgspec
import tomli_w

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario.imports import (
    extend_import_path,
    is_import_path,
    is_source_function,
)
from orbital_rebalancer.scenario.keys import (
    flatten_tables,
    get_values,
    nest_values,
    suggest_name,
)
from orbital_rebalancer.scenario.paths import encode_path, map_paths
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.validation import (
    convert_value,
    make_path_absolute,
    validate_scenario,
)

Overrides: TypeAlias = Mapping[str, object] | Sequence[str]
"""Values by dotted key, or strings of the form section.key=value."""

BUILTIN_SCENARIO_PATH = Path(__file__).with_name("builtin.toml")
MAX_SCENARIO_BYTES = 4 * 2**20
IMPORT_KEYS = ("training.model", "training.algorithm", "planner.policy", "planner.predictor")


def load_scenario(
    path: Path | str | None = None, overrides: Overrides = (), variants: Sequence[str] = ()
) -> Scenario:
    """Read and validate a scenario file. Without a path, load the built-in small scenario.

    The named [variants.NAME] tables apply in order, and then overrides.
    Relative paths resolve against the file's directory, and those in overrides against the
    working directory. Both directories are searched for modules named by import paths.
    """
    scenario_path = BUILTIN_SCENARIO_PATH if path is None else Path(path)
    directory = make_path_absolute(scenario_path).parent
    try:
        tables = _read_toml(scenario_path)
        variant_tables = _convert_variants(tables.pop("variants", {}), directory)
        values = _convert_values(tables, directory)
    except InputError as error:
        raise InputError(f"{scenario_path}: {error}") from error
    # A resolved scenario lists its directories, so it loads back equal from any location.
    values.setdefault("import_directories", () if path is None else (str(directory),))
    for name in [variants] if isinstance(variants, str) else variants:
        values |= get_variant(variant_tables, name)
    return _build_scenario(values | parse_overrides(overrides), variant_tables)


def apply_overrides(scenario: Scenario, overrides: Overrides, *, validate: bool = True) -> Scenario:
    """Return a copy of scenario with overrides applied in order.

    Each value is checked, and if validate also the rules that span several keys.
    """
    values = get_values(scenario) | parse_overrides(overrides)
    return _build_scenario(values, scenario.variants, validate)


def remove_variant_keys(scenario: Scenario, overridden_keys: Container[str]) -> Scenario:
    """Return a copy in which overridden_keys prevail over a variant that a grid applies later."""
    variants = {
        name: {key: value for key, value in values.items() if key not in overridden_keys}
        for name, values in scenario.variants.items()
    }
    return msgspec.structs.replace(scenario, variants=variants)


def get_variant(variants: Mapping[str, dict[str, Any]], name: str) -> dict[str, Any]:
    """Return the overrides of [variants.NAME]."""
    if name not in variants:
        raise InputError(f"unknown variant {name!r}.{suggest_name(name, variants)}")
    return variants[name]


def format_scenario(scenario: Scenario) -> str:
    """Return TOML with every key resolved. It loads back to an equal scenario."""
    scenario = map_paths(scenario, encode_path)
    values = {name: value for name, value in get_values(scenario).items() if value is not None}
    tables = nest_values(values)
    if scenario.variants:
        tables["variants"] = {
            name: {key: "" if value is None else value for key, value in overrides.items()}
            for name, overrides in scenario.variants.items()
        }
    return tomli_w.dumps(tables)


def parse_value(text: str) -> Any:
    """Return text as a TOML value, or else as a plain string."""
    try:
        tables = tomllib.loads(f"value = {text}")
    except tomllib.TOMLDecodeError:  # TOML has no number such as .5
        return float(text) if re.fullmatch(r"\s*-?\.\d+\s*", text) else text.strip()
    return tables["value"] if "#" not in text or isinstance(tables["value"], str) else text.strip()


def parse_overrides(overrides: Overrides) -> dict[str, Any]:
    """Return checked values by dotted key, with paths resolved against the working directory."""
    if isinstance(overrides, Mapping):
        return _convert_values(overrides, Path.cwd())
    values: dict[str, Any] = {}
    for assignment in [overrides] if isinstance(overrides, str) else overrides:
        name, separator, text = assignment.partition("=")
        if not separator:
            raise InputError(f"override {assignment!r}: expected section.key=value.")
        try:
            values |= _convert_values({name.strip(): parse_value(text)}, Path.cwd())
        except InputError as error:
            # A string key may hold text that looks like another TOML type, such as 2027.
            try:
                values |= _convert_values({name.strip(): text.strip()}, Path.cwd())
            except InputError:
                raise error from None
    return values


def _read_toml(path: Path) -> dict[str, Any]:
    try:
        if path.stat().st_size > MAX_SCENARIO_BYTES:
            raise InputError(f"the file is above the limit of {MAX_SCENARIO_BYTES} bytes.")
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise InputError(f"cannot read the scenario: {error.strerror}.") from error
    except UnicodeDecodeError as error:
        raise InputError(f"not UTF-8 text (byte {error.start}). Save it as UTF-8.") from error
    except tomllib.TOMLDecodeError as error:
        raise InputError(
            f"invalid TOML: {error}. Numbers have decimal points, strings are quoted, and a path "
            "with backslashes needs single quotes."
        ) from error


def _convert_values(tables: Mapping[str, Any], base_directory: Path) -> dict[str, Any]:
    return {
        name: convert_value(name, value, base_directory)
        for name, value in flatten_tables(tables).items()
    }


def _convert_variants(tables: Any, base_directory: Path) -> dict[str, dict[str, Any]]:
    if not isinstance(tables, dict) or not all(
        isinstance(table, dict) for table in tables.values()
    ):
        raise InputError("variants: expected [variants.NAME] tables of overrides.")
    variants = {}
    for name, overrides in tables.items():
        try:
            variants[name] = _convert_values(overrides, base_directory)
        except InputError as error:
            raise InputError(f"variants.{name}: {error}") from error
    return variants


def _has_import_path(values: Mapping[str, Any]) -> bool:
    has_plugin = any(is_import_path(values.get(name, "")) for name in IMPORT_KEYS)
    return has_plugin or is_source_function(values.get("data.source", ""))


def _build_scenario(
    values: dict[str, Any], variants: dict[str, dict[str, Any]], validate: bool = True
) -> Scenario:
    if _has_import_path(values):
        directories = (*values["import_directories"], str(Path.cwd()))
        values["import_directories"] = tuple(dict.fromkeys(directories))
    scenario = msgspec.convert(nest_values(values) | {"variants": variants}, Scenario)
    if validate:
        validate_scenario(scenario)
    if _has_import_path(values):
        extend_import_path(scenario.import_directories)
    return scenario
