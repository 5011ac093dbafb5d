"""The satellite's state machine."""

import math
from collections import deque
from collections.abc import Callable
from copy import copy
from dataclasses import dataclass, field
from dataclasses import replace as replace_fields
from itertools import chain
from typing import NamedTuple, cast

import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.arrays import ByteArray, IntArray, Ranges
from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.base.ranges import (
    RangeSet,
    clip_ranges,
    count_tiles,
    exclude_ranges,
    intersect_ranges,
    merge_ranges,
    subtract_ranges,
    unite_ranges,
)
from orbital_rebalancer.base.spill import Block, SpillBuffer
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.protocol.effects import (
    AdvanceTime,
    Effects,
    GetHeldRanges,
    GetTransferBuffer,
    MeasureLinks,
    Notify,
    ReadGauge,
    ReadTiles,
    ReconcileStore,
    Record,
    SaveAccount,
    ShutDown,
    VerifyDisk,
)
from orbital_rebalancer.protocol.leading.measured_rates import select_reported_rates
from orbital_rebalancer.protocol.messages import (
    MESSAGE_DECODER,
    Conflict,
    DeliveryFailure,
    HopTimeout,
    Message,
    ModelChunk,
    NodeReport,
    PlanMessage,
    StreamMessage,
    SumChunk,
    Tag,
    Tick,
    TickDone,
    TileChunk,
    Timeout,
    build_class_mask,
)
from orbital_rebalancer.protocol.plan_parts import Hop, Part, forward_plan, read_first_part
from orbital_rebalancer.protocol.satellite.admission import (
    Load,
    admit_actions,
    admit_loads,
    apply_gauge,
    find_competing_plan,
    find_plan_stop_s,
    find_shutdown_s,
    get_start_level_wh,
    list_attempt_shutdowns,
    list_idle_shutdowns,
    note_refusal,
    update_reservations,
)
from orbital_rebalancer.protocol.satellite.capture import Camera
from orbital_rebalancer.protocol.satellite.local_round import (
    Contribution,
    RoundAssignment,
    limit_quotas,
    train_round,
)
from orbital_rebalancer.protocol.satellite.model_stream import ModelRelay
from orbital_rebalancer.protocol.satellite.sum_relay import SumRelay
from orbital_rebalancer.protocol.satellite.tile_inbox import drop_settled, list_receipts
from orbital_rebalancer.protocol.satellite.tile_relay import RelayScope, TileRelay
from orbital_rebalancer.protocol.satellite.tile_stream import ALL_TRANSFERS, send_stream_end
from orbital_rebalancer.protocol.state.retention import (
    CAPTURE_COUNT,
    RECLAIMABLE,
    RELEASED,
    RETAINED,
    UNVERIFIED,
    list_status_rows,
    select_owned,
    select_ranges,
    select_stale_releases,
)
from orbital_rebalancer.records.arrays import DISPATCH, HOP, LOOPBACK_CONTACT, HopKind
from orbital_rebalancer.records.captures import CaptureReport
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import Debited, LoadDebited, ReceiptIssued, Trained
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.store import Account, Reservation, TransferBuffer
from orbital_rebalancer.training.client_round import UpdateFunction, compute_update
from orbital_rebalancer.training.models.model import Model

SHORTFALL_DIGITS = 9
"""A smaller difference between a plan's level and the satellite's own is a rounding error."""

_IDLE_TILE_RELAY = TileRelay(RelayScope(0, Tag(0, 0, 0), 0, 0, 0, 0, 0), [], [], TransferBuffer())
"""Serves every plan without tiles. It has no stream, so no call changes it."""
VERIFICATION_BLOCK_BYTES = 2**20
"""The most that one read of _verify_tiles holds in memory."""


def _join_parts(name: str, parts: list[ByteArray]) -> ByteArray:
    return np.concatenate(parts) if len(parts) > 1 else parts[0]


@dataclass(frozen=True)
class SatelliteConfig:
    """A satellite's static configuration."""

    satellite: int
    seed: int
    class_offsets: list[int]
    initial_ranges: Ranges
    """Its tiles at mission time 0, with one range per class."""
    tile_bits: float
    record_byte_count: int
    max_tile_count: float
    energy: EnergyModel
    """The model of this satellite alone."""
    model: Model
    is_link_open: Callable[[Hop], bool]
    compute_update: UpdateFunction = compute_update
    count_finished_samples: Callable[[Recipe, float, float], int | None] = lambda *_: None
    """For a past interval. It returns None unless the processor was throttled."""
    model_hop_s: float = math.inf
    """The time that a model of the nominal size needs on the job's slowest link."""
    has_archive: bool = True
    is_asynchronous: bool = False
    read_stale_releases: Callable[[], dict[int, Ranges]] = dict
    """Returns, by epoch, the tiles that their owners may have lost after reporting in or before it.

    The causes are a stop and a failed host.
    """
    share_array: Callable[[str, list[ByteArray]], ByteArray] = _join_parts
    """Concatenates parts. Equal results of the same name may share their memory on a host."""
    camera: Camera | None = None
    spill_buffer: SpillBuffer = field(default_factory=SpillBuffer)
    """Holds the tiles that arrive before their plan."""


@dataclass
class EpochResult:
    """What a satellite keeps until the commit, so that an amendment can collect it."""

    epoch: int
    contribution: Contribution | None = None
    has_diverged: bool = False
    refusals: dict[int, Admission] = field(default_factory=dict)


class ListedTiles(NamedTuple):
    """The ranges of each status in rows, which most plans repeat. See retention.py."""

    rows: IntArray
    owned: RangeSet
    retained: Ranges
    reclaimable: Ranges
    released: Ranges
    unverified: Ranges
    expected: RangeSet
    """What the store should hold."""
    capture_count: int
    """The satellite's captures that the plan's chain covers."""

    @staticmethod
    def from_rows(rows: IntArray, config: SatelliteConfig) -> "ListedTiles":
        owned = select_owned(rows, config.initial_ranges, config.class_offsets)
        others = list_status_rows(rows)
        retained, reclaimable, released, unverified = (
            select_ranges(others, status)
            for status in (RETAINED, RECLAIMABLE, RELEASED, UNVERIFIED)
        )
        expected = unite_ranges(owned, retained + reclaimable)
        count = count_tiles(select_ranges(others, CAPTURE_COUNT))
        ranges = owned, retained, reclaimable, released, unverified, expected
        return ListedTiles(rows, *ranges, count)


@dataclass(slots=True)
class Execution:
    """The waits that remain before a satellite reports."""

    plan: PlanMessage
    part: Part
    previous_account: Account | None
    tiles: ListedTiles
    trainable: RangeSet
    """Without uncommitted restorations, which only a repeated epoch would already hold."""
    reduce_hop: Hop
    training: tuple[float, float] | None
    tile_relay: TileRelay
    model_relay: ModelRelay
    sum_relay: SumRelay
    shortfall_wh: float


class SatelliteMachine:
    """Executes one plan at a time. A plan with a newer tag supersedes it."""

    def __init__(self, config: SatelliteConfig, account: Account | None) -> None:
        self._config = config
        self._account = account
        self._recovered = account.reservations[-1:] if account else []
        """The last process may have died between saving this debit and recording it."""
        self.tag = Tag(0, 0, 0)
        """The newest tag that was executed, refused or missed."""
        self.refused_tag: Tag | None = None
        """Of the last plan that it refused for its account, rather than for a failure."""
        self.coordinator_slot = 0
        """The coordinator behind the ground stations under tag."""
        self.satellite = config.satellite
        self.is_root = False
        """Whether the leader of tag runs on this satellite."""
        self.has_faults = True
        """Whether scheduled faults can strike. The executor sets this."""
        self.has_replica = False
        """Whether it could take over. The satellite's OrbitRole sets this."""
        self._reserved_epochs: Ranges | None = None
        """See LeaseHeader. None stands for all."""
        self.earlier_deadline_s = 0.0
        """Of the last plan or call. See LeaseHeader."""
        self._tick_end_s = account.tick_end_s if account else 0.0
        self._execution: Execution | None = None
        self._unplanned_relay: TileRelay | None = None
        """Executes the reservations in an epoch that has no plan for this satellite."""
        self._result = EpochResult(0)
        self._tiles = ListedTiles.from_rows(np.empty((0, 2), np.int64), config)
        self._early_tag = self.tag
        self._early_events: deque[StreamMessage | Timeout | Tick | Block] = deque()
        """Of _early_tag, the newest tag whose plan has not arrived. A Block is a TileChunk."""

    @property
    def account(self) -> Account | None:
        return self._account

    @property
    def is_executing(self) -> bool:
        """Whether the actions of a plan are still in progress."""
        return self._execution is not None

    @property
    def report_start_s(self) -> float:
        """The mission time at which the report of the plan in progress must leave."""
        return math.inf if self._execution is None else self._execution.reduce_hop.start_s

    @property
    def has_model_work(self) -> bool:
        """Whether the plan in progress has yet to relay a piece of the model, or to train."""
        execution = self._execution
        return bool(execution and (execution.training or execution.model_relay.inbound))

    @property
    def needs_training(self) -> bool:
        """Whether to call train(), once the messages sent so far have left."""
        execution = self._execution
        if execution is None or execution.training is None:
            return False
        return not execution.model_relay.inbound and execution.model_relay.broadcast is not None

    def handle_event(self, event: Message | Timeout | Tick) -> Effects[None]:
        """Process a message or an expired deadline."""
        if self._recovered:
            debit, satellite = self._recovered.pop(), self._config.satellite
            yield Record(
                Debited(satellite, debit.epoch, 0, debit.level_wh, Admission.ALL, debit.loads)
            )
        if isinstance(event, PlanMessage):
            yield from self._handle_plan(event)
        elif event.tag > self.tag and isinstance(event, Tick) and not event.has_plan:
            yield from self._handle_tick(event)
        elif event.tag > self.tag:
            yield from self._buffer_event(event)
        elif event.tag == self.tag:
            yield from self._dispatch_event(event)
        yield from self._report_if_complete()

    def train(self) -> Effects[None]:
        """Run the pending training step."""
        execution, config = self._execution, self._config
        if execution is None or execution.training is None or not self.needs_training:
            return
        plan, (start_s, end_s), execution.training = execution.plan, execution.training, None
        broadcast, execution.model_relay.broadcast = execution.model_relay.broadcast, None
        assert broadcast is not None
        if not (yield AdvanceTime(end_s)):
            yield from self._report_if_complete()
            return
        version, quotas = plan.header.model_version, execution.part.sample_counts
        finished_count = config.count_finished_samples(plan.header.round.recipe, start_s, end_s)
        if finished_count is not None:
            quotas = limit_quotas(
                quotas, finished_count, (config.seed, self.satellite, self.tag.epoch)
            )
        assignment = RoundAssignment(plan.header, broadcast, execution.trainable, quotas, end_s)
        seed = config.seed, config.satellite
        try:
            contribution = yield from train_round(
                config.model, assignment, config.class_offsets, seed, config.compute_update
            )
        except DivergenceError:
            contribution, self._result.has_diverged = None, True
        self._result.contribution = contribution
        if contribution is not None:
            model_hash = xxh3_64_intdigest(broadcast.data)
            yield Record(
                Trained(
                    satellite=config.satellite,
                    epoch=plan.tag.epoch,
                    start_s=start_s,
                    end_s=end_s,
                    ranges=contribution.ranges,
                    model_version=version,
                    model_hash=model_hash,
                    checksum=contribution.checksum,
                )
            )
        yield from self._report_if_complete()

    def read_account(self, time_s: float) -> Effects[Account]:
        """Return the account, corrected by the battery's gauge."""
        gauge = yield ReadGauge()
        free_s = max(time_s, self.earlier_deadline_s)
        account = apply_gauge(self._config.energy, self._account, gauge, free_s)
        if gauge is None:  # income accrues from now on, and the disk may lack any earlier hop
            account = replace(account, clock_s=time_s)
            yield from self._save_account(account, time_s)
        return account

    def read_level_wh(self, time_s: float) -> Effects[float]:
        account = yield from self.read_account(time_s)
        return get_start_level_wh(self._config.energy, account, time_s, math.inf)

    def _save_account(self, account: Account | None, time_s: float) -> Effects[bool]:
        if account is None or not (yield SaveAccount(account, time_s)):
            return False
        self._account = account
        return True

    def debit_loads(
        self, key: str, loads: list[Load], time_s: float, compute_end_s: float = 0.0
    ) -> Effects[bool]:
        """Durably debit loads outside any plan, and return whether the satellite may draw them."""
        account = yield from self.read_account(time_s)
        account = replace(account, compute_end_s=max(account.compute_end_s, compute_end_s))
        if debited := admit_loads(self._config.energy, account, key, loads, time_s):
            self._log_idle_shutdowns(account, debited.time_s)
        if is_saved := (yield from self._save_account(debited, time_s)):
            yield Record(LoadDebited(self.satellite, key, loads))
        return is_saved

    def copy_without_camera(self) -> "SatelliteMachine":
        """Return a machine for tentative debits: it changes nothing but through its effects."""
        machine = copy(self)
        if self._config.camera is not None:
            machine._config = replace_fields(self._config, camera=None)
        return machine

    def save_accounts(self, accounts: list[Account], time_s: float) -> Effects[bool]:
        """Make the successive accounts of copy_without_camera durable, with one write."""
        account = yield from self.read_account(time_s)
        for debited in accounts:
            self._log_idle_shutdowns(account, debited.time_s)
            account = debited
        return (yield from self._save_account(account, time_s))

    def find_step_load(self, key: str, duration_s: float, time_s: float) -> Effects[Load | None]:
        """Return the load of a standby's step, once its processor is free. None if unaffordable."""
        account, energy = (yield from self.read_account(time_s)), self._config.energy
        start_s = account.load_starts_s.get(key, max(time_s, account.compute_end_s))
        load = start_s, start_s + duration_s, energy.compute_w.item()
        return load if admit_loads(energy, account, key, [load], time_s) else None

    def _buffer_event(self, event: StreamMessage | Timeout | Tick) -> Effects[None]:
        is_plan_timeout = isinstance(event, HopTimeout) and event.kind == HopKind.BROADCAST
        if is_plan_timeout or (isinstance(event, Timeout) and event.is_parent):
            self._advance_tag(event.tag)
            yield Notify(DeliveryFailure(event.tag, self._config.satellite, None))
            return
        if not self._early_events or event.tag > self._early_tag:
            self._early_tag, self._early_events = event.tag, deque()
        if event.tag == self._early_tag:
            add_block, has_tiles = self._config.spill_buffer.add_block, isinstance(event, TileChunk)
            self._early_events.append(add_block(encode(event)) if has_tiles else event)

    def _find_conflict(self, plan: PlanMessage) -> str | None:
        term = max(self.tag.term, self._account.term if self._account else 0)
        if plan.tag.term < term:
            return f"has seen term {term}"
        if self._account is None or plan.tag.epoch > self._account.epoch:
            return None
        if plan.tag.epoch < self._account.epoch:
            return f"has seen epoch {self._account.epoch}"
        if plan.header.base_hash != self._account.base_hash:
            return f"has seen another commit before epoch {plan.tag.epoch}"
        return None

    def _handle_plan(self, plan: PlanMessage) -> Effects[None]:
        satellite = self._config.satellite
        if conflict := self._find_conflict(plan):
            yield Notify(Conflict(plan.tag, f"satellite {satellite} {conflict}"))
            return
        if plan.tag <= self.tag:
            return
        self._advance_tag(plan.tag)
        self.coordinator_slot, lease = plan.header.coordinator_slot, plan.header.lease
        self.is_root = lease is not None and lease.leader == satellite
        self._reserved_epochs = lease.reserved_epochs if lease else None
        if plan.tag.attempt == 0 or self._result.epoch != plan.tag.epoch:
            self._result = EpochResult(plan.tag.epoch)
        execution = yield from self._start_execution(plan)
        if execution is None:
            yield Notify(DeliveryFailure(plan.tag, satellite, None))
            return
        self._execution = execution
        yield from self._replay_early_events()

    def _handle_tick(self, tick: Tick) -> Effects[None]:
        self._advance_tag(tick.tag)
        self._reserved_epochs, self.coordinator_slot = None, tick.coordinator_slot
        if self._account is not None and self._account.lease:
            is_free = self._account.time_s <= tick.start_s
            self._reserved_epochs = tick.reserved_epochs if is_free else []
            self._tick_end_s = tick.end_s
            account = yield from self.read_account(tick.start_s)
            yield from self._save_account(replace(account, tick_end_s=tick.end_s), tick.start_s)
        buffer, interval_s = (yield GetTransferBuffer()), (tick.start_s, tick.end_s)
        if self._config.energy.income_factors:
            account = yield from self.read_account(tick.start_s)
            if account.time_s <= tick.start_s:  # otherwise another fork's plan has watched it
                level_wh = get_start_level_wh(self._config.energy, account, tick.start_s, math.inf)
                yield from self._watch_gauge(level_wh, interval_s, [])
        self._unplanned_relay = self._build_tile_relay(interval_s, [], [], buffer)
        yield from self._unplanned_relay.start_streams()
        yield from self._dispatch_event(tick)
        yield from self._replay_early_events()

    def _advance_tag(self, tag: Tag) -> None:
        self.tag, self._execution, self._unplanned_relay = tag, None, None

    def _replay_early_events(self) -> Effects[None]:
        if self._early_events and self._early_tag <= self.tag:
            tag, events, self._early_events = self._early_tag, self._early_events, deque()
            while events and tag == self.tag:
                if isinstance(event := events.popleft(), Block):
                    event = cast(TileChunk, MESSAGE_DECODER.decode(event.read_all()))
                yield from self._dispatch_event(event)

    def _list_earlier_reservations(self) -> list[Reservation]:
        reservations = self._account.reservations if self._account else []
        epochs = [(0, self.tag.epoch)] if self._reserved_epochs is None else self._reserved_epochs
        return [
            reservation
            for reservation in reservations
            if clip_ranges(epochs, reservation.epoch, reservation.epoch + 1)
        ]

    def _build_tile_relay(
        self,
        interval_s: tuple[float, float],
        new_reservations: list[Reservation],
        planned_hops: list[Hop],
        buffer: TransferBuffer,
    ) -> TileRelay:
        config, tag = self._config, self.tag
        scope = RelayScope(
            config.satellite,
            tag,
            *interval_s,
            config.tile_bits,
            config.record_byte_count,
            config.max_tile_count,
            # The leader lacks the newest captures, including those that are already lost.
            self._add_lost_captures(self._tiles.owned) if config.camera else [],
        )
        reservations = [] if tag.attempt else self._list_earlier_reservations() + new_reservations
        return TileRelay(scope, reservations, planned_hops, buffer)

    def _start_execution(self, plan: PlanMessage) -> Effects[Execution | None]:
        """Debit, forward the plan and send tiles. None if the plan is refused."""
        config, tag, header, part = self._config, plan.tag, plan.header, read_first_part(plan.parts)
        satellite, hops = config.satellite, part.hops
        outbound = [hop for hop in hops if hop.source == satellite]
        if not all(map(config.is_link_open, outbound)):
            return None
        if header.lease is not None:
            if header.start_s < self._tick_end_s:
                self.refused_tag = tag
                return None  # its links serve the reservations of another fork
            self.earlier_deadline_s = header.lease.earlier_deadline_s
        if header.lease is not None or config.energy.income_factors:
            self._account = yield from self.read_account(header.start_s)
        previous_account = self._account
        if (debit := (yield from self._debit_part(plan, part))) is None:
            return None
        level_wh, admission, reservations = debit
        broadcast_hops = [hop for hop in outbound if hop.kind == HopKind.BROADCAST]
        yield from forward_plan(tag, header, plan.parts, plan.first_piece, broadcast_hops, 1)
        training = None if admission == Admission.RELAY_ONLY else part.training
        model_relay = ModelRelay(
            tag, header.round, satellite, hops, training is not None, config.share_array
        )
        if plan.first_piece is not None:
            yield from model_relay.receive_first_piece(plan.first_piece)

        if not np.array_equal(part.owned, self._tiles.rows):
            self._tiles = ListedTiles.from_rows(part.owned.astype(np.int64), config)
        tiles, buffer = (
            self._tiles,
            drop_settled((yield GetTransferBuffer()), part.receipt_requests),
        )
        unsettled = [receipt[2:] for receipt in buffer.received]
        if config.camera and not tag.attempt:
            yield from self._store_captures(config.camera, plan.time_s)
        yield from self._reconcile_store(plan, unsettled + self._list_new_captures())
        tile_relay = _IDLE_TILE_RELAY
        if reservations or unsettled or (self._account and self._account.reservations):
            tensor_hops = [hop for hop in outbound if hop.kind != HopKind.TILES]
            interval_s = (header.start_s, header.deadline_s)
            tile_relay = self._build_tile_relay(interval_s, reservations, tensor_hops, buffer)
            yield from tile_relay.start_streams()
        if admission != Admission.ALL:
            for peer in sorted({hop.target for hop in outbound if hop.kind == HopKind.TILES}):
                yield send_stream_end(tag, satellite, peer, tag.epoch, ALL_TRANSFERS, plan.time_s)

        sum_hops = [hop for hop in hops if hop.kind == HopKind.REDUCE]
        reduce_hop = next(hop for hop in sum_hops if hop.source == satellite)
        sum_hops.remove(reduce_hop)
        owned = tiles.owned
        return Execution(
            plan=plan,
            part=part,
            previous_account=previous_account,
            tiles=tiles,
            trainable=exclude_ranges(owned, unsettled),
            reduce_hop=reduce_hop,
            training=training,
            tile_relay=tile_relay,
            model_relay=model_relay,
            sum_relay=SumRelay(tag, header.round, reduce_hop, sum_hops, self.has_faults),
            shortfall_wh=round(part.level_wh - level_wh, SHORTFALL_DIGITS),
        )

    def _debit_part(
        self, plan: PlanMessage, part: Part
    ) -> Effects[tuple[float, Admission, list[Reservation]] | None]:
        """Return the level before the durable debit, the admission, and any tiles' reservation."""
        tag, header, satellite, account = plan.tag, plan.header, self.satellite, self._account
        debit = admit_actions(
            self._config.energy, account, tag, header, part, self._config.model_hop_s
        )
        if debit is None:
            self.refused_tag = tag
            if header.lease and account:
                yield from self._save_account(note_refusal(account, header), plan.time_s)
            return None
        self._log_idle_shutdowns(account, header.start_s)
        account, level_wh, admission, loads = debit
        reservations = []
        if tile_hops := [hop for hop in part.hops if hop.kind == HopKind.TILES]:
            rows = np.array(tile_hops if admission == Admission.ALL else [], HOP)
            dispatches = np.frombuffer(part.dispatches, DISPATCH)
            reservations = [Reservation(tag.epoch, level_wh, loads, rows, dispatches)]
        if tag.attempt == 0 and (reservations or account.reservations):
            account = update_reservations(account, reservations, header)
        if not (yield from self._save_account(account, plan.time_s)):
            return None
        yield Record(Debited(satellite, tag.epoch, tag.attempt, level_wh, admission, loads))
        if self._config.energy.income_factors:
            is_in_orbit = header.lease is not None and header.lease.leader is not None
            # An amendment in orbit lies within the first plan, whose ShutDown stays in force.
            if not is_in_orbit or header.plan_id == next(iter(account.debits)):
                config, interval_s = self._config, (header.start_s, header.deadline_s)
                stop_s = find_plan_stop_s(config.energy, tag, header, debit, config.model_hop_s)
                yield from self._watch_gauge(level_wh, interval_s, loads, stop_s)
            if camera := self._config.camera:
                camera.log_shutdowns(
                    list_attempt_shutdowns(self._config.energy, tag, header, debit)
                )
        if admission != Admission.ALL:
            self._result.refusals[tag.attempt] = admission
        return level_wh, admission, reservations

    def _watch_gauge(
        self,
        level_wh: float,
        interval_s: tuple[float, float],
        loads: list[Load],
        plan_stop_s: float = math.inf,
    ) -> Effects[None]:
        """If the income falls short within interval_s, stop at the reserve for the rest of it."""
        energy, account = self._config.energy, self._account
        shutdown_s = find_shutdown_s(energy, account, self.tag, level_wh, interval_s, loads)
        yield ShutDown(shutdown_s, interval_s[1], plan_stop_s)

    def _log_idle_shutdowns(self, account: Account | None, end_s: float) -> None:
        """Call this before an account that covers the time up to end_s replaces account."""
        if (camera := self._config.camera) and self._config.energy.income_factors:
            camera.log_shutdowns(list_idle_shutdowns(self._config.energy, account, end_s))

    def _store_captures(self, camera: Camera, time_s: float) -> Effects[None]:
        """Missing tiles keep their storage, since they may come back."""
        assert self._account is not None, "the plan is debited"
        first_number = max(self._account.capture_count, self._tiles.capture_count)
        count = max(camera.count_due_captures(time_s), first_number)
        unlogged_ids = camera.list_unlogged_ids(self._tiles.capture_count, first_number, time_s)
        if first_number < count or len(unlogged_ids):
            tiles, held = self._tiles, (yield GetHeldRanges())
            capacity = self._config.max_tile_count - count_tiles(subtract_ranges(tiles.owned, held))
            capacity -= camera.count_destroyed_tiles(
                tiles.capture_count, first_number, held, time_s
            )
            arguments = unlogged_ids, first_number, self.tag.epoch, time_s, capacity
            if (yield from camera.store_tiles(*arguments)) and first_number < count:
                yield from self._save_account(replace(self._account, capture_count=count), time_s)

    def _list_new_captures(self) -> Ranges:
        """Return the ids of all captures that the plan's chain does not cover."""
        camera = self._config.camera
        return camera.list_tiles(self._tiles.capture_count) if camera else []

    def _add_lost_captures(self, held: RangeSet) -> RangeSet:
        """Return held with the captures that were stored, and that the chain does not cover."""
        if (camera := self._config.camera) is None:
            return held
        return unite_ranges(held, camera.list_stored_tiles(self._tiles.capture_count))

    def _list_excess_captures(self, execution: Execution) -> Effects[Ranges]:
        """Return the newest captures that occupy the storage of the chain's missing tiles.

        They were stored under a plan whose chain did not have those tiles yet. The report skips
        them, as _store_captures would have.
        """
        config, tiles = self._config, execution.tiles
        if config.camera is None or not config.has_archive:
            return []
        held = self._add_lost_captures((yield GetHeldRanges()))
        buffer = drop_settled((yield GetTransferBuffer()), execution.part.receipt_requests)
        added = merge_ranges(
            [receipt[2:] for receipt in buffer.received] + self._list_new_captures()
        )
        tile_count = count_tiles(unite_ranges(tiles.owned, intersect_ranges(added, held)))
        if (excess_count := tile_count - config.max_tile_count) <= 0:
            return []
        return config.camera.list_newest_tiles(tiles.capture_count, held, math.ceil(excess_count))

    def _report_captures(self, held: RangeSet, time_s: float) -> CaptureReport | None:
        if (camera := self._config.camera) is None or self._account is None:
            return None
        stop_number = min(self._account.capture_count, camera.count_due_captures(time_s))
        return camera.build_report(self._tiles.capture_count, stop_number, held, time_s)

    def _reconcile_store(self, plan: PlanMessage, unsettled: Ranges) -> Effects[None]:
        """Delete the copies that plan no longer lists, unless it is behind another fork's."""
        account, tiles, lease = self._account, self._tiles, plan.header.lease
        assert account is not None, "the plan is debited"
        base_epoch = lease.delivered_epoch if lease else plan.tag.epoch - 1
        if base_epoch >= account.delivered_epoch:
            unreleased, pins = self._list_unreleased(tiles), account.pins.values()
            kept = unite_ranges(tiles.owned, chain(unsettled, tiles.retained, unreleased, *pins))
            yield ReconcileStore(kept, base_epoch, tiles.expected)

    def _list_unreleased(self, tiles: ListedTiles) -> Ranges:
        """Without an archive, any copy may be the last one, so only a RELEASED row deletes it.

        A copy whose release is stale stays, and the report returns it as an unlisted copy.
        """
        if self._config.has_archive:
            return []
        all_tiles = [(0, self._config.class_offsets[-1])]
        if not tiles.released:
            return all_tiles
        stale = select_stale_releases(tiles.rows, self._config.read_stale_releases())
        return subtract_ranges(all_tiles, subtract_ranges(tiles.released, stale))

    def _verify_tiles(self, ranges: Ranges, time_s: float) -> Effects[None]:
        """Read the tiles in ranges again, since the next report releases their other copies."""
        if ranges:
            step = max(VERIFICATION_BLOCK_BYTES // self._config.record_byte_count, 1)
            for first, stop in intersect_ranges(ranges, (yield GetHeldRanges())):
                for start in range(first, stop, step):
                    yield ReadTiles([(start, min(start + step, stop))], time_s)
            yield VerifyDisk(time_s)  # an open descriptor still reads a deleted file

    def _dispatch_event(self, event: StreamMessage | Timeout | Tick) -> Effects[None]:
        relay = self._unplanned_relay
        if isinstance(event, Tick):
            epochs = {reservation.epoch for reservation in self._list_earlier_reservations()}
            for peer, epoch in event.receivers:
                if epoch not in epochs:
                    link = (event.satellite, peer)
                    yield send_stream_end(event.tag, *link, epoch, ALL_TRANSFERS, event.start_s)
        elif self._execution is not None:
            yield from self._apply_event(self._execution, event)
        elif isinstance(event, HopTimeout) and event.stream_end is not None:
            yield from self._dispatch_event(event.stream_end)
        elif relay is not None and isinstance(event, TileChunk):
            yield from relay.receive_chunk(event)
        elif relay is not None and isinstance(event, Timeout):
            yield from relay.abort_streams(event.peer)

    def _apply_event(self, execution: Execution, event: StreamMessage | Timeout) -> Effects[None]:
        if isinstance(event, TileChunk):
            yield from execution.tile_relay.receive_chunk(event)
        elif isinstance(event, ModelChunk):
            yield from execution.model_relay.receive_chunk(event)
        elif isinstance(event, SumChunk):
            execution.sum_relay.add_chunk(event)
        elif isinstance(event, Timeout):
            execution.sum_relay.remove_child(event.peer)
            yield from execution.model_relay.abort_streams(event.peer)
            yield from execution.tile_relay.abort_streams(event.peer)
        elif isinstance(event, HopTimeout):
            yield from self._handle_hop_timeout(execution, event)
        else:
            execution.sum_relay.add_report(event)

    def _handle_hop_timeout(self, execution: Execution, timeout: HopTimeout) -> Effects[None]:
        chunk = timeout.stream_end
        if chunk is None:
            execution.sum_relay.remove_child(timeout.source)
            return
        if isinstance(chunk, TileChunk):
            is_awaited = (chunk.plan_epoch, chunk.transfer) in execution.tile_relay.inbound
        else:
            is_awaited = chunk.transfer in execution.model_relay.inbound
        if is_awaited and timeout.time_s <= execution.reduce_hop.start_s:
            execution.sum_relay.add_missed_hop(timeout.kind, timeout.source)
        yield from self._apply_event(execution, chunk)

    def _report_if_complete(self) -> Effects[None]:
        execution, relay = self._execution, self._unplanned_relay
        if relay is not None and not relay.inbound:
            self._unplanned_relay = None
            yield from relay.sync_buffer(relay.scope.end_s)
            yield Notify(TickDone(self.tag, self._config.satellite))
        if execution is None or execution.tile_relay.inbound or execution.model_relay.inbound:
            return
        if self.needs_training:
            return
        result, update = self._result, None
        if execution.part.is_collected and result.contribution:
            result.contribution = result.contribution.restore_update()
            update = result.contribution.update if result.contribution else None
        yield from execution.sum_relay.build_chunk_sends(update)
        if not execution.sum_relay.children:
            self._execution = None
            yield from execution.tile_relay.sync_buffer(execution.reduce_hop.start_s)
            # The report is the end of its hop, so it can name a link that has broken this sum.
            if factors := (yield MeasureLinks(execution.reduce_hop.end_s)):
                peers = (peer for peer in factors if not factors[peer] and peer != self.satellite)
                execution.sum_relay.add_dead_links(list(peers))
                execution.sum_relay.add_slow_links(self._list_late_peers(execution.part, factors))
            report = None
            if execution.part.is_collected:
                report = yield from self._build_report(execution, factors)
            result.contribution = result.contribution and result.contribution.release_update()
            yield execution.sum_relay.build_report_send(report, update)

    def _list_late_peers(self, part: Part, factors: dict[int, float]) -> list[int]:
        """Return the other ends of the hops that do not fit at the measured rates."""
        peers = set()
        for hop in part.hops:
            peer = hop.source if hop.target == self.satellite else hop.target
            factor = None if hop.contact == LOOPBACK_CONTACT else factors.get(peer)
            if factor and not self._config.is_link_open(hop._replace(bits=hop.bits / factor)):
                peers.add(peer)
        return sorted(peers)

    def _build_report(self, execution: Execution, factors: dict[int, float]) -> Effects[NodeReport]:
        result, satellite = self._result, self._config.satellite
        excess = yield from self._list_excess_captures(execution)
        is_pinned = yield from self._pin_tiles(execution, excess)
        yield from self._verify_tiles(execution.tiles.unverified, execution.reduce_hop.start_s)
        buffer, held = (yield GetTransferBuffer()), (yield GetHeldRanges())
        pinned = held if is_pinned else []
        receipts, tiles = list_receipts(buffer, execution.part.receipt_requests, pinned)
        reclaimable = execution.tiles.reclaimable
        reclaimed = intersect_ranges(reclaimable, pinned) if reclaimable else []
        captures = None
        if is_pinned or not excess:
            stored = self._add_lost_captures(held)
            kept = exclude_ranges(stored, excess) if excess else stored
            captures = self._report_captures(kept, execution.plan.time_s)
        if captures:
            tiles = tiles + intersect_ranges(captures.tiles, held)
        if tiles or reclaimed:
            yield Record(ReceiptIssued(satellite, result.epoch, merge_ranges(tiles + reclaimed)))
        previous, contribution = execution.previous_account, result.contribution
        lease = execution.plan.header.lease
        return NodeReport(
            satellite=satellite,
            previous_epoch=previous.epoch if previous else 0,
            previous_base_hash=previous.base_hash if previous else b"",
            refusals=list(result.refusals.items()),
            sample_count=sum(contribution.sample_counts) if contribution else 0,
            class_mask=build_class_mask(contribution.sample_counts) if contribution else b"",
            checksum=contribution.checksum if contribution else 0,
            receipts=receipts,
            lost=subtract_ranges(execution.tiles.owned, held),
            has_diverged=result.has_diverged,
            shortfall_wh=execution.shortfall_wh,
            lacks_replica=bool(lease and satellite in lease.takeovers_s and not self.has_replica),
            reclaimed=reclaimed,
            captures=captures,
            competing_plan=find_competing_plan(self._account, execution.plan.header.start_s),
            unlisted_copies=self._list_unlisted_copies(execution, buffer, held),
            slow_rates=select_reported_rates(satellite, factors) if factors else [],
        )

    def _list_unlisted_copies(
        self, execution: Execution, buffer: TransferBuffer, held: RangeSet
    ) -> Ranges:
        """Return the copies that a closed transfer, another fork or an old disk has left here."""
        if self._config.has_archive or held == execution.tiles.owned:
            return []
        received = drop_settled(buffer, execution.part.receipt_requests).received
        listed = chain(execution.tiles.retained, (receipt[2:] for receipt in received))
        unowned = subtract_ranges(held, execution.tiles.owned)
        return subtract_ranges(unowned, merge_ranges(chain(listed, self._list_new_captures())))

    def _pin_tiles(self, execution: Execution, excess_captures: Ranges) -> Effects[bool]:
        """Before a report: keep the tiles that only some forks will own from being deleted."""
        if execution.plan.header.lease is None or self._account is None:
            return True
        buffer = drop_settled((yield GetTransferBuffer()), execution.part.receipt_requests)
        received = [receipt[2:] for receipt in buffer.received]
        if not (tiles := received + execution.tiles.reclaimable + excess_captures):
            return True
        pinned = merge_ranges(tiles + self._account.pins.get(self.tag.epoch, []))
        pins = {
            epoch: others
            for epoch, ranges in self._account.pins.items()
            if (others := subtract_ranges(ranges, pinned))
        }
        account = replace(self._account, pins=pins | {self.tag.epoch: pinned})
        return (yield from self._save_account(account, execution.reduce_hop.start_s))
