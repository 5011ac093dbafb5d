"""The search and its moves under a tight energy budget."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs

import orbital_rebalancer as orbital
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.planner_state import PlannerState, SolvedFlows
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan, Route
from orbital_rebalancer.planning.search.actions import Decision
from orbital_rebalancer.planning.spending import compute_schedule_energy
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.scenario import loader

OVERRIDES = """data.tiles_per_satellite=600 data.skew=hot_spot data.tile_bytes=27e6
    data.tile_size=12 training.target_accuracy=0.5 training.horizon_s=50
    training.energy_budget_wh=1 planner.pilot=false"""
SCENARIO = """
seed = 1
constellation = { planes = 4, satellites_per_plane = 3, altitude_km = 4000 }
links.max_range_km = 16000
ground.uplink_rate_bps = 4e5
data = { tiles_per_satellite = 600, tile_size = 8, skew = "dirichlet" }
planner.pilot = false

[training]
model = "mlp"
tiles_per_s = 500
max_samples_per_round = 2048
target_accuracy = 0.33
horizon_s = 100
energy_budget_wh = 0.065
"""


@pytest.mark.processes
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


@pytest.mark.processes
@pytest.mark.parametrize("policy", ["none", "planned"])
def test_policy_reaches_the_target_within_a_tight_budget(tmp_path, policy):
    """`planned` keeps to a budget that barely suffices for `none`."""
    path = tmp_path / "scenario.toml"
    path.write_text(SCENARIO)
    scenario = orbital.load_scenario(path, [f"planner.policy={policy}"])
    assert orbital.run(scenario, output=tmp_path / "run").summary["reached_target"]


@pytest.mark.processes
def test_cheaper_plan_is_found_if_the_roll_out_exceeds_the_budget(tmp_path):
    """The cost model's best action fits in this budget by its estimate, but not by its roll-out."""
    path = Path(loader.__file__).with_name("builtin.toml")
    overrides = ["training.target_accuracy=0.6", "training.energy_budget_wh=0.6"]
    run = orbital.run(orbital.load_scenario(path, overrides), tmp_path / "run", engine="in-process")
    assert run.summary["reached_target"]
