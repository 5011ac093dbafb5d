"""Estimates the alternative to training in orbit: downlinking a sample and training on it."""

import math

import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.defaults import MIN_GAP, get_effective_target, get_profile
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.deep_recipes import is_deep

REFERENCE_GAP, REFERENCE_TILE_COUNT, GAP_EXPONENT = 0.06, 80, 1.0
"""A target that far below the ceiling needs that many tiles a class (journal/predictor-form.md)."""
DEEP_TILE_RATIO = 2.7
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
    downlink_s = estimate_ground_transfer(world, 0.0, bits, is_uplink=False)
    sample_flops = scenario.get_satellite_flops() / training.tiles_per_s
    time_s = downlink_s + EPOCH_COUNT * tile_count * sample_flops / scenario.ground.flops
    return None if profile.unreachable_reason or time_s > limit_s else time_s


def estimate_ground_transfer(world: World, start_s: float, bits: float, is_uplink: bool) -> float:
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
        rates_bps = np.concatenate([[0.0], rows["rate_bps"], -rows["rate_bps"]])[order].cumsum()
        sent_bits = np.append(0, (rates_bps[:-1] * np.diff(times_s[order])).cumsum())
        if sent_bits[-1] >= bits or span_s == max_span_s:
            break
        span_s *= 4
    if sent_bits[-1] < bits:
        return span_s * bits / max(float(sent_bits[-1]), 1e-9)
    return float(np.interp(bits, sent_bits, times_s[order]))
