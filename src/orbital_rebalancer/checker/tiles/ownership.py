"""Replays ownership by tile id from the commit log (P1)."""

from collections import defaultdict
from dataclasses import dataclass, field
from itertools import chain
from typing import NamedTuple

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.packed_map import PackedDict
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.log.chain import EpochTree
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.tiles.tile_set import TileSet, count_tiles, format_tiles
from orbital_rebalancer.records.log import Commit, Genesis
from orbital_rebalancer.records.transfers import ROW_BITS


@dataclass(slots=True)
class Change:
    """What one commit did to one satellite, in the order of the fields."""

    lost: Ranges = field(default_factory=list)
    sent: Ranges = field(default_factory=list)
    targets: list[int] = field(default_factory=list)
    """Per range of sent."""
    received: Ranges = field(default_factory=list)
    """Like sent, it includes restorations and returns of missing tiles. It also has captures."""
    returned: Ranges = field(default_factory=list)
    """The missing tiles among sent that returned from a copy, which may be the satellite's own."""
    unlisted_copies: Ranges = field(default_factory=list)
    captured: Ranges = field(default_factory=list)


class Handoff(NamedTuple):
    """The commit of epoch hands off the tiles at the positions [first, stop) of a transfer."""

    epoch: int
    plan_epoch: int
    transfer: int
    target: int
    first: int
    stop: int


def list_initial_ranges(genesis: Genesis) -> PackedDict[Ranges]:
    """Return each satellite's tiles at mission time 0, class by class."""
    initial_counts = genesis.initial_counts
    if genesis.class_offsets:
        ranges: list[Ranges] = [[] for _ in initial_counts]
        for satellite, first, stop in genesis.initial_ranges or ():
            ranges[satellite].append((first, stop))
        return PackedDict(Ranges, enumerate(ranges))
    stops = initial_counts.T.cumsum().reshape(initial_counts.T.shape).T
    rows = (
        [
            (first, stop)
            for first, stop in zip(firsts.tolist(), ends.tolist(), strict=True)
            if first < stop
        ]
        for firsts, ends in zip(stops - initial_counts, stops, strict=True)
    )
    return PackedDict(Ranges, enumerate(rows))


class OwnedTiles:
    """One satellite's tiles at any commit of any fork. A seek costs only the changes on its way."""

    def __init__(self, initial_ranges: Ranges, tree: EpochTree) -> None:
        self.changes: list[tuple[int, Change]] = []
        """With their epochs, in ascending order."""
        self._tree, self._tiles, self.missing = tree, TileSet(initial_ranges), TileSet()
        self._epoch = self._next_index = 0
        self._undo_stack: list[tuple[int, Ranges]] = []
        """Each applied change's index, and which of its lost and sent tiles were missing before."""

    def seek_commit(self, epoch: int) -> TileSet:
        """Return the tiles owned after the commit of epoch, and set missing to the lost ones.

        The next call invalidates both.
        """
        changes, stack, is_ancestor = self.changes, self._undo_stack, self._tree.is_ancestor
        if not is_ancestor(self._epoch, epoch):
            while stack and not is_ancestor(changes[stack[-1][0]][0], epoch):
                self._undo_change(*stack.pop())
            self._next_index = stack[-1][0] + 1 if stack else 0
        self._epoch = epoch
        while self._next_index < len(changes) and changes[self._next_index][0] <= epoch:
            if is_ancestor(changes[self._next_index][0], epoch):
                self._apply_change(self._next_index)
            self._next_index += 1
        return self._tiles

    def _apply_change(self, index: int) -> None:
        _, change = self.changes[index]
        self._undo_stack.append((index, self.missing.find_present(change.lost + change.sent)))
        self.missing.add(change.lost)
        self.missing.remove(change.sent)
        self._tiles.remove(change.sent)
        self._tiles.add(change.received)

    def _undo_change(self, index: int, missing: Ranges) -> None:
        _, change = self.changes[index]
        self._tiles.remove(change.received)
        self._tiles.add(change.sent)
        self.missing.remove(change.lost)
        self.missing.add(missing)


class Ownership:
    """Every change on every fork. owned and missing are at the end of the ground's chain."""

    def __init__(self, log: LogReplay, findings: Findings) -> None:
        self.initial_ranges = list_initial_ranges(log.genesis)
        self.tree = EpochTree(log.epochs)
        self.tiles = [
            OwnedTiles(ranges, self.tree) for ranges in chain(self.initial_ranges.values(), [[]])
        ]
        """Of each satellite, and then of the ground."""
        self.handoffs: list[Handoff] = []
        self._log = log
        self._shipments: dict[int, dict[int, Ranges]] = {}
        self._handed_off: dict[int, dict[int, TileSet]] = defaultdict(lambda: defaultdict(TileSet))
        """By the epochs of the plan and of the commit. A plan ships a tile at most once."""
        self._findings = findings
        self._loss_reporters: set[int] = set()
        self._lost = TileSet()
        """The tiles that any commit reports lost."""
        for epoch in log.epochs:
            if epoch.commit is not None:
                changes: dict[int, Change] = defaultdict(Change)
                self._apply_losses(epoch.commit, changes)
                moved = self._apply_handoffs(epoch.commit, changes)
                self._apply_returns(epoch.commit, changes, moved)
                for satellite, first, stop in epoch.commit.unlisted_copies:
                    changes[satellite].unlisted_copies.append((first, stop))
                for report in epoch.commit.captures or ():
                    changes[report.satellite].received += report.tiles
                    changes[report.satellite].captured += report.tiles
                for satellite, change in changes.items():
                    self.tiles[satellite].changes.append((epoch.number, change))
        final_epoch = log.head.base_epoch
        self.owned = [TileSet(tiles.seek_commit(final_epoch).list_ranges()) for tiles in self.tiles]
        self.missing = [TileSet(tiles.missing.list_ranges()) for tiles in self.tiles]

    def find_unreleased(
        self, ranges: Ranges, owner: int, handoff_epoch: int, epochs: range
    ) -> Ranges:
        """Return the handed-off tiles that no later owner reported intact in one of epochs."""
        tiles = self.tiles[owner]
        for number in epochs:
            commit = self._log.epochs[number - 1].commit
            has_report = commit and (owner == len(commit.reported) or commit.reported[owner])
            if commit and has_report and self.tree.is_ancestor(handoff_epoch, number):
                owned = tiles.seek_commit(self.tree.parents[number]).find_present(ranges)
                intact = TileSet(tiles.missing.find_absent(owned))
                lost = commit.lost[commit.lost["satellite"] == owner]
                intact.remove(lost[["first", "stop"]].tolist())
                owned = tiles.seek_commit(number).find_present(ranges)
                intact.add(tiles.missing.find_absent(owned))
                if not (ranges := intact.find_absent(ranges)):
                    return []
        for number, change in tiles.changes:
            if not handoff_epoch < number < epochs.stop:
                continue
            for sent, target in zip(change.sent, change.targets, strict=True):
                if passed_on := TileSet([sent]).find_present(ranges):
                    ranges = TileSet([sent]).find_absent(ranges)
                    ranges += self.find_unreleased(passed_on, target, number, epochs)
        return ranges

    def find_missing(self, ranges: Ranges, epoch: int) -> Ranges:
        """Return the tiles among ranges that are missing after the commit of epoch."""
        missing: Ranges = []
        for satellite in sorted(self._loss_reporters) if self._lost.find_present(ranges) else ():
            tiles = self.tiles[satellite]
            owned = tiles.seek_commit(epoch).find_present(ranges)
            missing += tiles.missing.find_present(owned)
        return sorted(missing)

    def count_held_tiles(self, satellite: int) -> int:
        """Count the tiles that satellite finally owns, and has not reported lost."""
        return count_tiles(self.missing[satellite].find_absent(self.owned[satellite].list_ranges()))

    def count_logged_losses(self) -> int:
        """Count the tiles that become missing on the ground's chain. Reports repeat a loss."""
        count = 0
        for owner in self._loss_reporters:
            tiles = self.tiles[owner]
            for epoch, change in tiles.changes:
                if change.lost and self.tree.is_ancestor(epoch, self._log.head.base_epoch):
                    tiles.seek_commit(self.tree.parents[epoch])
                    count += count_tiles(tiles.missing.find_absent(change.lost))
        return count

    def list_missing_tiles(self, satellite: int, intact: Ranges | None) -> Ranges:
        """Return the tiles that satellite finally owns, and has reported lost or lacks in intact.

        intact is None without an inventory. In a finished run, all tiles are then missing.
        Otherwise, only those of a silent satellite are.
        """
        owned, commit = self.owned[satellite].list_ranges(), self._log.head.commit
        if intact is None:
            is_silent = commit is not None and commit.silent[satellite]
            intact = [] if is_silent or self._log.finish else owned
        return TileSet(self.missing[satellite].find_absent(intact)).find_absent(owned)

    def _seek_base(self, satellite: int, commit: Commit) -> TileSet:
        return self.tiles[satellite].seek_commit(self.tree.parents[commit.epoch])

    def _apply_losses(self, commit: Commit, changes: dict[int, Change]) -> None:
        for satellite, first, stop in commit.lost.tolist():
            if self._seek_base(satellite, commit).find_absent(ranges := [(first, stop)]):
                self._findings.add_violation(
                    "unexplained-loss-report",
                    f"epoch {commit.epoch}: satellite {satellite} reports {format_tiles(ranges)} "
                    "lost without owning them",
                )
            changes[satellite].lost += ranges
            self._loss_reporters.add(satellite)
            self._lost.add(ranges)

    def _apply_returns(self, commit: Commit, changes: dict[int, Change], moved: TileSet) -> None:
        """Only a missing tile may return. Custody requires a receipt for its copy."""
        for satellite, first, stop in commit.returns:
            returned = TileSet()
            for owner in sorted(self._loss_reporters):
                owned = self._seek_base(owner, commit).find_present([(first, stop)])
                missing = TileSet(self.tiles[owner].missing.list_ranges() + changes[owner].lost)
                ranges = moved.find_absent(missing.find_present(owned))
                changes[owner].sent += ranges
                changes[owner].targets += [satellite] * len(ranges)
                changes[owner].returned += ranges
                returned.add(ranges)
            changes[satellite].received += returned.list_ranges()
            moved.add(returned.list_ranges())
            if intact := returned.find_absent([(first, stop)]):
                self._findings.add_violation(
                    "unplanned-handoff",
                    f"epoch {commit.epoch}: {format_tiles(intact)} return to satellite "
                    f"{satellite}, but their owner has not lost them",
                )

    def _get_shipments(self, epoch: int) -> dict[int, Ranges]:
        if epoch not in self._shipments:
            self._shipments[epoch] = defaultdict(list)
            for transfer, first, stop in self._log.plans[epoch, 0].plan.shipments.tolist():
                self._shipments[epoch][transfer].append((first, stop))
        return self._shipments[epoch]

    def _apply_handoffs(self, commit: Commit, changes: dict[int, Change]) -> TileSet:
        """Return the tiles that moved. No tile moves twice in a commit."""
        epoch, report, moved = commit.epoch, self._findings.add_violation, TileSet()
        plan_epochs = (commit.get_handoff_ids() >> ROW_BITS).tolist()
        # self.tree omits a rewound plan whose second commit has no reports.
        base = self._log.epochs[epoch - 1].base
        open_epochs = {epoch, *filter(base.has_open_transfers, set(plan_epochs) - {epoch})}
        for plan_epoch, (transfer, first, stop) in zip(
            plan_epochs, commit.handoffs.tolist(), strict=True
        ):
            ranges = [(first, stop)]
            offset = _find_stream_offset(self._get_shipments(plan_epoch)[transfer], first, stop)
            if offset is None or plan_epoch not in open_epochs:
                message = f"epoch {epoch}: transfer {transfer} hands off {format_tiles(ranges)}"
                report("unplanned-handoff", f"{message}, which it was not to carry")
                continue
            transfers = self._log.plans[plan_epoch, 0].plan.schedule.transfers
            source, target, *_ = transfers.item(transfer)
            target = min(target, self._log.satellite_count)
            owner = source if source < self._log.satellite_count else target
            if source != owner and not self._log.genesis.has_archive:
                message = f"epoch {epoch}: station {source} restores {format_tiles(ranges)}"
                report("restored-without-archive", f"{message}, but ground.archive is false")
            absent = self._seek_base(owner, commit).find_absent(ranges)
            if absent := absent or moved.find_present(ranges):
                report(
                    "handoff-not-owned",
                    f"epoch {epoch}: transfer {transfer} from node {source} to satellite {target} "
                    f"hands off {format_tiles(absent)}, which satellite {owner} does not own",
                )
                continue
            for earlier, tiles in self._handed_off[plan_epoch].items():
                if self.tree.is_ancestor(earlier, epoch) and (again := tiles.find_present(ranges)):
                    message = f"epoch {epoch}: transfer {transfer} hands off {format_tiles(again)}"
                    report("unplanned-handoff", f"{message} for the second time")
            self._handed_off[plan_epoch][epoch].add(ranges)
            offsets = (offset + first - stop, offset)
            self.handoffs.append(Handoff(epoch, plan_epoch, transfer, target, *offsets))
            moved.add(ranges)
            changes[owner].sent += ranges
            changes[owner].targets.append(target)
            changes[target].received += ranges
        self._findings.counts["handoff_count"] += len(commit.handoffs)
        return moved


def _find_stream_offset(shipments: Ranges, first: int, stop: int) -> int | None:
    """Return the stream's length up to stop, if one shipment contains [first, stop)."""
    offset = 0
    for low, high in shipments:
        if low <= first < stop <= high:
            return offset + stop - low
        offset += high - low
    return None
