"""How much energy each satellite may spend on relaying, training and transfers."""

from copy import copy
from functools import cached_property

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.links import (
    SLOW_LINK_RATIO,
    get_first_uplink_rates,
    get_links,
)
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.codecs.checkpoint import CHECKPOINT_SIZE_RATIO
from orbital_rebalancer.training.cost import RoundCost

SLACK_WH = 1e-6
"""The least margin of a satellite that acts. It absorbs rounding in the satellite's own check."""

RELAY_INCOME_SHARE = 0.25
"""Share of the mean net income that training leaves for relaying through the next eclipse."""

RELAY_HOP_COUNT = 8
"""Model hops that training leaves affordable at any time."""

TYPICAL_LINK_WINDOW_S = 300.0
"""The typical link follows from the contacts up to this time."""

MAX_RELAY_CAPACITY_SHARE = 0.25
"""Bound on the relay reserve, as a share of the battery's capacity above the floor."""

RESERVED_CHECKPOINT_COUNT = 2
DOWNLINK_WINDOW_S = 900.0
DOWNLINK_SLOT_S = 60.0
MAX_DOWNLINK_CAPACITY_SHARE = 0.05
"""A satellite with a downlink in the window keeps the energy for that many checkpoints."""


def count_samples(cost: RoundCost, work: FloatArray) -> FloatArray:
    """Return the samples that fit into work, which is in samples of plain SGD."""
    return cost.count_samples(work)


def compute_work(cost: RoundCost, sample_totals: FloatArray | IntArray | float) -> FloatArray:
    """Return the arithmetic of training on sample_totals, in samples of plain SGD."""
    return np.asarray(np.where(sample_totals > 0, cost.compute_work(sample_totals), 0.0))


def compute_radio_energy(world: World, hops: RecordArray) -> FloatArray:
    """Return the watt-hours that the HOP rows cost each satellite."""
    return sum_radio_energy(world, hops["source"], hops["target"], hops["end_s"] - hops["start_s"])


def sum_radio_energy(
    world: World, source: IntArray, target: IntArray, durations_s: FloatArray
) -> FloatArray:
    """Return the watt-hours that transmissions of the given durations cost each satellite."""
    count, energy = world.satellite_count, world.energy
    transmit_s = np.bincount(source, durations_s, count)[:count]
    receive_s = np.bincount(target, durations_s, count)[:count]
    return np.asarray((transmit_s * energy.transmit_w + receive_s * energy.receive_w) / HOUR_S)


def _find_typical_rate(world: World, horizon_s: float) -> float:
    """Return the median rate of the first contacts or of the first crosslinks, whichever is higher.

    The planner avoids the slower kind of link, so many of those must not enlarge the reserves.
    The result is infinite without any contact.
    """
    rates_bps = get_links(world, 0.0, TYPICAL_LINK_WINDOW_S).rate_bps
    if not len(rates_bps) and not len(rates_bps := get_links(world, 0.0, horizon_s).rate_bps):
        return np.inf
    period_s = min(float(world.energy.period_s.max()), horizon_s)
    for end_s in TYPICAL_LINK_WINDOW_S, period_s:
        links = get_links(world, 0.0, end_s)
        if (is_crosslink := links.is_crosslink(world.satellite_count)).any():
            return float(max(np.median(rates_bps), np.median(links.rate_bps[is_crosslink])))
    return float(np.median(rates_bps))


class BatteryAllocation:
    """Keeps a relay reserve above each satellite's floor that only model traffic may spend.

    Without it, satellites in eclipse train down to their floors and the mesh disconnects.
    """

    def __init__(self, world: World, training: TrainingSettings) -> None:
        self._world, self._model_bits = world, 8 * training.model_bytes
        self._may_ground_lead = training.aggregator != "orbit"
        energy, horizon_s = world.energy, min(training.horizon_s, world.contacts.end_s)
        horizon_s = max(horizon_s, 1.0)
        self.mean_income_w = np.maximum(energy.get_net_income_wh(0.0, horizon_s), 0) * (
            HOUR_S / horizon_s
        )
        self._set_hop_time(self._model_bits / _find_typical_rate(world, horizon_s))
        self.mesh_leaf_wh = self.leaf_wh
        """leaf_wh on a typical link, which tiles and standbys use even beside direct rounds."""
        self.sample_wh = energy.compute_w / world.tiles_per_s / HOUR_S
        self._downlink_reserves = -1, np.zeros(world.satellite_count)

    def get_direct_budget(self, is_in_orbit: bool) -> "BatteryAllocation":
        """Return the budget of rounds without inter-satellite links, which ignores their rates.

        A lease may still need those links, so it gets this budget only if the ground cannot lead.
        """
        return self if is_in_orbit and self._may_ground_lead else self._direct_budget

    @cached_property
    def _direct_budget(self) -> "BatteryAllocation":
        rates_bps = get_first_uplink_rates(self._world)
        hop_s = self._model_bits / float(np.median(rates_bps)) if len(rates_bps) else self.hop_s
        if SLOW_LINK_RATIO * hop_s >= self.hop_s:
            return self
        budget = copy(self)
        budget._set_hop_time(hop_s)
        return budget

    def _set_hop_time(self, hop_s: float) -> None:
        """Derive the energy of model traffic from the duration of one model hop."""
        self.hop_s, energy = hop_s, self._world.energy
        self.leaf_wh = hop_s * (energy.transmit_w + energy.receive_w) / HOUR_S
        # A fleet whose model traffic is negligible needs no reserve. 10 s is a short round.
        relay_w = np.minimum(
            RELAY_INCOME_SHARE * self.mean_income_w, 2 * self.leaf_wh * HOUR_S / 10
        )
        self._relaying_energy = energy.add_idle_load(relay_w)

    def get_relay_reserves(self, time_s: float | FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the floors at time_s and the relay reserves above them."""
        energy = self._world.energy
        floors_wh = energy.get_floors(time_s)
        reserves_wh = self._relaying_energy.get_floors(time_s) - floors_wh
        reserves_wh += RELAY_HOP_COUNT / 2 * self.leaf_wh + 2 * SLACK_WH
        limits_wh = MAX_RELAY_CAPACITY_SHARE * np.maximum(energy.battery_wh - floors_wh, 0)
        return floors_wh, np.minimum(reserves_wh, limits_wh)

    def compute_downlink_reserves(self, snapshot: PlannerInput) -> FloatArray | float:
        """Return what a leader in orbit leaves to the satellites that will soon see a station."""
        if snapshot.leader is None:
            return 0.0
        slot = int(snapshot.time_s // DOWNLINK_SLOT_S)
        if self._downlink_reserves[0] != slot:
            world, start_s = self._world, slot * DOWNLINK_SLOT_S
            indices = world.contacts.get_overlapping(start_s, start_s + DOWNLINK_WINDOW_S)
            rows = world.contacts.rows[indices]
            rows = rows[
                (rows["source"] < world.satellite_count) & (rows["target"] >= world.satellite_count)
            ]
            bits = RESERVED_CHECKPOINT_COUNT * self._model_bits * CHECKPOINT_SIZE_RATIO
            durations_s = np.zeros(world.satellite_count)
            np.maximum.at(durations_s, rows["source"], bits / rows["rate_bps"])
            capacities_wh = world.energy.battery_wh - world.energy.reserve_wh
            reserves_wh = durations_s * world.energy.transmit_w / HOUR_S
            limits_wh = MAX_DOWNLINK_CAPACITY_SHARE * capacities_wh
            self._downlink_reserves = slot, np.minimum(reserves_wh, limits_wh)
        return self._downlink_reserves[1]

    def compute_spare_energy(
        self, snapshot: PlannerInput, time_s: float | FloatArray, spent_wh: float | FloatArray = 0.0
    ) -> FloatArray:
        """Return what each satellite can spend by time_s besides spent_wh and its relay reserve."""
        energy = self._world.energy
        floors_wh, reserves_wh = self.get_relay_reserves(time_s)
        reserves_wh = reserves_wh + self.compute_downlink_reserves(snapshot)
        levels_wh = (
            snapshot.levels_wh + energy.get_net_income_wh(snapshot.time_s, time_s) - spent_wh
        )
        return np.asarray(np.minimum(levels_wh, energy.battery_wh) - floors_wh - reserves_wh)
