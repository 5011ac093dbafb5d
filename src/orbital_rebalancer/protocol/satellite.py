"""The satellite's state machine."""

from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.arrays import Ranges, RecordArray
from orbital_rebalancer.base.errors import DivergenceError
from orbital_rebalancer.base.ranges import clip_ranges, merge_ranges, subtract_ranges
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.protocol.admission import admit_actions
from orbital_rebalancer.protocol.effects import (
    Effects,
    GetHeldRanges,
    Notify,
    ReadTiles,
    ReconcileStore,
    Record,
    SaveAccount,
    StageTiles,
    SyncTiles,
)
from orbital_rebalancer.protocol.local_round import Contribution, train_round
from orbital_rebalancer.protocol.messages import (
    Conflict,
    DeliveryFailure,
    Message,
    ModelChunk,
    NodeReport,
    PlanMessage,
    StreamMessage,
    SumChunk,
    Tag,
    TileChunk,
    Timeout,
)
from orbital_rebalancer.protocol.model_stream import ModelRelay
from orbital_rebalancer.protocol.plan_parts import Hop, forward_plan, list_hops, slice_parts
from orbital_rebalancer.protocol.streams import (
    decline_stream,
    group_shipments,
    send_chunk,
    split_transfer,
)
from orbital_rebalancer.protocol.sum_relay import SumRelay
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.history import Debited, ReceiptIssued, Trained
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.store import Account
from orbital_rebalancer.training.model import Model


@dataclass(frozen=True)
class SatelliteConfig:
    """What a satellite knows from the start."""

    satellite: int
    seed: int
    class_offsets: list[int]
    tile_bits: float
    energy: EnergyModel
    """The model of this satellite alone."""
    model: Model
    is_link_open: Callable[[Hop], bool]


@dataclass
class EpochResult:
    """What a satellite keeps until the commit, so that an amendment can collect it."""

    epoch: int
    contribution: Contribution | None = None
    has_diverged: bool = False
    received: list[tuple[int, int, int]] = field(default_factory=list)
    refusals: dict[int, Admission] = field(default_factory=dict)


@dataclass
class InboundStream:
    """A transfer that arrives on hop. A relay forwards it on next_hop."""

    hop: Hop
    next_hop: Hop | None
    tile_count: int = 0


@dataclass
class Execution:
    """The waits that remain before a satellite reports."""

    plan: PlanMessage
    previous_account: Account | None
    owned: Ranges
    reduce_hop: Hop
    is_collected: bool
    training: tuple[float, float] | None
    streams: dict[int, InboundStream]
    model_relay: ModelRelay
    sum_relay: SumRelay


class SatelliteMachine:
    """Executes one plan at a time. A plan with a newer tag supersedes it."""

    def __init__(self, config: SatelliteConfig, account: Account | None) -> None:
        self._config = config
        self._account = account
        self.tag = Tag(0, 0, 0)
        """The newest tag that was executed, refused or missed."""
        self.coordinator_slot = 0
        """The coordinator behind the ground stations under tag."""
        self._execution: Execution | None = None
        self._result = EpochResult(0)
        self._early_events: list[StreamMessage | Timeout] = []
        """Events of the one newest tag whose plan has not arrived."""

    @property
    def needs_training(self) -> bool:
        """Whether to call train(), once the messages sent so far have left."""
        execution = self._execution
        if execution is None or execution.training is None:
            return False
        return not execution.model_relay.inbound and execution.model_relay.broadcast is not None

    def handle_event(self, event: Message | Timeout) -> Effects[None]:
        """Process a message or an expired deadline."""
        if isinstance(event, PlanMessage):
            yield from self._handle_plan(event)
        elif event.tag > self.tag:
            yield from self._buffer_event(event)
        elif event.tag == self.tag and self._execution is not None:
            yield from self._apply_event(self._execution, event)
        yield from self._report_if_complete()

    def train(self) -> Effects[None]:
        """Run the pending training step."""
        execution, config = self._execution, self._config
        if execution is None or execution.training is None or not self.needs_training:
            return
        plan, (start_s, end_s), execution.training = execution.plan, execution.training, None
        broadcast, execution.model_relay.broadcast = execution.model_relay.broadcast, None
        assert broadcast is not None
        version = plan.header.model_version
        rng = np.random.default_rng([config.seed, config.satellite, version])
        quotas = plan.parts.sample_counts[0].tolist()
        try:
            contribution = yield from train_round(
                config.model,
                plan.header,
                broadcast,
                execution.owned,
                config.class_offsets,
                quotas,
                rng,
                end_s,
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

    def _buffer_event(self, event: StreamMessage | Timeout) -> Effects[None]:
        if isinstance(event, Timeout) and event.is_parent:
            self.tag, self._execution = event.tag, None
            yield Notify(DeliveryFailure(event.tag, self._config.satellite, None))
        elif not self._early_events or event.tag > self._early_events[0].tag:
            self._early_events = [event]
        elif event.tag == self._early_events[0].tag:
            self._early_events.append(event)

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
        self.tag, self._execution = plan.tag, None
        self.coordinator_slot = plan.header.coordinator_slot
        if plan.tag.attempt == 0 or self._result.epoch != plan.tag.epoch:
            self._result = EpochResult(plan.tag.epoch)
        execution = yield from self._start_execution(plan)
        if execution is None:
            yield Notify(DeliveryFailure(plan.tag, satellite, None))
            return
        self._execution = execution
        if self._early_events and self._early_events[0].tag <= plan.tag:
            events, self._early_events = self._early_events, []
            for event in events:
                if event.tag == plan.tag:
                    yield from self._apply_event(execution, event)

    def _start_execution(self, plan: PlanMessage) -> Effects[Execution | None]:
        """Debit, forward the plan and send tiles. None if the plan is refused."""
        config, tag, satellite = self._config, plan.tag, self._config.satellite
        part = slice_parts(plan.parts, 0, 1)
        _, _, is_collected, bound_wh, start_s, end_s = part.nodes[0].item()
        training = (start_s, end_s) if end_s > start_s else None
        hops = list_hops(part.hops)
        outbound = [hop for hop in hops if hop.source == satellite]
        inbound = [hop for hop in hops if hop.target == satellite]
        if not all(map(config.is_link_open, outbound)):
            return None
        previous_account = self._account
        debit = admit_actions(
            config.energy, previous_account, satellite, tag, plan.header, bound_wh, hops, training
        )
        if debit is None or not (yield SaveAccount(debit.account, plan.time_s)):
            return None
        self._account, level_wh, admission, loads = debit
        yield Record(Debited(satellite, tag.epoch, tag.attempt, level_wh, admission, loads))
        if admission != Admission.ALL:
            self._result.refusals[tag.attempt] = admission

        broadcast_hops = (hop for hop in outbound if hop.kind == HopKind.BROADCAST)
        yield from forward_plan(tag, plan.header, plan.parts, plan.first_piece, broadcast_hops, 1)
        training = None if admission == Admission.RELAY_ONLY else training
        model_relay = ModelRelay(tag, plan.header.round, satellite, hops, training is not None)
        if plan.first_piece is not None:
            yield from model_relay.receive_first_piece(plan.first_piece)
        owned = merge_ranges(map(tuple, part.owned.tolist()))
        yield ReconcileStore(owned, tag.epoch - 1)
        tile_hops = {hop.transfer: hop for hop in outbound if hop.kind == HopKind.TILES}
        streams = {}
        if admission == Admission.ALL:
            yield from self._send_tiles(tile_hops, part.shipments)
            streams = {
                hop.transfer: InboundStream(hop, tile_hops.get(hop.transfer))
                for hop in inbound
                if hop.kind == HopKind.TILES
            }
        else:
            for hop in tile_hops.values():
                yield decline_stream(tag, hop, config.tile_bits, 0)
        reduce_hop = next(hop for hop in outbound if hop.kind == HopKind.REDUCE)
        child_hops = [hop for hop in inbound if hop.kind == HopKind.REDUCE]
        return Execution(
            plan=plan,
            previous_account=previous_account,
            owned=owned,
            reduce_hop=reduce_hop,
            is_collected=is_collected,
            training=training,
            streams=streams,
            model_relay=model_relay,
            sum_relay=SumRelay(tag, plan.header.round, reduce_hop, child_hops),
        )

    def _send_tiles(self, tile_hops: dict[int, Hop], shipments: RecordArray) -> Effects[None]:
        tile_bits = self._config.tile_bits
        chunks = sorted(
            chunk
            for transfer, ranges in group_shipments(shipments.tolist()).items()
            for chunk in split_transfer(tile_hops[transfer], ranges, tile_bits)
        )
        declined = set()
        for start_s, hop, offset, first_id, stop_id, is_last in chunks:
            if hop.transfer in declined:
                continue
            records = yield ReadTiles([(first_id, stop_id)], start_s)
            if records is None:
                declined.add(hop.transfer)
                yield decline_stream(self.tag, hop, tile_bits, offset)
            else:
                yield send_chunk(self.tag, hop, tile_bits, offset, first_id, records, is_last)

    def _apply_event(self, execution: Execution, event: StreamMessage | Timeout) -> Effects[None]:
        if isinstance(event, TileChunk):
            yield from self._receive_chunk(execution, event)
        elif isinstance(event, ModelChunk):
            yield from execution.model_relay.receive_chunk(event)
        elif isinstance(event, SumChunk):
            execution.sum_relay.add_chunk(event)
        elif isinstance(event, Timeout):
            execution.sum_relay.remove_child(event.peer)
            yield from execution.model_relay.abort_streams(event.peer)
            for stream in list(execution.streams.values()):
                if stream.hop.source == event.peer:
                    yield from self._abort_stream(execution, stream)
        else:
            execution.sum_relay.add_report(event)

    def _receive_chunk(self, execution: Execution, chunk: TileChunk) -> Effects[None]:
        stream, records = execution.streams.get(chunk.transfer), chunk.records
        if stream is None or chunk.offset < stream.tile_count:
            return
        if records is None or chunk.offset > stream.tile_count:
            yield from self._abort_stream(execution, stream)
            return
        first_id, tile_bits = chunk.first_id, self._config.tile_bits
        if stream.next_hop is not None:
            yield send_chunk(
                self.tag, stream.next_hop, tile_bits, chunk.offset, first_id, records, chunk.is_last
            )
        elif (yield StageTiles(self.tag.epoch, first_id, records, chunk.time_s)):
            self._result.received.append((chunk.transfer, first_id, first_id + len(records)))
        stream.tile_count += len(records)
        if chunk.is_last:
            del execution.streams[chunk.transfer]

    def _abort_stream(self, execution: Execution, stream: InboundStream) -> Effects[None]:
        del execution.streams[stream.hop.transfer]
        if stream.next_hop is not None:
            tile_bits = self._config.tile_bits
            yield decline_stream(self.tag, stream.next_hop, tile_bits, stream.tile_count)

    def _report_if_complete(self) -> Effects[None]:
        execution = self._execution
        if execution is None or execution.streams or execution.model_relay.inbound:
            return
        if self.needs_training:
            return
        contribution = self._result.contribution if execution.is_collected else None
        update = contribution.update if contribution else None
        yield from execution.sum_relay.send_chunks(update)
        if not execution.sum_relay.children:
            self._execution = None
            report = (yield from self._build_report(execution)) if execution.is_collected else None
            yield execution.sum_relay.send_report(report, update)

    def _build_report(self, execution: Execution) -> Effects[NodeReport]:
        result, satellite = self._result, self._config.satellite
        if result.received:
            yield SyncTiles(execution.reduce_hop.start_s)
        held = yield GetHeldRanges()
        receipts = [
            (transfer, *stored)
            for transfer, ranges in group_shipments(result.received).items()
            for received in merge_ranges(ranges)
            for stored in clip_ranges(held, *received)
        ]
        if receipts:
            ranges = merge_ranges(receipt[1:] for receipt in receipts)
            yield Record(ReceiptIssued(satellite, result.epoch, ranges))
        previous, contribution = execution.previous_account, result.contribution
        return NodeReport(
            satellite=satellite,
            previous_epoch=previous.epoch if previous else 0,
            previous_base_hash=previous.base_hash if previous else b"",
            refusals=list(result.refusals.items()),
            sample_counts=contribution.sample_counts if contribution else [],
            checksum=contribution.checksum if contribution else 0,
            receipts=receipts,
            lost=subtract_ranges(execution.owned, held),
            has_diverged=result.has_diverged,
        )
