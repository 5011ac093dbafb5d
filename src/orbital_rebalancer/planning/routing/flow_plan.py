"""The result of a solve: routes over contacts, without times."""

import zlib
from operator import attrgetter
from typing import Self

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.records.arrays import TRANSFER


class Route(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Tiles of one class on one path."""

    slot: int
    """Time slot of the first hop. Earlier slots are packed first."""
    source: int
    target: int
    class_index: int
    tile_count: int
    contacts: tuple[int, ...]
    """Row indices in the contact plan, in route order."""


class FlowPlan(msgspec.Struct, frozen=True, kw_only=True):
    """Routes that are still to be packed."""

    routes: tuple[Route, ...] = ()
    end_s: float = 0.0
    """End of the interval that the routes were solved for."""
    look_ahead_end_s: float = 0.0
    """Every contact of the routes starts before this time."""
    bottlenecks: tuple[int, ...] = ()
    """The contacts whose capacity limits the most valuable routes."""

    @property
    def is_empty(self) -> bool:
        """Whether there is no route."""
        return not self.routes

    def list_transfers(self) -> RecordArray:
        """Return one TRANSFER row per route."""
        return np.array(list(map(attrgetter(*TRANSFER.names or ()), self.routes)), TRANSFER)

    def to_bytes(self) -> bytes:
        """Serialize the plan."""
        return zlib.compress(msgspec.msgpack.encode(self, enc_hook=float), 1)  # for NumPy scalars

    @classmethod
    def from_bytes(cls, payload: bytes) -> Self:
        """Invert to_bytes."""
        return msgspec.msgpack.decode(zlib.decompress(payload), type=cls)
