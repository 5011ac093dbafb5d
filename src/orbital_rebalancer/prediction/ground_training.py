"""Estimates the alternative to training in orbit: downlinking a sample and training on it."""

import math
from collections.abc import Callable
from functools import partial
from operator import itemgetter

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.defaults import get_effective_target, get_profile
from orbital_rebalancer.prediction.formula import MIN_GAP
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.convergence import TARGET_STREAK
from orbital_rebalancer.training.deep_recipes import is_deep

REFERENCE_GAP, REFERENCE_TILE_COUNT, GAP_EXPONENT = 0.08, 80, 1.47
"""A target that far below the ceiling needs that many tiles a class (journal/predictor-form.md)."""
DEEP_TILE_RATIO = 1.63
EPOCH_COUNT = 20
WINDOW_S = 16.0
"""The first span of contacts that is read. Those of a large fleet are slow to generate."""
MAX_SATELLITE_SECONDS = 1e7
"""Contacts are read for this time over the number of satellites. Later ones are extrapolated."""


def estimate_ground_training(
    scenario: Scenario, world: World, label_counts: IntArray, profile: JobProfile
) -> float | None:
    """Return the mission time, or None if the target or the sample is out of reach.

    It favours the ground: every downlink is assumed to carry tiles of the classes still needed.
    """
    training = scenario.training
    gap = max(get_profile(scenario).ceiling - get_effective_target(training), MIN_GAP)
    class_tile_count = REFERENCE_TILE_COUNT * math.pow(REFERENCE_GAP / gap, GAP_EXPONENT)
    class_tile_count *= DEEP_TILE_RATIO if is_deep(profile.layout) else 1
    tile_count = float(np.minimum(label_counts.sum(0), class_tile_count).sum())
    bits = 8 * scenario.data.tile_bytes * tile_count
    limit_s = min(training.horizon_s, world.contacts.end_s)
    training_s = EPOCH_COUNT * tile_count * scenario.get_sample_flops() / scenario.ground.flops
    training_s += TARGET_STREAK * scenario.ground.round_overhead_s  # The fewest rounds of any job.
    capture_s = profile.imaging.find_due_time(tile_count) if profile.imaging else 0.0
    time_s = max(_estimate_sample_downlink(world, bits), capture_s) + training_s
    return None if profile.unreachable_reason or time_s > limit_s else time_s


def _estimate_sample_downlink(world: World, bits: float) -> float:
    """Return the mission time by which all downlinks have carried bits, within the batteries."""
    return estimate_ground_transfer(world, 0.0, bits, False, partial(_limit_rates, world.energy))


def _limit_rates(energy: EnergyModel, downlinks: RecordArray) -> FloatArray:
    """Return the mean rate that each CONTACT row's source can afford, from the initial levels."""
    rates_bps, spent_wh = downlinks["rate_bps"].copy(), np.zeros(len(energy.initial_wh))
    for index in downlinks["end_s"].argsort(kind="stable").tolist():
        source, start_s, end_s = downlinks[["source", "start_s", "end_s"]][index].tolist()
        start_s, end_s = max(start_s, 0.0), min(end_s, energy.end_s)
        levels_wh = energy.initial_wh - spent_wh + energy.get_net_income_wh(0.0, start_s)
        levels_wh = levels_wh.clip(max=energy.battery_wh) + energy.get_net_income_wh(start_s, end_s)
        spare_wh = max((levels_wh - energy.get_floors(end_s))[source], 0)
        if (required_wh := energy.transmit_w[source] * (end_s - start_s) / HOUR_S) > spare_wh:
            rates_bps[index] *= spare_wh / required_wh
        spent_wh[source] += min(required_wh, spare_wh)
    return rates_bps


def estimate_ground_transfer(
    world: World,
    start_s: float,
    bits: float,
    is_uplink: bool,
    compute_rates: Callable[[RecordArray], FloatArray] = itemgetter("rate_bps"),
) -> float:
    """Return the seconds after start_s in which all uplinks, or all downlinks, carry bits."""
    count = world.satellite_count
    max_span_s, span_s = min(world.energy.end_s - start_s, MAX_SATELLITE_SECONDS / count), WINDOW_S
    while True:
        span_s = min(span_s, max_span_s)
        indices = world.contacts.get_overlapping(start_s, start_s + span_s)
        rows = world.contacts.rows.take(indices)
        rows = rows[
            ((rows["source"] >= count) == is_uplink) & ((rows["target"] < count) == is_uplink)
        ]
        times_s = (np.concatenate([[0.0], rows["start_s"], rows["end_s"]]) - start_s).clip(
            0, span_s
        )
        order = times_s.argsort(kind="stable")
        rows["end_s"] = rows["end_s"].clip(max=start_s + span_s)
        rates_bps = compute_rates(rows)
        rates_bps = np.concatenate([[0.0], rates_bps, -rates_bps])[order].cumsum()
        sent_bits = np.append(0, (rates_bps[:-1] * np.diff(times_s[order])).cumsum())
        if sent_bits[-1] >= bits or span_s == max_span_s:
            break
        span_s *= 4
    if sent_bits[-1] < bits:
        return span_s * bits / max(float(sent_bits[-1]), 1e-9)
    return float(np.interp(bits, sent_bits, times_s[order]))
