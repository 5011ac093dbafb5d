"""How often a trainer could produce a model, according to the contact plan and the batteries.

In a cycle, the model travels from the ground to the trainer, is trained for one round, and travels
back. Nothing here uses the planner's routes or the protocol's timeouts.
"""

import heapq
import math
from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.fedbuff.sessions import MAX_PASS_S
from orbital_rebalancer.scenario.schema import TrainingSettings

MAX_COUNTED_CYCLE_COUNT = 100


class CycleCost(NamedTuple):
    uplink_bits: float
    round_s: float
    downlink_bits: float


class _Contact(NamedTuple):
    start_s: float
    end_s: float
    rate_bps: float
    light_s: float


def _send_bits(contacts: list[_Contact], time_s: float, bits: float) -> tuple[float, float]:
    """Return the arrival and the time on air. The bits may span several of the ordered contacts."""
    radio_s = 0.0
    for contact in contacts:
        start_s = max(time_s, contact.start_s)
        if start_s < contact.end_s:
            if (duration_s := bits / contact.rate_bps) <= contact.end_s - start_s:
                return start_s + duration_s + contact.light_s, radio_s + duration_s
            bits -= (contact.end_s - start_s) * contact.rate_bps
            radio_s += contact.end_s - start_s
    return math.inf, 0.0


class CycleModel:
    """Uses the contacts of interval_s, with each rate multiplied by get_factor(source, target).

    The node satellite_count stands for all stations. FedBuff uses no link between satellites.
    """

    def __init__(
        self,
        world: World,
        training: TrainingSettings,
        cost: CycleCost,
        interval_s: tuple[float, float],
        get_factor: Callable[[int, int], float],
    ) -> None:
        self._energy, self._training, self._cost = world.energy, training, cost
        self._ground, self._is_computed = world.satellite_count, world.contacts.is_computed
        self._links: dict[int, dict[tuple[int, int], list[_Contact]]] = defaultdict(dict)
        end_s = interval_s[1] + MAX_PASS_S if self._is_computed else world.contacts.end_s
        indices = world.contacts.get_overlapping(interval_s[0], end_s)
        for source, target, *values in world.contacts.rows[indices].tolist():
            contact = _Contact(*values)
            is_used = not training.is_asynchronous or max(source, target) >= self._ground
            if is_used and (rate_bps := contact.rate_bps * get_factor(source, target)):
                contacts = self._links[min(source, self._ground)].setdefault((source, target), [])
                contacts.append(contact._replace(rate_bps=rate_bps))

    def _find_arrival(
        self, source: int, destination: int, start_s: float, bits: float
    ) -> tuple[float, float]:
        """Return the earliest arrival by store-and-forward, and the longest hop's time on air."""
        queue, visited = [(start_s, 0.0, source)], set()
        while queue:
            time_s, radio_s, node = heapq.heappop(queue)
            if node == destination:
                return time_s, radio_s
            if node not in visited:
                visited.add(node)
                for (_, target), contacts in self._links[node].items():
                    arrival_s, hop_s = _send_bits(contacts, time_s, bits)
                    item = arrival_s, max(radio_s, hop_s), min(target, self._ground)
                    heapq.heappush(queue, item)
        return math.inf, 0.0

    def has_pass(self, satellite: int) -> bool:
        """Whether satellite sees a station again. On a computed orbit, it is assumed to."""
        return self._is_computed or any(
            target >= self._ground for _, target in self._links[satellite]
        )

    def find_delayed_delivery_s(self, leader: int, start_s: float) -> float | None:
        """Return when the round that leader begins at start_s can be on the ground.

        Return None if it never can, or if it waits for contacts for less than it takes otherwise.
        """
        round_s, bits = self._cost.round_s, self._cost.downlink_bits
        arrival_s, radio_s = self._find_arrival(leader, self._ground, start_s + round_s, bits)
        is_delayed = arrival_s > start_s + 2 * (round_s + radio_s)
        return arrival_s if is_delayed and (self._is_computed or arrival_s < math.inf) else None

    def _get_return_s(self, trainer: int, arrival_s: float) -> float:
        """Return when the update of the model that arrives at arrival_s may leave."""
        return_s = arrival_s + self._cost.round_s
        if not self._training.is_asynchronous or self._training.same_pass_return:
            return return_s
        for contacts in self._links[trainer].values():  # FedBuff waits for the end of the pass.
            pass_end_s = arrival_s
            for contact in contacts:
                if contact.start_s <= pass_end_s < contact.end_s:
                    pass_end_s = contact.end_s
            if pass_end_s < arrival_s + MAX_PASS_S:
                return_s = max(return_s, pass_end_s)
        return return_s

    def count_cycles(
        self, trainer: int, levels_wh: FloatArray, interval_s: tuple[float, float]
    ) -> int:
        """Return how many consecutive cycles fit into interval_s, which begins at levels_wh."""
        energy, cost, (time_s, end_s), ground = self._energy, self._cost, interval_s, self._ground
        for count in range(MAX_COUNTED_CYCLE_COUNT):
            start_s = time_s
            time_s, uplink_s = self._find_arrival(ground, trainer, time_s, cost.uplink_bits)
            time_s = self._get_return_s(trainer, time_s)
            time_s, downlink_s = self._find_arrival(trainer, ground, time_s, cost.downlink_bits)
            radio_j = energy.receive_w * uplink_s + energy.transmit_w * downlink_s
            levels_wh = levels_wh - (radio_j + energy.compute_w * cost.round_s) / HOUR_S
            while trainer < ground and time_s <= end_s:  # The trainer may have to recharge.
                levels_wh = levels_wh + energy.get_net_income_wh(start_s, time_s)
                levels_wh = np.minimum(levels_wh, energy.battery_wh)
                if levels_wh[trainer] >= energy.get_floors(time_s)[trainer]:
                    break
                start_s, time_s = time_s, time_s + cost.round_s
            if time_s > end_s:
                return count
        return MAX_COUNTED_CYCLE_COUNT
