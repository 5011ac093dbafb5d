"""A leader in orbit collects the updates again that a failure has cut off, before its step.

The amendment shares the interval of its plan, so no deadline, takeover or step moves.
"""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.protocol.effects import AdvanceTime, Effects, Record
from orbital_rebalancer.protocol.leading.attempt import publish_plan, receive_reports
from orbital_rebalancer.protocol.leading.epoch import EpochOutcome
from orbital_rebalancer.protocol.leading.model_server import ModelServer
from orbital_rebalancer.protocol.messages import HASH_PREFIX_BYTES, PlanHeader, Tag
from orbital_rebalancer.protocol.orbit import calls
from orbital_rebalancer.protocol.orbit.bundles import Replica
from orbital_rebalancer.protocol.orbit.replica import append_entry
from orbital_rebalancer.protocol.plan_parts import build_parts
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.codec import encode_packed
from orbital_rebalancer.records.history import Rewound
from orbital_rebalancer.records.log import Plan, decode_log_record
from orbital_rebalancer.records.schedule import Schedule

MIN_WINDOW_S = 1e-3
"""A shorter time between the last report and the step is a rounding margin."""


def find_repair_window(schedule: Schedule) -> tuple[float, float] | None:
    """Return the interval between the last report and the step, if the round has one."""
    hops, end_s = schedule.hops, schedule.deadline_s - schedule.step_s
    start_s = float(hops["end_s"][hops["kind"] == HopKind.REDUCE].max(initial=schedule.start_s))
    return (start_s, end_s) if len(schedule.training) and start_s + MIN_WINDOW_S < end_s else None


class RunningEpoch(NamedTuple):
    """An epoch whose first plan has been executed up to its last report."""

    term: int
    header: PlanHeader
    outcome: EpochOutcome
    journaled: list[bytes]
    """The entries that an interrupted execution has appended after that plan."""


def repair_round(
    replica: Replica, server: ModelServer, epoch: RunningEpoch, withheld_wh: float
) -> Effects[None]:
    """Amend the plan of epoch, if its round has lost updates and has a window.

    withheld_wh is the part of training.energy_budget_wh that is unavailable, beyond the chain's.
    """
    term, header, outcome, journaled = epoch
    outcome.measure_loss_share()
    window_s = find_repair_window(outcome.plans[0].schedule)
    if window_s is None or not (yield AdvanceTime(window_s[0])):
        return
    if journaled:
        payload = journaled[0]
    elif amendment := (yield from _plan_amendment(replica, outcome, *window_s, withheld_wh)):
        payload = encode_packed(amendment)
    else:
        return
    if isinstance(plan := decode_log_record(payload), Plan):
        append_entry(replica, payload)
        header = replace(header, plan_id=replica.head_hash[:HASH_PREFIX_BYTES])
        tag = Tag(term, plan.epoch, plan.attempt)
        request = calls.AttemptRequest(payload, plan.schedule.hops[:0], [])
        answer: calls.Confirmation = yield calls.AskService(request)
        outcome.plans.append(plan)
        if not answer.may_have_started:
            if journaled:
                yield Record(Rewound(*tag))
            yield from _collect_updates(replica.state, server, outcome, tag, header)


def _plan_amendment(
    replica: Replica, outcome: EpochOutcome, start_s: float, end_s: float, withheld_wh: float
) -> Effects[Plan | None]:
    plan, targets = outcome.plans[0], outcome.find_amendment_targets()
    if not targets.any():
        return None
    snapshot = outcome.build_amendment_snapshot()
    hops = np.concatenate((plan.schedule.select_tile_hops(), snapshot.open_transfers.hops))
    hops = hops[(start_s < hops["end_s"]) & (hops["start_s"] < end_s)]
    snapshot = replace(
        snapshot,
        time_s=start_s,
        repair_end_s=end_s,
        spent_wh=snapshot.spent_wh + withheld_wh,
        leader=plan.schedule.leader,
        unconfirmed=tuple(np.flatnonzero(~outcome.get_reported()).tolist()),
        failed_links=(*snapshot.failed_links, *hops[["source", "target"]].tolist()),
    )
    result: calls.PlanResult = yield calls.AskService(calls.AmendmentRequest(snapshot, targets))
    if result.schedule is None:
        return None
    schedule = replace(
        result.schedule,
        start_s=plan.schedule.start_s,
        deadline_s=plan.schedule.deadline_s,
        leader=plan.schedule.leader,
        planner_state=b"",
    )
    senders = schedule.hops["source"][schedule.hops["has_model"]]
    return replace(
        plan,
        previous_hash=replica.head_hash,
        attempt=1,
        schedule=schedule,
        shipments=plan.shipments[:0],
        targets=targets & np.isin(np.arange(len(targets)), senders),
        planning_wall_s=0.0,
        round=None,
    )


def _collect_updates(
    state: CommittedState, server: ModelServer, outcome: EpochOutcome, tag: Tag, header: PlanHeader
) -> Effects[None]:
    plan = outcome.plans[-1]
    assert header.lease is not None
    header = replace(header, lease=replace(header.lease, step_s=0.0))
    # A rewound epoch may already have some reports that the logged one lacked.
    pending = replace(plan, targets=plan.targets & ~outcome.get_collected())
    parts = build_parts(pending, state, outcome.ledger, state.levels_wh)
    yield from publish_plan(server, tag, plan, header, parts)
    missed_hops = yield from receive_reports(outcome, header.round)
    # The leader's own refusal says nothing about the others.
    if missed_hops is not None and all(hop[2] < len(plan.targets) for hop in missed_hops):
        outcome.add_missed_hops(missed_hops)
