"""Asserts every invariant that records/schedule.py states, with plain loops."""

import math
from collections import Counter, defaultdict
from itertools import pairwise

import numpy as np

from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.planning.scheduling.waiting import get_max_wait
from orbital_rebalancer.records.arrays import (
    CHUNK_COUNT,
    FRAGMENT_COUNT,
    LOOPBACK_CONTACT,
    TRAINING,
    HopKind,
)
from orbital_rebalancer.scenario.planning_charge import compute_planning_charge
from orbital_rebalancer.training.cost import compute_round_cost
from orbital_rebalancer.training.models.stages import get_stage_layout
from orbital_rebalancer.training.recipes import list_recipes
from orbital_rebalancer.training.trainer import build_trainer

TOLERANCE_S = 1e-9
MAX_CONTROL_BITS_PER_SATELLITE = 8 * 2**16


def validate_schedule(scenario, world, snapshot, schedule, collected=None):
    """collected lists the satellites whose updates an amendment fetches."""
    assert schedule.start_s == snapshot.time_s < schedule.deadline_s <= world.contacts.end_s
    validate_hops(scenario, world, schedule)
    down, up = validate_forests(world, schedule)
    validate_windows(world, schedule, down, up)
    validate_sizes(scenario, world, schedule, up, collected)
    validate_probes(world, snapshot, schedule)
    validate_transfers(scenario, world, snapshot, schedule)
    validate_round(scenario, world, snapshot, schedule, down, up)
    for satellite in collected or ():
        assert all(hop["has_model"] for hop in get_path(world, up, satellite, "target"))
    validate_leadership(world, snapshot, schedule, down)
    step = (schedule.leader, schedule.deadline_s - schedule.step_s, schedule.deadline_s)
    steps = np.array([step] if schedule.step_s else [], TRAINING)
    loads = world.energy.build_loads(schedule.hops, np.concatenate([schedule.training, steps]))
    trajectory = world.energy.integrate(
        snapshot.levels_wh, schedule.start_s, loads["end_s"].max(initial=schedule.deadline_s), loads
    )
    assert (trajectory.margins_wh[list(down)] > 1e-8).all()


def get_contact(world, hop):
    if hop["contact"] != LOOPBACK_CONTACT:
        return world.contacts.rows[hop["contact"]]
    ends = {"source": hop["source"], "target": hop["target"]}
    return ends | {"start_s": 0, "end_s": math.inf, "rate_bps": math.inf, "light_s": 0}


def validate_leadership(world, snapshot, schedule, members):
    hops, count = schedule.hops, world.satellite_count
    is_loopback = hops["contact"] == LOOPBACK_CONTACT
    assert schedule.leader == snapshot.leader
    if schedule.leader is None:
        assert not (is_loopback.any() or schedule.standbys or schedule.step_s)
        return
    assert np.array_equal(is_loopback, np.maximum(hops["source"], hops["target"]) >= count)
    expected_pairs = [(count, schedule.leader), (schedule.leader, count)] if len(hops) else []
    assert hops[is_loopback][["source", "target"]].tolist() == expected_pairs
    assert (schedule.step_s > 0) == (len(schedule.training) > 0)
    assert (hops["end_s"][is_loopback] <= schedule.deadline_s - schedule.step_s + 1e-9).all()
    for standby in schedule.standbys:
        assert standby in members.keys() - {schedule.leader, *schedule.training["satellite"]}


def validate_hops(scenario, world, schedule):
    intervals = defaultdict(list)
    for hop in schedule.hops:
        contact = get_contact(world, hop)
        assert (contact["source"], contact["target"]) == (hop["source"], hop["target"])
        assert max(contact["start_s"], schedule.start_s) <= hop["start_s"]
        assert hop["end_s"] <= contact["end_s"]
        assert hop["end_s"] - hop["start_s"] >= hop["bits"] / contact["rate_bps"] - TOLERANCE_S
        is_move = hop["kind"] == HopKind.TILES and hop["source"] < world.satellite_count
        assert is_move or get_arrival_s(world, hop) <= schedule.deadline_s
        assert hop["transfer"] == -1 or hop["kind"] in (HopKind.TILES, HopKind.MODEL)
        intervals[hop["source"], hop["target"]].append((hop["start_s"], hop["end_s"]))
    for pair_intervals in intervals.values():
        for first, second in pairwise(sorted(pair_intervals)):
            assert first[1] <= second[0] + TOLERANCE_S


def get_path(world, hops_by_satellite, satellite, parent_column):
    path = []
    while satellite < world.satellite_count:
        path.append(hops_by_satellite[satellite])
        satellite = int(path[-1][parent_column])
        assert len(path) <= world.satellite_count
    return path


def validate_forests(world, schedule):
    forests = []
    for kind, own, parent in (
        (HopKind.BROADCAST, "target", "source"),
        (HopKind.REDUCE, "source", "target"),
    ):
        hops = schedule.hops[schedule.hops["kind"] == kind]
        forest = {int(hop[own]): hop for hop in hops}
        assert len(forest) == len(hops)
        for satellite in forest:
            assert satellite < world.satellite_count
            get_path(world, forest, satellite, parent)
        forests.append(forest)
    assert forests[0].keys() == forests[1].keys()
    return forests


def get_arrival_s(world, hop):
    return hop["end_s"] + get_contact(world, hop)["light_s"] - TOLERANCE_S


def get_chunk_s(world, hop):
    return hop["bits"] / CHUNK_COUNT / get_contact(world, hop)["rate_bps"]


def validate_forwarding(world, inbound, outbound):
    arrival_s = get_arrival_s(world, inbound)
    is_whole_tensor = all(hop["has_model"] and hop["transfer"] < 0 for hop in (inbound, outbound))
    if is_whole_tensor and inbound["kind"] == outbound["kind"]:
        duration_s = inbound["end_s"] - inbound["start_s"]
        assert arrival_s - duration_s + get_chunk_s(world, inbound) <= outbound["start_s"]
        assert arrival_s + get_chunk_s(world, outbound) <= outbound["end_s"]
    else:
        assert arrival_s <= outbound["start_s"]


def validate_windows(world, schedule, down, up):
    for hop in schedule.hops:
        source, target = int(hop["source"]), int(hop["target"])
        if source < world.satellite_count:
            validate_forwarding(world, down[source], hop)
        if target < world.satellite_count and hop["kind"] != HopKind.BROADCAST:
            assert get_arrival_s(world, down[target]) <= hop["start_s"]
            if hop["kind"] != HopKind.TILES:
                validate_forwarding(world, hop, up[target])
    for satellite, _, end_s in schedule.training.tolist():
        assert end_s <= up[satellite]["start_s"]


def build_layout(scenario, schedule):
    names = tuple(map(str, range(schedule.sample_counts.shape[1])))
    spec = TileSpec(names, scenario.data.tile_size, 3, (0.0,) * 3, (1.0,) * 3)
    return build_trainer(scenario, spec).model.layout


def validate_sizes(scenario, world, schedule, up, collected):
    """A hop is charged its tensor and a plan or report, and training its recipe's arithmetic."""
    layout = build_layout(scenario, schedule)
    # An amendment does not name the recipe of its round.
    recipes = [schedule.recipe] if schedule.recipe else list_recipes(scenario, layout, world)
    costs = [
        compute_round_cost(recipe, layout, scenario, world.median_tiles_per_s) for recipe in recipes
    ]
    term_counts = Counter(
        int(hop["source"])
        for satellite in collected or schedule.training["satellite"].tolist()
        for hop in get_path(world, up, satellite, "target")
    )
    for hop in schedule.hops[schedule.hops["kind"] != HopKind.TILES]:
        min_bits = max_bits = 0.0
        if hop["has_model"] and hop["kind"] == HopKind.REDUCE:
            term_count = max(term_counts[int(hop["source"])], 1)
            min_bits = min(cost.count_sum_bits(term_count) for cost in costs)
            max_bits = max(cost.count_sum_bits(world.satellite_count) for cost in costs)
        elif hop["has_model"]:
            shares = np.append(np.diff(schedule.stripe_bounds) / CHUNK_COUNT, 1.0)
            min_bits = max_bits = costs[0].broadcast_bits * shares[hop["transfer"]]
        max_bits += MAX_CONTROL_BITS_PER_SATELLITE * max(world.satellite_count, 2)
        assert min_bits * (1 - 1e-12) < hop["bits"] <= max_bits
    for satellite, start_s, end_s in schedule.training.tolist():
        (cost,) = costs
        sample_count = schedule.sample_counts[satellite].sum()
        work = cost.fixed_sample_cost + cost.sample_cost * sample_count
        work -= sum(each * max(count - sample_count, 0) for count, each in cost.first_tile_costs)
        assert end_s - start_s >= work / world.tiles_per_s[satellite] - TOLERANCE_S


def validate_model_hops(world, schedule):
    """Return the time at which each satellite has the whole model."""
    hops = schedule.hops[schedule.hops["has_model"] & (schedule.hops["kind"] != HopKind.REDUCE)]
    inbound = {(int(hop["target"]), int(hop["transfer"])): hop for hop in hops}
    stripes = range(len(schedule.stripe_bounds) - 1)
    assert len(inbound) == len(hops)
    arrivals_s = {}
    for (node, stripe), hop in inbound.items():
        parts = [hop] if stripe < 0 else [inbound.get((node, index)) for index in stripes]
        if all(part is not None for part in parts):
            arrivals_s[node] = max(get_arrival_s(world, part) for part in parts)
    for hop in hops[hops["source"] < world.satellite_count]:
        key = int(hop["source"]), int(hop["transfer"])
        if key in inbound:
            validate_forwarding(world, inbound[key], hop)
        else:
            assert arrivals_s[key[0]] <= hop["start_s"]
    return arrivals_s


def is_probe_epoch(schedule, silent):
    """Return whether schedule has no work, and each of its members is a suspect or a relay."""
    hops = schedule.hops
    plans, reports = (hops[hops["kind"] == kind] for kind in (HopKind.BROADCAST, HopKind.REDUCE))
    has_work = len(schedule.training) or len(schedule.transfers) or schedule.eligible.any()
    has_work = has_work or hops["has_model"].any() or len(plans) + len(reports) < len(hops)
    return not has_work and {*plans["target"]} <= {*silent, *plans["source"], *reports["target"]}


def validate_probes(world, snapshot, schedule):
    silent = set(snapshot.silent.nonzero()[0].tolist())
    if silent.intersection(schedule.hops["target"]) and is_probe_epoch(schedule, silent):
        return
    may_retry_links = len(schedule.training) > 0 and snapshot.round_count > 0
    failed = {frozenset(pair) for pair in snapshot.failed_links}
    for hop in schedule.hops:
        source, target = int(hop["source"]), int(hop["target"])
        if source in silent or target in silent:
            assert hop["kind"] in (HopKind.BROADCAST, HopKind.REDUCE)
            assert not hop["has_model"]
            child = source if hop["kind"] == HopKind.REDUCE else target
            assert child in silent, "only a suspect may depend on a suspect"
        elif hop["contact"] == LOOPBACK_CONTACT:
            continue
        elif hop["kind"] == HopKind.TILES or not may_retry_links:
            assert frozenset((source, target)) not in failed
    assert not (schedule.eligible & snapshot.silent).any()


def validate_transfers(scenario, world, snapshot, schedule):
    tile_bits = 8 * scenario.data.tile_bytes
    sent, restored = np.zeros_like(snapshot.held_counts), np.zeros_like(snapshot.held_counts)
    open_transfers = snapshot.open_transfers
    reserved_counts = dict(open_transfers.rows[["id", "reserved_count"]].tolist())
    received = np.zeros(world.satellite_count)
    is_tiles = schedule.hops["kind"] == HopKind.TILES
    assert set(schedule.hops["transfer"][is_tiles]) == set(range(len(schedule.transfers)))
    for index, (source, target, _, tile_count) in enumerate(schedule.transfers.tolist()):
        rows = (is_tiles & (schedule.hops["transfer"] == index)).nonzero()[0]
        route = schedule.hops[rows]
        nodes = [source, *route["target"].tolist()]
        transfer_id, first, stop, *_ = schedule.spans.item(index)
        assert first == reserved_counts.get(transfer_id, 0) < stop
        assert tile_count == (0 if first else math.ceil(stop / FRAGMENT_COUNT))
        reserved_counts[transfer_id] = stop
        assert (np.diff(rows) == 1).all()
        assert route["source"].tolist() == nodes[:-1]
        assert nodes[-1] == target
        assert len(set(nodes)) == len(nodes)
        assert max(nodes[1:]) < world.satellite_count
        np.testing.assert_allclose(route["bits"], (stop - first) / FRAGMENT_COUNT * tile_bits)
        for inbound, outbound in pairwise(route):
            assert inbound["start_s"] < outbound["start_s"]
            assert inbound["end_s"] < outbound["end_s"]
        for hop in route:
            others = open_transfers.hops[open_transfers.hops["contact"] == hop["contact"]]
            assert ((others["end_s"] <= hop["start_s"]) | (hop["end_s"] <= others["start_s"])).all()
    transfers = np.concatenate((schedule.transfers, open_transfers.list_unsettled()))
    for source, target, class_index, tile_count in transfers.tolist():
        if source < world.satellite_count:
            sent[source, class_index] += tile_count
            received[target] += tile_count
        else:
            restored[target, class_index] += tile_count
    # A source can lose the tiles of an open transfer, and must then get no further one.
    is_new = np.zeros_like(sent, bool)
    for source, _, class_index, _ in schedule.transfers.tolist():
        if source < world.satellite_count:
            is_new[source, class_index] = True
    assert (sent <= snapshot.held_counts)[is_new].all()
    assert (restored <= snapshot.missing_counts).all()
    stored_bytes = (snapshot.held_counts.sum(1) + received) * scenario.data.tile_bytes
    assert (stored_bytes <= world.storage_bytes)[received > 0].all()


def validate_round(scenario, world, snapshot, schedule, down, up):
    training = scenario.training
    totals = schedule.sample_counts.sum(1)
    trains = totals > 0
    assert schedule.sample_counts.dtype == np.int64
    assert sorted(schedule.training["satellite"]) == trains.nonzero()[0].tolist()
    assert (schedule.sample_counts >= 0).all()
    assert (schedule.sample_counts <= snapshot.held_counts).all()
    assert (trains <= schedule.eligible).all()
    assert snapshot.held_counts[schedule.eligible].any(1).all()
    assert trains.sum() >= training.min_contributor_share * schedule.eligible.sum() - 1e-9
    eligible_classes = snapshot.held_counts[schedule.eligible].any(0)
    trained_classes = snapshot.held_counts[trains].any(0)
    if (is_omitted := eligible_classes & ~trained_classes).any():
        holders = snapshot.held_counts[:, is_omitted].any(1)
        rows, duration_s = world.contacts.rows, schedule.deadline_s - schedule.start_s
        holder_bps, trainer_bps = (
            rows["rate_bps"][np.isin(rows["target"], np.flatnonzero(mask))].max(initial=0)
            for mask in (holders, trains)
        )
        if 10 * holder_bps >= trainer_bps:
            assert 10 * world.tiles_per_s[holders].max() < world.tiles_per_s[trains].max()
            assert world.tiles_per_s[holders].max() * duration_s < 1
        assert training.target_accuracy < trained_classes.mean()
        assert not training.target_class_recall
    charge = compute_planning_charge(scenario.planner, snapshot.held_counts.size)
    solve_s = charge.solve_s if charge else 1.0
    is_auto = training.samples_per_round == "auto"
    assert totals.max() <= (
        training.max_samples_per_round if is_auto else training.samples_per_round
    )
    model_arrivals_s = validate_model_hops(world, schedule)
    pass_share = 1.0
    if stage := schedule.get_recipe().stage:
        layout = build_layout(scenario, schedule)
        pass_share = get_stage_layout(layout, stage).sample_flops / layout.sample_flops
    for satellite, start_s, end_s in schedule.training.tolist():
        work = pass_share * totals[satellite]
        assert end_s - start_s >= work / world.tiles_per_s[satellite] - TOLERANCE_S
        assert model_arrivals_s[satellite] <= start_s
        assert all(hop["has_model"] for hop in get_path(world, up, satellite, "target"))
        arrival_s = get_arrival_s(world, get_path(world, up, satellite, "target")[-1])
        assert (
            arrival_s + scenario.ground.round_overhead_s * (schedule.leader is None)
            <= schedule.deadline_s
        )
        wait_s = model_arrivals_s[satellite] - schedule.start_s
        max_wait_s = training.max_contact_wait_s or get_max_wait(training, world, schedule.leader)
        assert wait_s <= max_wait_s + solve_s + world.contacts.max_table_light_s
