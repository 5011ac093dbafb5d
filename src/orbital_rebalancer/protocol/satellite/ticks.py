"""The on-board clock for reservations of earlier epochs, which the harness stands in for."""

from collections import defaultdict

from orbital_rebalancer.base.arrays import Ranges, RecordArray
from orbital_rebalancer.base.ranges import merge_ranges
from orbital_rebalancer.protocol.messages import Tag, Tick
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.records.transfers import OpenTransfers


def list_reserved_epochs(transfers: OpenTransfers) -> Ranges:
    return merge_ranges((epoch, epoch + 1) for epoch in set(transfers.hop_epochs.tolist()))


def build_ticks(
    tag: Tag, schedule: Schedule, transfers: OpenTransfers, slot: int = 0
) -> tuple[RecordArray, list[Tick]]:
    """Return the reserved hops that fall into schedule, and a Tick for their satellites.

    Reservations lapse during an amendment. slot is that of the coordinator.
    """
    is_due = (transfers.hops["start_s"] < schedule.deadline_s) & (tag.attempt == 0)
    hops, epochs = transfers.hops[is_due], transfers.hop_epochs[is_due]
    if len(hops) == 0:
        return hops, []
    receivers: dict[int, set[tuple[int, int]]] = defaultdict(set)
    for (source, target), epoch in zip(
        hops[["source", "target"]].tolist(), epochs.tolist(), strict=True
    ):
        receivers[source].add((target, epoch))
        receivers.setdefault(target, set())
    members = set(schedule.hops["target"][schedule.hops["kind"] == HopKind.BROADCAST].tolist())
    interval_s = (schedule.start_s, schedule.deadline_s)
    reserved_epochs = list_reserved_epochs(transfers)
    return hops, [
        Tick(tag, node, *interval_s, node in members, sorted(items), reserved_epochs, slot)
        for node, items in receivers.items()
        if node < len(schedule.eligible)
    ]
