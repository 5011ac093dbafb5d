"""Predicts a whole run from sampled rounds and flows that are spread over growing intervals."""

from collections.abc import Sequence

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray, RecordArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.flow_pipeline import SOLVE_INTERVAL_S
from orbital_rebalancer.planning.forecast_flows import (
    Flow,
    count_busiest_link,
    find_limit,
    list_moves,
)
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.scheduling.budget import compute_radio_energy
from orbital_rebalancer.planning.scheduling.epoch import (
    Draft,
    TransferReservation,
    draft_control_epoch,
)
from orbital_rebalancer.planning.scheduling.waiting import (
    require_feasibility,
    require_model_capacity,
)
from orbital_rebalancer.planning.snapshots import apply_transfers
from orbital_rebalancer.prediction.progress import (
    ProgressState,
    estimate_remaining_progress,
    record_progress,
)
from orbital_rebalancer.records.arrays import LOAD
from orbital_rebalancer.scenario.schema import Scenario

SATELLITE_STEP_COUNT = 6000
MIN_STEP_COUNT, MAX_STEP_COUNT = 8, 40
"""Rounds that are drafted: SATELLITE_STEP_COUNT / satellite_count, within these bounds."""

ORBIT_STEP_COUNT = 16
"""The least number of steps per orbit, so that eclipses are resolved."""

INTERVAL_GROWTH = 2.5
MAX_INTERVAL_S = 1500.0

PACKING_OVERHEAD = 1.5
"""Time to execute a flow plan beside rounds, relative to the time on its busiest link."""


class Forecast(msgspec.Struct, frozen=True, kw_only=True):
    """The predicted fault-free run. If reaches_target is false, the figures end at the horizon."""

    mission_time_s: float
    interval_s: tuple[float, float]
    """The 90% interval of mission_time_s."""
    reaches_target: bool
    round_count: int
    samples_per_round: float
    """Mean over the rounds and the satellites that train in them."""
    moved_tile_count: int
    moved_share: float
    moved_bits: float
    """Summed over hops."""
    energy_wh: float
    """Training, model traffic and transfers of all satellites, without the idle load."""
    transfer_energy_wh: float
    moves: RecordArray
    """TRANSFER rows."""
    final_counts: IntArray
    limit: str
    """Why no more moves: "links", "energy", "storage", "diminishing returns" or "policy"."""


def forecast_run(
    scenario: Scenario, world: World, label_counts: IntArray, class_names: Sequence[str]
) -> Forecast:
    """Predict the run of scenario.planner.policy. Raise InfeasibleError if it cannot start."""
    return _Forecaster(scenario, world, Planner(scenario, world, label_counts, class_names)).run()


class _Forecaster:
    def __init__(self, scenario: Scenario, world: World, planner: Planner) -> None:
        self._scenario, self._world, self._planner = scenario, world, planner
        self._snapshot = planner.build_initial_snapshot()
        self._state = PlannerState(is_training=not planner.redistributor.moves_before_training)
        self._flows: list[Flow] = []
        self._interval_s = SOLVE_INTERVAL_S
        self._round_count = self._sample_total = self._round_energy_wh = 0.0

    def run(self) -> Forecast:
        require_feasibility(self._world, self._snapshot)
        require_model_capacity(self._scenario, self._world, 8 * self._scenario.training.model_bytes)
        try:
            while self._get_remaining_share() > 1e-9 and self._get_remaining_time() > 0:
                require_feasibility(self._world, self._snapshot)
                self._take_step()
        except InfeasibleError as error:
            if not self._round_count:
                raise InfeasibleError(
                    f"{error}. No round is predicted before then: verify that a satellite can "
                    "reach the ground and has energy above energy.reserve_wh"
                ) from error
        return self._summarize()

    def _get_remaining_share(self) -> float:
        return estimate_remaining_progress(self._planner.predictor, self._state.progress).median

    def _get_remaining_time(self) -> float:
        return self._scenario.training.horizon_s - self._snapshot.time_s

    def _take_step(self) -> None:
        """Draft one epoch and repeat it for as long as it stays representative."""
        world, state, start_s = self._world, self._state, self._snapshot.time_s
        flow = self._flows[-1] if self._flows else None
        if state.is_training:
            remaining_wh = np.zeros(world.satellite_count)
            if flow:
                remaining_wh = (
                    flow.energy_wh * flow.problem.displaces_training * (1 - flow.get_share(start_s))
                )
            draft = self._planner.draft_epoch(
                self._snapshot, state, TransferReservation(remaining_wh)
            )
        else:
            budget = self._planner.budget
            draft = draft_control_epoch(world, budget, self._snapshot, SOLVE_INTERVAL_S)
        state.record_draft(draft, start_s)
        has_round = len(draft.training) > 0
        if (has_round or not state.is_training) and (
            flow is None or start_s >= flow.problem.end_s - 1e-6
        ):
            flow = self._solve_flow(draft)
            if flow.plan.is_empty and not state.is_training:
                state.is_training = True
                return

        duration_s = draft.forest.deadline_s - start_s
        step_s = duration_s if state.is_training else np.inf
        if has_round:
            step_count = SATELLITE_STEP_COUNT / world.satellite_count
            step_count = min(max(step_count, MIN_STEP_COUNT), MAX_STEP_COUNT)
            step_s = duration_s * draft.predicted_rounds / step_count
            step_s = min(step_s, float(world.energy.period_s.min()) / ORBIT_STEP_COUNT)
        if flow and not flow.plan.is_empty and start_s < flow.problem.end_s:
            step_s = min(
                step_s,
                flow.problem.end_s - start_s,
                (flow.problem.end_s - flow.problem.start_s) / 2,
            )
        step_s = min(step_s, self._get_remaining_time(), world.contacts.end_s - start_s)
        repeat_count = max(step_s / duration_s, 1.0)
        if has_round:
            repeat_count = min(repeat_count, self._get_remaining_share() * draft.predicted_rounds)
        self._repeat_epoch(draft, repeat_count, flow)

    def _solve_flow(self, draft: Draft) -> Flow:
        planner, snapshot = self._planner, self._snapshot
        outlook = planner.estimate_outlook(snapshot, self._state)
        start_s = snapshot.time_s + planner.pipeline.planning_s
        interval_s = max(min(self._interval_s, outlook.remaining_s), outlook.round_s)
        self._interval_s = min(INTERVAL_GROWTH * interval_s, MAX_INTERVAL_S)
        problem = planner.redistributor.build_problem(
            snapshot, draft, outlook, start_s, start_s + interval_s
        )
        plan = planner.redistributor.solve(problem)
        if problem.demand.is_empty:
            self._interval_s = MAX_INTERVAL_S
            problem = problem._replace(end_s=start_s + MAX_INTERVAL_S)
        changes = plan.get_count_changes(*snapshot.held_counts.shape)
        energy_wh = planner.redistributor.compute_plan_energy(plan)
        if not self._flows and plan.look_ahead_end_s <= problem.end_s and not plan.is_empty:
            # A small first move in a connected mesh does not need the whole interval.
            busy_s = PACKING_OVERHEAD * planner.redistributor.tile_s * count_busiest_link(plan)
            problem = problem._replace(
                end_s=start_s + min(max(busy_s, outlook.round_s), interval_s)
            )
        self._flows.append(Flow(problem, plan, changes, energy_wh))
        return self._flows[-1]

    def _repeat_epoch(self, draft: Draft, repeat_count: float, flow: Flow | None) -> None:
        world, snapshot, state = self._world, self._snapshot, self._state
        start_s = snapshot.time_s
        end_s = start_s + repeat_count * (draft.forest.deadline_s - start_s)
        spent_wh = compute_radio_energy(world, draft.hops)
        spent_wh += draft.sample_totals * self._planner.budget.sample_wh
        spent_wh *= repeat_count
        self._round_energy_wh += float(spent_wh.sum())
        if len(draft.training):
            state.progress = record_progress(state.progress, draft.predicted_rounds / repeat_count)
            state.busy_until_s = end_s
            self._round_count += repeat_count
            self._sample_total += repeat_count * draft.sample_totals.sum() / len(draft.training)
        held_counts = snapshot.held_counts
        if flow:
            spent_wh += flow.energy_wh * (flow.get_share(end_s) - flow.get_share(start_s))
            held_counts = flow.compute_held_counts(end_s)

        loads = np.zeros(world.satellite_count, LOAD)
        loads["satellite"], loads["start_s"], loads["end_s"] = np.arange(len(loads)), start_s, end_s
        loads["power_w"] = spent_wh * HOUR_S / (end_s - start_s)
        levels_wh = world.energy.integrate(snapshot.levels_wh, start_s, end_s, loads).end_levels_wh
        # A repeated round can overdraw a battery. The real planner would shorten its training.
        floors_wh, reserves_wh = self._planner.budget.get_relay_reserves(end_s)
        self._snapshot = msgspec.structs.replace(
            snapshot,
            time_s=end_s,
            round_count=int(self._round_count),
            held_counts=held_counts,
            levels_wh=np.maximum(levels_wh, floors_wh + reserves_wh / 4),
        )

    def _summarize(self) -> Forecast:
        end_s, flows = self._snapshot.time_s, self._flows
        moves, hop_count = list_moves(flows, end_s)
        transfer_energy_wh = float(
            sum(flow.get_share(end_s) * flow.energy_wh.sum() for flow in flows)
        )
        initial = self._planner.build_initial_snapshot()
        moved_tile_count = int(moves["tile_count"].sum())
        estimate = estimate_remaining_progress(self._planner.predictor, ProgressState())
        return Forecast(
            mission_time_s=end_s,
            interval_s=(end_s * estimate.low, end_s * estimate.high),
            reaches_target=self._get_remaining_share() <= 1e-9,
            round_count=round(self._round_count),
            samples_per_round=float(self._sample_total / max(self._round_count, 1e-9)),
            moved_tile_count=moved_tile_count,
            moved_share=moved_tile_count / int(initial.held_counts.sum()),
            moved_bits=8 * self._scenario.data.tile_bytes * hop_count,
            energy_wh=self._round_energy_wh + transfer_energy_wh,
            transfer_energy_wh=transfer_energy_wh,
            moves=moves,
            final_counts=apply_transfers(initial, moves).held_counts,
            limit=find_limit(flows, end_s, self._scenario.planner.policy == "planned"),
        )
