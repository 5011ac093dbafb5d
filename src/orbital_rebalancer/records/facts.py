"""Log entries that are no link of any chain.

A fact records what the harness has observed. No node of the mission reads one, and no hash covers
one, so its position in the log does not change the chain or a seed's result.
"""

import msgspec

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.records.codec import FORMAT_VERSION


class Fact(msgspec.Struct, frozen=True, kw_only=True):
    """The base of the entries that ChainResolver skips."""

    format_version: int = FORMAT_VERSION


class ScheduledFault(msgspec.Struct, frozen=True):
    """A row of faults.schedule or a random fault, with its roles resolved to nodes."""

    fault_id: str
    kind: str
    targets: tuple[int, ...]
    includes_coordinator: bool
    time_s: float
    duration_s: float
    factor: float = 1.0


class RealFault(msgspec.Struct, frozen=True):
    """A failure of a process, host or store that is not part of the scenario."""

    fault_id: str
    name: str
    cause: str


CorruptedUpdate = tuple[int, int, bool]
"""(satellite, epoch, is_repaired), as in the event UpdateCorrupted."""


class Faults(Fact, frozen=True, kw_only=True, tag="faults"):
    """Faults that no earlier entry has. The leader appends it."""

    scheduled: tuple[ScheduledFault, ...] = ()
    applied_ids: tuple[str, ...] = ()
    """The scheduled faults that have damaged a disk."""
    unscheduled: tuple[RealFault, ...] = ()
    corrupted_updates: tuple[CorruptedUpdate, ...] = ()

    def __bool__(self) -> bool:
        return bool(
            self.scheduled or self.applied_ids or self.unscheduled or self.corrupted_updates
        )


class HostInventory(msgspec.Struct, frozen=True):
    """What a host has read from its stores after the last plan."""

    host_index: int
    satellites: tuple[int, ...]
    intact: RecordArray
    """OWNED_RANGE rows of the tiles that passed their checksums, including surplus copies."""


Refusal = tuple[int, int, int, int]
"""(epoch, attempt, satellite, admission), where admission is an Admission or NOT_DEBITED."""
NOT_DEBITED = 3


class Inventories(Fact, frozen=True, kw_only=True, tag="inventories"):
    """Host 0 appends it after a Finish. Each inventory holds until the next Plan."""

    hosts: tuple[HostInventory, ...]
    faults: Faults
    """Those that no leader has logged."""
    refusals: tuple[Refusal, ...] = ()
    """What satellites did not debit of plans on which no leader received their report."""
    preceding_hash: bytes = b""
    """Of the log's entry before this one, so that the last entry identifies a finished log."""
    lost_ground_tiles: tuple[tuple[int, int], ...] = ()
    """The ids of the ground's tiles whose file host 0 lacks. It replaces an earlier entry's."""


ChargedLoad = tuple[int, float, float, float]
"""(satellite, start_s, end_s, power_w)"""


class BatchedHop(msgspec.Struct, frozen=True, array_like=True):
    """The parcel key crosses from the satellite source to the satellite target, by time_s."""

    key: str
    source: int
    target: int
    contact: int
    time_s: float
    segments: list[tuple[float, float]]
    """(start_s, end_s) of each uninterrupted part of the transmission."""
    step_loads: tuple[ChargedLoad, ...] = ()
    """Of the steps that target, a standby, then repeats. Charge.loads has them too."""


class Charge(Fact, frozen=True, kw_only=True, tag="charge"):
    """What satellites are about to debit from time_s on, for parcels' hops or a standby's step.

    It replaces any earlier Charge with the same key, which refunds a load that was refused.
    """

    key: str
    time_s: float
    loads: tuple[ChargedLoad, ...]
    hops: tuple[BatchedHop, ...] = ()
    """Of a batch, in the order of their times. `resume` completes a batch that ends the log."""

    def map_debit_times_s(self) -> dict[int, float]:
        """Return by satellite the time of its last debit of loads."""
        times_s = {load[0]: self.time_s for load in self.loads}
        return times_s | {end: hop.time_s for hop in self.hops for end in (hop.source, hop.target)}


class StoppingLimits(msgspec.Struct, frozen=True):
    """The keys of [training] that `resume --set` may change."""

    horizon_s: float
    stop_on_plateau: bool
    energy_budget_wh: float | None


class Limits(Fact, frozen=True, kw_only=True, tag="limits"):
    """Replaces the limits of the Genesis. It is the first entry of its term."""

    limits: StoppingLimits


FactRecord = Faults | Inventories | Charge | Limits
