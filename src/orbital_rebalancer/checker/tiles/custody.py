"""Replays one satellite's store against what it owns (P1, and the tiles of P3)."""

from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, Ranges
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import LAST_EPOCH, History
from orbital_rebalancer.checker.log.chain import Durability
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.log.leases import LeaseCheck
from orbital_rebalancer.checker.tiles.captures import CaptureCheck
from orbital_rebalancer.checker.tiles.ownership import Ownership
from orbital_rebalancer.checker.tiles.releases import find_unreleased_copies
from orbital_rebalancer.checker.tiles.segments import SegmentCheck
from orbital_rebalancer.checker.tiles.tile_set import (
    TileSet,
    count_tiles,
    find_repeated,
    format_tiles,
)
from orbital_rebalancer.records.history import (
    Debited,
    Deleted,
    DiskDamaged,
    LoadDebited,
    ReceiptIssued,
    Recovered,
    SatelliteEvent,
    Stored,
    Trained,
)

FIRST_RELEASE_FORMAT_VERSION = 7
"""Earlier commits do not record the copies that a plan did not list."""


class CustodyContext(NamedTuple):
    """What the replays of all satellites share."""

    log: LogReplay
    ownership: Ownership
    history: History
    leases: LeaseCheck
    has_faults: bool
    """The scenario injects faults, so a gap in the history may hide a DiskDamaged."""
    is_preinstalled: bool = False
    captures: CaptureCheck | None = None


class Custody:
    """A satellite must hold what it owns, and what it has receipted for a committed handoff."""

    def __init__(
        self, satellite: int, max_tile_count: float, context: CustodyContext, findings: Findings
    ) -> None:
        self._satellite, self._max_tile_count, self._findings = satellite, max_tile_count, findings
        self._log, ownership, self._history, self._leases, self._has_faults = context[:5]
        self._is_preinstalled, self._captures = context.is_preinstalled, context.captures
        self._has_skips = self._captures and self._captures.has_skipped_captures(satellite)
        self._stored = self._captures and self._captures.build_stored_captures(satellite)
        self._skip_epochs: set[int] = set()
        """The epochs in which the store had no room for a capture.

        Before FIRST_CAPTURE_LOG_FORMAT_VERSION, also those in which it was found damaged.
        """
        self._was_disturbed = False
        """Whether its disk was ever damaged, or its history has had a gap."""
        self._ownership, self._owned = ownership, ownership.tiles[satellite]
        self._committed_changes = [
            (epoch, change)
            for epoch, change in self._owned.changes
            if ownership.tree.is_ancestor(epoch, self._log.head.base_epoch)
        ]
        self._held = TileSet(ownership.initial_ranges[satellite])
        self._segments = SegmentCheck(satellite, self._log.genesis.record_byte_count, findings)
        self._receipts: dict[int, TileSet] = defaultdict(TileSet)
        self._epoch = 1
        """The latest epoch known to have begun."""
        self._debited_epoch = 0
        """Of the plan that the satellite executes, which may be older."""
        self._missing = TileSet()
        """Required tiles whose absence is explained or already reported."""
        self._ever_missing = TileSet()
        self._possibly_destroyed = TileSet()
        """Captures whose storing or destruction a gap may hide. Their loss cannot be verified."""
        self._rolled_back = TileSet()
        """Copies from a damaged disk, whose recorded arrival epoch may be an old one."""
        self._possibly_rolled_back = TileSet()
        """The same for a disk without evidence of damage, whose host has lost a history file."""
        self._is_damaged = False
        """A fault struck after the last recovery, which reads every tile."""
        self._follows_gap = self._follows_lost_file = self._has_frozen_weights = False
        self._journal_byte_count = 0

    def replay_events(self) -> list[Debited | LoadDebited]:
        """Apply the satellite's events. Return its debits, to save decoding them again."""
        debits: list[Debited | LoadDebited] = []
        for restart, events in self._history.read_timeline(self._satellite):
            self._epoch = max(self._epoch, restart.epoch)
            self._follows_gap |= restart.follows_gap
            self._was_disturbed |= restart.follows_gap or restart.follows_lost_file
            self._follows_lost_file |= restart.follows_lost_file
            for host_epoch, event in events:
                if host_epoch > self._epoch:
                    self._epoch = host_epoch
                if type(event) is Debited:
                    self._epoch, self._debited_epoch = max(self._epoch, event.epoch), event.epoch
                    debits.append(event)
                    self._note_full_store()
                    if self._stored:
                        self._stored.add_debit(event.epoch)
                elif type(event) is LoadDebited:
                    debits.append(event)
                else:
                    self._segments.apply_event(event, self._epoch)
                    self._apply_event(event)
        return debits

    def check_commits(self, find_shutdowns: Callable[[FloatArray], BoolArray]) -> None:
        """Check the commits that rest on the replayed events."""
        if self._captures and self._stored:
            replayed = self._skip_epochs, self._has_faults, self._stored, find_shutdowns
            self._captures.check_reports(self._satellite, *replayed, self._findings)
        for epoch, change in self._owned.changes:
            if self._stored and change.captured:  # A report also names the lost captures.
                self._receipts[epoch].add(self._ever_missing.find_present(change.captured))
            for code, ranges, evidence, phrase in (
                ("missing-receipt", change.received, self._receipts[epoch], "has no receipt for"),
                ("unexplained-loss-report", change.lost, self._ever_missing, "reports a loss of"),
            ):
                if absent := evidence.find_absent(ranges):
                    message = self._format_message(epoch, phrase, absent)
                    is_in_gap = self._history.has_gap(self._satellite, epoch)
                    hidden = self._possibly_destroyed
                    if code == "missing-receipt":  # Only a first report needs no receipt.
                        hidden = TileSet(hidden.find_present(change.captured))
                    is_in_gap |= not hidden.find_absent(absent)
                    self._findings.add_missing_evidence(code, message, is_in_gap)

    def check_final_store(self, intact: Ranges, inventory: Recovered | None) -> None:
        """Check that intact, the store's verified tiles, has all that the satellite owns.

        inventory is the run's own last verification. It explains the damage that it has found.
        """
        owned = self._ownership.owned[self._satellite].list_ranges()
        absent = TileSet(intact).find_absent(owned)
        lost = self._ownership.missing[self._satellite]  # until a commit restores them
        absent = lost.find_absent(absent)
        missing_count = count_tiles(absent) + count_tiles(lost.find_present(owned))
        self._findings.counts["verified_tile_count"] += count_tiles(owned) - missing_count
        self._findings.counts["missing_tile_count"] += missing_count
        if inventory and self._shows_damage(inventory):
            found = TileSet(inventory.ranges)
            if self._follows_gap:  # As in a recovery, a missing sync leaves the same evidence.
                self._report_final_loss("store", found.find_absent(absent), may_be_damaged=True)
            absent = found.find_present(absent)
        self._report_final_loss("store", absent, may_be_damaged=False)

    def check_final_journal(self, unindexed: Ranges, inventory: Recovered | None) -> None:
        """Check that a disk fault explains each owned tile in unindexed, which the journal lacks.

        If only inventory shows damage, the store itself may have dropped the records.
        """
        owned = self._ownership.owned[self._satellite].find_present(unindexed)
        absent = self._ownership.missing[self._satellite].find_absent(owned)
        may_be_damaged = inventory is not None and (
            self._shows_damage(inventory)
            or (
                self._ends_in_gap()
                and self._may_hide_truncation(inventory, self._held.list_ranges(), absent)
            )
        )
        self._report_final_loss("journal", absent, may_be_damaged)

    def _ends_in_gap(self) -> bool:
        return self._follows_gap or self._history.has_gap(self._satellite, LAST_EPOCH)

    def _report_final_loss(self, subject: str, absent: Ranges, may_be_damaged: bool) -> None:
        if not self._is_damaged and (absent := self._missing.find_absent(absent)):
            may_be_damaged |= self._follows_lost_file or (self._has_faults and self._ends_in_gap())
            self._findings.add_missing_evidence(
                "final-store-incomplete",
                f"the final {subject} of satellite {self._satellite} lacks {format_tiles(absent)}",
                may_be_damaged,
            )

    def _format_message(self, epoch: int, phrase: str, ranges: Ranges) -> str:
        time = "after the last epoch" if epoch == LAST_EPOCH else f"epoch {epoch}"
        return f"{time}: satellite {self._satellite} {phrase} {format_tiles(ranges)}"

    def _require_empty(self, ranges: Ranges, code: str, epoch: int, phrase: str) -> None:
        if ranges:
            self._findings.add_violation(code, self._format_message(epoch, phrase, ranges))

    def _apply_event(self, event: SatelliteEvent) -> None:
        require_empty = self._require_empty
        if type(event) is Trained:
            epoch, ranges = event.epoch, event.ranges
            if not 0 < epoch <= len(self._log.epochs):
                return  # reported as unlogged-plan
            owned = self._owned.seek_commit(self._ownership.tree.parents[epoch])
            unowned = owned.find_absent(ranges)
            require_empty(unowned, "trained-unowned-tile", epoch, "trained on another owner's")
            absent = unowned if self._held == owned else self._held.find_absent(ranges)
            require_empty(absent, "trained-absent-tile", epoch, "trained without holding")
            require_empty(find_repeated(ranges), "tile-trained-twice", epoch, "trained twice on")
            if self._captures:
                future = self._captures.find_future_tiles(ranges, event.start_s)
                require_empty(future, "trained-before-capture", epoch, "trained on the future")
            self._check_frozen_weights(epoch)
        elif type(event) is Stored:
            repeated = self._held.find_present(event.ranges) + find_repeated(event.ranges)
            require_empty(repeated, "stored-twice", event.epoch, "stored a second copy of")
            self._journal_byte_count = event.journal_byte_count
            self._held.add(event.ranges)
            if self._stored:
                self._stored.add_tiles(event.ranges)
            if self._captures and (hidden := self._possibly_destroyed.find_present(event.ranges)):
                self._possibly_destroyed.remove(
                    self._captures.find_unreported_tiles(self._satellite, hidden, event.epoch)
                )
            self._missing.remove(event.ranges)
            self._rolled_back.remove(event.ranges)
            self._possibly_rolled_back.remove(event.ranges)
            tile_count = count_tiles(self._held.list_ranges())
            self._note_full_store()
            if tile_count > self._max_tile_count:
                self._findings.add_violation(
                    "storage-exceeded",
                    f"epoch {event.epoch}: satellite {self._satellite} holds {tile_count} tiles, "
                    f"but its storage_bytes fit {int(self._max_tile_count)}",
                )
        elif type(event) is ReceiptIssued:
            absent = self._held.find_absent(event.ranges)
            require_empty(absent, "receipt-before-sync", event.epoch, "receipted unsynced")
            self._receipts[event.epoch].add(event.ranges)
            if self._stored:
                self._stored.confirm_tiles()
        elif type(event) is Deleted:
            self._apply_deletion(event)
        elif type(event) is Recovered:
            self._apply_recovery(event)
        elif type(event) is DiskDamaged:
            self._is_damaged = self._was_disturbed = True
            self._has_frozen_weights &= event.kind != "wipe_disk"

    def _note_full_store(self) -> None:
        """The missing tiles of the debited plan's chain keep their storage, as lost captures do."""
        if self._has_skips and 0 < self._debited_epoch <= len(self._log.epochs):
            owned = self._owned.seek_commit(self._ownership.tree.parents[self._debited_epoch])
            reserved = TileSet(self._held.list_ranges() + owned.list_ranges())
            tile_count = count_tiles(reserved.list_ranges())
            if self._captures and self._stored:
                removed = reserved.find_absent(self._stored.list_all_tiles())
                if tile_count + 1 <= self._max_tile_count < tile_count + count_tiles(removed) + 1:
                    tile_count += self._captures.count_uncovered_tiles(
                        self._satellite, removed, self._debited_epoch
                    )
            if tile_count + 1 > self._max_tile_count:
                self._skip_epochs.add(self._debited_epoch)

    def _check_frozen_weights(self, epoch: int) -> None:
        """A broadcast may omit the frozen weights only for a trainer that has received them."""
        if not self._log.epochs[epoch - 1].plans[0].schedule.get_recipe().omits_frozen:
            self._has_frozen_weights = True
        elif not (self._has_frozen_weights or self._is_preinstalled):
            message = f"epoch {epoch}: satellite {self._satellite} lacks the frozen weights"
            is_in_gap = self._history.has_gap_between(0, epoch)
            self._findings.add_missing_evidence("wrong-base-model", message, is_in_gap)

    def _get_durable_epoch(self) -> int:
        log = self._log
        is_logged = self._epoch <= len(log.epochs)
        return log.epochs[self._epoch - 1].durable_epoch if is_logged else log.head.base_epoch

    def _collect_required(self) -> TileSet:
        """Return the tiles owned on the ground's chain, or receipted for a commit that joins it."""
        base_epoch = self._get_durable_epoch()
        required = TileSet(self._owned.seek_commit(base_epoch).list_ranges())
        for epoch, change in self._committed_changes:
            if base_epoch < epoch <= self._epoch:
                required.add(self._receipts[epoch].find_present(change.received))
        return required

    def _apply_deletion(self, event: Deleted) -> None:
        epoch, ranges = self._epoch, event.ranges
        if self._log.genesis.format_version >= FIRST_RELEASE_FORMAT_VERSION:
            absent = self._held.find_absent(ranges)
            self._require_empty(absent, "deleted-absent-tile", epoch, "deleted without holding")
        self._held.remove(ranges)
        if self._captures and not self._was_disturbed:
            evicted = self._captures.find_unreported_tiles(self._satellite, ranges, epoch)
            self._require_empty(evicted, "deleted-owned-tile", epoch, "deleted its unreported")
        if not self._log.genesis.has_archive:
            self._check_last_copies(ranges)
        durability = self._log.find_durability(event.base_epoch)
        if durability is None or not self._can_know_commit(event.base_epoch, durability):
            phrase = f"assumed the commit of epoch {event.base_epoch} and deleted"
            self._require_empty(ranges, "delete-before-commit", epoch, phrase)
        # An old disk can bring back lost tiles for which a former owner has since given a receipt.
        changes = (change for number, change in self._owned.changes if number < epoch)
        returned = [bounds for change in changes for bounds in change.returned]
        ranges, required = TileSet(self._rolled_back.find_present(returned)).find_absent(ranges), []
        if durability is not None:
            required = self._owned.seek_commit(durability.base_epoch).find_present(ranges)
        later = self._collect_required().find_present(ranges)
        code, returned_tiles = "deleted-owned-tile", TileSet(returned)
        unexplained = TileSet(returned_tiles.find_absent(required))
        unexplained.add(self._drop_rolled_back(later + returned_tiles.find_present(required), code))
        self._require_empty(unexplained.list_ranges(), code, epoch, "deleted its own")
        self._missing.add(required + later)
        self._ever_missing.add(required + later)
        if epoch > self._log.ground_epoch_count:
            self._ever_missing.add(ranges)
            self._check_release(ranges, event.base_epoch)

    def _drop_rolled_back(self, ranges: Ranges, code: str) -> Ranges:
        """Return ranges without copies from an old disk. Without evidence, code is unverified."""
        ranges = self._rolled_back.find_absent(ranges)
        self._findings.unverified[code] += bool(self._possibly_rolled_back.find_present(ranges))
        return self._possibly_rolled_back.find_absent(ranges)

    def _check_last_copies(self, ranges: Ranges) -> None:
        """Without an archive, a plan deletes only released copies of tiles that are not missing."""
        epoch, ownership = self._debited_epoch, self._ownership
        if not 0 < epoch <= len(self._log.epochs):
            return  # reported as unlogged-plan
        missing = ownership.find_missing(ranges, ownership.tree.parents[epoch])
        self._require_empty(missing, "deleted-last-copy", epoch, "deleted its copy of the missing")
        if self._log.epochs[epoch - 1].plans[0].format_version >= FIRST_RELEASE_FORMAT_VERSION:
            unreleased = find_unreleased_copies(ownership, self._satellite, ranges, epoch)
            phrase = "did not wait for the owner to verify its copy, and deleted"
            self._require_empty(unreleased, "delete-before-release", epoch, phrase)

    def _can_know_commit(self, commit_epoch: int, durability: Durability) -> bool:
        """A leader in orbit learns of a commit only from a bundle that the ground sent after it."""
        if durability.last_epoch >= self._epoch:
            return False
        if commit_epoch <= self._log.ground_epoch_count or self._epoch > len(self._log.epochs):
            return True
        schedule = self._log.epochs[self._epoch - 1].plans[0].schedule
        if schedule.leader is None or self._leases.has_uplink(durability.time_s, schedule.start_s):
            return True
        is_in_gap = self._history.has_gap_between(durability.last_epoch, self._epoch)
        self._findings.unverified["delete-before-commit"] += is_in_gap
        return is_in_gap

    def _check_release(self, ranges: Ranges, base_epoch: int) -> None:
        """After a handoff in orbit is committed, a later owner must still verify its copy."""
        pending, stop_epoch = TileSet(ranges), min(self._epoch, len(self._log.epochs) + 1)
        for epoch, change in reversed(self._committed_changes):
            if epoch >= stop_epoch or self._log.epochs[epoch - 1].base.lease is None:
                continue
            epochs = range(self._log.durabilities[epoch].last_epoch + 1, stop_epoch)
            pending.remove(change.returned)  # it had no copy to retain
            for sent, target in zip(change.sent, change.targets, strict=True):
                if deleted := pending.find_present([sent]):
                    pending.remove(deleted)
                    unreleased = self._ownership.find_unreleased(deleted, target, epoch, epochs)
                    if epoch > base_epoch:  # the disk fault has undone the pin of this copy
                        unreleased = self._drop_rolled_back(unreleased, "delete-before-release")
                    phrase = f"did not wait for satellite {target} to verify its copy, and deleted"
                    self._require_empty(unreleased, "delete-before-release", self._epoch, phrase)

    def _shows_damage(self, event: Recovered) -> bool:
        if event.journal_byte_count is None:
            return False
        return event.has_bad_tiles or event.journal_byte_count < self._journal_byte_count

    def _may_hide_truncation(self, event: Recovered, recorded: Ranges, lost: Ranges) -> bool:
        """Return whether a journal that has lost its tail during a gap could explain lost.

        A gap that hides the Stored events of these tiles hides the journal's size too. But the
        journal still has the records of the tiles that arrived before event.account_epoch.
        """
        if event.journal_byte_count is None or TileSet(recorded).find_present(lost):
            return False
        later_tiles = TileSet()
        for epoch, change in self._committed_changes:
            if epoch >= event.account_epoch:
                later_tiles.add([*change.received, *change.returned])
        return not later_tiles.find_absent(lost)

    def _list_later_captures(self, captures: CaptureCheck, recorded: Ranges) -> Ranges:
        """Return recorded and the captures of later commits whose Stored events a gap may hide."""
        changes = (change for epoch, change in self._owned.changes if epoch >= self._epoch)
        later = TileSet(row for item in changes for row in item.captured).list_ranges()
        hidden = captures.find_hidden_tiles(self._satellite, later, self._epoch)
        return TileSet(recorded + hidden).list_ranges()

    def _apply_recovery(self, event: Recovered) -> None:
        previous, self._held = self._held.list_ranges(), TileSet(event.ranges)
        absent = self._held.find_absent(self._collect_required().list_ranges())
        if self._epoch > self._log.ground_epoch_count:  # another fork may own any copy
            self._ever_missing.add(self._held.find_absent(previous))
        has_evidence = self._shows_damage(event)
        # A segment that was set aside as unreadable can return after its storage was reused.
        self._was_disturbed |= has_evidence or count_tiles(event.ranges) > self._max_tile_count
        destroyed: Ranges = []
        if self._captures and self._stored:
            is_damaged = self._is_damaged or has_evidence
            if is_damaged and not self._captures.has_capture_log:
                self._skip_epochs.add(self._epoch)
            if self._follows_lost_file or (self._follows_gap and (is_damaged or self._has_faults)):
                destroyed = self._held.find_absent(
                    self._list_later_captures(self._captures, previous)
                )
            elif is_damaged:
                destroyed = self._held.find_absent(previous)
            self._stored.add_recovery(destroyed, self._follows_lost_file)
            self._stored.destroyed.remove(event.ranges)
            if is_damaged:
                recorded = self._held.find_absent(previous)
                self._ever_missing.add(self._stored.destroyed.find_present(recorded))
            self._possibly_destroyed.add(
                self._ever_missing.find_absent(self._stored.destroyed.find_present(destroyed))
            )
            destroyed = self._stored.destroyed.list_ranges()
        self._note_full_store()
        if self._follows_gap and (self._is_damaged or has_evidence):
            for epoch, change in self._owned.changes:  # the gap may hide their Stored events
                is_provisional = self._get_durable_epoch() < epoch <= self._epoch
                if is_provisional and self._history.has_gap(self._satellite, epoch):
                    self._ever_missing.add(self._held.find_absent(change.received))
        if event.journal_byte_count is not None:
            self._journal_byte_count = event.journal_byte_count
        if self._is_damaged or has_evidence:
            self._rolled_back = TileSet(event.ranges)
        elif self._follows_lost_file:
            self._possibly_rolled_back = TileSet(event.ranges)
        # After a power loss, a missing sync leaves the same evidence as a damaged disk.
        is_explained = self._is_damaged or (has_evidence and not self._follows_gap)
        if not is_explained and (unexplained := self._missing.find_absent(absent)):
            message = self._format_message(self._epoch, "had no disk fault, but lost", unexplained)
            has_evidence |= self._may_hide_truncation(event, previous, unexplained)
            is_in_gap = (self._has_faults or has_evidence) and self._follows_gap
            is_in_gap |= self._follows_lost_file  # the whole directory is then an older copy
            self._findings.add_missing_evidence("tile-lost", message, is_in_gap)
        self._missing = TileSet(absent + destroyed)
        self._ever_missing.add(absent)
        self._is_damaged = self._follows_gap = self._follows_lost_file = False
