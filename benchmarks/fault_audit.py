"""Audits a run against P1 to P4 for fault_check.py, without the product's checker or stores.

Only the log's decoder is imported. Ownership is one array element per tile. The journal reader,
the checksums, the unpacking of sums and the battery are implemented again here.
"""

import hashlib
import struct
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import safetensors.numpy

from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.codec import build_decoder
from orbital_rebalancer.records.log import Commit, Genesis, Plan, decode_log_record
from orbital_rebalancer.records.run_directory import WorldRecord

TOLERANCE_WH = 1e-6


def compute_keys(count: int) -> Any:
    """Return SplitMix64(i) | 1 for each i below count."""
    state = np.arange(count, dtype=np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        state = (state ^ (state >> shift)) * np.uint64(factor)
    return state ^ (state >> 31) | np.uint64(1)


def list_ids(ranges: Iterable[Any]) -> Any:
    return np.concatenate([np.empty(0, np.int64), *(np.arange(*bounds) for bounds in ranges)])


def read_file(path: Path) -> bytes:
    """Return no bytes if path is absent."""
    with suppress(FileNotFoundError):
        return path.read_bytes()
    return b""


def decode_events(data: bytes) -> list[dict[str, Any]]:
    """Return the complete lines of a part of a history file."""
    events = []
    for line in data.splitlines():
        with suppress(msgspec.DecodeError):
            events.append(msgspec.json.decode(line, type=dict))
    return events


def compute_sum_checksum(tensors: dict[str, Any]) -> int:
    term_count, count, value_bits = tensors["header"].tolist()
    byte_count, bit_count = divmod(value_bits + (term_count - 1).bit_length(), 8)
    whole, rest = np.split(tensors["packed"], [byte_count * count])
    bits = np.unpackbits(rest.reshape(bit_count, -(-count // 8)), axis=1, count=count)
    values = 256 ** np.arange(byte_count) @ whole.reshape(byte_count, count)
    values += (2 ** np.arange(bit_count) @ bits) << 8 * byte_count
    vector = np.concatenate([tensors["exact"], values]).view(np.uint64)
    return int(vector @ compute_keys(len(vector)))


class Audit:
    """Follows the log while the job runs, and then compares it with the disks and the history."""

    def __init__(self, host_directories: list[Path]) -> None:
        self._directories = host_directories
        self.violations: list[str] = []
        self.counts: Counter[str] = Counter()
        self.payloads: list[bytes] = []
        self.commits: list[Commit] = []
        self._plans: dict[int, Plan] = {}
        self.destroyed: dict[int, set[int]] = defaultdict(set)
        """Per satellite, the tiles that were on its disk when the driver damaged it."""
        self.restart_count = 0
        """Of the whole job. Only these permit a rewind."""

    def require_valid(self, condition: Any, code: str, detail: object) -> None:
        """Count one comparison, and record a violation unless condition holds."""
        self.counts[code] += 1
        if not condition:
            self.violations.append(f"{code}: {detail}")

    def add_entry(self, payload: bytes) -> None:
        """Record an entry that the log has confirmed, and read its sum before it is deleted."""
        record = decode_log_record(payload)
        if isinstance(record, Genesis):
            counts, self._record_byte_count = record.initial_counts, record.record_byte_count
            self.satellite_count = len(counts)
            satellites = np.tile(np.arange(len(counts)), counts.shape[1])
            self._initial_owners = satellites.repeat(counts.T.ravel())
        else:
            is_chained = record.previous_hash == hashlib.sha256(self.payloads[-1]).digest()
            self.require_valid(is_chained, "P2 hash chain", len(self.payloads))
        self.payloads.append(payload)
        if isinstance(record, Plan) and record.attempt == 0:
            self._plans[record.epoch] = record
        elif isinstance(record, Commit):
            self.commits.append(record)
            for data in self._read_tensor_copies(record.model.files.update) if record.model else ():
                tensors, rows = safetensors.numpy.load(data), record.model.contributions
                actual = compute_sum_checksum(tensors), tensors["header"][0]
                self.require_valid(
                    actual == (rows["checksum"].sum(), len(rows)), "P3 sum", record.epoch
                )

    def _read_tensor_copies(self, name: str) -> list[bytes]:
        copies = (read_file(directory / "tensors" / name) for directory in self._directories)
        return [data for data in copies if hashlib.sha256(data).hexdigest() in name]

    def read_store(self, directory: Path) -> Any:
        """Return the ids of the intact tiles that a restart would find in directory."""
        segments = np.where(self._initial_owners == int(directory.name), 0, -1)
        positions = np.cumsum(segments == 0) - 1
        journal, offset = read_file(directory / "journal-v1"), 0
        while offset + 8 <= len(journal):
            length, checksum = struct.unpack_from("<II", journal, offset)
            payload = memoryview(journal)[offset + 8 : offset + 8 + length]
            if not 0 < length == len(payload) or zlib.crc32(payload) != checksum:
                offset += 1
                continue
            offset += 8 + length
            record = msgspec.msgpack.decode(payload)
            ids = list_ids(record.get("ranges", ()))
            segments[ids], positions[ids] = record.get("segment", -1), np.arange(len(ids))
        intact, size = [list_ids(())], self._record_byte_count
        for segment in set(segments.tolist()) - {-1}:
            data = read_file(directory / f"segment-{segment}.tiles")
            words = np.frombuffer(data[: len(data) // size * size], "<u8").reshape(-1, size // 8)
            ids = np.flatnonzero((segments == segment) & (positions < len(words)))
            pixels, checksums = words[positions[ids], :-1], words[positions[ids], -1]
            terms = np.column_stack(((ids + 1).astype(np.uint64), pixels ^ (pixels >> 29)))
            intact.append(ids[terms @ compute_keys(size // 8) == checksums])
        return np.concatenate(intact)

    def audit_stopped_job(self) -> int:
        """Compare the confirmed commits with the disks. Return how many tiles no owner holds."""
        owners, is_missing = self._replay_commits(None)
        is_held, is_excused = np.zeros_like(is_missing), is_missing.copy()
        for store in (path for host in self._directories for path in host.glob("satellites/*")):
            ids = self.read_store(store)
            is_held[ids[owners[ids] == int(store.name)]] = True
        for satellite, destroyed in self.destroyed.items():
            ids = np.fromiter(destroyed, np.int64)
            is_excused[ids[owners[ids] == satellite]] = True
        lost_counts = Counter(owners[~is_held & ~is_excused].tolist())
        self.require_valid(not lost_counts, "P1 owner holds its tiles", lost_counts)
        versions = [commit.model.files for commit in self.commits if commit.model]
        for name in [files.model for files in versions] + [files.state for files in versions[-1:]]:
            self.require_valid(self._read_tensor_copies(name), "P2 file is intact", name)
        return int(np.count_nonzero(~is_held))

    def audit_finished_job(self, payloads: list[bytes], summary: dict[str, Any]) -> None:
        """payloads is the final log."""
        self.require_valid(
            payloads == self.payloads, "P2 confirmed entries are final", len(payloads)
        )
        missing_count = self.audit_stopped_job()
        is_stated = missing_count == 0 or summary["verdict"] != "passed"
        self.require_valid(is_stated, "P1 verdict", f"{missing_count} tiles are missing")
        events = defaultdict(list)
        for index, directory in enumerate(self._directories):
            for path in sorted(directory.glob(f"history/host-{index}-*.jsonl")):
                for event in decode_events(path.read_bytes()):
                    events[event["event"]].append(event)
        self._replay_commits(events["Trained"])
        self._audit_batteries(events)
        versions = [commit.model for commit in self.commits if commit.model]
        numbers = [model.version for model in versions]
        self.require_valid(numbers == list(range(1, len(numbers) + 1)), "P2 versions", numbers)
        digest = hashlib.sha256(read_file(self._directories[0] / "model.safetensors")).hexdigest()
        self.require_valid(digest in versions[-1].files.model, "P2 final model", digest)
        rewind_count = len({event["term"] for event in events["Rewound"]})
        self.require_valid(rewind_count <= self.restart_count, "P4 free repeats", rewind_count)
        self.counts.update(missing_tile_count=missing_count, rewind_count=rewind_count)

    def _replay_commits(self, trainings: list[dict[str, Any]] | None) -> tuple[Any, Any]:
        """Return each tile's owner, and whether the log calls it missing."""
        owners, is_missing = self._initial_owners.copy(), np.zeros(len(self._initial_owners), bool)
        samples = {
            (event["epoch"], event["satellite"], event["checksum"]): event["ranges"]
            for event in trainings or ()
        }
        for commit in self.commits:
            if commit.model and trainings:
                self._audit_round(commit, owners, samples)
            for satellite, first, stop in commit.lost.tolist():
                is_destroyed = self.destroyed[satellite].issuperset(range(first, stop))
                self.require_valid(
                    is_destroyed, "P1 only destroyed tiles are lost", (satellite, first)
                )
                is_missing[first:stop] = True
            rows = zip(commit.handoffs.tolist(), commit.handoff_epochs.tolist(), strict=True)
            for (transfer, first, stop), epoch in rows:
                source, target = self._plans[epoch].schedule.transfers[transfer].item()[:2]
                owner = source if source < self.satellite_count else target
                self.require_valid((owners[first:stop] == owner).all(), "P1 handoff", commit.epoch)
                owners[first:stop], is_missing[first:stop] = target, False
        return owners, is_missing

    def _audit_round(self, commit: Commit, owners: Any, samples: dict[Any, Any]) -> None:
        sampled = []
        for satellite, sample_count, checksum in commit.model.contributions.tolist():
            sampled.append(ids := list_ids(samples.get((commit.epoch, satellite, checksum), ())))
            is_owned = len(ids) == sample_count and (owners[ids] == satellite).all()
            self.require_valid(is_owned, "P3 trained by the owner", (commit.epoch, satellite))
        self.require_valid(np.bincount(np.concatenate(sampled)).max() == 1, "P3 once", commit.epoch)

    def _audit_batteries(self, events: dict[str, list[dict[str, Any]]]) -> None:
        """Charge every recorded send and training step that no rewind made void."""
        world = build_decoder(WorldRecord).decode(read_file(self._directories[0] / "world.msgpack"))
        terms = {(event["epoch"], event["attempt"]): event["term"] for event in events["Rewound"]}
        admissions = {
            (event["satellite"], event["epoch"], event["attempt"]): event["admission"]
            for event in events["Debited"]
        }
        loads = defaultdict(list)
        for event in events["Sent"]:
            if event["term"] >= terms.get((event["epoch"], event["attempt"]), 0):
                interval_s, source, target = (
                    (event["start_s"], event["end_s"]),
                    event["source"],
                    event["target"],
                )
                if source < self.satellite_count:
                    loads[source].append((*interval_s, world.transmit_w[source]))
                key = (target, event["epoch"] - event.get("plan_age", 0), event["attempt"])
                if key in admissions and not (admissions[key] and event["kind"] == HopKind.TILES):
                    loads[target].append((*interval_s, world.receive_w[target]))
        for event in events["Trained"]:
            load = (event["start_s"], event["end_s"], world.compute_w[event["satellite"]])
            if (event["epoch"], 0) not in terms or load not in loads[event["satellite"]]:
                loads[event["satellite"]].append(load)
        gains_w = world.sunlit_income_w - world.eclipse_income_w
        for satellite, start_s, end_s in world.sunlight.tolist():
            loads[satellite].append((start_s, end_s, -gains_w[satellite]))
        for satellite in range(self.satellite_count):
            self._audit_battery(world, satellite, loads[satellite])

    def _audit_battery(self, world: Any, satellite: int, loads: list[tuple[float, ...]]) -> None:
        steps = [(max(start_s, 0.0), -power_w) for start_s, _, power_w in loads]
        steps += [(max(end_s, 0.0), power_w) for _, end_s, power_w in loads]
        logged_wh = {commit.time_s: commit.levels_wh[satellite] for commit in self.commits}
        level_wh, previous_s = world.initial_wh[satellite], 0.0
        min_level_wh, max_excess_wh = level_wh, 0.0
        net_w = world.eclipse_income_w[satellite] - world.idle_w[satellite]
        for time_s, step_w in sorted(steps + [(time_s, 0.0) for time_s in logged_wh]):
            if time_s > self.commits[-1].time_s:
                break
            level_wh += net_w * (time_s - previous_s) / 3600
            level_wh = min(level_wh, world.battery_wh[satellite])
            net_w, previous_s = net_w + step_w, time_s
            min_level_wh = min(min_level_wh, level_wh)
            max_excess_wh = max(max_excess_wh, logged_wh.get(time_s, 0.0) - level_wh)
        margin_wh = min_level_wh - world.reserve_wh[satellite]
        self.require_valid(margin_wh > -TOLERANCE_WH, "P4 reserve", (satellite, margin_wh))
        self.require_valid(max_excess_wh < TOLERANCE_WH, "P4 charged", (satellite, max_excess_wh))
