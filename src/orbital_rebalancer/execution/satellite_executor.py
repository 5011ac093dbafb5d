"""Executes a satellite's effects. The real process and the simulator both use it."""

from collections.abc import Callable
from contextlib import suppress
from functools import cached_property, partial
from operator import attrgetter
from typing import Any, Protocol

import msgspec

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.execution.fault_gate import FaultGate, get_effect_time_s
from orbital_rebalancer.execution.link_sensor import LinkSensor
from orbital_rebalancer.execution.role_executor import RoleExecutor
from orbital_rebalancer.protocol import effects
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.messages import (
    CallMessage,
    DeliveryFailure,
    HopTimeout,
    Message,
    ModelChunk,
    Notification,
    PlanMessage,
    ReportMessage,
    StepHint,
    SumChunk,
    Tag,
    Tick,
    TickDone,
    TileChunk,
    Timeout,
)
from orbital_rebalancer.protocol.orbit.calls import SaveParts
from orbital_rebalancer.protocol.satellite.state_machine import SatelliteMachine
from orbital_rebalancer.protocol.satellite.tile_stream import ALL_TRANSFERS
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import HistoryEvent, Sent, UpdateCorrupted
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.records.tensor_files import NamedTensors
from orbital_rebalancer.storage.client_state import ClientStateLog, StateCopies, StateVersions
from orbital_rebalancer.storage.journal import AccountCopy
from orbital_rebalancer.storage.part_store import PartStore
from orbital_rebalancer.storage.tile_store import TileStore
from orbital_rebalancer.training.client_round import ClientResult


class Environment(Protocol):
    """A node's surroundings. Endpoints are the satellites, and then the coordinator slots."""

    def send_frame(self, endpoint: int, frame: bytes) -> None:
        """Queue frame, after the events recorded so far. A failure is reported later."""

    def send_notification(self, notification: Notification) -> None:
        """Deliver a deadline notification."""

    def record_event(self, event: HistoryEvent) -> None:
        """Append to the history."""


class SatelliteEnvironment(Environment, Protocol):
    def admit_effect(self, effect: effects.Effect) -> bool:
        """Return False if a scheduled fault prevents effect."""

    def get_gate(self) -> FaultGate:
        """Return the faults of the present attempt."""

    def read_contacts(self, first_index: int) -> RecordArray:
        """Return the CONTACT rows from first_index on, at least up to the attempt's deadline."""

    def read_gauge(self) -> Gauge | None:
        """Return what write_gauge was last given. Faults of the satellite's disk spare it."""

    def write_gauge(self, gauge: Gauge, account_copy: AccountCopy | None) -> None:
        """Durably store both outside the satellite's directory."""

    def build_leader_config(self) -> LeaderConfig:
        """Return the configuration with which the satellite relays parcels, stands by and leads."""


def _count_tensor_bytes(message: Message) -> int:
    match message:
        case PlanMessage(first_piece=data) | ModelChunk(data=data):
            return 0 if data is None else data.nbytes
        case SumChunk(piece=piece) | ReportMessage(last_piece=piece):
            return 0 if piece is None else piece.nbytes
    return 0


def _build_timeout(send: effects.Send) -> Message | None:
    """Return what ends the receiver's wait for the message of send."""
    message = send.message
    stream_end: TileChunk | ModelChunk | None = None
    if isinstance(message, SumChunk):
        return None  # the report that ends the stream times out
    if isinstance(message, TileChunk):
        if message.transfer == ALL_TRANSFERS:
            return message  # stands for timeouts already
        stream_end = msgspec.structs.replace(message, fragments=None)
    elif isinstance(message, ModelChunk):
        stream_end = msgspec.structs.replace(message, data=None)
    return HopTimeout(message.tag, message.source, message.time_s, send.kind, stream_end)


def execute_send(
    environment: Environment, endpoint: int, send: effects.Send, is_admitted: bool
) -> None:
    """Encode, record and queue a message, or else its timeout."""
    if not is_admitted:
        if (timeout := _build_timeout(send)) is not None:
            environment.send_frame(endpoint, encode(timeout))
        return
    message, frame = send.message, encode(send.message)
    if send.bits:
        transfer = message.transfer if isinstance(message, TileChunk | ModelChunk) else -1
        interval = (send.start_s, message.time_s)
        sizes = (len(frame), _count_tensor_bytes(message))
        plan_age = message.tag.epoch - message.plan_epoch if isinstance(message, TileChunk) else 0
        link = (message.source, send.target)
        environment.record_event(
            Sent(*link, *message.tag, send.kind, transfer, *interval, send.bits, *sizes, plan_age)
        )
    environment.send_frame(endpoint, frame)


def compute_result(effect: effects.Train) -> ClientResult | None:
    try:
        return effect.step.compute_result(effect.compute_update)
    except DivergenceError:
        return None


class SatelliteExecutor:
    """Connects a SatelliteMachine to its store and environment."""

    def __init__(
        self,
        machine: SatelliteMachine,
        store: TileStore,
        environment: SatelliteEnvironment,
        satellite_count: int,
        has_barrier: bool,
        flush_frames: Callable[[], None] = lambda: None,
        state_versions: StateVersions | None = None,
        state_copies: StateCopies | None = None,
        commit_debits: Callable[[], None] = lambda: None,
    ) -> None:
        """flush_frames writes the queued frames now, instead of after the event.

        commit_debits completes the gauge syncs that the host's satellites have deferred.
        """
        self._flush_frames, self._commit_debits = flush_frames, commit_debits
        self.machine, machine.has_faults = machine, has_barrier
        self._store = store
        self._state_copies = state_copies
        self._client_states = ClientStateLog(
            store.disk,
            store.record_damage,
            not has_barrier,
            state_versions,
            state_copies,
            machine.satellite,
        )
        self._environment = environment
        self._link_sensor = LinkSensor(machine.satellite, environment.read_contacts)
        self._satellite = machine.satellite
        self._satellite_count = satellite_count
        self._has_barrier = has_barrier
        """See LeaderExecutor."""
        self._last_tags: dict[int, Tag] = {}
        """Per endpoint, the tag of the last message to it."""
        self._call_tags: dict[int, Tag] = {}
        self._role: RoleExecutor | None = None
        self._training: tuple[effects.Effects[None], int] | None = None
        """The handler that awaits finish_training, and its model version."""
        self._flip_seed: int | None = None
        self._shutdown: effects.ShutDown | None = None
        self.has_idle_time = False
        """Set by a caller of run_idle_task. Otherwise SendHint and RunInBackground are skipped."""
        self._idle_task: tuple[Tag, Callable[[], object]] | None = None
        """It only fills a cache for the next call, and must not delay the round of its tag."""

    def handle_event(self, event: Message | CallMessage | Timeout | Tick) -> None:
        """Process a message or an expired deadline."""
        if not isinstance(event, CallMessage):
            self._run_handler(self.machine.handle_event(event))
            return
        self._idle_task = None
        self._get_role_executor().handle_call(event)

    def add_hint(self, hint: StepHint) -> None:
        if self._role is not None:
            self._idle_task = hint.tag, partial(self._role.prepare_step, hint)

    @property
    def has_idle_task(self) -> bool:
        return self._idle_task is not None

    def run_idle_task(self) -> None:
        """Do nothing until this satellite has forwarded the plan and the model, and trained."""
        machine = self.machine
        if self._idle_task and machine.tag >= self._idle_task[0] and not machine.has_model_work:
            (_, task), self._idle_task = self._idle_task, None
            with suppress(Exception):  # The call that needs the result raises it again.
                task()

    def load_role(self, parts: dict[str, bytes]) -> None:
        """Start the role from parts now, instead of from the disk at the first call."""
        self._get_role_executor().load_role(parts)

    def _get_role_executor(self) -> RoleExecutor:
        self._role = self._role or RoleExecutor(
            self._environment.build_leader_config(),
            self.machine,
            self._parts,
            self._environment.admit_effect,
            self.execute_effect,
        )
        return self._role

    def train(self) -> None:
        """Run the machine's pending training step."""
        if effect := self.start_training():
            self.finish_training(compute_result(effect))

    def start_training(self) -> effects.Train | None:
        """Run the pending training step up to its arithmetic, and return that if there is any.

        Pass its result to finish_training before any other call.
        """
        handler, result = self.machine.train(), None
        while True:
            try:
                effect = handler.send(result)
            except StopIteration:
                self._poll_reports()
                return None
            result = self.execute_effect(effect)
            if type(effect) is effects.Train:
                self._training = handler, effect.model_version
                return effect

    def finish_training(self, result: ClientResult | None) -> None:
        """Continue after start_training. result is None if the step has diverged."""
        assert self._training is not None
        (handler, model_version), self._training = self._training, None
        if result is not None and (result.is_repaired or self._flip_seed is not None):
            event = UpdateCorrupted(self._satellite, self.machine.tag.epoch, result.is_repaired)
            self._environment.record_event(event)
        if result is not None and result.client_state:
            self._client_states.save_state(model_version, result.client_state)
        effects.run_effects(handler, self.execute_effect, result)
        self._poll_reports()

    def handle_link_failure(self, endpoint: int) -> None:
        """Report that messages to endpoint may have been lost."""
        if self._last_tags.pop(endpoint, None) == self.machine.tag:
            silence = DeliveryFailure(self.machine.tag, self._satellite, endpoint)
            self._environment.send_notification(silence)
        if call_tag := self._call_tags.pop(endpoint, None):
            self._environment.send_notification(
                DeliveryFailure(call_tag, self._satellite, endpoint)
            )

    def _run_handler(self, handler: effects.Effects[None]) -> None:
        effects.run_effects(handler, self.execute_effect)
        self._poll_reports()

    def _poll_reports(self) -> None:
        if self._role is not None:
            self._role.poll_reports()

    def _admit_effect(self, effect: effects.Effect) -> bool:
        is_admitted, shutdown = self._environment.admit_effect(effect), self._shutdown
        if shutdown is None:
            return is_admitted
        stop_s = shutdown.start_s
        if not isinstance(effect, effects.SaveAccount | SaveParts):
            stop_s = min(stop_s, shutdown.plan_stop_s)
        return is_admitted and not stop_s <= get_effect_time_s(effect) <= shutdown.end_s

    def execute_effect(self, effect: effects.Effect) -> Any:
        """Carry out one effect and return its result."""
        is_admitted = self._admit_effect(effect)
        if (execute := _EFFECT_HANDLERS.get(type(effect))) is None:
            raise TypeError(f"a satellite cannot execute {type(effect).__name__}")
        return execute(self, effect, is_admitted)

    def _prepare_training(self, effect: effects.Train, _: bool) -> None:
        """The caller of start_training computes the result."""
        self._flip_seed = self._environment.get_gate().draw_flip(self.machine.tag.epoch)
        effect.step.flip_seed = self._flip_seed

    def _shut_down(self, effect: effects.ShutDown, _: bool) -> None:
        self._shutdown = effect

    def _send_call(self, call: effects.SendCall, _: bool) -> None:
        self._commit_debits()
        self._call_tags[call.endpoint], self._idle_task = call.message.tag, None
        self._environment.send_frame(call.endpoint, encode(call.message))

    def _send_hint(self, effect: effects.SendHint, _: bool) -> None:
        if self.has_idle_time:
            self._environment.send_frame(effect.endpoint, encode(effect.message))

    def _defer_task(self, effect: effects.RunInBackground, _: bool) -> None:
        if self.has_idle_time:
            self._idle_task = self.machine.tag, effect.task

    def _save_account(self, effect: effects.SaveAccount, is_admitted: bool) -> bool:
        if is_saved := is_admitted and self._store.save_account(effect.account):
            gauge = Gauge._make(_get_gauge_fields(effect.account))
            self._environment.write_gauge(gauge, self._store.account_copy)
        return is_saved

    def _measure_links(self, effect: effects.MeasureLinks, _: bool) -> dict[int, float]:
        if not self._has_barrier:  # Only a scheduled fault changes a link.
            return {}
        return self._link_sensor.measure_links(self._environment.get_gate(), effect.time_s)

    def _stage_tiles(self, effect: effects.StageTiles, is_admitted: bool) -> bool:
        return is_admitted and self._store.stage_tiles(
            effect.epoch, effect.first_id, effect.records, effect.max_tile_count
        )

    def _sync_tiles(self, effect: effects.SyncTiles, is_admitted: bool) -> None:
        if is_admitted:
            self._store.sync_tiles(effect.buffer)

    def _reconcile_store(self, effect: effects.ReconcileStore, _: bool) -> None:
        self._store.reconcile_ownership(effect.owned, effect.base_epoch, effect.expected)

    def _load_client_state(self, effect: effects.LoadClientState, _: bool) -> NamedTensors:
        return self._client_states.load_state(effect.model_version)

    @cached_property
    def _parts(self) -> PartStore:
        return PartStore(self._store.disk, self._store.record_damage, self._store.verify_disk)

    def _save_parts(self, effect: SaveParts, is_admitted: bool) -> bool:
        return is_admitted and self._parts.save_parts(effect.parts)

    def _send_message(self, send: effects.Send, is_admitted: bool) -> None:
        endpoint, message, copies = send.target, send.message, self._state_copies
        if endpoint >= self._satellite_count:
            self._commit_debits()
        # The sync covers the client state of each update in the report.
        if (
            copies
            and isinstance(message, ReportMessage)
            and endpoint not in copies.satellites
            and not copies.sync_slots()
        ):
            self._store.record_damage(copies.file_name)
        if endpoint >= self._satellite_count and self.machine.is_root and self._role is not None:
            self._role.add_report(message)
        else:
            if endpoint >= self._satellite_count:
                endpoint = self._satellite_count + self.machine.coordinator_slot
            self._last_tags[endpoint] = message.tag
            execute_send(self._environment, endpoint, send, is_admitted)
            if type(message) is PlanMessage:  # A round waits for a chain of dozens of relays.
                self._flush_frames()
        if self._has_barrier and isinstance(message, ReportMessage):
            self._environment.send_notification(TickDone(message.tag, self._satellite))


_get_gauge_fields = attrgetter(*Gauge._fields)
_EFFECT_HANDLERS: dict[type, Callable[[SatelliteExecutor, Any, bool], Any]] = {
    effects.Send: SatelliteExecutor._send_message,
    effects.SendCall: SatelliteExecutor._send_call,
    effects.SendHint: SatelliteExecutor._send_hint,
    effects.RunInBackground: SatelliteExecutor._defer_task,
    effects.SaveAccount: SatelliteExecutor._save_account,
    effects.MeasureLinks: SatelliteExecutor._measure_links,
    effects.StageTiles: SatelliteExecutor._stage_tiles,
    effects.SyncTiles: SatelliteExecutor._sync_tiles,
    effects.ReconcileStore: SatelliteExecutor._reconcile_store,
    effects.LoadClientState: SatelliteExecutor._load_client_state,
    effects.LoadParts: lambda self, *_: self._parts.load_parts(),
    SaveParts: SatelliteExecutor._save_parts,
    effects.AdvanceTime: lambda self, effect, is_admitted: is_admitted,
    effects.Train: SatelliteExecutor._prepare_training,
    effects.ShutDown: SatelliteExecutor._shut_down,
    effects.ReadGauge: lambda self, *_: self._environment.read_gauge(),
    effects.Record: lambda self, effect, _: self._environment.record_event(effect.event),
    effects.Notify: lambda self, effect, _: self._environment.send_notification(
        effect.notification
    ),
    effects.ReadTiles: lambda self, effect, _: self._store.read_tiles(effect.ranges),
    effects.VerifyDisk: lambda self, *_: self._store.verify_disk(),
    effects.GetHeldRanges: lambda self, *_: self._store.held,
    effects.GetTransferBuffer: lambda self, *_: self._store.transfer_buffer,
}
"""By type. The last argument is whether the scheduled faults admit the effect."""
