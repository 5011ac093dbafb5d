"""Grants the lease, and moves it along the leader's path."""

from dataclasses import replace
from functools import cached_property, partial

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.constellation.contacts import ContactPlan
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.leadership.bundle_routing import find_last_departures_s
from orbital_rebalancer.planning.leadership.isolation import (
    MAX_RESCUE_WAIT_S,
    end_probing,
    review_isolation,
    select_candidates,
    select_prompt_rescuers,
    start_probing,
)
from orbital_rebalancer.planning.leadership.leader_path import (
    CARRIED_TILE_RATIO,
    STRAGGLER_RATE_RATIO,
    Isolation,
    LeaderPath,
    PathModel,
    pauses_within_slot,
    search_leader_path,
)
from orbital_rebalancer.planning.leadership.subnets import find_subnets
from orbital_rebalancer.planning.leadership.timeline import build_timeline
from orbital_rebalancer.planning.regional_tiles import build_regional_tiles
from orbital_rebalancer.planning.scheduling.budget import BatteryAllocation, compute_work
from orbital_rebalancer.planning.scheduling.candidates import RoundDemand
from orbital_rebalancer.planning.scheduling.links import get_links
from orbital_rebalancer.planning.scheduling.standbys import (
    compute_role_energy,
)
from orbital_rebalancer.planning.search.actions import estimate_link_time
from orbital_rebalancer.prediction.predictor import Predictor, get_region_map
from orbital_rebalancer.records.arrays import HOP, TRAINING, TRANSFER
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.planning_charge import compute_planning_charge
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.cost import RoundCost

ORBIT_PLANNING_RATIO = 4.0
"""A solve on a satellite takes this multiple of planner.planning_s."""

STATE_MODEL_COUNT = 4.5
"""The server's state is assumed to be as large as this many float32 models."""

MIN_SLOT_S = 10.0
MIN_SLOT_COUNT = 8
MAX_SLOT_COUNT = 400
MAX_CELL_COUNT = 2_400_000
"""Bound on slots x satellites x classes, which the time of a path search is proportional to."""

SPAN_RATIO = 1.5
MAX_ORBIT_COUNT = 1.5
"""A search covers SPAN_RATIO times the expected remaining time, but at most this many orbits."""

EXPIRY_SHARE = 0.25
"""Share of a path's duration after which it is planned again."""

MIN_REMAINING_PROGRESS = 0.2
"""A job that outlasts its prediction is assumed to need this much more."""

MIN_SCARCE_TILE_COUNT = 30
SCARCE_DRAW_COUNT = 15
"""A class counts as half present if the job would draw each of its tiles this often."""

MIN_RESTORED_TILE_COUNT = 150

MIN_SUCCESSOR_ENERGY_RATIO = 5
"""A drained leader's successor needs the energy for this many leadership transfers."""

DRAINED_ENERGY_RATIO = 4.0
"""A relay is drained if the median satellite has this multiple of its energy for an orbit."""

MIN_SUPPLY_S = 15.0
SUPPLY_ROUND_COUNT = 8
"""LeaderPath.supply_s has time for this many of the shortest rounds, each with one tile's hop."""

MIN_EPOCH_S = 1e-3

SLOW_LEADER_EXPIRY_S = 30.0
"""While a link of the leader is very slow, a path is used for at most this long."""


def _has_slow_leader(snapshot: PlannerInput) -> bool:
    """Return whether a link of the leader has been measured at a straggler's rate."""
    return any(
        first != second and snapshot.leader in (first, second) and factor * STRAGGLER_RATE_RATIO < 1
        for first, second, factor in snapshot.slow_rates
    )


def build_lease_schedule(snapshot: PlannerInput, path: LeaderPath, planning_s: float) -> Schedule:
    """Return the epoch that grants the lease, or that waits if no satellite is reachable."""
    duration_s = planning_s if path.leaders else path.expiry_s - snapshot.time_s
    successor = path.leaders[0] if path.leaders else None
    return msgspec.structs.replace(build_idle_schedule(snapshot, duration_s), successor=successor)


def build_idle_schedule(snapshot: PlannerInput, duration_s: float) -> Schedule:
    """Return an epoch of duration_s without hops and training."""
    return Schedule(
        start_s=snapshot.time_s,
        deadline_s=snapshot.time_s + max(duration_s, MIN_EPOCH_S),
        hops=np.zeros(0, HOP),
        training=np.zeros(0, TRAINING),
        sample_counts=np.zeros_like(snapshot.held_counts),
        eligible=np.zeros_like(snapshot.silent),
        transfers=np.zeros(0, TRANSFER),
        planner_state=snapshot.planner_state,
        leader=snapshot.leader,
    )


def needs_restoration(scenario: Scenario, snapshot: PlannerInput) -> bool:
    """Return whether the ground must lead, to restore a class that has lost nearly all tiles."""
    held_counts = snapshot.held_counts.sum(0)
    min_counts = np.minimum(snapshot.missing_counts.sum(0), MIN_RESTORED_TILE_COUNT)
    return scenario.ground.archive and bool((held_counts < min_counts).any())


class LeaderPlanner:
    """Plans the leader's path, and decides when to follow it."""

    def __init__(self, scenario: Scenario, world: World, budget: BatteryAllocation) -> None:
        self._scenario, self.world, self._budget = scenario, world, budget
        self._state_bits = STATE_MODEL_COUNT * 8 * scenario.training.model_bytes
        self.mesh_bps = 8 * scenario.training.model_bytes / (budget.hop_s + 1e-12)

    def update_path(
        self,
        snapshot: PlannerInput,
        path: LeaderPath,
        predictor: Predictor,
        demand: RoundDemand,
        remaining_progress: float,
    ) -> LeaderPath:
        """Return the next path. After a leader was isolated, it starts in the other group."""
        isolation = path.isolation or Isolation()
        renew_path = partial(
            self.renew_path,
            predictor=predictor,
            demand=demand,
            remaining_progress=remaining_progress,
        )
        if snapshot.leader is None:
            isolation = start_probing(snapshot, isolation)
            is_silent = snapshot.silent | ~select_candidates(self.world, snapshot, isolation)
            path = renew_path(msgspec.structs.replace(snapshot, silent=is_silent), path)
            is_late = path.leaders and path.starts_s[0] > snapshot.time_s + MAX_RESCUE_WAIT_S
            if snapshot.needs_rescuer and is_late:
                is_silent = ~select_prompt_rescuers(self.world, snapshot)
                expired = msgspec.structs.replace(path, expiry_s=0.0)
                if not is_silent.all():
                    sooner = renew_path(
                        msgspec.structs.replace(snapshot, silent=is_silent), expired
                    )
                    path = sooner if sooner.leaders else path
            isolation = end_probing(snapshot, isolation) if path.leaders else isolation
        else:
            if not path.carried_tile_count:  # Carried tiles supply the absent classes.
                model_bits = 8 * self._scenario.training.model_bytes
                isolation = review_isolation(self.world, snapshot, isolation, model_bits)
            if isolation.unreachable:
                starts_s, leaders = (snapshot.time_s,), (snapshot.leader,)
                path = LeaderPath(starts_s, leaders, slot_s=path.slot_s, rules=path.rules)
            else:
                path = renew_path(snapshot, path)
        is_default = isolation == Isolation()
        return msgspec.structs.replace(path, isolation=msgspec.UNSET if is_default else isolation)

    def renew_path(
        self,
        snapshot: PlannerInput,
        path: LeaderPath,
        predictor: Predictor,
        demand: RoundDemand,
        remaining_progress: float,
    ) -> LeaderPath:
        """Return path, or a new one if it has expired or the leader has left it."""
        start_s, world, rules = snapshot.time_s, self.world, path.rules
        if not snapshot.held_counts.any():
            return LeaderPath(expiry_s=start_s + MIN_SLOT_S, rules=rules)
        recent_leaders = path.get_leaders(start_s + path.slot_s * np.arange(-4, 3))
        due_s, successor = path.get_next_leadership_transfer(snapshot.leader, start_s)
        if successor is not None and due_s <= start_s and snapshot.silent[successor]:
            path = msgspec.structs.replace(path, expiry_s=0.0)  # No round fits while it is overdue.
        has_slow_leader = _has_slow_leader(snapshot)
        if has_slow_leader and path.starts_s and start_s >= path.starts_s[0] + SLOW_LEADER_EXPIRY_S:
            path = msgspec.structs.replace(path, expiry_s=min(path.expiry_s, start_s))
        if start_s < path.expiry_s and snapshot.leader in recent_leaders:
            return path
        if snapshot.leader in rules.excluded and path.expiry_s and start_s < 2 * path.expiry_s:
            return path  # A new search would delay the leadership transfer again.
        period_s = float(world.energy.period_s.max())
        max_span_s = min(MAX_ORBIT_COUNT * period_s, world.contacts.end_s - start_s)
        curve = self._tabulate_rounds(snapshot, predictor, demand)
        span_s = remaining_progress / curve[1].max()
        if path.leaders:
            span_s = max(span_s, path.finish_s - start_s)
        span_s = min(max(SPAN_RATIO * span_s, MIN_SLOT_COUNT * MIN_SLOT_S), max_span_s)
        max_slot_count = min(MAX_CELL_COUNT // snapshot.held_counts.size, MAX_SLOT_COUNT)
        subnets = find_subnets(world) if rules.has_carried_tiles else None
        region_map = get_region_map(predictor) if rules.has_carried_tiles else None
        regions = build_regional_tiles(region_map, snapshot.held_counts)
        while True:
            slot_count = max(min(int(span_s / MIN_SLOT_S), max_slot_count), MIN_SLOT_COUNT)
            model = self._build_model(snapshot, demand, curve, remaining_progress, span_s)
            timeline = build_timeline(world, snapshot, span_s, slot_count)
            model = replace(model, subnets=subnets, rules=rules, regions=regions)
            if has_slow_leader:  # Its transfer takes far longer than the round that it shortens.
                model = replace(model, transfer_cost_ratio=1.0)
            if rules.ends_at_horizon:
                model = replace(model, last_departures_s=self._timely_departures_s)
            path = search_leader_path(timeline, model, snapshot.leader)
            if path.finish_s < start_s + span_s or span_s >= max_span_s:
                break
            span_s = min(3 * span_s, max_span_s)
        is_unfinished = subnets is None and path.finish_s >= start_s + span_s
        if is_unfinished and pauses_within_slot(timeline, model):
            path = search_leader_path(timeline, replace(model, has_pauses=True), snapshot.leader)
        expiry_s = start_s + max(EXPIRY_SHARE * min(path.finish_s - start_s, span_s), path.slot_s)
        if path.carried_tile_count:
            round_s = self._estimate_round(demand.cost, 2, demand.min_sample_count)
            tile_s = 8 * self._scenario.data.tile_bytes / self.mesh_bps
            supply_s = max(SUPPLY_ROUND_COUNT * (round_s + tile_s), MIN_SUPPLY_S)
            path = msgspec.structs.replace(path, supply_s=supply_s)
        charge = compute_planning_charge(self._scenario.planner, snapshot.held_counts.size)
        if snapshot.leader is not None and charge:
            ready_s = start_s + ORBIT_PLANNING_RATIO * charge.solve_s
            path = msgspec.structs.replace(path, search_s=start_s, ready_s=ready_s)
        return msgspec.structs.replace(path, expiry_s=max(expiry_s, path.ready_s + path.slot_s))

    def choose_successor(
        self, snapshot: PlannerInput, path: LeaderPath, deadline_s: float, round_s: float
    ) -> int | None:
        """Return the next leader of path, if it is due by deadline_s and connected then.

        The successor of an isolated leader is the ground.
        """
        if snapshot.leader is None or deadline_s < path.ready_s:
            return None
        if path.isolation and path.isolation.unreachable:
            return self.world.satellite_count
        due_s, successor = path.get_next_leadership_transfer(snapshot.leader, snapshot.time_s)
        if successor is None or deadline_s + min(round_s, path.slot_s) / 2 < due_s:
            return self._select_charged_successor(snapshot, deadline_s)
        # State that misses its contact may travel for an orbit, so it gets twice its link time.
        end_s = max(due_s + path.slot_s / 2, deadline_s + 2 * path.state_bits / self.mesh_bps)
        later = msgspec.structs.replace(snapshot, time_s=end_s)
        (labels,) = build_timeline(self.world, later, 0.0, 1).labels
        return successor if labels[successor] == labels[snapshot.leader] else None

    def _select_charged_successor(self, snapshot: PlannerInput, deadline_s: float) -> int | None:
        """Return the neighbor with the most energy, if the leader can just afford a transfer."""
        leadership_transfer_wh = STATE_MODEL_COUNT * self._budget.leaf_wh[snapshot.leader]
        spare_wh = self._budget.compute_spare_energy(snapshot, snapshot.time_s)
        if spare_wh[snapshot.leader] > leadership_transfer_wh:
            return None
        links = get_links(self.world, deadline_s, deadline_s, snapshot.failed_links)
        is_open = links.end_s > deadline_s + links.compute_durations(self._state_bits)
        charged = np.flatnonzero(
            (spare_wh > MIN_SUCCESSOR_ENERGY_RATIO * leadership_transfer_wh) & ~snapshot.silent
        )
        targets = np.intersect1d(links.target[is_open & (links.source == snapshot.leader)], charged)
        return int(targets[spare_wh[targets].argmax()]) if len(targets) else None

    def _estimate_round(self, cost: RoundCost, cohort_size: int, sample_total: float) -> float:
        training_s = float(compute_work(cost, sample_total) / np.median(self.world.tiles_per_s))
        link_s = estimate_link_time(cost, cohort_size, [self.mesh_bps]) * (cohort_size > 1)
        return training_s + link_s + cost.step_s

    def _tabulate_rounds(
        self, snapshot: PlannerInput, predictor: Predictor, demand: RoundDemand
    ) -> FloatArray:
        """Return the size, progress rate, rounds and samples of the best balanced cohorts."""
        count, class_count = snapshot.held_counts.shape
        training, columns = self._scenario.training, []
        totals = [demand.min_sample_count * 3**power for power in range(7)]
        if training.samples_per_round != "auto":
            totals = [training.samples_per_round]
        for size in np.unique(np.geomspace(1, count, 6).round().astype(int)).tolist():
            options = []
            for total in map(float, totals):
                rounds = predictor.predict_rounds(np.full((size, class_count), total / class_count))
                round_s = self._estimate_round(demand.cost, size, total)
                options.append((size, 1 / (rounds * round_s), rounds, rounds * size * total))
            columns.append(max(options))
        return np.array(columns).T

    def _build_model(
        self,
        snapshot: PlannerInput,
        demand: RoundDemand,
        curve: FloatArray,
        remaining_progress: float,
        span_s: float,
    ) -> PathModel:
        world, scenario = self.world, self._scenario
        sizes, rates, round_counts, sample_counts = curve
        end_s = min(snapshot.time_s + span_s, world.energy.end_s)
        spare_wh_per_s = self._budget.compute_spare_energy(snapshot, end_s).clip(0) / span_s
        speeds = np.minimum(world.tiles_per_s, spare_wh_per_s / (self._budget.sample_wh + 1e-18))
        role_wh = compute_role_energy(world, self._budget, demand.cost)
        # Small batches need more rounds. The factor covers checkpoints and the root's children.
        cohort_speed = speeds.sum() / np.median(world.tiles_per_s)
        round_count = 2 * np.interp(cohort_speed, sizes, round_counts)
        class_sample_count = sample_counts[0] / snapshot.held_counts.shape[1]
        # If even the whole fleet's tiles counted as scarce, one large class would beat two.
        max_tile_count = snapshot.held_counts.sum(0).mean() / CARRIED_TILE_RATIO
        scarce_tile_count = min(class_sample_count / SCARCE_DRAW_COUNT, max_tile_count)
        round_bits = demand.cost.broadcast_bits + demand.cost.update_bits
        return PathModel(
            remaining_progress=max(remaining_progress, MIN_REMAINING_PROGRESS),
            speeds=speeds * snapshot.held_counts.any(1) / np.median(world.tiles_per_s),
            cohort_speeds=np.append(0, sizes),
            progress_rates=np.append(0, np.maximum.accumulate(rates)),
            max_progress_rates=spare_wh_per_s / (role_wh * round_count + 1e-18),
            held_counts=snapshot.held_counts[:, snapshot.held_counts.any(0)],
            scarce_tile_count=max(scarce_tile_count, MIN_SCARCE_TILE_COUNT),
            tile_bits=8 * scenario.data.tile_bytes,
            state_bits=self._state_bits * demand.cost.model_share,
            job_bits=round_counts.min() * round_bits,
            round_bits=round_bits,
            last_departures_s=self._last_departures_s,
            max_relay_bps=self._compute_max_relay_rates(snapshot, end_s, span_s),
        )

    def _compute_max_relay_rates(
        self, snapshot: PlannerInput, end_s: float, span_s: float
    ) -> FloatArray:
        """Return PathModel.max_relay_bps. An eclipse alone does not count as drained."""
        budget = self._budget
        relay_wh = budget.compute_spare_energy(snapshot, end_s)
        relay_wh = (relay_wh + budget.get_relay_reserves(end_s)[1]).clip(0)
        orbit_wh = relay_wh + budget.mean_income_w * self.world.energy.period_s / HOUR_S
        bits = 8 * self._scenario.training.model_bytes * relay_wh / (budget.mesh_leaf_wh + 1e-18)
        is_drained = DRAINED_ENERGY_RATIO * orbit_wh < np.median(orbit_wh)
        return np.where(is_drained, bits / span_s, np.inf)

    @cached_property
    def _last_departures_s(self) -> FloatArray:
        return find_last_departures_s(self.world)

    @cached_property
    def _timely_departures_s(self) -> FloatArray:
        """The last departures if the contact table ended at training.horizon_s."""
        contacts = ContactPlan(
            self.world.contacts.rows.copy(), end_s=self._scenario.training.horizon_s
        )
        return find_last_departures_s(replace(self.world, contacts=contacts))
