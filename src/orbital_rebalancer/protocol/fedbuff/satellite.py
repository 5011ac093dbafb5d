"""A satellite's side of FedBuff: it stores slices, trains, and keeps the update for a later pass.

The synchronous machine executes each plan, debits its training and builds its report. This one
completes the report before it leaves.

An update is computed and stored as soon as its training begins. In a job with scheduled faults, it
is returned only if the satellite has run through every epoch that the training overlaps.
"""

from dataclasses import dataclass

import msgspec
import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.protocol.effects import (
    AdvanceTime,
    Effects,
    LoadParts,
    Notify,
    Record,
    Send,
)
from orbital_rebalancer.protocol.messages import (
    EncodedReports,
    Message,
    PlanMessage,
    ReportMessage,
    SessionOrder,
    SessionReport,
    Tick,
    Timeout,
)
from orbital_rebalancer.protocol.orbit.calls import SaveParts
from orbital_rebalancer.protocol.plan_parts import read_first_part
from orbital_rebalancer.protocol.satellite.admission import find_shutdown_s
from orbital_rebalancer.protocol.satellite.local_round import (
    RoundAssignment,
    limit_quotas,
    train_round,
)
from orbital_rebalancer.protocol.satellite.state_machine import SatelliteConfig, SatelliteMachine
from orbital_rebalancer.protocol.satellite.sum_relay import MESSAGE_HEADER_BYTES, truncate_reports
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.history import Debited, Trained
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.store import Account
from orbital_rebalancer.records.updates import PackedUpdate, slice_bytes

_MODEL, _UPDATE, _PROGRESS = "model-", "update-", "progress-"
"""The prefixes of the parts' names, which end with an epoch."""

_StoredUpdate = tuple[SessionReport, PackedUpdate | None]
_UPDATE_DECODER: msgspec.msgpack.Decoder[_StoredUpdate] = build_decoder(_StoredUpdate)
_PROGRESS_DECODER = msgspec.msgpack.Decoder(tuple[int, float])
"""The last epoch that a training has run through without a gap, and the training's end_s."""


@dataclass
class _Session:
    plan: PlanMessage
    order: SessionOrder
    debit: Debited | None = None
    report: Send | None = None
    """Set while the report awaits the training."""
    broadcast: bytes = b""


class FedBuffSatellite(SatelliteMachine):
    """Its parts allow the last session to be executed again with the same result."""

    def __init__(self, config: SatelliteConfig, account: Account | None) -> None:
        super().__init__(config, account)
        self._session: _Session | None = None
        self._deadline_s = 0, 0.0
        """The newest epoch whose plan or tick has arrived, and its end."""

    @property
    def needs_training(self) -> bool:
        session = self._session
        return session is not None and session.report is not None and session.plan.tag == self.tag

    def handle_event(self, event: Message | Timeout | Tick) -> Effects[None]:
        if isinstance(event, Tick) and event.tag >= self.tag:
            self._deadline_s = event.tag.epoch, event.end_s
        elif isinstance(event, PlanMessage) and event.tag > self.tag:
            self._deadline_s = event.tag.epoch, event.header.deadline_s
            if event.header.session is not None:
                self._session = _Session(event, event.header.session)
                event = replace(event, first_piece=None)
        handler, result = super().handle_event(event), None
        while True:
            try:
                effect = handler.send(result)
            except StopIteration:
                return
            session = (
                self._session if self._session and self._session.plan.tag == self.tag else None
            )
            is_report = isinstance(effect, Send) and isinstance(effect.message, ReportMessage)
            if is_report or isinstance(effect, Notify):  # Either may end the epoch.
                yield from self._advance_training()
            if session and isinstance(effect, Record) and isinstance(effect.event, Debited):
                session.debit = effect.event
            if session and is_report and isinstance(effect, Send):
                yield from self._complete_report(session, effect)
                result = None
            else:
                result = yield effect

    def _advance_training(self) -> Effects[None]:
        """Note that a training has run through this epoch, unless a fault interrupts it."""
        parts, epoch = (yield LoadParts()), self.tag.epoch
        for name in [name for name in parts if name.startswith(_PROGRESS)]:
            last_epoch, end_s = _PROGRESS_DECODER.decode(parts[name])
            time_s = min(end_s, self._deadline_s[1]) if self._deadline_s[0] == epoch else end_s
            if last_epoch == epoch - 1 and (yield AdvanceTime(time_s)):
                parts[name] = encode((epoch, end_s))
                yield SaveParts(parts, time_s)

    def _complete_report(self, session: _Session, send: Send) -> Effects[None]:
        """Store the slice, and attach the requested update. Send the report, unless it trains."""
        plan, order, parts = session.plan, session.order, (yield LoadParts())
        report, update = SessionReport(), None
        names = f"{_UPDATE}{order.update_epoch}", f"{_PROGRESS}{order.update_epoch}"
        if names[0] in parts and _PROGRESS_DECODER.decode(parts[names[1]])[0] >= order.last_epoch:
            report, update = _UPDATE_DECODER.decode(parts[names[0]])
        if update is not None:
            update = slice_bytes(update, *order.update_bounds)
            report = report if order.update_bounds[1] is None else SessionReport()
        prefix = parts.get(f"{_MODEL}{order.base_epoch}", b"")[: order.first_byte]
        if plan.first_piece is not None and len(prefix) == order.first_byte:
            session.broadcast = prefix + plan.first_piece.tobytes()
            parts = {name: parts[name] for name in names if name in parts}
            parts[f"{_MODEL}{order.base_epoch}"] = session.broadcast
            report = replace(report, has_slice=(yield SaveParts(parts, plan.time_s)))
        assert isinstance(send.message, ReportMessage) and session.debit is not None
        tensor_byte_count = plan.header.round.nominal_ratio * update.nbytes if update else 0
        byte_count = send.bits / 8 - tensor_byte_count - 2 * MESSAGE_HEADER_BYTES
        reports = truncate_reports(send.message.reports, byte_count - len(encode(report)))
        encoded = EncodedReports.from_reports(reports)
        message = replace(send.message, encoded_reports=encoded, session=report, last_piece=update)
        send = replace(send, message=message)
        may_train = report.has_slice and session.debit.admission != Admission.RELAY_ONLY
        if may_train and read_first_part(plan.parts).training is not None:
            session.report = send
        else:
            self._session = None
            yield send

    def train(self) -> Effects[None]:
        session = self._session
        if session is None or session.report is None or not self.needs_training:
            return
        self._session = None
        yield from self._store_update(session)
        yield session.report

    def _has_energy(self, session: _Session, end_s: float) -> bool:
        """Whether the true income keeps the satellite running until end_s."""
        energy, debit = self._config.energy, session.debit
        if not energy.income_factors or debit is None:
            return True
        interval_s = session.plan.header.start_s, end_s
        arguments = self.account, self.tag, debit.level_wh, interval_s, debit.loads
        return find_shutdown_s(energy, *arguments) > end_s

    def _store_update(self, session: _Session) -> Effects[None]:
        config, plan, epoch = self._config, session.plan, session.plan.tag.epoch
        part, broadcast = read_first_part(plan.parts), np.frombuffer(session.broadcast, np.uint8)
        assert part.training is not None
        (start_s, end_s), quotas = part.training, part.sample_counts
        if not (self._has_energy(session, end_s) and (yield AdvanceTime(end_s))):
            return
        count = config.count_finished_samples(plan.header.round.recipe, start_s, end_s)
        if count is not None:
            quotas = limit_quotas(quotas, count, (config.seed, self.satellite, epoch))
        # The version decides every draw, and a satellite may receive one version twice.
        header = replace(plan.header, model_version=epoch)
        stored: _StoredUpdate
        assignment = RoundAssignment(header, broadcast, self._tiles.owned, quotas, end_s)
        seed = config.seed, self.satellite
        try:
            contribution = yield from train_round(
                config.model, assignment, config.class_offsets, seed, config.compute_update
            )
        except DivergenceError:
            stored = SessionReport(has_diverged=True), None
        else:
            if contribution is None:
                return
            ranges, checksum = contribution.ranges, contribution.checksum
            stored = SessionReport(checksum=checksum, ranges=ranges), contribution.update
            base = session.order.base_version, xxh3_64_intdigest(session.broadcast)
            yield Record(Trained(self.satellite, epoch, start_s, end_s, ranges, *base, checksum))
        parts = yield LoadParts()
        parts |= {
            f"{_UPDATE}{epoch}": encode(stored),
            f"{_PROGRESS}{epoch}": encode((epoch, end_s)),
        }
        yield SaveParts(parts, end_s)


def build_satellite_machine(config: SatelliteConfig, account: Account | None) -> SatelliteMachine:
    return (FedBuffSatellite if config.is_asynchronous else SatelliteMachine)(config, account)
