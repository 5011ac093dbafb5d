"""The bursts in which links and satellites fail, and the bit flips, from the shares in [faults].

A burst is a function of the seed, the nodes and the mission time. It needs no state and no message,
so every process, host and restart agrees on it, at a cost that does not grow with the horizon.

Time is divided into slots of faults.burst_s, and each slot of each link or satellite fails
independently. checker/traffic/bursts.py computes the same slots, and stored runs depend on the
formulas.
"""

import math
from collections.abc import Iterator
from functools import lru_cache

from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.scenario.schema import Scenario

GROUP_COUNT = 16
"""The slots of satellite i begin at the ticks that equal i modulo this. One Fault has all outages
of a tick, so the number of faults and boundaries does not grow with the fleet."""
MAX_IDLE_TICK_COUNT = 1024
"""Bounds the search for the next outage."""
_LINK_STREAM, _SATELLITE_STREAM, _FLIP_STREAM = 1, 2, 3
_MASK = 2**64 - 1


def _mix_bits(key: int, value: int) -> int:
    """Return output number value of SplitMix64 with the state key."""
    bits = (key + (value + 1) * 0x9E3779B97F4A7C15) & _MASK
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9 & _MASK
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EB & _MASK
    return bits ^ bits >> 31


def _scale_to_unit(bits: int) -> float:
    return (bits >> 11) * 2.0**-53


class LinkBursts:
    """Both directions of a link fail together. Each link's slots have their own phase."""

    def __init__(self, scenario: Scenario, satellite_count: int) -> None:
        self._settings, self._satellite_count = scenario.faults, satellite_count
        self._key = _mix_bits(scenario.seed, _LINK_STREAM)

    def is_link_down(self, source: int, target: int, start_s: float, end_s: float) -> bool:
        """Whether a burst overlaps the closed interval from start_s to end_s."""
        return self.find_burst_s(source, target, start_s, end_s) < math.inf

    def find_burst_s(self, source: int, target: int, start_s: float, end_s: float) -> float:
        """Return the start of the first burst that overlaps that interval, or inf."""
        settings, (low, high) = self._settings, sorted((source, target))
        share = settings.contact_failure_share
        if high >= self._satellite_count:
            share = settings.ground_contact_failure_share
        if not share:
            return math.inf
        key = _mix_bits(self._key, low << 32 | high)
        phase = _scale_to_unit(key)
        first, last = (math.floor(time_s / settings.burst_s + phase) for time_s in (start_s, end_s))
        for slot in range(first, last + 1):
            if _scale_to_unit(_mix_bits(key, slot)) < share:
                return (slot - phase) * settings.burst_s
        return math.inf


class BitFlips:
    def __init__(self, scenario: Scenario) -> None:
        self._share = scenario.faults.bit_flip_share
        self._key = _mix_bits(scenario.seed, _FLIP_STREAM)

    def draw_flip(self, satellite: int, epoch: int, is_scheduled: bool) -> int | None:
        """Return the seed that selects the inverted bit, or None if the update stays intact."""
        if not (is_scheduled or self._share):
            return None
        bits = _mix_bits(self._key, satellite << 32 | epoch)
        return _mix_bits(bits, 0) if is_scheduled or _scale_to_unit(bits) < self._share else None


class SatelliteOutages:
    """Crashes that each last one slot. The slots that span time 0 begin then."""

    def __init__(self, scenario: Scenario, satellite_count: int) -> None:
        self._share, self._satellite_count = scenario.faults.satellite_outage_share, satellite_count
        self._tick_s = scenario.faults.burst_s / GROUP_COUNT
        self._key = _mix_bits(scenario.seed, _SATELLITE_STREAM)
        self._get_fault = lru_cache(4 * GROUP_COUNT)(self._draw_fault)

    def _draw_fault(self, tick: int) -> Fault:
        """Return the outages of the slot that ends at tick."""
        key = _mix_bits(self._key, tick)
        group = range(tick % GROUP_COUNT, self._satellite_count, GROUP_COUNT)
        targets = (node for node in group if _scale_to_unit(_mix_bits(key, node)) < self._share)
        time_s = max(tick - GROUP_COUNT, 0) * self._tick_s
        return Fault(time_s, "crash", tuple(targets), False, tick * self._tick_s - time_s)

    def iterate_faults(self, start_s: float, end_s: float) -> Iterator[tuple[str, Fault]]:
        """Yield (id, fault) of those that overlap the closed interval, in time order."""
        first = max(math.floor(start_s / self._tick_s) - 1, 1)
        for tick in range(first, math.floor(end_s / self._tick_s) + GROUP_COUNT + 2):
            fault = self._get_fault(tick)
            if fault.targets and fault.time_s <= end_s and fault.end_s >= start_s:
                yield f"outage-{tick}", fault

    def find_next_start_s(self, time_s: float) -> float:
        """Return the first start of an outage after time_s, or an earlier time after time_s."""
        tick = math.floor(time_s / self._tick_s) + GROUP_COUNT
        while (fault := self._get_fault(tick)).time_s <= time_s or not (
            fault.targets or tick % MAX_IDLE_TICK_COUNT == 0
        ):
            tick += 1
        return fault.time_s
