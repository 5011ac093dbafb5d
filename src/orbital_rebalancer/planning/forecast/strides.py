"""Advances a roll-out over many epochs at once, by repeating one that the scheduler has drafted."""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.epoch_scheduler import EpochScheduler
from orbital_rebalancer.planning.forecast.snapshots import apply_transfers, delay_snapshot
from orbital_rebalancer.planning.leadership.leader_path import LeaderPath
from orbital_rebalancer.planning.leadership.subnets import find_subnets
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.router import PackedTransfers
from orbital_rebalancer.planning.scheduling.budget import compute_radio_energy
from orbital_rebalancer.planning.scheduling.epoch import RoundDraft
from orbital_rebalancer.planning.scheduling.links import get_links
from orbital_rebalancer.planning.stage_choice import record_stage_rounds
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.records.arrays import HOP, HopKind
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.records.transfers import OpenTransfers
from orbital_rebalancer.training.sampler import compute_expected_samples

LINK_SHARE = 0.8
"""Share of the link time between the rounds' hops that packed transfers achieve."""


class Step(NamedTuple):
    """One epoch of a roll-out, or several like it."""

    schedule: Schedule
    """In a stride, its transfers and TILES hops are those of all epochs."""
    end: PlannerInput
    epoch_count: float
    sample_totals: IntArray
    """Per satellite, in each epoch."""


def take_stride(
    planner: EpochScheduler,
    snapshot: PlannerInput,
    state: PlannerState,
    stride_s: float,
    limit: float,
) -> Step | None:
    """Repeat the next epoch for about stride_s, but only until the progress has grown by limit.

    The stride ends early if the ground loses contact, carried tiles leave their subnet, or the
    leader is drained. Return None if it already is, since it may then transfer the leadership.
    state is updated.
    """
    world, start_s = planner.world, snapshot.time_s
    path = _omit_refused_transfers(planner, snapshot, state.path, start_s + stride_s)
    snapshot = apply_transfers(snapshot, snapshot.open_transfers.list_unsettled())
    snapshot = replace(snapshot, open_transfers=OpenTransfers())
    state.adopted_flows = state.pending_flows = None
    draft, is_repeatable = planner.sample_epoch(snapshot, state)
    epoch_s, has_round = draft.forest.deadline_s - start_s, len(draft.training) > 0
    # A wait for energy ends sooner than one for contacts.
    if not has_round and 2 * draft.paused_satellite_s > epoch_s * world.satellite_count:
        stride_s /= 3
    stride_s = _limit_stride(world, snapshot, path, stride_s) * is_repeatable
    schedule = replace(
        draft.build_schedule(snapshot, PackedTransfers(FlowPlan())),
        recipe=planner.strategy.get_current_option(state).recipe if has_round else None,
        paused_satellite_s=draft.paused_satellite_s,
        leader=snapshot.leader,
        step_s=draft.step_s,
        standbys=draft.standbys,
    )
    loads = world.energy.build_loads(schedule.hops, schedule.build_compute_rows())
    energies_j = loads["power_w"] * (loads["end_s"] - loads["start_s"])
    epoch_wh = np.bincount(loads["satellite"], energies_j, world.satellite_count) / HOUR_S
    leadership_transfer_s = path.state_bits / planner.strategy.leaders.mesh_bps
    busy_s = leadership_transfer_s * (len(_list_leaders(snapshot, path, start_s + stride_s)) - 1)
    count = max((stride_s - busy_s) / epoch_s, 1.0)
    if has_round:
        limit = min(limit, _limit_missed_progress(snapshot, state, draft))
        count = max(math.floor(min(count, math.ceil(limit * draft.predicted_rounds))), 1)
        affordable_count = _count_affordable_steps(planner, snapshot, path, draft, stride_s)
        if affordable_count < min(count, 2):
            return None
        count = math.floor(min(count, affordable_count))
    leaders = _list_leaders(snapshot, path, start_s + count * epoch_s + path.slot_s / 3)
    end_s = min(
        start_s + count * epoch_s + leadership_transfer_s * (len(leaders) - 1), world.contacts.end_s
    )

    plan = _route_moves(planner, snapshot, state, draft, end_s)
    tile_hops = _build_tile_hops(planner, plan, start_s)
    spent_wh = compute_radio_energy(world, tile_hops)
    if has_round:
        spare_wh = _compute_spare_energy(planner, snapshot, end_s) - spent_wh
        # What one round needs stays in the batteries, as it has been there for the first.
        spare_wh -= planner.budget.compute_spare_energy(snapshot, start_s).clip(0, epoch_wh)
        duties = (spare_wh / (count * epoch_wh + 1e-30)).clip(1 / count, 1)
        spent_wh += duties * count * epoch_wh
        draft = _scale_samples(planner, snapshot, state, draft, duties)
        state.record_round(draft, snapshot, planner.scenario.training, int(count))
        costs = planner.strategy.list_stage_costs(state)
        record_stage_rounds(world, snapshot, state, draft, costs, int(count))
        state.busy_until_s = end_s
        schedule = replace(schedule, paused_satellite_s=draft.paused_satellite_s)
    levels_wh = snapshot.levels_wh + world.energy.get_net_income_wh(start_s, end_s) - spent_wh
    idle_wh = delay_snapshot(snapshot, world, end_s - start_s).levels_wh
    has_trained = draft.sample_totals > 0
    transfers = plan.list_transfers()
    end = replace(
        apply_transfers(snapshot, transfers),
        epoch=snapshot.epoch + int(count),
        time_s=end_s,
        round_count=snapshot.round_count + int(count) * has_round,
        levels_wh=np.minimum(np.maximum(levels_wh, world.energy.get_floors(end_s)), idle_wh),
        spent_wh=snapshot.spent_wh + float(spent_wh.sum()),
        planner_state=state.to_bytes(),
        has_trained=has_trained | (False if snapshot.has_trained is None else snapshot.has_trained),
        standbys=draft.standbys,
        leader=leaders[-1],
    )
    schedule = replace(
        schedule,
        hops=np.concatenate([schedule.hops, tile_hops]),
        transfers=transfers,
        spans=None,
        move_reason=state.decision.reason if len(transfers) else None,
    )
    return Step(schedule, end, count, draft.sample_totals)


def _omit_refused_transfers(
    planner: EpochScheduler, snapshot: PlannerInput, path: LeaderPath, end_s: float
) -> LeaderPath:
    """Return path, but with only snapshot.leader if that would refuse a transfer due by end_s."""
    if snapshot.leader is None:
        return path
    due_s, successor = path.get_next_leadership_transfer(snapshot.leader, snapshot.time_s)
    deadline_s = max(due_s, snapshot.time_s, path.ready_s)
    choose_successor = planner.strategy.leaders.choose_successor
    if due_s > end_s or choose_successor(snapshot, path, deadline_s, 0.0) == successor:
        return path
    return replace(path, starts_s=(snapshot.time_s,), leaders=(snapshot.leader,))


def _list_leaders(snapshot: PlannerInput, path: LeaderPath, end_s: float) -> list[int | None]:
    """Return snapshot.leader, and those to which the path transfers the leadership until end_s."""
    leaders, time_s = [snapshot.leader], snapshot.time_s
    while snapshot.leader is not None:
        due_s, successor = path.get_next_leadership_transfer(leaders[-1], time_s)
        if due_s > end_s:
            break
        leaders, time_s = [*leaders, successor], max(due_s, time_s)
    return leaders


def _limit_missed_progress(snapshot: PlannerInput, state: PlannerState, draft: RoundDraft) -> float:
    """Return the progress after which a round would wait for a class, or stop waiting for one."""
    is_sampled = draft.sample_totals @ snapshot.held_counts > 0
    spare = TUNING.max_missed_progress - np.broadcast_to(state.missed_progress, is_sampled.shape)
    if (
        is_sampled & (spare <= 0)
    ).any() and draft.forest.deadline_s > snapshot.time_s + 2 * state.round_s:
        return 0.0
    return float(spare.min(initial=np.inf, where=~is_sampled & (spare > 0)))


def _count_affordable_steps(
    planner: EpochScheduler,
    snapshot: PlannerInput,
    path: LeaderPath,
    draft: RoundDraft,
    stride_s: float,
) -> float:
    """Return for how many rounds the leaders can pay their links and the server's step."""
    if snapshot.leader is None:
        return math.inf
    world, end_s = planner.world, snapshot.time_s + stride_s
    role_wh = compute_radio_energy(world, draft.hops)[snapshot.leader]
    role_wh += draft.step_s * world.energy.compute_w[snapshot.leader] / HOUR_S
    leaders = np.unique(np.array(_list_leaders(snapshot, path, end_s)))
    spare_wh = _compute_spare_energy(planner, snapshot, end_s)[leaders]
    return float(spare_wh.clip(0).sum() / (role_wh + 1e-30))


def _limit_stride(world: World, snapshot: PlannerInput, path: LeaderPath, stride_s: float) -> float:
    """Return the part of stride_s for which one epoch is representative."""
    start_s = snapshot.time_s
    if snapshot.leader is None:
        links = get_links(world, start_s, start_s + stride_s)
        links = links.select(links.source >= world.satellite_count)
        order = links.start_s.argsort()
        ends_s = np.maximum.accumulate(np.append(start_s, links.end_s[order]))
        gap_s = ends_s[np.append(links.start_s[order], np.inf) > ends_s][0]
        return min(stride_s, float(gap_s) - start_s)
    if path.carried_tile_count:
        subnets = find_subnets(world)
        for time_s, leader in zip(path.starts_s, path.leaders, strict=True):
            if time_s > start_s + path.slot_s and subnets[leader] != subnets[snapshot.leader]:
                return min(stride_s, time_s - start_s)
    return stride_s


def _compute_spare_energy(
    planner: EpochScheduler, snapshot: PlannerInput, end_s: float
) -> FloatArray:
    """Return what each satellite can spend by end_s, if it spends its income as that arrives."""
    budget, income_wh = (
        planner.budget,
        planner.world.energy.get_net_income_wh(snapshot.time_s, end_s),
    )
    reserves_wh = np.add(*budget.get_relay_reserves(end_s))
    reserves_wh += budget.compute_downlink_reserves(replace(snapshot, time_s=end_s))
    return np.asarray(snapshot.levels_wh + income_wh - reserves_wh)


def _scale_samples(
    planner: EpochScheduler,
    snapshot: PlannerInput,
    state: PlannerState,
    draft: RoundDraft,
    duties: FloatArray,
) -> RoundDraft:
    """Return the mean round if each satellite affords only its duty of the repetitions."""
    totals = draft.sample_totals
    if duties @ totals > 0.99 * totals.sum():
        return draft
    recipe, predictor, _ = planner.strategy.get_current_option(state)
    sampler = planner.scenario.training.get_sampler(recipe.algorithm)
    full_rounds, rounds = (
        predictor.predict_rounds(compute_expected_samples(snapshot.held_counts, item, sampler))
        for item in (totals, duties * totals)
    )
    training_s = float((draft.training["end_s"] - draft.training["start_s"]).sum())
    usable_s = (training_s + draft.paused_satellite_s) * totals.sum() / (duties @ totals)
    return draft._replace(
        predicted_rounds=draft.predicted_rounds * max(rounds / full_rounds, 1),
        paused_satellite_s=float(usable_s) - training_s,
    )


def _route_moves(
    planner: EpochScheduler,
    snapshot: PlannerInput,
    state: PlannerState,
    draft: RoundDraft,
    end_s: float,
) -> FlowPlan:
    """Solve the flows until end_s, and keep what fits the stores, and the links beside draft."""
    redistributor, start_s, plan = planner.redistributor, snapshot.time_s, FlowPlan()
    solve_s = planner.strategy.charge_planning(snapshot.leader is not None)
    if end_s <= planner.strategy.charge_search(state, False) + solve_s:
        return plan  # The job's first solve has not ended. Later ones overlap earlier flows.
    if snapshot.leader is not None and state.path.carried_tile_count:
        plan = redistributor.route_supply(snapshot, state, end_s - start_s)
    elif state.next_solve_s < end_s and len(draft.hops):
        flows = redistributor.solve(snapshot, state, draft, start_s, end_s - start_s)
        plan = FlowPlan.from_bytes(flows.payload) if flows else plan
    if plan.is_empty:
        return plan
    links, hops = get_links(planner.world, start_s, end_s), draft.hops[draft.hops["contact"] >= 0]
    busy_s = np.bincount(hops["contact"], hops["end_s"] - hops["start_s"], links.contact[-1] + 1)
    free_shares = 1 - busy_s[links.contact] / (draft.forest.deadline_s - start_s)
    open_s = np.minimum(links.end_s, end_s) - np.maximum(links.start_s, start_s)
    bits = LINK_SHARE * free_shares * open_s * links.rate_bps
    counts = np.rint(bits / (8 * planner.scenario.data.tile_bytes)).clip(0, 2**40).astype(np.int64)
    free_counts, routes = dict(zip(links.contact.tolist(), counts.tolist(), strict=True)), []
    storable_counts = redistributor.count_free_tiles(snapshot).tolist()
    for route in sorted(plan.routes, key=lambda route: route.slot):
        link_counts = (free_counts.get(row, 0) for row in route.contacts)
        if count := min(route.tile_count, storable_counts[route.target], *link_counts):
            routes.append(replace(route, tile_count=count))
            storable_counts[route.target] -= count
            for contact in route.contacts:
                free_counts[contact] -= count
    return replace(plan, routes=tuple(routes))


def _build_tile_hops(planner: EpochScheduler, plan: FlowPlan, start_s: float) -> RecordArray:
    """Return HOP rows with the durations of plan's routes. Those on one link may overlap."""
    hops = np.zeros(sum(lengths := [len(route.contacts) for route in plan.routes]), HOP)
    hops["kind"], hops["transfer"] = HopKind.TILES, np.repeat(np.arange(len(lengths)), lengths)
    hops["contact"] = [contact for route in plan.routes for contact in route.contacts]
    rows = planner.world.contacts.rows[hops["contact"]]
    hops["source"], hops["target"] = rows["source"], rows["target"]
    tile_counts = np.repeat([route.tile_count for route in plan.routes], lengths)
    hops["bits"] = 8 * planner.scenario.data.tile_bytes * tile_counts
    hops["start_s"] = np.maximum(rows["start_s"], start_s)
    hops["end_s"] = hops["start_s"] + hops["bits"] / rows["rate_bps"]
    return hops
