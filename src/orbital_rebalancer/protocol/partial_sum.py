"""Merging reports and updates up the forest (P3)."""

from orbital_rebalancer.protocol.messages import NodeReport
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.packing import add_updates


class PartialSum:
    """A set of satellites' reports, and the sum of exactly their updates."""

    def __init__(self) -> None:
        self.reports: dict[int, NodeReport] = {}
        self.update_sum: PackedUpdate | None = None

    def merge(self, reports: list[NodeReport], update_sum: PackedUpdate | None) -> None:
        """Add another partial sum, unless the two share a satellite."""
        incoming = {report.satellite: report for report in reports}
        if not self.reports.keys().isdisjoint(incoming):
            return
        self.reports.update(incoming)
        if update_sum is not None:
            terms = [update_sum] if self.update_sum is None else [self.update_sum, update_sum]
            self.update_sum = add_updates(terms)
