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
    tag: Tag, schedule: Schedule, transfers: OpenTransfers
) -> tuple[RecordArray, list[Tick]]:
    """Return the reserved hops that fall into schedule, and a Tick for each of their ends.

    Reservations lapse during an amendment.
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
        Tick(tag, satellite, *interval_s, satellite in members, sorted(items), reserved_epochs)
        for satellite, items in receivers.items()
    ]
