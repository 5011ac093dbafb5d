"""Finds the committed release that must precede a deletion in a job without an archive (P1)."""

from collections.abc import Iterator

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.checker.tiles.ownership import Change, Ownership
from orbital_rebalancer.checker.tiles.tile_set import TileSet


def find_unreleased_copies(
    ownership: Ownership, holder: int, ranges: Ranges, plan_epoch: int
) -> Ranges:
    """Return the copies among ranges that the plan of plan_epoch cannot release on holder.

    A commit of the plan's fork must have recorded the copy, by a handoff or as unlisted. After the
    last such commit, an owner must have reported the tile intact.
    """
    pending, unreleased = TileSet(ranges), []
    for epoch, change in reversed(ownership.tiles[holder].changes):
        if epoch >= plan_epoch or not ownership.tree.is_ancestor(epoch, plan_epoch):
            continue
        for owner, copies in _list_recorded_copies(ownership, epoch, change, pending):
            pending.remove(copies)
            epochs = range(epoch + 1, plan_epoch)
            unreleased += ownership.find_unreleased(copies, owner, epoch, epochs)
        if not pending.list_ranges():
            break
    return sorted(unreleased + pending.list_ranges())


def _list_recorded_copies(
    ownership: Ownership, epoch: int, change: Change, pending: TileSet
) -> Iterator[tuple[int, Ranges]]:
    """Yield the copies in pending that change records, with their owner after epoch."""
    for sent, target in zip(change.sent, change.targets, strict=True):
        if copies := pending.find_present([sent]):
            yield target, copies
    if unlisted := pending.find_present(change.unlisted_copies):
        for owner, tiles in enumerate(ownership.tiles):
            if copies := tiles.seek_commit(epoch).find_present(unlisted):
                yield owner, copies
        for owner, tiles in enumerate(ownership.tiles):  # Only another fork had their capture.
            for _, other in tiles.changes if pending.find_present(unlisted) else ():
                if copies := TileSet(pending.find_present(unlisted)).find_present(other.captured):
                    yield owner, copies
