"""A leader's part in one execution of a plan, on the ground or in orbit."""

from collections.abc import Callable

from orbital_rebalancer.protocol.effects import DeadlinePassed, Effects, ReceiveEvent, Record
from orbital_rebalancer.protocol.leading.epoch import EpochOutcome
from orbital_rebalancer.protocol.leading.model_server import ModelServer
from orbital_rebalancer.protocol.messages import (
    Conflict,
    LeaseHeader,
    PlanHeader,
    PlanParts,
    ReportMessage,
    RoundHeader,
    SumChunk,
    Tag,
    TileChunk,
)
from orbital_rebalancer.protocol.plan_parts import forward_plan, list_hops
from orbital_rebalancer.protocol.satellite.model_stream import (
    WHOLE_MODEL,
    send_broadcast,
    slice_piece,
)
from orbital_rebalancer.protocol.satellite.ticks import list_reserved_epochs
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.history import Published
from orbital_rebalancer.records.log import MissedHop, Plan

DIVERGENCE_REASON = (
    "local training diverged on {} satellites; lower training.learning_rate or "
    "training.gradient_clip"
)


class ConflictError(RuntimeError):
    """A node has seen a later or different log. Unless this leader is deposed, data was lost."""


def build_header(
    plan_id: bytes,
    base_hash: bytes,
    plan: Plan,
    state: CommittedState,
    slot: int,
    round_header: RoundHeader,
) -> PlanHeader:
    """Return the header of plan, which follows state. It lacks build_lease_header's part."""
    interval_s = plan.schedule.start_s, plan.schedule.deadline_s
    return PlanHeader(plan_id, base_hash, *interval_s, state.round_count, slot, round_header)


def build_lease_header(
    plan: Plan, state: CommittedState, takeovers_s: dict[int, float], earlier_deadline_s: float
) -> LeaseHeader | None:
    """Return PlanHeader.lease, which is None before the first lease."""
    if not state.lease:
        return None
    return LeaseHeader(
        number=state.lease,
        leader=plan.schedule.leader,
        step_s=plan.schedule.step_s,
        delivered_epoch=plan.get_delivered_epoch(),
        reserved_epochs=list_reserved_epochs(state.ledger.transfers),
        takeovers_s=takeovers_s,
        earlier_deadline_s=earlier_deadline_s,
        sample_count=state.sample_count,
    )


def publish_plan(
    server: ModelServer, tag: Tag, plan: Plan, header: PlanHeader, parts: PlanParts
) -> Effects[None]:
    """Send the plan to the roots of the BROADCAST forest, and the model."""
    yield Record(Published(*tag, header.model_version))
    hops = plan.schedule.hops
    root_hops = list_hops(hops[hops["source"] >= len(plan.targets)])
    broadcast_hops = (hop for hop in root_hops if hop.kind == HopKind.BROADCAST)
    first_piece, sends = None, []
    if len(plan.schedule.training):
        broadcast = yield from server.publish_broadcast(plan.schedule)
        first_piece = slice_piece(header.round, broadcast, WHOLE_MODEL, 0)
        sends = send_broadcast(tag, header.round, broadcast, root_hops)
    yield from forward_plan(tag, header, parts, first_piece, broadcast_hops, 0)
    yield from sends


def receive_reports(
    outcome: EpochOutcome,
    header: RoundHeader,
    verify_message: Callable[[ReportMessage], None] = lambda message: None,
    receive_tiles: Callable[[TileChunk], None] = lambda chunk: None,
) -> Effects[list[MissedHop] | None]:
    """Add what reaches the leader until the deadline of the last plan to outcome.

    Return the hops that are known to have timed out, or None if the leader was paused.
    """
    plan = outcome.plans[-1]
    hops = plan.schedule.hops
    is_root = (hops["kind"] == HopKind.REDUCE) & (hops["target"] >= len(plan.targets))
    awaited = {hop.source: (hop.kind, hop.source, hop.target) for hop in list_hops(hops[is_root])}
    missed_hops: list[MissedHop] = []
    while not isinstance(event := (yield ReceiveEvent()), DeadlinePassed):
        if isinstance(event, Conflict):
            raise ConflictError(f"{event.reason}, but the log is at {event.tag}")
        if event.tag.epoch != plan.epoch:  # a leading satellite was still executing an earlier plan
            continue
        if isinstance(event, SumChunk):
            outcome.total.add_chunk(event)
            continue
        if isinstance(event, TileChunk):
            receive_tiles(event)
            continue
        verify_message(event)
        del awaited[event.source]
        missed_hops += event.missed_hops
        outcome.total.add_report(event, header.sum_piece_count)
    return [*missed_hops, *awaited.values()] if event.is_observed else None
