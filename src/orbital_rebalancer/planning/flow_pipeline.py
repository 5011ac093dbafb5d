"""When flows are solved and adopted, and the mission time that a solve is charged."""

import math
import time

import msgspec

from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.planner_state import PlannerState, SolvedFlows
from orbital_rebalancer.planning.redistribution import FlowProblem, Redistributor
from orbital_rebalancer.planning.routing.router import PackedTransfers
from orbital_rebalancer.planning.scheduling.budget import compute_radio_energy
from orbital_rebalancer.planning.scheduling.epoch import RoundDraft
from orbital_rebalancer.planning.scheduling.pricing import RemainingWorkEstimate
from orbital_rebalancer.planning.scheduling.waiting import MIN_WAIT_S
from orbital_rebalancer.planning.snapshots import apply_transfers
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import PlannerSettings

MIN_INTERVAL_TILE_COUNT = 4


class FlowPipeline:
    """A solve either blocks its epoch or runs beside training and is adopted by a later one.

    The methods update the solve bookkeeping in the state that they are given.
    """

    def __init__(
        self,
        settings: PlannerSettings,
        world: World,
        redistributor: Redistributor,
        slowdown: float = 1.0,
    ) -> None:
        self._world, self._redistributor = world, redistributor
        self._is_measured = settings.planning_s == "measured"
        self._slowdown = slowdown
        self.planning_s = (
            0.0 if settings.planning_s == "measured" else slowdown * settings.planning_s
        )
        """The charge per solve, as far as it is known beforehand."""
        self.interval_s = redistributor.router.slot_s
        """Mission time that one solve covers at most, before rounding to whole rounds."""

    def solve_before_round(
        self,
        snapshot: PlannerInput,
        state: PlannerState,
        draft: RoundDraft,
        remaining_work: RemainingWorkEstimate,
    ) -> SolvedFlows | None:
        """Return flows that are worth delaying the drafted round for, if a solve is due."""
        round_s = draft.forest.deadline_s - snapshot.time_s
        share = TUNING.blocking_share
        is_due = snapshot.time_s >= state.next_solve_s
        is_busy = state.adopted_flows or state.pending_flows
        if is_busy or not is_due or self.planning_s > share * round_s:
            return None
        start_s = snapshot.time_s + self.planning_s
        end_s = start_s + self._choose_interval(remaining_work, round_s)
        problem = self._redistributor.build_problem(
            snapshot, state, draft, remaining_work, start_s, end_s
        )
        flows = self.solve(snapshot, state, problem)
        if flows and not (
            flows.ready_s - snapshot.time_s <= share * round_s and self.can_wait(flows)
        ):
            state.pending_flows, flows = flows, None
        return flows

    def solve_beside_round(
        self,
        snapshot: PlannerInput,
        state: PlannerState,
        draft: RoundDraft,
        remaining_work: RemainingWorkEstimate,
        packed: PackedTransfers,
    ) -> None:
        """Start the solve whose flows follow the adopted ones, if it is due."""
        next_round_s = min(state.round_s, state.mean_round_s)
        if state.pending_flows or self.planning_s <= TUNING.blocking_share * next_round_s:
            return
        remaining = packed.remaining
        start_s = max(draft.forest.deadline_s, snapshot.time_s + self.planning_s)
        due_s = state.next_solve_s if remaining.is_empty else remaining.end_s
        if start_s + state.round_s / 2 < due_s or start_s >= self._world.contacts.end_s:
            return
        # Solve from the state that the flows already under way will leave.
        held_counts = apply_transfers(snapshot, packed.transfers).held_counts
        held_counts += remaining.get_count_changes(*held_counts.shape)
        levels_wh = snapshot.levels_wh - compute_radio_energy(self._world, packed.hops)
        levels_wh -= self._redistributor.compute_plan_energy(remaining)
        snapshot = msgspec.structs.replace(snapshot, held_counts=held_counts, levels_wh=levels_wh)
        end_s = start_s + self._choose_interval(remaining_work, state.mean_round_s)
        problem = self._redistributor.build_problem(
            snapshot, state, draft, remaining_work, start_s, end_s
        )
        state.pending_flows = self.solve(snapshot, state, problem)

    def solve(
        self, snapshot: PlannerInput, state: PlannerState, problem: FlowProblem
    ) -> SolvedFlows | None:
        """Solve unless the demand is empty, and back off while solves find nothing to move."""
        flows, tile_count = None, 0
        if not problem.demand.is_empty:
            wall_start_s = time.perf_counter()
            plan = self._redistributor.solve(problem)
            planning_s = (
                self._slowdown * (time.perf_counter() - wall_start_s)
                if self._is_measured
                else self.planning_s
            )
            tile_count = sum(route.tile_count for route in plan.routes)
            flows = SolvedFlows(
                payload=plan.to_bytes(),
                snapshot_s=snapshot.time_s,
                ready_s=snapshot.time_s + planning_s,
                displaced_satellites=tuple(problem.displaces_training.nonzero()[0].tolist()),
                reason=problem.demand.reason,
            )
        if tile_count:
            state.solve_backoff_s = state.next_solve_s = 0.0
        else:
            interval_s = problem.end_s - problem.start_s
            # New satellites in reach may bring a new demand at any time.
            growth = 0 if state.has_changing_contacts else 2
            backoff_s = max(growth * state.solve_backoff_s, interval_s)
            state.solve_backoff_s = min(backoff_s, TUNING.max_backoff_interval_count * interval_s)
            state.next_solve_s = problem.start_s + state.solve_backoff_s
        return flows

    def can_wait(self, flows: SolvedFlows) -> bool:
        """Return whether an epoch still fits into the contact plan after the solve."""
        return flows.ready_s + MIN_WAIT_S < self._world.contacts.end_s

    def _choose_interval(self, remaining_work: RemainingWorkEstimate, round_s: float) -> float:
        interval_s = min(self.interval_s, remaining_work.remaining_s / TUNING.min_solve_count)
        # Short intervals follow the contacts, and deliver the first tiles of every class early.
        interval_s = min(interval_s, TUNING.interval_share * self.interval_s)
        # Capacities are whole tiles, so a link needs time for several.
        tiles_s = MIN_INTERVAL_TILE_COUNT * self._redistributor.tile_s
        interval_s = max(interval_s, min(tiles_s, self.interval_s))
        round_count = max(round(interval_s / round_s), 1)
        return round_s * max(round_count, math.ceil(self.planning_s / round_s))
