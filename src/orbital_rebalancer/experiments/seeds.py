"""Seed lists, and the start time that belongs to a seed."""

import random
import re
from collections.abc import Iterable
from datetime import timedelta

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.topology import get_start_time
from orbital_rebalancer.experiments.grid import require_cell_count
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario

START_TIME_SPREAD_S = 86_400


def parse_seeds(seeds: str | Iterable[int]) -> list[int]:
    """Return the distinct seeds of an iterable, or of text such as '100-119' or '1,2,7-9'."""
    if not isinstance(seeds, str):
        try:
            return list(dict.fromkeys(map(int, seeds)))
        except (TypeError, ValueError):
            raise InputError(
                f"seeds {seeds!r}: expected an iterable of integers, such as [3] or range(3), or "
                "text, such as '1,5,100-119'."
            ) from None
    values: list[int] = []
    for part in seeds.split(","):
        match = re.fullmatch(r"\s*(\d{1,10})\s*(?:-\s*(\d{1,10})\s*)?", part)
        if match is None or int(match[2] or match[1]) < int(match[1]):
            raise InputError(f"seeds {seeds!r}: expected integers or ranges, such as 1,5,100-119.")
        part_seeds = range(int(match[1]), int(match[2] or match[1]) + 1)
        require_cell_count(len(values) + len(part_seeds))
        values += part_seeds
    return list(dict.fromkeys(values))


def apply_seed(scenario: Scenario, seed: int, vary_start_time: bool) -> Scenario:
    """Set the seed, and delay the start by up to a day that depends only on the seed.

    A Walker pattern does not follow the start time, so it advances by an angle of its own. Contact
    and sunlight tables are in mission time, so their start stays fixed.
    """
    overrides: dict[str, object] = {"seed": seed}
    constellation = scenario.constellation
    if vary_start_time and not (constellation.contacts or constellation.sunlight):
        delay_s = int(random.Random(f"start_time {seed}").random() * START_TIME_SPREAD_S)
        try:
            start_time = get_start_time(scenario) + timedelta(seconds=delay_s)
        except OverflowError:
            raise InputError(
                f"constellation.start_time: seed {seed} adds {delay_s} s, past the year 9999."
            ) from None
        overrides["constellation.start_time"] = start_time
        if not constellation.elements:
            angle_deg = random.Random(f"phase {seed}").randrange(3600) / 10
            overrides["constellation.phase_deg"] = (constellation.phase_deg + angle_deg) % 360
    return apply_overrides(scenario, overrides, validate=False)
