"""The leader's view of one execution of a plan: who is awaited, and whose waits must end."""

from collections import defaultdict
from functools import cached_property

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.protocol.effects import Effects, Notify
from orbital_rebalancer.protocol.messages import DeliveryFailure, Tag, Timeout
from orbital_rebalancer.protocol.plan_parts import Hop, list_hops
from orbital_rebalancer.records.arrays import HopKind


class Attempt:
    """Turns each failure into a Timeout for exactly the nodes that wait on the failed one."""

    def __init__(self, tag: Tag, hops: RecordArray, satellite_count: int) -> None:
        self.tag = tag
        self._hops = hops
        self._satellite_count = satellite_count
        is_root = (hops["kind"] == HopKind.REDUCE) & (hops["target"] >= satellite_count)
        self.awaited_roots: set[int] = set(hops["source"][is_root].tolist())
        self.awaited_ticks: set[int] = set()
        """Satellites without a plan that are still executing their reservations."""
        self._down: set[int] = set()
        self.absent: set[int] = set()
        """Satellites that never took up the plan."""
        self.lost: set[int] = set()
        """Satellites of unreachable hosts. They have failed whether or not a plan reaches them."""
        self._failed_hops: list[Hop] = []
        self._expired: set[tuple[int, int]] = set()

    @cached_property
    def _hops_by_source(self) -> dict[int, list[Hop]]:
        """Every station is listed under satellite_count."""
        hops = defaultdict(list)
        for hop in list_hops(self._hops):
            hops[min(hop.source, self._satellite_count)].append(hop)
        return hops

    @cached_property
    def _parents(self) -> dict[int, int]:
        broadcast_hops = self._hops[self._hops["kind"] == HopKind.BROADCAST]
        return dict(
            zip(broadcast_hops["target"].tolist(), broadcast_hops["source"].tolist(), strict=True)
        )

    def handle_down(self, satellites: frozenset[int], is_initial: bool) -> Effects[None]:
        """End all waits on satellites, which were down from the start if is_initial."""
        self._down |= satellites
        self.awaited_ticks -= satellites
        if is_initial:
            self.absent |= satellites
        for satellite in sorted(satellites):
            yield from self._expire_hops(self._hops_by_source[satellite])

    def handle_delivery_failure(self, silence: DeliveryFailure) -> Effects[None]:
        """End the waits on a failed link, or on a satellite that missed or refused the plan."""
        ground = self._satellite_count
        hops = self._hops_by_source[min(silence.source, ground)]
        if silence.target is None:
            self.absent.add(silence.source)
        else:
            hops = [hop for hop in hops if min(hop.target, ground) == min(silence.target, ground)]
            self._failed_hops += hops
        yield from self._expire_hops(hops)

    def _expire_hops(self, hops: list[Hop]) -> Effects[None]:
        for hop in hops:
            if hop.target >= self._satellite_count:
                self.awaited_roots.discard(hop.source)
            elif (hop.source, hop.target) not in self._expired and hop.target not in self._down:
                self._expired.add((hop.source, hop.target))
                is_parent = self._parents.get(hop.target) == hop.source
                yield Notify(Timeout(self.tag, hop.target, hop.source, is_parent))

    def find_failed_nodes(self) -> set[int]:
        """Return the satellites that stayed silent although their parent offered the plan."""
        if not self._down and not self.absent:
            return set()
        return self.lost | {
            satellite
            for satellite in self._down | self.absent
            if satellite in self._parents
            and self._parents[satellite] not in self.absent
            and (
                satellite in self._down
                or (self._parents[satellite], satellite) not in self._expired
            )
        }

    def find_failed_hops(self) -> list[Hop]:
        """Return the hops that failed between two running nodes."""
        return [hop for hop in self._failed_hops if self._down.isdisjoint((hop.source, hop.target))]
