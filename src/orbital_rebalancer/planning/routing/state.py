"""The resources that an epoch leaves for transfers."""

import msgspec

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.records.transfers import OpenTransfers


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
    """Storage left after the held and the missing tiles."""
    energy_budgets_wh: FloatArray
    """Energy that TILES hops may use, at any time in the window."""
    energy_prices_s_per_wh: FloatArray
    """Mission time that the job loses per watt-hour spent on a satellite."""
    failed_links: tuple[tuple[int, int], ...]
    remaining_s: float
    """Predicted mission time to the target."""
    epoch: int = 1
    open_transfers: OpenTransfers = msgspec.field(default_factory=OpenTransfers)
    waits_for_contacts: bool = False
    """Return an empty plan only if nothing can move within one orbital period."""
    leader: int | None = None
    """The leading satellite. If set, no ground link is usable."""
