"""Follows a run's log, and compares it with the disks (P1 and P2).

Of the product, the audit imports only the record types. Each entry of each fork has an array with
every tile's owner.
"""

import hashlib
import sqlite3
from collections import Counter, defaultdict
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import safetensors.numpy

from orbital_rebalancer.records.codec import build_decoder
from orbital_rebalancer.records.facts import Fact
from orbital_rebalancer.records.log import (
    Checkpoint,
    Commit,
    Delivery,
    Genesis,
    Lease,
    ModelVersion,
    Plan,
    Succession,
    decode_log_record,
)
from orbital_rebalancer.records.run_directory import WorldRecord
from orbital_rebalancer.records.store import JOURNAL_NAME

from .files import (
    compute_digests,
    compute_sum_checksum,
    list_ids,
    read_file,
    read_store,
    verify_records,
)

NO_OWNER = -1
"""Of a tile that has not been captured. The ground's index is the satellite count."""


class Link(NamedTuple):
    """An entry of any fork, and the state after it."""

    record: Any
    owners: Any
    is_missing: Any
    leader: int | None = None
    round_count: int = 0
    checksum: int | None = None
    """Of the last round's sum, unless the optimizer has restarted since."""
    silent: Any = None


class Erasure(NamedTuple):
    """The driver deleted the files of these tiles between two mission times."""

    satellite: int
    tile_ids: Any
    first_s: float
    last_s: float


def read_payloads(directory: Path, first_index: int = 0) -> list[bytes]:
    """Read the SQLite log in directory, if it has one."""
    uri = f"{(directory / 'commit-log.sqlite').as_uri()}?mode=ro"
    query = "SELECT payload FROM entries WHERE entry_index >= ? ORDER BY entry_index"
    with suppress(sqlite3.OperationalError), closing(sqlite3.connect(uri, uri=True)) as log:
        return [row[0] for row in log.execute(query, [first_index])]
    return []


class Audit:
    """Follows the log while the job runs, and then compares it with the disks and the history."""

    def __init__(self, host_directories: list[Path]) -> None:
        self.directories = host_directories
        self.violations: list[str] = []
        self.counts: Counter[str] = Counter()
        self.payloads: list[bytes] = []
        self.commits: list[Commit] = []
        self.plans: dict[int, Plan] = {}
        self.links: dict[bytes, Link] = {}
        """These three cover every fork."""
        self.head_hash = b""
        """Of the committed chain."""
        self.versions: list[ModelVersion] = []
        self.checkpoints: list[tuple[Checkpoint, Link]] = []
        self.state_names: dict[int, str] = {}
        """By its round count, the state file of each version."""
        self.first_lease_s = np.inf
        self.destroyed: dict[int, set[int]] = defaultdict(set)
        """Per owner, the tiles that were on its disk when the driver damaged it."""
        self.destroyed_file_names: set[str] = set()
        """The files in tensors/ that the driver has damaged on all hosts."""
        self.erasures: list[Erasure] = []
        """The losses that a satellite can notice without reading its tiles."""
        self.host_outages: list[tuple[float, float]] = []
        """The mission times between which the driver kept a host down."""
        self.unreadable_satellites: set[int] = set()
        """Those that had a read outage. They may report intact tiles lost."""
        self.outage_ends_ns: dict[int, int] = defaultdict(int)
        """Per satellite, the wall-clock time at which its last read outage ended."""
        self.damaged_journal_satellites: set[int] = set()
        """Those whose journal the driver damaged. Their tiles may be in unindexed segments."""
        self.restart_count = 0
        """Of the whole job. Only these permit a rewind."""
        self.has_lost_tensors = False
        """Whether the driver has deleted a host's copies of the models."""
        self.limits: list[Any] = []
        """The stopping limits of each entry that states them."""
        self._digests: Any = None
        """By tile id, the digest of the pixels that the audit saw first, or -1."""
        self.local_satellites: list[int] | None = None
        """Set if host_directories are only some of the job's."""

    def require_valid(self, condition: Any, code: str, detail: object) -> None:
        """Count one comparison, and record a violation unless condition holds."""
        self.counts[code] += 1
        if not condition:
            self.violations.append(f"{code}: {detail}")

    def add_entry(self, payload: bytes) -> None:
        """Record an entry that the log has confirmed."""
        record, digest = decode_log_record(payload), hashlib.sha256(payload).digest()
        self.payloads.append(payload)
        self.limits += [record.limits] if getattr(record, "limits", None) else []
        if isinstance(record, Fact):
            return
        if isinstance(record, Genesis):
            self._start_chain(record, digest)
        elif isinstance(record, Delivery):
            self._advance_head(record.previous_hash)
            for checkpoint in record.checkpoints:
                self.versions.append(checkpoint.model)
                self.state_names[checkpoint.round_count] = checkpoint.model.files.state
                self.checkpoints.append((checkpoint, self.links[self.head_hash]))
        elif isinstance(record, Lease) and record.is_rescue:
            self.counts["rescuer_count"] += 1
        else:
            self.links[digest] = link = self._build_link(record)
            if isinstance(record, Lease) or link.leader is None:
                is_chained = record.previous_hash == self.head_hash
                self.require_valid(is_chained, "P2 hash chain", len(self.payloads))
                self._advance_head(digest)

    def _start_chain(self, genesis: Genesis, digest: bytes) -> None:
        self.genesis, self.head_hash = genesis, digest
        self.captures = captures = genesis.class_offsets and self.read_world().captures
        counts = captures.schedule.label_counts if captures else genesis.initial_counts
        satellites = np.tile(np.arange(len(counts), dtype=np.int16), counts.shape[1])
        self.first_owners = satellites.repeat(counts.T.ravel())
        self._digests = np.full(len(self.first_owners), -1)
        if captures:
            self._digests = compute_digests(captures.references[:, None])
        # The tiles that are on board at the start have the first ids of their satellite and class.
        firsts = np.cumsum(counts.T).reshape(counts.T.shape).T - counts
        self._initial_ranges = np.stack([firsts, firsts + genesis.initial_counts], axis=2)
        owners = np.full_like(self.first_owners, NO_OWNER)
        initial_ids = list_ids(self._initial_ranges.reshape(-1, 2))
        owners[initial_ids] = self.first_owners[initial_ids]
        self.was_stored = np.zeros(len(owners), bool)
        """By tile id, whether the audit has ever read it from a store."""
        self.links[digest] = Link(genesis, owners, np.zeros(len(owners), bool))
        self.state_names[0] = genesis.files.state
        self.ground_index = len(counts)

    def get_planned_time_s(self) -> float:
        """Return an upper bound of the present mission time."""
        return max((plan.schedule.deadline_s for plan in self.plans.values()), default=0.0)

    def read_world(self) -> WorldRecord:
        return build_decoder(WorldRecord).decode(read_file(self.directories[0] / "world.msgpack"))

    def _build_link(self, record: Any) -> Link:
        link = self.links[record.previous_hash]._replace(record=record)
        if isinstance(record, Lease):
            self.first_lease_s = min(self.first_lease_s, record.time_s)
            self.counts["lease_count"] += record.holder is not None
            return link._replace(leader=record.holder, checksum=None)
        if isinstance(record, Succession):
            self.require_valid(link.leader is not None, "P2 lease", len(self.payloads))
            self.counts[f"{record.cause}_succession_count"] += 1
            # Like the holder of a new lease, a rescuer starts from the version's model alone.
            checksum = None if record.cause == "rescue" else link.checksum
            return link._replace(leader=record.leader, checksum=checksum)
        if isinstance(record, Plan):
            self.require_valid(record.schedule.leader == link.leader, "P2 lease", record.epoch)
            if record.attempt == 0:
                self.require_valid(record.epoch not in self.plans, "P2 unique epoch", record.epoch)
                self.plans[record.epoch] = record
        return self._apply_commit(record, link) if isinstance(record, Commit) else link

    def _apply_commit(self, commit: Commit, link: Link) -> Link:
        self.commits.append(commit)
        link = link._replace(silent=commit.silent & ~commit.reported)
        self.versions += [commit.model] if commit.model else []
        if outcome := commit.get_round():
            checksum = int(outcome.contributions["checksum"].sum())
            link = link._replace(round_count=link.round_count + 1, checksum=checksum)
        if commit.model:
            self.state_names[link.round_count] = commit.model.files.state
        for data in self._read_tensor_copies(commit.model.files.update) if commit.model else ():
            tensors = safetensors.numpy.load(data)  # a later round deletes this file
            actual = compute_sum_checksum(tensors), tensors["header"][0]
            expected = link.checksum % 2**64, len(commit.model.contributions)
            self.require_valid(actual == expected, "P3 sum", commit.epoch)
        if not (len(commit.lost) or len(commit.handoffs) or commit.returns or commit.captures):
            return link
        owners, is_missing = link.owners.copy(), link.is_missing.copy()
        for _, first, stop in commit.lost.tolist():
            is_missing[first:stop] = True
        rows = zip(commit.handoffs.tolist(), commit.handoff_epochs.tolist(), strict=True)
        for (transfer, first, stop), epoch in rows:
            source, target = self.plans[epoch].schedule.transfers[transfer].item()[:2]
            owner, target = (
                source if source < self.ground_index else target,
                min(target, self.ground_index),
            )
            self.require_valid((owners[first:stop] == owner).all(), "P1 handoff", commit.epoch)
            owners[first:stop], is_missing[first:stop] = target, False
        for satellite, first, stop in commit.returns:
            self.require_valid(is_missing[first:stop].all(), "P1 return", commit.epoch)
            owners[first:stop], is_missing[first:stop] = satellite, False
        for report in commit.captures or ():
            ids = list_ids(report.tiles)
            is_new = (owners[ids] == NO_OWNER) & (self.first_owners[ids] == report.satellite)
            is_new &= self.captures.schedule.times_s[ids] <= commit.time_s
            self.require_valid(is_new.all(), "P1 capture", (commit.epoch, report.satellite))
            owners[ids] = report.satellite
        return link._replace(owners=owners, is_missing=is_missing)

    def _list_uncommitted(self, digest: bytes) -> list[Any] | None:
        """Return the entries from digest back to the head, or None on an abandoned fork."""
        records = []
        while digest != self.head_hash:
            records.append(record := self.links[digest].record)
            if isinstance(record, Genesis):
                return None
            digest = record.previous_hash
        return records

    def _advance_head(self, digest: bytes) -> None:
        records, self.head_hash = self._list_uncommitted(digest), digest
        self.require_valid(records is not None, "P2 extends the head", len(self.payloads))
        for commit in (record for record in records or () if isinstance(record, Commit)):
            for satellite, first, stop in commit.lost.tolist():
                is_destroyed = self.destroyed[satellite].issuperset(range(first, stop))
                is_destroyed |= satellite in self.unreadable_satellites
                detail = commit.epoch, satellite, first, stop
                self.require_valid(is_destroyed, "P1 only destroyed tiles are lost", detail)

    def _read_tensor_copies(self, name: str) -> list[bytes]:
        copies = (read_file(directory / "tensors" / name) for directory in self.directories)
        return [data for data in copies if hashlib.sha256(data).hexdigest() in name]

    def has_intact_file(self, name: str) -> bool:
        return bool(self._read_tensor_copies(name))

    def read_store(self, directory: Path, includes_unindexed: bool = True) -> Any:
        """Return the ids of the intact tiles in directory."""
        initial_ids = list_ids(self._initial_ranges[int(directory.name)])
        size, tile_count = self.genesis.record_byte_count, len(self._digests)
        ids, digests = read_store(directory, initial_ids, size, tile_count, includes_unindexed)
        self._compare_pixels(ids, digests, directory.name)
        self.was_stored[ids] = True
        return ids

    def _compare_pixels(self, ids: Any, digests: Any, holder: str) -> None:
        is_known = self._digests[ids] >= 0
        changed_ids = ids[is_known & (self._digests[ids] != digests)]
        self.require_valid(not len(changed_ids), "P1 pixels", (holder, changed_ids[:3]))
        self._digests[ids[~is_known]] = digests[~is_known]

    def read_ground_tiles(self) -> Any:
        """Return the ids of the tiles in the files that the commits name."""
        held = [list_ids(())]
        for commit in self.commits:
            name = commit.ground_files and commit.ground_files.tiles
            for data in self._read_tensor_copies(name)[:1] if name else ():
                tensors = safetensors.numpy.load(data)
                words, ids = tensors["records"].view("<u8"), tensors["tile_ids"]
                held.append(ids[verify_records(words, ids)])
                self._compare_pixels(ids, compute_digests(words), "ground")
        return np.concatenate(held)

    def audit_stopped_job(self) -> int:
        """Compare the log with the disks. Return how many tiles no committed owner holds."""
        stores = [path for host in self.directories for path in host.glob("satellites/*")]
        held = {int(store.name): self.read_store(store) for store in stores}
        for store in stores:
            self._audit_journal(store, held[int(store.name)])
        held[self.ground_index] = self.read_ground_tiles()
        newest_hash = next(reversed(self.links))
        if self._list_uncommitted(newest_hash):
            self._audit_owners(self.links[newest_hash], held, "P1 provisional owner holds")
        versions = [version.files for version in self.versions]
        for name in [files.model for files in versions] + [files.state for files in versions[-1:]]:
            copy_count = len(self._read_tensor_copies(name))
            self.require_valid(copy_count, "P2 file is intact", name)
            if len(self.directories) > 1 and not self.has_lost_tensors:
                is_durable = 2 * copy_count > len(self.directories)
                self.require_valid(is_durable, "P2 file is on most hosts", name)
        return self._audit_owners(self.links[self.head_hash], held, "P1 owner holds its tiles")

    def _audit_journal(self, store: Path, held_ids: Any) -> None:
        """Unless a fault has damaged it, the journal indexes each owned tile among held_ids.

        A read outage includes the journal, so it counts until the store next writes to that.
        """
        satellite, link = int(store.name), self.links[self.head_hash]
        is_exempt = satellite in self.damaged_journal_satellites
        if end_ns := self.outage_ends_ns[satellite]:
            is_exempt |= all(path.stat().st_mtime_ns <= end_ns for path in store.glob(JOURNAL_NAME))
        if not is_exempt:
            ids = np.setdiff1d(held_ids, self.read_store(store, includes_unindexed=False))
            ids = ids[(link.owners[ids] == satellite) & ~link.is_missing[ids]]
            is_indexed = self.destroyed[satellite].issuperset(ids.tolist())
            self.require_valid(is_indexed, "P1 journal indexes owned tiles", (satellite, len(ids)))

    def _audit_owners(self, link: Link, held: dict[int, Any], code: str) -> int:
        owners, is_excused = link.owners, link.is_missing.copy()
        is_absent = np.isin(owners, self.local_satellites or np.arange(self.ground_index + 1))
        for satellite, ids in held.items():
            is_absent[ids[owners[ids] == satellite]] = False
        for satellite, destroyed in self.destroyed.items():
            ids = np.fromiter(destroyed, np.int64)
            is_excused[ids[owners[ids] == satellite]] = True
        lost_counts = Counter(owners[is_absent & ~is_excused].tolist())
        self.require_valid(not lost_counts, code, lost_counts)
        destroyed_ids = set().union(*self.destroyed.values())
        deleted_ids = set(np.flatnonzero(is_absent).tolist()) - destroyed_ids
        self.require_valid(not deleted_ids, "P1 only destroyed tiles are absent", len(deleted_ids))
        copies = np.unique(np.concatenate(list(held.values())))
        self.is_absent, self.holders = is_absent, np.full_like(owners, NO_OWNER)
        """By tile id, as of the last call: whether its owner lacks it, and a node that has it."""
        for node, ids in held.items():
            self.holders[ids] = node
        self.counts["missing_with_copy_count"] = int((is_absent | link.is_missing)[copies].sum())
        return int(is_absent.sum())

    def audit_final_stores(self, summary: dict[str, Any]) -> None:
        """Compare the log, the disks and the tile counts in the summary of a finished job."""
        is_final = read_payloads(self.directories[0]) == self.payloads
        self.require_valid(is_final, "P2 confirmed entries are final", len(self.payloads))
        missing_count = self.audit_stopped_job()
        stated_count = sum(summary["missing_tile_counts"].values())
        is_stated = missing_count == 0 or summary["verdict"] != "passed"
        detail = f"{missing_count} tiles are missing, and the summary states {stated_count}"
        self.require_valid(is_stated and stated_count >= missing_count, "P1 verdict", detail)
        if self.local_satellites is None:
            counts = stated_count, len(set().union(*self.destroyed.values()))
            self.require_valid(counts[0] <= counts[1], "P1 intact tiles are not missing", counts)
            owners = self.links[self.head_hash].owners
            counts = [int((owners != NO_OWNER).sum()), int((owners == self.ground_index).sum())]
            stated_counts = [summary["tile_count"], summary["ground_tile_count"]]
            self.require_valid(counts == stated_counts, "P1 tile counts", (counts, stated_counts))
            counts = summary["recoverable_tile_count"], self.counts["missing_with_copy_count"]
            self.require_valid(counts[0] <= counts[1], "P1 recoverable tiles exist", counts)
        numbers = [model.version for model in self.versions]
        self.require_valid(numbers == list(range(1, len(numbers) + 1)), "P2 versions", numbers)
        self.counts["missing_tile_count"] = missing_count
