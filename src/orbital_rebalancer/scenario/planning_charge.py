"""What planner.planning_s charges. journal/planning-charge.md has the calibration."""

import math
from typing import NamedTuple

from orbital_rebalancer.scenario.schema import PlannerSettings

MAX_REGION_CELL_COUNT = 60_000
"""Bound on the satellites x classes of one solve. A larger fleet is solved in regions."""
MIN_CHARGE_S = 1.0
SEARCH_S_PER_ROOT_CELL = 0.0075
SOLVE_S_PER_REGION_CELL = 35e-6
SOLVE_S_PER_FLEET_CELL = 0.6e-6


class PlanningCharge(NamedTuple):
    """Mission seconds on the ground."""

    search_s: float
    """Of a strategy search with its roll-outs."""
    solve_s: float
    """Of a routing solve or a path search."""


def compute_planning_charge(settings: PlannerSettings, cell_count: int) -> PlanningCharge | None:
    """Return the charge for cell_count = satellites x classes, or None if it is "measured"."""
    if settings.planning_s == "measured":
        return None
    if settings.planning_s != "auto":
        return PlanningCharge(settings.planning_s, settings.planning_s)
    return PlanningCharge(*(max(time_s, MIN_CHARGE_S) for time_s in estimate_cpu_time(cell_count)))


def estimate_cpu_time(cell_count: int) -> PlanningCharge:
    """Return the typical CPU seconds for cell_count = satellites x classes."""
    solve_s = SOLVE_S_PER_REGION_CELL * min(cell_count, MAX_REGION_CELL_COUNT)
    solve_s += SOLVE_S_PER_FLEET_CELL * cell_count
    return PlanningCharge(SEARCH_S_PER_ROOT_CELL * math.sqrt(cell_count), solve_s)
