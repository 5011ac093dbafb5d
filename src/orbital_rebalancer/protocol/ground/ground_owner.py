"""The ground's tiles: it receives them, stores them before their handoff (P1), and trains (P3).

Between epochs, its own copy equals the files that the committed state names. So every
coordinator continues from the log alone, and a rewound epoch has the same result.
"""

import contextlib
import math
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.arrays import ByteArray, IntArray, Ranges, RecordArray
from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.base.ranges import intersect_ranges, merge_ranges, subtract_ranges
from orbital_rebalancer.base.segments import expand_ranges
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.effects import Effects, LoadTensors, Record, run_effects
from orbital_rebalancer.protocol.ground.record_table import RecordTable
from orbital_rebalancer.protocol.ground.version_store import VersionStore
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.messages import NodeReport, Tag, TileChunk
from orbital_rebalancer.protocol.satellite.tile_inbox import drop_settled, list_receipts
from orbital_rebalancer.protocol.satellite.tile_relay import RelayScope, TileRelay
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.protocol.state.retention import list_intervals
from orbital_rebalancer.protocol.state.transfer_ledger import TransferLedger, convert_to_handoffs
from orbital_rebalancer.records.arrays import CONTRIBUTION, DISPATCH, FRAGMENT_COUNT, OWNED_RANGE
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.ground import (
    GROUND_NAME,
    RECORDS_NAME,
    TILE_IDS_NAME,
    GroundFiles,
    describe_lost_file,
    rebuild_tile_file,
)
from orbital_rebalancer.records.history import GroundTrained, UnscheduledFault
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.records.store import Reservation, TransferBuffer
from orbital_rebalancer.records.tensor_files import (
    NamedTensors,
    decode_tensors,
    encode_tensors,
    is_intact,
)
from orbital_rebalancer.records.tiles import list_id_runs, verify_records
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.client_round import compute_update
from orbital_rebalancer.training.local_step import LocalStep, TileDraw
from orbital_rebalancer.training.server_state import add_prefix, select_prefix

_BUFFER_NAME, _CLIENT_PREFIX = "buffer", "client"
_BUFFER_DECODER = build_decoder(TransferBuffer)


def _list_tile_ids(ranges: Ranges) -> IntArray:
    firsts, stops = np.array(merge_ranges(ranges), np.int64).reshape(-1, 2).T
    return expand_ranges(firsts, stops - firsts)


class GroundOwner:
    """One term's view. For an epoch: start_epoch, receive_chunk, train_round, store_tiles."""

    def __init__(self, config: LeaderConfig, server: VersionStore) -> None:
        self._config, self._server = config, server
        self._node = len(config.genesis.levels_wh)
        self._records = RecordTable(config.genesis.record_byte_count, config.spill_directory)
        """Of the owned tiles, and of those in _received."""
        self._received: Ranges = []
        """The complete tiles that await their handoff."""
        self._lost_files: set[str] = set()
        """Those whose tiles are in no file and not in _records."""
        self._lost: Ranges = []
        self._regained: Ranges = []
        """Owned tiles that are absent from _records, or in it again, until a commit says so."""
        self._buffer = TransferBuffer()
        self._client_state: NamedTensors = {}
        self._relay: TileRelay | None = None

    def recover_tiles(self, committed: CommittedState) -> Effects[None]:
        """Load the files of committed. A lost file of tiles is rebuilt from the ground archive."""
        ownership, expected = committed.ownership, self._list_trainable_tiles(committed)
        held: Ranges = []
        for name, ranges in committed.get_ground_tiles().items():
            data = yield LoadTensors(name, awaits_absent_hosts=False)
            if data is None and committed.has_archive:
                data = yield from self._rewrite_tiles(name, ranges, self._config.read_archive)
            is_unlogged_loss = data is None and intersect_ranges(ranges, expected)
            if is_unlogged_loss and (data := (yield LoadTensors(name))) is None:
                yield Record(UnscheduledFault(GROUND_NAME, describe_lost_file(name)))
            if data is None:
                self._lost_files.add(name)
            else:
                self._add_records(decode_tensors(data))
                held += ranges
        missing = list_intervals(ownership, ownership.is_missing & (ownership.owners == self._node))
        self._lost = subtract_ranges(expected, merge_ranges(held))
        self._regained = intersect_ranges(missing, merge_ranges(held))
        if not (name := committed.ground_buffer_file):
            return
        if (data := (yield LoadTensors(name))) is None:
            # The senders still own these tiles, and send them again. The client state is lost.
            yield Record(UnscheduledFault(GROUND_NAME, describe_lost_file(name)))
            return
        tensors = decode_tensors(data)
        self._buffer = _BUFFER_DECODER.decode(tensors[_BUFFER_NAME].tobytes())
        self._client_state = select_prefix(tensors, _CLIENT_PREFIX)
        self._received = list_id_runs(tensors[TILE_IDS_NAME])
        self._add_records(tensors)

    def _add_records(self, tensors: NamedTensors) -> None:
        self._records.add_records(tensors[TILE_IDS_NAME], tensors[RECORDS_NAME])

    @property
    def has_unlogged_changes(self) -> bool:
        """Whether recover_tiles has found other tiles than the committed state expects.

        No plan may run until a commit has them: it could draw a lost tile, or release its copy.
        """
        return bool(self._lost or self._regained)

    def add_inventory_changes(self, commit: Commit) -> Commit:
        """Return commit with the tiles that recover_tiles has missed or found again."""
        if not self.has_unlogged_changes:
            return commit
        lost = np.array([(self._node, *bounds) for bounds in self._lost], OWNED_RANGE)
        returns = tuple((self._node, *bounds) for bounds in self._regained)
        self._lost, self._regained = [], []
        return msgspec.structs.replace(
            commit, lost=np.concatenate((commit.lost, lost)), returns=commit.returns + returns
        )

    def repair_files(self, committed: CommittedState) -> Effects[None]:
        """Before the job ends: verify the files of committed, and rewrite the lost ones."""

        def read_records(first: int, stop: int) -> ByteArray:
            return self._records.read_records(np.arange(first, stop))

        for name, ranges in committed.get_ground_tiles().items():
            if name not in self._lost_files and not (yield LoadTensors(name, False)):
                with contextlib.suppress(OSError):  # Both copies are lost, as the summary says.
                    yield from self._rewrite_tiles(name, ranges, read_records)
        if (name := committed.ground_buffer_file) and not (yield LoadTensors(name, False)):
            data = encode_tensors(self._pack_buffer())
            if is_intact(name, data):
                yield from self._server.replace_file(name, data)

    def _rewrite_tiles(
        self, name: str, ranges: Ranges, read_records: Callable[[int, int], ByteArray]
    ) -> Effects[bytes | None]:
        if (data := rebuild_tile_file(name, ranges, read_records)) is not None:
            yield from self._server.replace_file(name, data)
        return data

    def start_epoch(
        self, tag: Tag, schedule: Schedule, ledger: TransferLedger
    ) -> dict[tuple[int, int, int], int]:
        """Return StartTimeouts.tile_streams. ledger includes the epoch's plan."""
        hops, epochs = ledger.transfers.hops, ledger.transfers.hop_epochs
        if tag.attempt or not (is_downlink := hops["target"] >= self._node).any():
            return {}
        reservations = [
            Reservation(
                epoch, 0.0, [], hops[is_downlink & (epochs == epoch)], np.zeros(0, DISPATCH)
            )
            for epoch in np.unique(epochs[is_downlink]).tolist()
        ]
        sizes = 8 * self._config.scenario.data.tile_bytes, self._config.genesis.record_byte_count
        scope = RelayScope(self._node, tag, schedule.start_s, schedule.deadline_s, *sizes, math.inf)
        self._relay = TileRelay(scope, reservations, [], self._buffer)
        run_effects(self._relay.start_streams(), self._execute_effect)
        return {(source, *key): stop for key, (source, _, stop) in self._relay.inbound.items()}

    def receive_chunk(self, chunk: TileChunk) -> None:
        assert self._relay is not None, "only the streams of start_epoch are delivered"
        run_effects(self._relay.receive_chunk(chunk), self._execute_effect)

    def _execute_effect(self, effect: effects.Effect) -> Any:
        """Serve the relay from memory. store_tiles makes the result durable."""
        match effect:
            case effects.GetHeldRanges():
                return []  # Only the allocation of storage reads it, and the ground has no limit.
            case effects.StageTiles(first_id=first_id, records=records):
                tile_ids = first_id + np.arange(len(records))
                if is_intact := bool(verify_records(records, tile_ids).all()):
                    self._records.add_records(tile_ids, records.copy())
                    self._received.append((first_id, first_id + len(records)))
                return is_intact
            case effects.SyncTiles(buffer=buffer):
                self._buffer = buffer or self._buffer
                return None
        raise TypeError(f"the ground's store cannot execute {type(effect).__name__}")

    def _list_trainable_tiles(self, committed: CommittedState) -> Ranges:
        ownership = committed.ownership
        return list_intervals(ownership, (ownership.owners == self._node) & ~ownership.is_missing)

    def train_round(
        self, plan: Plan, committed: CommittedState
    ) -> Effects[tuple[PackedUpdate, RecordArray] | None]:
        """Return the update and its CONTRIBUTION row, or None if training has diverged."""
        schedule, config, version = plan.schedule, self._config, committed.round_count
        assert schedule.ground_round
        broadcast = yield from self._server.publish_broadcast(schedule)
        draw = TileDraw(
            committed.ownership.class_offsets.tolist(),
            (config.scenario.seed, self._node, version),
            schedule.ground_round.sample_counts.tolist(),
        )
        recipe = schedule.get_recipe()
        step = LocalStep(config.trained_model, recipe, broadcast, draw, self._client_state)
        ranges = step.draw_tiles(self._list_trainable_tiles(committed))
        step.set_records(self._records.read_records(step.tile_ids))
        try:
            result = step.compute_result(compute_update)
        except DivergenceError:
            return None
        self._client_state = result.client_state or self._client_state
        model_hash = xxh3_64_intdigest(broadcast.data)
        yield Record(GroundTrained(plan.epoch, ranges, version, model_hash, result.checksum))
        row = self._node, len(step.tile_ids), result.checksum
        return result.update, np.array([row], CONTRIBUTION)

    def add_handoffs(self, commit: Commit, ledger: TransferLedger) -> Commit:
        """Return commit with the handoffs of the tiles that have arrived by its deadline."""
        relay, self._relay = self._relay, None
        if relay is not None:
            run_effects(relay.sync_buffer(commit.time_s), self._execute_effect)
        targets = ledger.transfers.rows["target"]
        if not (is_downlink := targets >= self._node).any():
            return commit
        requests = ledger.build_receipt_requests()[is_downlink].tolist()
        receipts, _ = list_receipts(self._buffer, requests, merge_ranges(self._received))
        reports = (
            NodeReport(station, 0, b"", [], 0, b"", 0, receipts, [])
            for station in np.unique(targets[is_downlink]).tolist()
        )
        tiles, rewinds = ledger.evaluate_receipts(reports, [])
        handoffs, epochs = convert_to_handoffs(tiles)
        assert commit.handoff_epochs is not None
        return msgspec.structs.replace(
            commit,
            handoffs=np.concatenate((commit.handoffs, handoffs)),
            handoff_epochs=np.concatenate((commit.handoff_epochs, epochs)),
            rewinds=tuple(sorted((dict(rewinds) | dict(commit.rewinds)).items())),
        )

    def store_tiles(self, commit: Commit, ledger: TransferLedger) -> Effects[Commit]:
        """Make the state after commit durable, and return commit with the names of its files."""
        buffer = self._buffer
        if not (buffer.received or buffer.partial_tiles or self._server.list_ground_files()):
            return commit
        is_own = ledger.find_transfers(commit.get_handoff_ids())["target"] >= self._node
        tile_ids = _list_tile_ids(commit.handoffs[is_own][["first", "stop"]].tolist())
        tiles = self._pack_records(tile_ids) if len(tile_ids) else {}
        rows = ledger.apply_commit(commit).transfers.rows
        firsts = rows["settled_tile_count"] * FRAGMENT_COUNT
        buffer = drop_settled(buffer, np.column_stack((rows["id"], firsts, firsts)).tolist())
        self._buffer = TransferBuffer(buffer.received, buffer.partial_tiles)
        self._received = [receipt[2:] for receipt in buffer.received]
        names = yield from self._server.store_ground_files(tiles, self._pack_buffer())
        return msgspec.structs.replace(commit, ground_files=GroundFiles(*names))

    def _pack_buffer(self) -> NamedTensors:
        pending_ids = _list_tile_ids(self._received)
        state = add_prefix(self._client_state, _CLIENT_PREFIX) | self._pack_records(pending_ids)
        return state | {_BUFFER_NAME: np.frombuffer(encode(self._buffer), np.uint8)}

    def _pack_records(self, tile_ids: IntArray) -> NamedTensors:
        return {TILE_IDS_NAME: tile_ids, RECORDS_NAME: self._records.read_records(tile_ids)}
