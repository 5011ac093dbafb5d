"""What a satellite holds only in memory between a live disk fault and its next saves.

A stop of the whole job is no event of the mission, so the fault injector keeps this state for the
process that `resume` starts (journal/bugs/resume-after-live-fault.md).
"""

import contextlib

import msgspec

from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.store import Account
from orbital_rebalancer.scenario.faults import LIVE_DISK_FAULT_KINDS
from orbital_rebalancer.storage.disk import Disk
from orbital_rebalancer.storage.journal import Journal
from orbital_rebalancer.storage.part_store import PartStore
from orbital_rebalancer.storage.tile_store import TileStore


class SavedState(msgspec.Struct, frozen=True):
    """The two kinds of state that a satellite writes to its disk but reads only at its start."""

    account: Account | None
    parts: dict[str, bytes]


class VolatileState(msgspec.Struct, frozen=True):
    in_memory: SavedState
    on_disk: SavedState | None = None
    """What the fault left. None while the injector applies it."""


def read_saved_state(disk: Disk, volatile: VolatileState | None = None) -> SavedState:
    """Return the state on disk, or that of volatile if the satellite has not saved it since."""
    accounts = [record for record in Journal(disk).recover() if isinstance(record, Account)]
    account, parts = accounts[-1] if accounts else None, PartStore(disk).load_parts()
    if volatile is None:
        return SavedState(account, parts)
    memory, damaged = volatile.in_memory, volatile.on_disk or SavedState(account, parts)
    return SavedState(
        memory.account if encode(account) == encode(damaged.account) else account,
        memory.parts if parts == damaged.parts else parts,
    )


def recover_saved_state(store: TileStore, volatile: VolatileState | None) -> SavedState:
    """Return the state with which a satellite starts, once store has recovered."""
    if volatile is not None:
        with contextlib.suppress(OSError):
            return read_saved_state(store.disk, volatile)
    return SavedState(store.account, PartStore(store.disk, store.record_damage).load_parts())


def must_load_role(job: Job, state: SavedState) -> bool:
    """Whether a satellite reads its parts at its start, so that no later event changes them.

    A plan asks for the replica, and a live fault replaces the disk, possibly before any call.
    """
    settings = job.scenario.faults
    kinds = {fault.kind for fault in job.faults}
    kinds.update(settings.random_kinds if settings.has_random_faults else ())
    may_lead = job.scenario.training.aggregator != "ground"
    return bool(state.parts) or (may_lead and not kinds.isdisjoint(LIVE_DISK_FAULT_KINDS))
