"""Audits a run against P1 to P4, without the product's checker, stores or chain resolver.

    python benchmarks/fault_audit.py HOST_DIRECTORY OBSERVED_FILE

fault_check.py uses the class. The command audits one host of a finished job that lost no disk,
against the output of `fault_observer.py --payloads`. On host 0 it includes the history.

Only the log's decoder is imported. Each entry of each fork has an array with every tile's owner.
"""

import base64
import hashlib
import json
import sqlite3
import sys
from collections import Counter, defaultdict
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import safetensors.numpy
from fault_batteries import compute_levels, list_lease_loads, list_plan_loads
from fault_files import (
    Events,
    compute_sum_checksum,
    decode_events,
    list_ids,
    read_file,
    read_gauges,
    read_store,
)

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

TOLERANCE_WH = 1e-6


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
        self._directories = host_directories
        self.violations: list[str] = []
        self.counts: Counter[str] = Counter()
        self.payloads: list[bytes] = []
        self.commits: list[Commit] = []
        self.plans: dict[int, Plan] = {}
        self._links: dict[bytes, Link] = {}
        """These three cover every fork."""
        self._head_hash = b""
        """Of the committed chain."""
        self._versions: list[ModelVersion] = []
        self._checkpoints: list[tuple[Checkpoint, Link]] = []
        self._state_names: dict[int, str] = {}
        """By its round count, the state file of each version."""
        self._first_lease_s = np.inf
        self.destroyed: dict[int, set[int]] = defaultdict(set)
        """Per satellite, the tiles that were on its disk when the driver damaged it."""
        self.unreadable_satellites: set[int] = set()
        """Those that had a read outage. They may report intact tiles lost."""
        self.outage_ends_ns: dict[int, int] = defaultdict(int)
        """Per satellite, the wall-clock time at which its last read outage ended."""
        self.damaged_journal_satellites: set[int] = set()
        """Those whose journal the driver damaged. Their tiles may be in unindexed segments."""
        self.restart_count = 0
        """Of the whole job. Only these permit a rewind."""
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
        if isinstance(record, Fact):
            return
        if isinstance(record, Genesis):
            counts, self._record_byte_count = record.initial_counts, record.record_byte_count
            satellites = np.tile(np.arange(len(counts), dtype=np.int16), counts.shape[1])
            self._initial_owners = owners = satellites.repeat(counts.T.ravel())
            self._links[digest] = Link(record, owners, np.zeros(len(owners), bool))
            self._head_hash, self._has_archive = digest, record.has_archive
            self._state_names[0] = record.files.state
        elif isinstance(record, Delivery):
            self._advance_head(record.previous_hash)
            for checkpoint in record.checkpoints:
                self._versions.append(checkpoint.model)
                self._state_names[checkpoint.round_count] = checkpoint.model.files.state
                self._checkpoints.append((checkpoint, self._links[self._head_hash]))
        elif isinstance(record, Lease) and record.is_rescue:
            self.counts["rescuer_count"] += 1
        else:
            self._links[digest] = link = self._build_link(record)
            if isinstance(record, Lease) or link.leader is None:
                is_chained = record.previous_hash == self._head_hash
                self.require_valid(is_chained, "P2 hash chain", len(self.payloads))
                self._advance_head(digest)

    def _build_link(self, record: Any) -> Link:
        link = self._links[record.previous_hash]._replace(record=record)
        if isinstance(record, Lease):
            self._first_lease_s = min(self._first_lease_s, record.time_s)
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
        self._versions += [commit.model] if commit.model else []
        if outcome := commit.get_round():
            checksum = int(outcome.contributions["checksum"].sum())
            link = link._replace(round_count=link.round_count + 1, checksum=checksum)
        if commit.model:
            self._state_names[link.round_count] = commit.model.files.state
        for data in self._read_tensor_copies(commit.model.files.update) if commit.model else ():
            tensors = safetensors.numpy.load(data)  # a later round deletes this file
            actual = compute_sum_checksum(tensors), tensors["header"][0]
            expected = link.checksum, len(commit.model.contributions)
            self.require_valid(actual == expected, "P3 sum", commit.epoch)
        if not (len(commit.lost) or len(commit.handoffs) or commit.returns):
            return link
        owners, is_missing = link.owners.copy(), link.is_missing.copy()
        for _, first, stop in commit.lost.tolist():
            is_missing[first:stop] = True
        rows = zip(commit.handoffs.tolist(), commit.handoff_epochs.tolist(), strict=True)
        for (transfer, first, stop), epoch in rows:
            source, target = self.plans[epoch].schedule.transfers[transfer].item()[:2]
            owner = source if source < len(commit.silent) else target
            self.require_valid((owners[first:stop] == owner).all(), "P1 handoff", commit.epoch)
            owners[first:stop], is_missing[first:stop] = target, False
        for satellite, first, stop in commit.returns:
            self.require_valid(is_missing[first:stop].all(), "P1 return", commit.epoch)
            owners[first:stop], is_missing[first:stop] = satellite, False
        return link._replace(owners=owners, is_missing=is_missing)

    def _list_uncommitted(self, digest: bytes) -> list[Any] | None:
        """Return the entries from digest back to the head, or None on an abandoned fork."""
        records = []
        while digest != self._head_hash:
            records.append(record := self._links[digest].record)
            if isinstance(record, Genesis):
                return None
            digest = record.previous_hash
        return records

    def _advance_head(self, digest: bytes) -> None:
        records, self._head_hash = self._list_uncommitted(digest), digest
        self.require_valid(records is not None, "P2 extends the head", len(self.payloads))
        for commit in (record for record in records or () if isinstance(record, Commit)):
            for satellite, first, stop in commit.lost.tolist():
                is_destroyed = self.destroyed[satellite].issuperset(range(first, stop))
                is_destroyed |= satellite in self.unreadable_satellites
                detail = commit.epoch, satellite, first, stop
                self.require_valid(is_destroyed, "P1 only destroyed tiles are lost", detail)

    def _read_tensor_copies(self, name: str) -> list[bytes]:
        copies = (read_file(directory / "tensors" / name) for directory in self._directories)
        return [data for data in copies if hashlib.sha256(data).hexdigest() in name]

    def read_store(self, directory: Path, includes_unindexed: bool = True) -> Any:
        size = self._record_byte_count
        return read_store(directory, self._initial_owners, size, includes_unindexed)

    def audit_stopped_job(self) -> int:
        """Compare the log with the disks. Return how many tiles no committed owner holds."""
        stores = [path for host in self._directories for path in host.glob("satellites/*")]
        held = {int(store.name): self.read_store(store) for store in stores}
        for store in stores:
            self._audit_journal(store, held[int(store.name)])
        newest_hash = next(reversed(self._links))
        if self._list_uncommitted(newest_hash):
            self._audit_owners(self._links[newest_hash], held, "P1 provisional owner holds")
        versions = [version.files for version in self._versions]
        for name in [files.model for files in versions] + [files.state for files in versions[-1:]]:
            self.require_valid(self._read_tensor_copies(name), "P2 file is intact", name)
        return self._audit_owners(self._links[self._head_hash], held, "P1 owner holds its tiles")

    def _audit_journal(self, store: Path, held_ids: Any) -> None:
        """Unless a fault has damaged it, the journal indexes each owned tile among held_ids.

        A read outage includes the journal, so it counts until the store next writes to that.
        """
        satellite, link = int(store.name), self._links[self._head_hash]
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
        is_absent = np.isin(owners, self.local_satellites or np.unique(owners))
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
        self.counts["missing_with_copy_count"] = int(is_absent[copies].sum())
        return int(is_absent.sum())

    def audit_finished_job(self, summary: dict[str, Any]) -> None:
        is_final = read_payloads(self._directories[0]) == self.payloads
        self.require_valid(is_final, "P2 confirmed entries are final", len(self.payloads))
        missing_count = self.audit_stopped_job()
        stated_count = sum(summary["missing_tile_counts"].values())
        is_stated = missing_count == 0 or summary["verdict"] != "passed"
        detail = f"{missing_count} tiles are missing, and the summary states {stated_count}"
        self.require_valid(is_stated and stated_count >= missing_count, "P1 verdict", detail)
        if self.local_satellites is None:
            counts = stated_count, len(set().union(*self.destroyed.values()))
            self.require_valid(counts[0] <= counts[1], "P1 intact tiles are not missing", counts)
            counts = summary["recoverable_tile_count"], self.counts["missing_with_copy_count"]
            self.require_valid(counts[0] <= counts[1], "P1 recoverable tiles exist", counts)
        events: Events = defaultdict(list)
        # A host's own file replaces host 0's copy.
        paths = {
            path.name: path for host in self._directories for path in host.glob("history/*.jsonl")
        }
        plan_epochs: dict[int, int] = {}
        for name in sorted(paths):
            for event in decode_events(paths[name].read_bytes()):
                events[event["event"]].append(event)
                if event["event"] == "Debited":
                    plan_epochs[event["satellite"]] = event["epoch"]
                elif event["event"] == "Deleted" and not self._has_archive:
                    self._audit_deletion(event, self.plans[plan_epochs[event["satellite"]]])
        self._audit_rounds(events)
        self._audit_steps(events)
        self._audit_batteries(events, summary)
        numbers = [model.version for model in self._versions]
        self.require_valid(numbers == list(range(1, len(numbers) + 1)), "P2 versions", numbers)
        digest = hashlib.sha256(read_file(self._directories[0] / "model.safetensors")).hexdigest()
        self.require_valid(digest in self._versions[-1].files.model, "P2 final model", digest)
        first_terms: dict[tuple[int, int], int] = {}
        for event in sorted(events["Sent"], key=lambda event: event["term"]):
            first_terms.setdefault((event["epoch"], event["attempt"]), event["term"])
        terms = {
            event["term"]
            for event in events["Rewound"]
            if first_terms.get((event["epoch"], event["attempt"]), np.inf) < event["term"]
        }
        self.require_valid(len(terms) <= self.restart_count, "P4 free repeats", terms)
        self.counts.update(missing_tile_count=missing_count, rewind_count=len(terms))

    def _audit_deletion(self, event: dict[str, Any], plan: Plan) -> None:
        """As far as the fork of plan knows, another satellite must own and hold each tile."""
        link, ids = self._links[plan.previous_hash], list_ids(event["ranges"])
        owners = link.owners[ids]
        is_last = link.is_missing[ids] | link.silent[owners] | (owners == event["satellite"])
        detail = plan.epoch, event["satellite"], ids[is_last][:3].tolist()
        self.require_valid(not is_last.any(), "P1 no last copy is deleted", detail)

    def _audit_rounds(self, events: Events) -> None:
        samples = {
            (event["epoch"], event["satellite"], event["checksum"], event["model_hash"]): event[
                "ranges"
            ]
            for event in events["Trained"]
        }
        for commit in filter(Commit.get_round, self.commits):
            owners, epoch, sampled = self._links[commit.previous_hash].owners, commit.epoch, []
            for satellite, sample_count, checksum in commit.get_round().contributions.tolist():
                key = epoch, satellite, checksum, self.plans[epoch].round.broadcast_hash
                self.require_valid(key in samples, "P3 training is recorded", (epoch, satellite))
                sampled.append(ids := list_ids(samples.get(key, ())))
                if key in samples:
                    is_owned = len(ids) == sample_count and (owners[ids] == satellite).all()
                    self.require_valid(is_owned, "P3 trained by the owner", (epoch, satellite))
            ids = np.concatenate(sampled)
            self.require_valid(len(np.unique(ids)) == len(ids), "P3 once", epoch)

    def _audit_steps(self, events: Events) -> None:
        """Require that a checkpoint is the result of exactly the rounds of its own chain."""
        inputs, outputs = defaultdict(set), defaultdict(set)
        for event in events["Stepped"]:
            inputs[event["update_checksum"]].add(tuple(event["before"]))
            outputs[event["update_checksum"]].add(tuple(event["after"]))
        for commit in filter(Commit.get_round, self.commits):
            link = self._links[commit.previous_hash]
            previous = link.checksum
            checksum = int(commit.get_round().contributions["checksum"].sum())
            self.require_valid(outputs[checksum], "P3 step is recorded", commit.epoch)
            self.require_valid(
                len(outputs[checksum]) <= len(inputs[checksum]), "P2 replicas agree", commit.epoch
            )
            if outputs[previous] and inputs[checksum]:
                self.require_valid(
                    inputs[checksum] & outputs[previous], "P3 step input", commit.epoch
                )
            elif previous is None and inputs[checksum]:
                self._audit_first_step(link, inputs[checksum], commit.epoch, events)
        sources = {(event["data_hash"], event["source_hash"]) for event in events["ModelEncoded"]}
        for checkpoint, link in self._checkpoints:
            expected = {(checkpoint.data_hash, state[-1]) for state in outputs[link.checksum]}
            is_valid = checkpoint.round_count == link.round_count and (
                expected & sources or not expected
            )
            self.require_valid(is_valid, "P2 checkpoint source", checkpoint.model.version)

    def _audit_first_step(self, link: Link, inputs: set[Any], epoch: int, events: Events) -> None:
        """After a lease or a rescue, the step starts from its chain's version, rounded or not."""
        name = self._state_names.get(link.round_count)
        digests = (event["digest"] for event in events["StateStored"] if event["name"] == name)
        if hashes := {value for digest in digests for value in digest[-2:]}:
            encodings = events["ModelEncoded"]
            hashes |= {item["decoded_hash"] for item in encodings if item["source_hash"] in hashes}
            is_valid = any(state[-2] in hashes for state in inputs)
            self.require_valid(is_valid, "P3 first step input", epoch)

    def _audit_batteries(self, events: Events, summary: dict[str, Any]) -> None:
        """After the first lease the log's levels are estimates, so the gauges are compared."""
        world = build_decoder(WorldRecord).decode(read_file(self._directories[0] / "world.msgpack"))
        loads = list_plan_loads(world, events)
        debits = {
            (event["satellite"], tuple(load))
            for event in events["Debited"] + events["LoadDebited"]
            for load in event["loads"]
        }
        schedules = [self.plans[commit.epoch].schedule for commit in self.commits if commit.round]
        for satellite, load in list_lease_loads(world, events, schedules):
            self.require_valid(
                (satellite, load) in debits, "P4 debit is recorded", (satellite, load)
            )
            loads[satellite].append(load)
        gauges = {
            key: gauge for host in self._directories for key, gauge in read_gauges(host).items()
        }
        exact = [commit for commit in self.commits if commit.time_s <= self._first_lease_s]
        end_s, stated_margin_wh = summary["mission_time_s"], summary["min_reserve_margin_wh"]
        for satellite, reserve_wh in enumerate(world.reserve_wh):
            stated = [(commit.time_s, commit.levels_wh[satellite]) for commit in exact]
            stated += [gauges[satellite]] if schedules and satellite in gauges else []
            times_s = [self.commits[-1].time_s, end_s, *(time_s for time_s, _ in stated)]
            levels_wh = compute_levels(world, satellite, loads[satellite], times_s)
            margin_wh = min(levels_wh.values()) - reserve_wh
            excess_wh = max(level_wh - levels_wh[time_s] for time_s, level_wh in stated)
            self.require_valid(margin_wh > -TOLERANCE_WH, "P4 reserve", (satellite, margin_wh))
            self.require_valid(excess_wh < TOLERANCE_WH, "P4 charged", (satellite, excess_wh))
            lowest_wh = min(level_wh for time_s, level_wh in levels_wh.items() if time_s <= end_s)
            excess_wh = stated_margin_wh - (lowest_wh - reserve_wh)
            self.require_valid(excess_wh < TOLERANCE_WH, "P4 stated margin", (satellite, excess_wh))


def main() -> None:
    directory, observed_path = (Path(argument).resolve() for argument in sys.argv[1:])
    audit = Audit([directory])
    audit.local_satellites = [int(path.name) for path in directory.glob("satellites/*")]
    for row in decode_events(observed_path.read_bytes()):
        if "payload" not in row:
            continue
        index, payload = row["index"], base64.b64decode(row["payload"])
        if index == len(audit.payloads):
            audit.add_entry(payload)
        else:  # a restarted observer has read it again
            audit.require_valid(audit.payloads[index] == payload, "P2 entry is unchanged", index)
    if (directory / "commit-log.sqlite").exists():
        audit.audit_finished_job(json.loads((directory / "summary.json").read_bytes()))
    else:
        audit.audit_stopped_job()
    counts = Counter(violation.partition(":")[0] for violation in audit.violations)
    print(json.dumps({"violation_counts": counts, "comparisons": audit.counts}))
    print(*audit.violations, sep="\n")
    sys.exit(bool(counts))


if __name__ == "__main__":
    main()
