import numpy as np
import pytest
from support.paths import REPOSITORY_ROOT
from support.routing_cases import apply_transfers, build_state, route_demand
from support.scheduling_worlds import (
    build_planner,
    build_scenario,
    build_shard_counts,
    build_table_world,
    connect_pairs,
)

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.planning.demand import Demand
from orbital_rebalancer.planning.forecast.run_forecast import forecast_run
from orbital_rebalancer.planning.forecast.snapshots import build_initial_snapshot
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.policies.balance import compute_balanced_counts
from orbital_rebalancer.planning.policies.registry import (
    build_policy,
    get_initial_counts,
    read_table_counts,
)
from orbital_rebalancer.planning.policies.table import write_move_table
from orbital_rebalancer.planning.routing.router import Router
from orbital_rebalancer.planning.search.review import review_decision
from orbital_rebalancer.records.arrays import TRANSFER

SHARDS = build_shard_counts(20, tile_count=4000)
IID = np.random.default_rng(0).multinomial(20000, [0.1] * 10, 20)
SATELLITE_NAMES = [f"sat{index}" for index in range(20)]
CLASS_NAMES = [f"class{index}" for index in range(10)]
MESH = connect_pairs([(node, (node + step) % 20) for node in range(20) for step in (1, 5)])


def build_named_policy(name, counts=SHARDS):
    scenario = build_scenario({"planner.policy": name})
    table_counts = read_table_counts(scenario, SATELLITE_NAMES, CLASS_NAMES, counts)
    return build_policy(name, counts, table_counts)


def run_policy(name, initial_counts=SHARDS, overrides=None):
    """Route the first decision until nothing moves. Return the final counts and all transfers."""
    overrides = {"planner.policy": name, "ground.round_overhead_s": 10} | (overrides or {})
    scenario, world = build_table_world(20, MESH + connect_pairs([(20, 0)]), overrides)
    router, held_counts, transfers = Router(world, scenario.data.tile_bytes), initial_counts, []
    planner, planner_state = build_planner(scenario, world, initial_counts), PlannerState()
    review_decision(planner, build_initial_snapshot(world, held_counts), planner_state)
    strategy = planner.strategy
    for start_s in np.arange(0.0, 6000, 100):
        state, demand = (
            build_state(held_counts, start_s, start_s + 100),
            Demand.from_counts(held_counts, 0, 0),
        )
        if strategy.may_move(planner_state):
            snapshot = build_initial_snapshot(world, held_counts)
            demand = strategy.compute_demand(snapshot, planner_state, 0.0, 0.0)
        transfers.append(route_demand(router, demand, state).transfers)
        if len(transfers[-1]) == 0:
            return held_counts, np.concatenate(transfers)
        held_counts = apply_transfers(held_counts, transfers[-1])
    pytest.fail(f"{name} still moves tiles after {len(transfers)} epochs")


def count_moved(*arguments, **options):
    return int(run_policy(*arguments, **options)[1]["tile_count"].sum())


def test_balanced_counts_preserve_every_row_and_column_sum():
    counts = np.random.default_rng(0).integers(0, 999, (50, 7)) * (np.arange(50) % 5)[:, None]
    balanced = compute_balanced_counts(counts)
    assert np.array_equal(balanced.sum(0), counts.sum(0))
    assert np.array_equal(balanced.sum(1), counts.sum(1))
    assert abs(balanced - np.outer(counts.sum(1), counts.sum(0)) / counts.sum()).max() < 3


def test_only_free_starts_balanced():
    for name in "planned", "none", "free", "full", "full-first", "floor:5":
        scenario = build_scenario({"planner.policy": name})
        expected = compute_balanced_counts(SHARDS) if name == "free" else SHARDS
        assert np.array_equal(get_initial_counts(scenario, SHARDS), expected)


@pytest.mark.parametrize("name", ["none", "free", "fraction:0", "floor:0"])
def test_stationary_policies_move_nothing(name):
    assert count_moved(name) == 0


@pytest.mark.parametrize(("name", "share"), [("full", 1), ("full-first", 1), ("fraction:0.1", 0.1)])
def test_balancing_policies_reach_their_share_and_move_each_tile_once(name, share):
    counts, transfers = run_policy(name)
    expected = SHARDS + share * (compute_balanced_counts(SHARDS) - SHARDS)
    assert abs(counts - expected).max() <= (0 if share == 1 else 10)
    assert transfers["tile_count"].sum() == np.maximum(counts - SHARDS, 0).sum()


@pytest.mark.parametrize("name", ["floor:100", "nearest-balanced"])
def test_floor_policies_raise_every_class_to_the_floor(name):
    counts, transfers = run_policy(name)
    assert counts.min() == 100
    assert transfers["tile_count"].sum() == np.maximum(100 - SHARDS, 0).sum()


def test_a_floor_above_the_supply_terminates():
    assert run_policy("floor:1500")[0].max() == 1500


def test_nearest_balanced_takes_tiles_from_balanced_satellites_only():
    counts = SHARDS.copy()
    counts[7] = 5000
    assert set(run_policy("nearest-balanced", counts)[1]["source"]) == {7}


@pytest.mark.parametrize("sampler", ["quota", "uniform"])
def test_planned_leaves_iid_data_alone_even_if_moving_is_free(sampler):
    overrides = {"training.sampler": sampler, "data.tile_bytes": 100.0}
    assert count_moved("planned", IID, overrides) < 0.005 * IID.sum()


def test_planned_fills_every_quota_when_tiles_are_small():
    overrides = {"data.tile_bytes": 3000.0, "training.samples_per_round": 2000}
    counts, _ = run_policy("planned", build_shard_counts(20), overrides)
    assert counts.min() >= 200
    assert np.median(counts) <= 1000


def test_planned_moves_more_than_a_small_quota_so_that_tiles_are_not_reused():
    overrides = {"training.samples_per_round": 100, "training.target_accuracy": 0.9}
    counts, _ = run_policy("planned", overrides=overrides)
    assert np.median(counts) >= 40


def test_planned_moves_less_when_energy_costs_more():
    counts = []
    for power_w in 6, 6000, 600_000:
        overrides = {"energy.transmit_w": power_w, "training.model_bytes": 1e3}
        overrides |= {"planner.policy": "planned", "ground.round_overhead_s": 10}
        case = build_table_world(20, MESH + connect_pairs([(20, 0)]), overrides)
        counts.append(forecast_run(build_planner(*case, SHARDS)).moved_tile_count)
    assert counts[0] > counts[1] > counts[2] == 0


def test_planned_moves_nothing_that_would_arrive_after_the_target():
    assert count_moved("planned", overrides={"planner.planning_s": 1e6}) == 0
    large_tiles = {"data.tile_bytes": 1e12, "data.storage_bytes": 1e18}
    assert count_moved("planned", overrides=large_tiles) == 0


@pytest.mark.parametrize("sampler", ["quota", "uniform"])
def test_planned_never_sends_a_class_back(sampler):
    counts, transfers = run_policy("planned", overrides={"training.sampler": sampler})
    moves = set(transfers[["source", "target", "class_index"]].tolist())
    assert (counts.min(1) > 0).sum() >= 19
    assert not moves & {(target, source, class_index) for source, target, class_index in moves}
    assert transfers["tile_count"].sum() < 1.1 * np.maximum(counts - SHARDS, 0).sum()


def test_a_saved_table_reproduces_the_placement(tmp_path):
    expected, transfers = run_policy("floor:30")
    restoration = np.array([(20, 3, 0, 9)], TRANSFER)
    path = tmp_path / "moves.csv"
    write_move_table(path, np.append(transfers, restoration), SATELLITE_NAMES, CLASS_NAMES)
    assert np.array_equal(run_policy(f"table:{path}")[0], expected)


def test_an_empty_table_moves_nothing(tmp_path):
    path = tmp_path / "moves.csv"
    write_move_table(path, np.empty(0, TRANSFER), SATELLITE_NAMES, CLASS_NAMES)
    assert count_moved(f"table:{path}") == 0


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("sat0,sat99,class0,1", "row 2.*sat99"),
        ("sat0,sat1,clas0,1", "row 2.*Did you mean.*class0"),
        ("sat0,sat0,class0,1", "row 2.*other than the source"),
        ("sat0,sat1,class0,-1", "row 2.*tile_count"),
        ("sat0,sat1,class0,1e15", "row 2.*more tiles than the scenario has"),
        ("sat0,sat1,class0,2001", "sat0 sends .* more class0"),
    ],
)
def test_a_bad_table_is_rejected_with_its_cause(tmp_path, row, message):
    path = tmp_path / "moves.csv"
    path.write_text(f"source,target,class,tile_count\n{row}\n")
    with pytest.raises(InputError, match=message):
        build_named_policy(f"table:{path}")


def test_a_misspelled_policy_gets_a_suggestion():
    with pytest.raises(InputError, match=r"Did you mean.*planned"):
        build_named_policy("planed")


def test_the_example_policy_fills_the_quota(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY_ROOT / "examples")
    overrides = {"training.samples_per_round": 2000}
    counts, _ = run_policy("custom_policy:compute_demand", build_shard_counts(20), overrides)
    assert counts.min() == 200


def supply_charged_neighbors(context):
    rows = context.contacts[(context.contacts["source"] == 0) & (context.contacts["target"] < 20)]
    is_neighbor = np.isin(np.arange(20), rows["target"]) & (context.cohort_shares > 0.99)
    floors = is_neighbor * (context.levels_wh > context.spare_wh) * context.tiles_per_s
    return Demand.from_targets(context.held_counts, floors[:, None])


def test_a_policy_sees_the_contacts_batteries_and_speeds():
    counts, _ = run_policy(f"{__name__}:supply_charged_neighbors")
    assert np.flatnonzero(counts.min(1) == 50).tolist() == [1, 5, 15, 19]


class FloorOfSeven:
    def compute_demand(self, context):
        return Demand.from_targets(context.held_counts, 7)


def test_a_policy_class_is_instantiated():
    assert run_policy(f"{__name__}:FloorOfSeven")[0].min() == 7


@pytest.mark.parametrize(
    ("source", "message"),
    [
        ("policy = 3", "expected a function of one PolicyContext"),
        ("def policy(): pass", "expected a function of one PolicyContext"),
        ("def policy(context): return 3", "returned int, expected Demand"),
        ("def policy(c): return Demand.from_targets(c.held_counts, [1, 2])", "target_counts"),
        ("def policy(c): return Demand.from_targets(c.held_counts, float('nan'))", "NaN"),
        (
            "def policy(c): return Demand(request_counts=c.held_counts, request_gains_s=1, "
            "offer_counts=c.held_counts, offer_losses_s=0)",
            "request_counts",
        ),
    ],
)
def test_a_bad_imported_policy_is_rejected(tmp_path, monkeypatch, source, message):
    module_name = f"policy_{tmp_path.name}"
    header = "from orbital_rebalancer.planning.demand import Demand\n"
    (tmp_path / f"{module_name}.py").write_text(header + source)
    monkeypatch.syspath_prepend(tmp_path)
    with pytest.raises(InputError, match=message):
        run_policy(f"{module_name}:policy")


@pytest.mark.parametrize("deficit_count", [0.25, 0.6, 1.4])
def test_small_fraction_moves_its_share_of_the_total_surplus(deficit_count):
    changes = compute_balanced_counts(SHARDS) - SHARDS
    share = deficit_count / changes.max()
    expected = share * changes.clip(min=0).sum()
    assert count_moved(f"fraction:{share}") == pytest.approx(expected, abs=0.5)
