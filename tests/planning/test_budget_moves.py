"""A move that the search has chosen takes place under a tight energy budget."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from planning.scheduling_worlds import build_planner, build_table_world, connect_pairs

import orbital_rebalancer as orbital
from orbital_rebalancer.planning.actions import Decision
from orbital_rebalancer.planning.planner_state import PlannerState, SolvedFlows
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan, Route
from orbital_rebalancer.planning.snapshots import advance_snapshot
from orbital_rebalancer.planning.spending import compute_schedule_energy
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.scenario import loader

OVERRIDES = """data.tiles_per_satellite=600 data.skew=hot_spot data.tile_bytes=27e6
    data.tile_size=12 training.target_accuracy=0.5 training.horizon_s=50
    training.energy_budget_wh=1 planner.pilot=false"""


@pytest.mark.parametrize("seed", [0, 1])
def test_planned_policy_reaches_the_target_within_a_sufficient_budget(tmp_path, seed):
    path = Path(loader.__file__).with_name("builtin.toml")
    scenario = orbital.load_scenario(path, [*OVERRIDES.split(), f"seed={seed}"])
    assert orbital.run(scenario, output=tmp_path / "run").summary["reached_target"]


def build_budget_planner(budget_wh):
    overrides = {"training.energy_budget_wh": budget_wh}
    scenario, world = build_table_world(2, connect_pairs([(0, 1), (2, 0)]), overrides)
    return build_planner(scenario, world, np.full((2, 10), 100))


def test_scaling_small_routes_keeps_the_affordable_tiles():
    planner = build_budget_planner(1e6)
    rows = planner.world.contacts.rows
    contacts = tuple(np.flatnonzero((rows["source"] == 0) & (rows["target"] == 1)).tolist())
    plan = FlowPlan(routes=tuple(Route(index, 0, 1, index, 1, contacts) for index in range(10)))
    planner = build_budget_planner(
        0.45 * float(planner.redistributor.compute_plan_energy(plan).sum())
    )
    snapshot = planner.build_initial_snapshot()
    reason = MoveReason(**dict.fromkeys(MoveReason.__struct_fields__, 1))
    state = PlannerState(decision=Decision(reason=reason))
    scaled = planner.redistributor._fit_energy_budget(plan, snapshot, state)
    assert sum(route.tile_count for route in scaled.routes) == 4


def test_epoch_drops_the_transfers_that_the_budget_no_longer_covers():
    planner = build_budget_planner(1000)
    snapshot = planner.build_initial_snapshot()
    snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), planner.world)
    rows, state = planner.world.contacts.rows, planner.restore_state(snapshot)
    contacts = tuple(np.flatnonzero((rows["source"] == 0) & (rows["target"] == 1)).tolist())
    plan = FlowPlan(routes=(Route(0, 0, 1, 0, 50, contacts),), end_s=1000.0)
    state.adopted_flows = SolvedFlows(plan.to_bytes(), 0.0, 0.0, ())
    snapshot = replace(snapshot, planner_state=state.to_bytes())
    moving = planner.schedule_epoch(snapshot)
    assert len(moving.transfers)
    spent_wh = 1000 - 0.9 * compute_schedule_energy(planner.world.energy, moving)
    schedule = planner.schedule_epoch(replace(snapshot, spent_wh=spent_wh))
    assert len(schedule.training)
    assert not len(schedule.transfers)
