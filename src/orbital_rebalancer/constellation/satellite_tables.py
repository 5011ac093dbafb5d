"""The per-satellite tables: sunlit intervals and parameter overrides."""

from collections.abc import Sequence

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.segments import merge_intervals
from orbital_rebalancer.constellation.notices import format_column_notice, format_notice
from orbital_rebalancer.records.arrays import SUNLIGHT
from orbital_rebalancer.scenario.keys import get_keys, get_values
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.tables import read_table

PARAMETER_KEYS = {
    name.partition(".")[2]: name
    for name in get_keys()
    if name.startswith("energy.") or name in ("training.tiles_per_s", "data.storage_bytes")
}
"""The scenario key that each column of constellation.overrides replaces."""
_POSITIVE_KEYS = ("battery_wh", "tiles_per_s", "storage_bytes")
_ORDERED_KEYS = (
    ("reserve_wh", "battery_wh"),
    ("initial_wh", "battery_wh"),
    ("reserve_wh", "initial_wh"),
)


def read_sunlight(path: str, names: Sequence[str], notices: list[str]) -> RecordArray:
    """Return disjoint SUNLIGHT rows from time 0 on, ordered by satellite and time."""
    table = read_table(path, ("satellite", "start_s", "end_s"))
    notices += format_column_notice(path, table.list_unknown_columns())
    rows = np.empty(len(table), SUNLIGHT)
    rows["satellite"] = table.get_indices("satellite", names)
    starts_s, rows["end_s"] = table.get_numbers("start_s"), table.get_numbers("end_s")
    table.require_valid(rows["end_s"] >= starts_s, "end_s", "before start_s.")
    rows["start_s"] = np.maximum(starts_s, 0)
    rows = rows[rows["end_s"] > rows["start_s"]]
    if not len(rows):
        raise InputError(f"{path}: no sunlit interval after mission time 0.")
    absent = np.setdiff1d(np.arange(len(names)), rows["satellite"])
    notices += format_notice(
        f"{path}: satellites without a row are always in eclipse",
        [names[index] for index in absent],
    )
    return merge_intervals(rows["satellite"], rows)


def list_replaced_keys(path: str, names: Sequence[str]) -> list[str]:
    """Return the scenario keys for which the overrides table has every satellite's value."""
    table = read_table(path, ("satellite",))
    return [
        PARAMETER_KEYS[column]
        for column in table.match_columns(["satellite", *PARAMETER_KEYS])[1:]
        if np.isfinite(table.get_numbers(column, allow_empty=True)).sum() == len(names)
    ]


def load_parameters(scenario: Scenario, names: Sequence[str]) -> dict[str, FloatArray]:
    """Return every [energy] key, tiles_per_s and storage_bytes, with one value per satellite."""
    settings = get_values(scenario)
    defaults = {column: settings[key] for column, key in PARAMETER_KEYS.items()}
    parameters = {key: np.full(len(names), float(value)) for key, value in defaults.items()}
    if scenario.constellation.overrides is None:
        return parameters

    table = read_table(scenario.constellation.overrides, ("satellite",))
    satellites = table.get_indices("satellite", names, unique=True)
    for key in table.match_columns(["satellite", *parameters])[1:]:
        values = table.get_numbers(key, minimum=0, allow_empty=True)
        values = np.where(np.isnan(values), defaults[key], values)
        maximum = 1 if key == "eclipse_factor" else 1e18
        table.require_valid(values <= maximum, key, f"expected a number <= {maximum:g}.")
        if key in _POSITIVE_KEYS:
            table.require_valid(values > 0, key, "expected a number > 0.")
        parameters[key][satellites] = values
    for smaller, larger in _ORDERED_KEYS:
        lows, highs = parameters[smaller][satellites], parameters[larger][satellites]
        if np.any(lows > highs):
            row = int(np.argmax(lows > highs))
            table.reject_row(row, f"{smaller} = {lows[row]:g} is above {larger} = {highs[row]:g}.")
    return parameters
