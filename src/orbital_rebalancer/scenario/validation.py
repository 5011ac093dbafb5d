"""Checks of single values and of rules that span several keys."""

import math
import os
import re
from datetime import UTC, date, datetime, time
from pathlib import Path
from typing import Any

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario.imports import is_import_path, is_source_function
from orbital_rebalancer.scenario.keys import (
    Key,
    describe_type,
    get_keys,
    get_values,
    suggest_key,
    suggest_name,
)
from orbital_rebalancer.scenario.paths import TABLE_PREFIX, decode_path, map_value_paths
from orbital_rebalancer.scenario.schema import MAX_SATELLITE_COUNT, Scenario, TrainingSettings

PLAIN_POLICIES = ("planned", "none", "full", "full-first", "nearest-balanced", "free", "downlink")
BUILTIN_ALGORITHMS = (
    "fedavg", "fedavgm", "fedprox", "fedadam", "scaffold", "fedbuff",
    "kfac", "shampoo", "soap", "local_soap", "local_kfac", "local_muon",
)  # fmt: skip
BUILTIN_MODELS = ("patch_cnn", "mlp", "conv_net", "conv_net_bn")


def convert_value(name: str, value: Any, base_directory: Path) -> Any:
    """Check the value of key name and return it in the schema's type, with paths absolute.

    An empty string or None unsets an optional key.
    """
    key = get_keys().get(name)
    if key is None:
        raise InputError(f"unknown key {name!r}.{suggest_key(name)}")
    if key.default is None and (value is None or (isinstance(value, str) and not value)):
        return None
    try:
        # Lax mode accepts 2e4 for an integer, and a quoted number or date.
        converted = msgspec.convert(_normalize_value(key, value), key.annotation, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"{name} = {value!r}: expected {describe_type(key)}.") from error
    if isinstance(converted, datetime):
        if not re.match(r"\d{4}-", str(value)):  # Lax mode reads a number as a Unix time.
            raise InputError(f"{name} = {value!r}: expected a date, such as 2027-03-20T12:00:00Z.")
        try:
            return converted.astimezone(UTC) if converted.tzinfo else converted.replace(tzinfo=UTC)
        except OverflowError:
            raise InputError(f"{name} = {value}: expected a UTC year from 1 to 9999.") from None
    return map_value_paths(name, converted, lambda path: _resolve_path(path, base_directory))


def _normalize_value(key: Key, value: Any) -> Any:
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if hasattr(value, "to_pydatetime"):  # a pandas Timestamp: msgspec refuses datetime's subclasses
        return value.to_pydatetime()
    if hasattr(value, "tolist"):  # a NumPy scalar or array
        return value.tolist()
    if isinstance(value, str) and f'"{value.lower()}"' in describe_type(key):
        return value.lower()  # one of the key's fixed choices
    if type(value) is date:
        return datetime.combine(value, time())
    if key.name == "ground.nodes" and isinstance(value, list | tuple):
        if any(isinstance(node, float) for node in value):  # As numbers, 7.1 and 7.10 are equal.
            raise InputError(f'ground.nodes = {value}: put an id with a dot in quotes, as "7.10".')
        return [str(node) for node in value]  # ION and HDTN nodes are numbers
    return value


def make_path_absolute(path: Path) -> Path:
    """Remove each ".." as the operating system does, after following the link before it."""
    result = Path()
    for part in path.absolute().parts:
        if part == "..":
            result = (Path(os.path.realpath(result)) if os.path.islink(result) else result).parent
        else:
            result /= part
    return result


def _resolve_path(path: str, base_directory: Path) -> str:
    return str(make_path_absolute(base_directory / os.path.expanduser(decode_path(path))))


def validate_scenario(scenario: Scenario) -> None:
    """Raise InputError if keys contradict each other."""
    values = get_values(scenario)
    for smaller, larger in (
        ("energy.reserve_wh", "energy.battery_wh"),
        ("energy.initial_wh", "energy.battery_wh"),
        ("energy.reserve_wh", "energy.initial_wh"),
        ("links.min_rate_bps", "links.max_rate_bps"),
    ):
        if values[smaller] > values[larger]:
            raise InputError(
                f"{smaller} = {values[smaller]:g} is above {larger} = {values[larger]:g}."
            )
    constellation = scenario.constellation
    satellite_count = constellation.planes * constellation.satellites_per_plane
    if satellite_count > MAX_SATELLITE_COUNT:
        raise InputError(
            f"constellation.planes * constellation.satellites_per_plane = {satellite_count} "
            f"is above the limit of {MAX_SATELLITE_COUNT} satellites."
        )
    if constellation.contacts is None and not scenario.ground.stations:
        raise InputError("ground.stations is empty: expected at least one ground station.")
    data = scenario.data
    has_no_files = data.source == "synthetic" or is_source_function(data.source)
    if data.manifest and (has_no_files or data.source.lower().endswith(".npz")):
        raise InputError(
            f"data.source = {data.source!r}: with data.manifest, expected the directory or zip "
            "that its paths are relative to."
        )
    _validate_policy(scenario.planner.policy)
    if scenario.planner.policy == "downlink" and scenario.ground.tiles_per_s is None:
        raise InputError(
            'planner.policy = "downlink" trains on the ground: set ground.tiles_per_s to the '
            "number of samples that the ground trains on in a second."
        )
    _validate_algorithm(scenario.training)
    if scenario.training.is_asynchronous:
        _validate_fedbuff(values)
    _validate_choice("training.model", scenario.training.model, BUILTIN_MODELS)
    _validate_choice("planner.predictor", scenario.planner.predictor, ("builtin",))
    for endpoint in scenario.cluster.etcd_endpoints:
        if not re.fullmatch(r"\S+:\d{1,5}", endpoint):
            raise InputError(f"cluster.etcd_endpoints has {endpoint!r}: expected host:port.")


def _validate_algorithm(training: TrainingSettings) -> None:
    _validate_choice("training.algorithm", training.algorithm, ("auto", *BUILTIN_ALGORITHMS))
    for name, max_bits, exact_bits in (("update_bits", 32, 64), ("broadcast_bits", 16, 32)):
        bits = getattr(training, name)
        if bits != "auto" and max_bits < bits < exact_bits:
            raise InputError(
                f"training.{name} = {bits:g}: expected 2 to {max_bits}, or {exact_bits}."
            )
    if training.server_learning_rate and not training.get_named_algorithm():
        raise InputError(
            "training.server_learning_rate needs training.algorithm: its scale differs between "
            "the algorithms."
        )


def _validate_fedbuff(values: dict[str, Any]) -> None:
    if values["ground.tiles_per_s"]:
        raise InputError(
            "ground.tiles_per_s cannot be combined with training.algorithm = fedbuff, in which "
            "only satellites train."
        )
    for name, value, cause in (
        ("training.aggregator", "orbit", "the ground leads FedBuff"),
        ("training.whitening", True, "it replaces the weights that satellites already train"),
        ("training.grow_kernels", True, "all updates in the buffer must be of one model"),
        ("planner.policy", "downlink", "no satellite trains under that policy"),
        ("planner.policy", "full-first", "FedBuff trains from the start; use the policy full"),
    ):
        if values[name] == value:
            raise InputError(
                f"{name} = {str(value).lower()} cannot be combined with training.algorithm = "
                f"fedbuff: {cause}."
            )


def _validate_choice(name: str, value: str, choices: tuple[str, ...]) -> None:
    if value not in choices and not is_import_path(value):
        raise InputError(
            f"{name} = {value!r}: expected {', '.join(choices)} or package.module:name."
            f"{suggest_name(value, choices)}"
        )


def _validate_policy(policy: str) -> None:
    kind, separator, argument = policy.partition(":")
    if kind == "fraction":
        try:
            share = float(argument)
        except ValueError:
            share = math.nan
        if not 0 <= share <= 1:
            raise InputError(f"planner.policy = {policy!r}: expected fraction:F, 0 <= F <= 1.")
    elif kind == "floor":
        if not argument.isdecimal():
            raise InputError(f"planner.policy = {policy!r}: expected floor:N, an integer N >= 0.")
    elif not (kind == "table" and separator):
        choices = (*PLAIN_POLICIES, "fraction:F", "floor:N", "table:FILE")
        _validate_choice("planner.policy", policy, choices)


def get_input_paths(scenario: Scenario) -> dict[str, str]:
    """Return the files and directories that scenario reads, by key."""
    values = get_values(scenario)
    paths = {name: values[name] for name, key in get_keys().items() if key.is_path}
    if is_source_function(scenario.data.source):
        del paths["data.source"]
    if (initial_model := scenario.training.initial_model) and os.path.isdir(initial_model):
        paths["training.initial_model"] = os.path.join(initial_model, "model.safetensors")
    if scenario.planner.policy.startswith(TABLE_PREFIX):
        paths["planner.policy"] = scenario.planner.policy.removeprefix(TABLE_PREFIX)
    return {
        name: path for name, path in paths.items() if isinstance(path, str) and path != "synthetic"
    }


def validate_files(scenario: Scenario) -> None:
    """Raise InputError if an input file is absent.

    The loader does not call this: a finished run stays readable after its inputs have moved.
    """
    declared_paths = (("input_files", path) for path in scenario.input_files)
    for name, path in (*get_input_paths(scenario).items(), *declared_paths):
        if not os.path.exists(path):
            raise InputError(f"{name}: {path} does not exist.")
