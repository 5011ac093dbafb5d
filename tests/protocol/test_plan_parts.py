from dataclasses import replace

import msgspec
import numpy as np
import pytest

from orbital_rebalancer.protocol.leading.lookahead import prepare_epoch
from orbital_rebalancer.protocol.messages import MESSAGE_DECODER, PlanHeader, Tag
from orbital_rebalancer.protocol.plan_parts import (
    NODE_ROW,
    build_parts,
    forward_plan,
    list_hops,
    read_first_part,
)
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.protocol.state.ownership import compute_initial_ranges
from orbital_rebalancer.protocol.state.retention import select_owned
from orbital_rebalancer.records.arrays import DISPATCH, FRAGMENT_COUNT, HopKind
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.simulation.jobs import JOB_OVERRIDES, build_custom_job

TAG, HEADER = Tag(1, 1, 0), PlanHeader(b"plan", b"base", 0.0, 10.0, 0, 0)


@pytest.fixture(params=[0, 1, 5])
def prepared(request):
    """The first epoch that has transfers."""
    settings = {"planner.planning_s": 0, "energy.allowance_wh_per_orbit": 1000}
    job = build_custom_job(settings | {"seed": request.param} | JOB_OVERRIDES[request.param])
    committed = CommittedState.from_genesis(job.build_leader_config(0).genesis)
    prepared = prepare_epoch(job.planner, committed, lambda: 0.0)
    assert len(prepared.plan.shipments)
    return prepared


def deliver_parts(parts, parameters, broadcast_hops, position):
    """Forward the encoded plan down the forest, and yield each message with its receiver."""
    for send in forward_plan(TAG, HEADER, parts, parameters, broadcast_hops, position):
        message = MESSAGE_DECODER.decode(encode(send.message))
        yield send.target, message
        hops = read_first_part(message.parts).hops
        outbound = [
            hop for hop in hops if (hop.kind, hop.source) == (HopKind.BROADCAST, send.target)
        ]
        yield from deliver_parts(message.parts, message.first_piece, outbound, 1)


def test_each_satellite_receives_exactly_its_subtree_and_its_part(prepared):
    committed, plan, schedule = prepared.committed, prepared.plan, prepared.plan.schedule
    hops, satellite_count = list_hops(schedule.hops), len(committed.silent)
    broadcast_hops = {hop.target: hop for hop in hops if hop.kind == HopKind.BROADCAST}
    uplinks = [hop for hop in broadcast_hops.values() if hop.source >= satellite_count]
    assert len(uplinks) < len(broadcast_hops), "the forest must have relays"

    def list_subtree(root):
        children = [child for child, hop in broadcast_hops.items() if hop.source == root]
        return [root, *(node for child in children for node in list_subtree(child))]

    messages = list(deliver_parts(prepared.parts, np.zeros(8, np.uint8), uplinks, 0))
    assert sorted(satellite for satellite, _ in messages) == sorted(broadcast_hops)
    senders = schedule.transfers["source"][plan.shipments["transfer"]]
    for satellite, message in messages:
        part, nodes = read_first_part(message.parts), np.frombuffer(message.parts.nodes, NODE_ROW)
        assert sorted(nodes["satellite"]) == sorted(list_subtree(satellite))
        assert (message.first_piece is not None) == broadcast_hops[satellite].has_model
        assert part.hops == [h for h in hops if satellite in (h.source, h.target)]
        assert [
            (transfer, first / FRAGMENT_COUNT, stop / FRAGMENT_COUNT)
            for transfer, _, first, stop in np.frombuffer(part.dispatches, DISPATCH).tolist()
        ] == plan.shipments[senders == satellite].tolist()
        inbound_ids = schedule.spans["transfer_id"][schedule.transfers["target"] == satellite]
        assert [request[0] for request in part.receipt_requests] == inbound_ids.tolist()
        assert part.sample_counts == schedule.sample_counts[satellite].tolist()
        assert part.level_wh == committed.levels_wh[satellite]
        assert len(part.owned) == 0, "no tile has changed its owner yet"


def test_each_part_has_the_tiles_that_its_satellite_owns_after_handoffs(prepared):
    committed, plan, schedule = prepared.committed, prepared.plan, prepared.plan.schedule
    initial_ranges = compute_initial_ranges(committed.ownership.counts[0])
    targets = schedule.transfers["target"][plan.shipments["transfer"]]
    ownership = committed.ownership.assign_ranges(plan.shipments, targets, False)
    committed = replace(committed, ownership=ownership)
    parts = build_parts(plan, committed, committed.ledger.add_plan(plan), committed.levels_wh)
    hops = (hop for hop in list_hops(schedule.hops) if hop.kind == HopKind.BROADCAST)
    uplinks = [hop for hop in hops if hop.source >= len(committed.silent)]
    owners, offsets = ownership.owners.repeat(np.diff(ownership.bounds)), ownership.class_offsets
    for satellite, message in deliver_parts(parts, np.zeros(8, np.uint8), uplinks, 0):
        rows = read_first_part(message.parts).owned
        owned = select_owned(rows, initial_ranges[satellite], offsets.tolist())
        tile_ids = [tile_id for row in owned for tile_id in range(*row)]
        assert tile_ids == np.flatnonzero(owners == satellite).tolist()


def test_cycle_of_down_hops_is_rejected(prepared):
    hops = prepared.plan.schedule.hops.copy()
    row = np.flatnonzero(hops["kind"] == HopKind.BROADCAST)[0]
    hops["source"][row] = hops["target"][row]
    schedule = msgspec.structs.replace(prepared.plan.schedule, hops=hops)
    plan = msgspec.structs.replace(prepared.plan, schedule=schedule)
    committed = prepared.committed
    with pytest.raises(ValueError, match="forest"):
        build_parts(plan, committed, committed.ledger.add_plan(plan), committed.levels_wh)
