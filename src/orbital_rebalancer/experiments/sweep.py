"""A grid over the values of scenario keys."""

import itertools
import math
import os
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.experiments.archive import RESULTS_FILE, lock_grid
from orbital_rebalancer.experiments.grid import (
    Cell,
    GridOptions,
    require_cell_count,
    run_grid,
    write_manifest,
)
from orbital_rebalancer.experiments.grid_table import (
    build_result_row,
    count_statuses,
    list_warnings,
    write_rows,
)
from orbital_rebalancer.experiments.ranking import rank_sweep
from orbital_rebalancer.experiments.seeds import apply_seed, parse_seeds
from orbital_rebalancer.scenario.keys import get_keys
from orbital_rebalancer.scenario.loader import apply_overrides, get_variant, parse_overrides
from orbital_rebalancer.scenario.paths import encode_path, map_value_paths
from orbital_rebalancer.scenario.schema import Scenario

VARIANT_AXIS = "variant"
"""The axis whose values are names of [variants.NAME] tables."""


def parse_axes(assignments: Sequence[str]) -> dict[str, list[Any]]:
    """Parse strings of the form KEY=V1,V2. Each value is read as in --set."""
    axes: dict[str, list[Any]] = {}
    for assignment in assignments:
        name, separator, text = assignment.partition("=")
        name = name.strip().lower()
        if not separator or name in axes:
            raise InputError(f"--vary {assignment!r}: expected KEY=V1,V2, once for each key.")
        axes[name] = [
            value_text
            if name == VARIANT_AXIS
            else parse_overrides([f"{name}={value_text}"]).get(name, value_text)
            for value_text in _split_values(text)
        ]
    return axes


def run_sweep(
    scenario: Scenario,
    axes: Mapping[str, Any],
    seeds: str | Iterable[int] | None = None,
    vary_start_time: bool = True,
    options: GridOptions | None = None,
) -> dict[str, Any]:
    """Run every combination of the axes' values, for each of seeds or the scenario's own seed."""
    cells = build_cells(scenario, axes, seeds, vary_start_time)
    options = options or GridOptions()
    with (
        run_grid("sweep", scenario, cells, options, [RESULTS_FILE]) as (directory, results),
        lock_grid(directory),
    ):
        rows = [build_result_row(result) for result in results]
        write_manifest("sweep", directory, results, [RESULTS_FILE])
        write_rows(directory / RESULTS_FILE, rows)
    conclusions = {
        point: f"{ranking.headline} {ranking.explanation}"
        for point, ranking in rank_sweep(rows, list(_normalize_axis_names(axes))).items()
    }
    return {
        "directory": directory,
        "status_counts": count_statuses(rows),
        "conclusions": conclusions,
        "warnings": list_warnings(results),
        "runs": rows,
    }


def build_cells(
    scenario: Scenario,
    axes: Mapping[str, Any],
    seeds: str | Iterable[int] | None,
    vary_start_time: bool,
) -> list[Cell]:
    axes = _normalize_axis_names(axes)
    if seeds is not None and "seed" in axes:
        raise InputError("the seed is given twice: as seeds and as an axis.")
    values = {name: _list_axis_values(name, axis) for name, axis in axes.items()}
    seed_values = [None] if seeds is None else parse_seeds(seeds)
    require_cell_count(math.prod(map(len, values.values())) * len(seed_values))
    cells = []
    for combination in itertools.product(*values.values()):
        labels = dict(zip(values, combination, strict=True))
        overrides = {name: value for name, value in labels.items() if name != VARIANT_AXIS}
        variant = (
            get_variant(scenario.variants, labels[VARIANT_AXIS]) if VARIANT_AXIS in labels else {}
        )
        setting = apply_overrides(scenario, variant | overrides, validate=False)
        for seed in seed_values:
            seeded = setting
            if seed is not None or "seed" in axes:
                seeded = apply_seed(
                    setting, setting.seed if seed is None else seed, vary_start_time
                )
            cells.append(Cell(labels | {"seed": seeded.seed}, seeded))
    return cells


def _normalize_axis_names(axes: Mapping[str, Any]) -> dict[str, Any]:
    """Keys are case-insensitive, as in --vary."""
    normalized = {name.lower(): axis for name, axis in axes.items()}
    if len(normalized) < len(axes):
        raise InputError(f"the axes {', '.join(axes)}: a key appears twice.")
    return normalized


def _list_axis_values(name: str, axis: Any) -> list[Any]:
    """A string is read as in --vary, and any other single value is an axis of one."""
    if isinstance(axis, str):
        (values,) = parse_axes([f"{name}={axis}"]).values()
    else:
        is_single = isinstance(axis, Mapping) or not isinstance(axis, Iterable)
        values = [axis] if is_single else list(axis)
    values = [os.fspath(value) if isinstance(value, os.PathLike) else value for value in values]
    if name in get_keys():  # A label is written to tables and figures, so it must be valid text.
        values = [_encode_label(name, value) for value in values]
    return list({repr(value): value for value in values}.values())


def _encode_label(name: str, value: Any) -> Any:
    resolved = parse_overrides({name: value})[name]
    if hasattr(value, "to_pydatetime"):  # msgspec cannot encode a pandas Timestamp.
        value = value.to_pydatetime()
    encoded = map_value_paths(name, resolved, encode_path)
    return value if encoded == resolved else encoded


def _split_values(text: str) -> list[str]:
    """Split at the commas outside brackets and quotes."""
    items, depth, quote = [""], 0, ""
    for character in text:
        if character == "," and depth == 0 and not quote:
            items.append("")
            continue
        items[-1] += character
        if quote:
            quote = "" if character == quote else quote
        elif character in "\"'":
            quote = character
        else:
            depth += (character in "[{") - (character in "]}")
    return [value_text.strip() for value_text in items]
