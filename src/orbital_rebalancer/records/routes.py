"""The bundle router's input and output."""

import msgspec

from orbital_rebalancer.base.arrays import FloatArray

MIN_WAIT_S = 5.0
"""A parcel that stays on a node for longer gives up the other routes that were open on arrival."""
MAX_OUTAGE_DETOUR_S = 240.0
"""A parcel tries a recorded outage, which may have ended, if avoiding it would take longer."""
RECHARGE_S = 300.0
"""A hop that one of its ends cannot afford now is assumed to be affordable after this time."""


class FailureRecord(msgspec.Struct, frozen=True, array_like=True, order=True):
    """Until expiry_s, the link between two nodes is expected to have factor times its rate.

    first <= second. If they are equal, the record covers every link to that satellite. A factor
    of 1 replaces the record of an outage or a refusal that has ended.
    """

    first: int
    second: int
    expiry_s: float
    factor: float = 0.0
    min_bits: float = 0.0
    """If positive, an end lacked the energy for a parcel. Smaller ones than this are unaffected."""

    @property
    def is_outage(self) -> bool:
        return not (self.factor or self.min_bits)


class PlannedHop(msgspec.Struct, frozen=True, array_like=True):
    """What the contact plan says about one hop of a route. Each station has its own node."""

    source: int
    target: int
    open_s: float
    """The start of the contact."""
    end_s: float
    """The expected end of the transmission."""
    ready_s: float = 0.0
    """If the route waits for a recorded outage of this hop, the record's expiry."""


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
    failures: tuple[FailureRecord, ...] = ()
    expects_failures: bool = False
    """If so, a route may arrive later in return for fewer relays after its first wait."""
    shared_relays: tuple[int, ...] = ()
    """With expects_failures, the relays of another copy. Each counts as several."""
    may_ignore_outages: bool = True
    """Whether a route may try the recorded outages, which may have ended, to save much time."""
    max_copy_wh: float = float("inf")
    """The bundle may be copied if its routes cost at most this."""
    latest_s: float = float("inf")
    """The search may ignore the routes that arrive later."""


class Routing(msgspec.Struct, frozen=True, tag=True):
    """The contacts of each equal fragment of a bundle. Without a route, arrival_s is infinite."""

    routes: tuple[tuple[int, ...], ...] = ()
    arrival_s: float = float("inf")
    energies_wh: tuple[float, ...] = ()
    """What the satellites spend on each route."""
    free_s: dict[int, float] = {}
    """RouteRequest.free_s with this bundle added."""
    planned_hops: tuple[tuple[PlannedHop, ...], ...] = ()
    """Of each route."""
    failures: tuple[FailureRecord, ...] = ()
    expects_failures: bool = False
    """Both are those of the request."""
    allows_copies: bool = True
    """See RouteRequest.max_copy_wh."""

    @property
    def energy_wh(self) -> float:
        return sum(self.energies_wh, 0.0)
