"""Replays ownership by tile id from the commit log (P1)."""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from orbital_rebalancer.base.arrays import IntArray, Ranges
from orbital_rebalancer.checker.commit_log import LogReplay
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.tile_set import TileSet, format_tiles
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.records.transfers import ROW_BITS


@dataclass(slots=True)
class Change:
    """What one commit did to one satellite. received includes restorations."""

    received: Ranges = field(default_factory=list)
    sent: Ranges = field(default_factory=list)
    lost: Ranges = field(default_factory=list)


class Handoff(NamedTuple):
    """The commit of epoch hands off the tiles at the positions [first, stop) of a transfer."""

    epoch: int
    plan_epoch: int
    transfer: int
    target: int
    first: int
    stop: int


def list_initial_ranges(initial_counts: IntArray) -> list[Ranges]:
    """Return each satellite's tiles at mission time 0, class by class."""
    stops = initial_counts.T.cumsum().reshape(initial_counts.T.shape).T
    return [
        [(first, stop) for first, stop in zip(*row, strict=True) if first < stop]
        for row in zip((stops - initial_counts).tolist(), stops.tolist(), strict=True)
    ]


class Ownership:
    """The final owners, and every change that led to them."""

    def __init__(self, log: LogReplay, findings: Findings) -> None:
        self.initial_ranges = list_initial_ranges(log.genesis.initial_counts)
        self.owned = [TileSet(ranges) for ranges in self.initial_ranges]
        self.missing = [TileSet() for _ in self.owned]
        self.changes: list[dict[int, Change]] = [defaultdict(Change) for _ in self.owned]
        """Per satellite and epoch."""
        self.handoffs: list[Handoff] = []
        self._log = log
        self._shipments: dict[int, dict[int, Ranges]] = {}
        self._handed_off: dict[int, TileSet] = defaultdict(TileSet)
        """By the epoch whose plan opened the transfer. A plan ships a tile at most once."""
        self._findings = findings
        for epoch in log.epochs:
            if epoch.commit is not None:
                self._apply_losses(epoch.commit)
                self._apply_handoffs(epoch.commit)

    def _apply_losses(self, commit: Commit) -> None:
        for satellite, first, stop in commit.lost.tolist():
            if self.owned[satellite].find_absent(ranges := [(first, stop)]):
                self._findings.add_violation(
                    "unexplained-loss-report",
                    f"epoch {commit.epoch}: satellite {satellite} reports {format_tiles(ranges)} "
                    "lost without owning them",
                )
            self.missing[satellite].add(ranges)
            self.changes[satellite][commit.epoch].lost += ranges

    def _get_shipments(self, epoch: int) -> dict[int, Ranges]:
        if epoch not in self._shipments:
            self._shipments[epoch] = defaultdict(list)
            for transfer, first, stop in self._log.plans[epoch, 0].plan.shipments.tolist():
                self._shipments[epoch][transfer].append((first, stop))
        return self._shipments[epoch]

    def _apply_handoffs(self, commit: Commit) -> None:
        epoch, report, arrivals = commit.epoch, self._findings.add_violation, []
        plan_epochs = (commit.get_handoff_ids() >> ROW_BITS).tolist()
        for plan_epoch, (transfer, first, stop) in zip(
            plan_epochs, commit.handoffs.tolist(), strict=True
        ):
            ranges = [(first, stop)]
            offset = _find_stream_offset(self._get_shipments(plan_epoch)[transfer], first, stop)
            if offset is None:
                message = f"epoch {epoch}: transfer {transfer} hands off {format_tiles(ranges)}"
                report("unplanned-handoff", f"{message}, which it was not to carry")
                continue
            transfers = self._log.plans[plan_epoch, 0].plan.schedule.transfers
            source, target, *_ = transfers.item(transfer)
            owner = source if source < len(self.owned) else target
            if absent := self.owned[owner].find_absent(ranges):
                report(
                    "handoff-not-owned",
                    f"epoch {epoch}: transfer {transfer} from node {source} to satellite {target} "
                    f"hands off {format_tiles(absent)}, which satellite {owner} does not own",
                )
                continue
            if repeated := self._handed_off[plan_epoch].find_present(ranges):
                message = f"epoch {epoch}: transfer {transfer} hands off {format_tiles(repeated)}"
                report("unplanned-handoff", f"{message} for the second time")
            self._handed_off[plan_epoch].add(ranges)
            offsets = (offset + first - stop, offset)
            self.handoffs.append(Handoff(epoch, plan_epoch, transfer, target, *offsets))
            self.owned[owner].remove(ranges)
            self.missing[owner].remove(ranges)
            self.changes[owner][epoch].sent += ranges
            self.changes[target][epoch].received += ranges
            arrivals.append((target, ranges))
        for target, ranges in arrivals:  # after the removals, so no tile moves twice in a commit
            self.owned[target].add(ranges)
        self._findings.counts["handoff_count"] += len(commit.handoffs)


def _find_stream_offset(shipments: Ranges, first: int, stop: int) -> int | None:
    """Return the stream's length up to stop, if one shipment contains [first, stop)."""
    offset = 0
    for low, high in shipments:
        if low <= first < stop <= high:
            return offset + stop - low
        offset += high - low
    return None


class OwnedTiles:
    """One satellite's tiles at any commit. Seeking forward is incremental."""

    def __init__(self, initial_ranges: Ranges, changes: dict[int, Change]) -> None:
        self._initial_ranges = initial_ranges
        self._changes = list(changes.items())
        self._applied_count = 0
        self._tiles = TileSet(initial_ranges)

    def seek_commit(self, epoch: int) -> TileSet:
        """Return the tiles owned after the commit of epoch. The next call invalidates them."""
        changes = self._changes
        if self._applied_count and changes[self._applied_count - 1][0] > epoch:
            self._applied_count, self._tiles = 0, TileSet(self._initial_ranges)
        while self._applied_count < len(changes) and changes[self._applied_count][0] <= epoch:
            change = changes[self._applied_count][1]
            self._tiles.remove(change.sent)
            self._tiles.add(change.received)
            self._applied_count += 1
        return self._tiles
