"""The harness's time service: it ends the waits on nodes that will send nothing more.

It tracks which processes are down, and exposes only timeouts to the leader and the planner.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import cached_property

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.protocol.messages import DeliveryFailure, Tag, TileChunk, Timeout
from orbital_rebalancer.protocol.satellite.tile_stream import ALL_TRANSFERS
from orbital_rebalancer.records.arrays import HopKind


class TimeoutService:
    """The waits of one execution of a plan."""

    def __init__(
        self,
        tag: Tag,
        hops: RecordArray,
        satellite_count: int,
        send_timeout: Callable[[Timeout], None],
    ) -> None:
        self._tag, self._hops, self._send_timeout = tag, hops, send_timeout
        self._ground = satellite_count
        """Stands for every station."""
        is_root = (hops["kind"] == HopKind.REDUCE) & (hops["target"] >= satellite_count)
        self.awaited_roots: set[int] = set(hops["source"][is_root].tolist())
        self.awaited_streams: dict[tuple[int, int, int], int] = {}
        """See StartTimeouts.tile_streams."""
        self.busy_satellites: set[int] = set()
        """Mission time passes the deadline only after each of them has sent TickDone."""
        self._down: set[int] = set()

    @property
    def has_deadline_passed(self) -> bool:
        return not (self.awaited_roots or self.awaited_streams or self.busy_satellites)

    def add_tile_chunk(self, chunk: TileChunk) -> bool:
        """End the streams to the ground that chunk ends. Return whether it is awaited."""
        key, fragments = (chunk.source, chunk.plan_epoch, chunk.transfer), chunk.fragments
        stop = self.awaited_streams.get(key)
        if fragments is None or fragments.stop_offset == stop:
            self._end_streams(key[:2] if chunk.transfer == ALL_TRANSFERS else key)
        return stop is not None

    def _end_streams(self, prefix: tuple[int, ...]) -> None:
        streams = self.awaited_streams.items()
        self.awaited_streams = {key: stop for key, stop in streams if key[: len(prefix)] != prefix}

    @cached_property
    def _receivers(self) -> dict[int, set[int]]:
        """Per sender, the receivers that have not timed out."""
        receivers = defaultdict(set)
        for source, target in self._hops[["source", "target"]].tolist():
            receivers[min(source, self._ground)].add(min(target, self._ground))
        return receivers

    @cached_property
    def _parents(self) -> dict[int, int]:
        hops = self._hops[self._hops["kind"] == HopKind.BROADCAST]
        return dict(zip(hops["target"].tolist(), hops["source"].tolist(), strict=True))

    def handle_down(self, satellites: Iterable[int]) -> None:
        """End all waits on satellites."""
        satellites = sorted(satellites)
        self._down.update(satellites)
        for satellite in satellites:
            self.handle_delivery_failure(DeliveryFailure(self._tag, satellite, None))

    def handle_delivery_failure(self, failure: DeliveryFailure) -> None:
        """End the waits on a broken connection, or on a satellite that has no plan."""
        source = min(failure.source, self._ground)
        targets = set(self._receivers[source])
        if failure.target is None:
            self.busy_satellites.discard(source)
        else:
            targets &= {min(failure.target, self._ground)}
        self._receivers[source] -= targets
        for target in sorted(targets - self._down):
            self._expire_link(source, target)

    def _expire_link(self, source: int, target: int) -> None:
        if target == self._ground:
            self.awaited_roots.discard(source)
            self._end_streams((source,))
            return
        peers = [source]
        if source == self._ground:
            sources = self._hops["source"][self._hops["target"] == target]
            peers = sorted(set(sources[sources >= self._ground].tolist()))
        for peer in peers:
            self._send_timeout(Timeout(self._tag, target, peer, self._parents.get(target) == peer))
