"""The resources that an epoch leaves for transfers."""

import math

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.planning.scheduling.forest import Forest
from orbital_rebalancer.records.schedule import MeasuredRate, PlannerInput
from orbital_rebalancer.records.transfers import OpenTransfers, count_transferred


class RoutingState(msgspec.Struct, frozen=True, kw_only=True):
    """One epoch after training and model traffic are reserved. Arrays are per satellite."""

    start_s: float
    end_s: float
    window_start_s: FloatArray
    window_end_s: FloatArray
    """A satellite's TILES hops stay inside its window. It may be empty, or pass end_s."""
    reserved_hops: RecordArray
    """HOP rows that TILES hops must not overlap."""
    held_counts: IntArray
    missing_counts: IntArray
    free_tile_counts: IntArray
    """The counts exclude the tiles and the storage that open_transfers have locked."""
    energy_budgets_wh: FloatArray
    """Energy that TILES hops may use, at any time in the window."""
    failed_links: tuple[tuple[int, int], ...]
    slow_rates: tuple[MeasuredRate, ...] = ()
    epoch: int = 1
    bottlenecks: tuple[int, ...] = ()
    open_transfers: OpenTransfers = msgspec.field(default_factory=OpenTransfers)
    waits_for_contacts: bool = False
    """Return an empty plan only if nothing can move within one orbital period."""
    leader: int | None = None
    """The leading satellite. If set, no ground link is usable."""
    max_restoration_wh: float = math.inf
    """What all satellites together may spend on new restorations."""
    max_restored_tile_wh: float = math.inf
    """No restoration takes a route on which one tile costs more."""


def build_routing_state(
    snapshot: PlannerInput, forest: Forest, free_tile_counts: IntArray, budgets_wh: FloatArray
) -> RoutingState:
    """Give each member of forest the time from its plan to the commit."""
    count, transfers = len(budgets_wh), snapshot.open_transfers.list_unsettled()
    is_member = np.isfinite(forest.arrivals_s[:count])
    sent, received, restored = count_transferred(transfers, snapshot.held_counts.shape)
    return RoutingState(
        start_s=snapshot.time_s,
        end_s=forest.deadline_s,
        window_start_s=np.where(is_member, forest.arrivals_s[:count], snapshot.time_s),
        window_end_s=np.where(is_member, forest.deadline_s, snapshot.time_s),
        reserved_hops=forest.hops,
        held_counts=snapshot.held_counts - sent,
        missing_counts=(snapshot.missing_counts - restored) * (snapshot.leader is None),
        free_tile_counts=free_tile_counts - received.sum(1),
        energy_budgets_wh=budgets_wh.clip(0),
        failed_links=snapshot.failed_links,
        slow_rates=snapshot.slow_rates,
        epoch=snapshot.epoch,
        open_transfers=snapshot.open_transfers,
        leader=snapshot.leader,
    )
