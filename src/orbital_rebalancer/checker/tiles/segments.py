"""Checks what a store confirmed and released against what it did to its segment files (P1)."""

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.tiles.tile_set import TileSet, count_tiles, format_tiles
from orbital_rebalancer.records.history import (
    Deleted,
    Recovered,
    SatelliteEvent,
    SegmentRemoved,
    SegmentSynced,
    Stored,
)


def _join_ranges(ranges: Ranges) -> Ranges:
    """Join each range to the previous one if it continues that. The order stays."""
    joined: Ranges = []
    for first, stop in ranges:
        if joined and joined[-1][1] == first:
            first = joined.pop()[0]
        joined.append((first, stop))
    return joined


class SegmentCheck:
    """Replays one satellite. No disk fault excuses these violations.

    Histories before format version 4 name no segments, so nothing is required of them.
    """

    def __init__(self, satellite: int, record_byte_count: int, findings: Findings) -> None:
        self._satellite, self._record_byte_count = satellite, record_byte_count
        self._findings = findings
        self._unreleased: dict[int, TileSet] = {}
        """Per segment, the tiles that it has had and that no Deleted event has named since."""
        self._last_sync: SegmentSynced | None = None

    def apply_event(self, event: SatelliteEvent, epoch: int) -> None:
        if type(event) is SegmentSynced:
            self._unreleased[event.segment], self._last_sync = TileSet(event.ranges), event
        elif type(event) is Stored and event.segment is not None:
            self._check_stored(event)
        elif type(event) is Recovered:
            self._unreleased |= {key: TileSet(ranges) for key, ranges in event.segments.items()}
        elif type(event) is Deleted:
            for tiles in self._unreleased.values():
                tiles.remove(event.ranges + event.set_aside_ranges)
        elif type(event) is SegmentRemoved:
            self._check_removal(event, epoch)

    def _check_stored(self, event: Stored) -> None:
        synced, self._last_sync = self._last_sync, None
        prefix = (
            f"epoch {event.epoch}: satellite {self._satellite} confirmed "
            f"{format_tiles(event.ranges)} in segment {event.segment}"
        )
        if synced is None or synced.segment != event.segment:
            self._findings.add_violation("receipt-before-sync", f"{prefix} without syncing it")
        elif (
            synced.ranges != _join_ranges(event.ranges)
            or synced.byte_count != count_tiles(event.ranges) * self._record_byte_count
        ):
            contents = (
                f"{synced.byte_count} bytes and intact copies of {format_tiles(synced.ranges)}"
            )
            self._findings.add_violation("stored-other-bytes", f"{prefix}, which had {contents}")

    def _check_removal(self, event: SegmentRemoved, epoch: int) -> None:
        unreleased = self._unreleased.pop(event.segment, TileSet())
        tiles = unreleased.list_ranges()
        if event.intact_ranges is not None:
            tiles = unreleased.find_present(event.intact_ranges)
        for others in self._unreleased.values() if tiles else ():
            tiles = others.find_absent(tiles)
        if tiles:
            self._findings.add_violation(
                "removed-unreleased-tile",
                f"epoch {epoch}: satellite {self._satellite} removed segment {event.segment}, "
                f"which had its only copies of the unreleased {format_tiles(tiles)}",
            )
