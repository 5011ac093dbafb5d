"""The resolved scenario in a run directory, which may come from an earlier release."""

import tomllib
from pathlib import Path
from typing import Any

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario.keys import flatten_tables, nest_values
from orbital_rebalancer.scenario.paths import decode_path, map_paths
from orbital_rebalancer.scenario.schema import DataSettings, Scenario

VERSION_1_VALUES: dict[str, Any] = {
    "training.algorithm": "fedavgm",
    "training.update_bits": 64,
    "training.stop_on_plateau": False,
    "ground.round_overhead_s": 0.0,
    "ground.flops": 1e18,
    "planner.pilot": False,
    "training.aggregator": "ground",
}
"""What format version 1 did, for each later key whose default does something else."""


def read_stored_scenario(path: Path) -> Scenario:
    """Read a run's scenario.toml. Its input files need not exist, and sys.path is not changed.

    The file lists every key that its release had, so an absent key is a later one.
    """
    try:
        tables = tomllib.loads(path.read_text(encoding="utf-8"))
        variants = tables.pop("variants", {})
        values = VERSION_1_VALUES | flatten_tables(tables)
        data = msgspec.convert(nest_values(values).get("data", {}), DataSettings)
        values.setdefault("data.split_by_tile", data.has_custom_tiles)
        scenario = msgspec.convert(nest_values(values) | {"variants": variants}, Scenario)
        return map_paths(scenario, decode_path)
    except (OSError, ValueError) as error:
        raise InputError(f"cannot read {path}: {error}") from error
