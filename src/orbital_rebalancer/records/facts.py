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


class Charge(Fact, frozen=True, kw_only=True, tag="charge"):
    """What satellites are about to debit at time_s for a parcel's hop or a standby's step.

    It replaces any earlier Charge with the same key, which refunds a load that was refused.
    """

    key: str
    time_s: float
    loads: tuple[ChargedLoad, ...]


class StoppingLimits(msgspec.Struct, frozen=True):
    """The keys of [training] that `resume --set` may change."""

    horizon_s: float
    stop_on_plateau: bool
    energy_budget_wh: float | None


class Limits(Fact, frozen=True, kw_only=True, tag="limits"):
    """Replaces the limits of the Genesis. It is the first entry of its term."""

    limits: StoppingLimits


FactRecord = Faults | Inventories | Charge | Limits
