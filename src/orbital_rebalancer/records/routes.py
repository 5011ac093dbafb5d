"""The bundle router's input and output."""

import msgspec

from orbital_rebalancer.base.arrays import FloatArray


class RouteRequest(msgspec.Struct, frozen=True, tag=True):
    """A bundle that waits at source from ready_s. The node satellite_count is the ground."""

    source: int
    destination: int
    ready_s: float
    bits: float
    free_s: dict[int, float] = {}
    """By contact, the time until which the sender's earlier bundles occupy it."""
    avoided_nodes: tuple[int, ...] = ()
    avoided_contacts: tuple[int, ...] = ()
    is_divisible: bool = True
    spare_wh: FloatArray | None = None
    """What the sender believes that each satellite can spend now."""
    suspects: tuple[int, ...] = ()
    dead_links: tuple[tuple[int, int, float], ...] = ()
    """Sorted (lower node, higher node, time until which the link is expected to stay dead)."""


class Routing(msgspec.Struct, frozen=True, tag=True):
    """The contacts of each equal fragment of a bundle. Without a route, arrival_s is infinite."""

    routes: tuple[tuple[int, ...], ...] = ()
    arrival_s: float = float("inf")
    energies_wh: tuple[float, ...] = ()
    """What the satellites spend on each route."""
    free_s: dict[int, float] = {}
    """RouteRequest.free_s with this bundle added."""

    @property
    def energy_wh(self) -> float:
        return sum(self.energies_wh, 0.0)
