"""Which standbys the links can keep up to date.

A standby needs the sum of every round. If its route cannot carry one in each epoch, the sums would
queue without a bound, ahead of the leader's checkpoints, and the standby would never catch up.
"""

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.protocol.effects import Effects
from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.orbit.bundle_forwarder import BundleForwarder
from orbital_rebalancer.protocol.orbit.bundles import Replica, Replication
from orbital_rebalancer.protocol.orbit.standby_roles import StandbyRoles
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.routes import RouteRequest
from orbital_rebalancer.records.schedule import Schedule
from orbital_rebalancer.training.cost import compute_round_cost

REVIEW_ROUND_COUNT = 8
"""The links of the present standbys are reviewed after this many rounds, which bounds a backlog."""
MAX_RECRUITMENT_LOAD = 0.9
"""A new standby must leave some of each link's time, to catch up after it has got the state."""


def select_sustainable_standbys(
    config: LeaderConfig,
    forwarder: BundleForwarder,
    replica: Replica,
    roles: StandbyRoles,
    schedule: Schedule,
) -> Effects[tuple[int, ...]]:
    """Return those of schedule.standbys whose sums fit into the idle time of their links."""
    is_reviewed = replica.state.round_count % REVIEW_ROUND_COUNT == 0
    has_recruit = any(standby not in roles.appointed for standby in schedule.standbys)
    if not (len(schedule.training) and (is_reviewed or has_recruit)):
        return schedule.standbys
    model = config.model
    cost = compute_round_cost(
        schedule.get_recipe(), model.layout, config.scenario, model.median_tiles_per_s
    )
    bits = float(cost.count_sum_bits(len(schedule.training)))
    bundle = Replication(lease=replica.renewal.lease, epoch=0)
    requests: list[RouteRequest] = []
    for standby in sorted(schedule.standbys, key=lambda node: node not in roles.appointed):
        request = replace(forwarder.build_request(standby, bundle, replica.state), bits=bits)
        load = yield from _measure_load(forwarder, [*requests, request], schedule)
        if standby in roles.appointed:
            is_sustainable = load <= 1 or not is_reviewed
        else:
            is_sustainable = load <= MAX_RECRUITMENT_LOAD
        requests += [request] if is_sustainable else []
    selected = {request.destination for request in requests}
    return tuple(standby for standby in schedule.standbys if standby in selected)


def _measure_load(
    forwarder: BundleForwarder, requests: list[RouteRequest], schedule: Schedule
) -> Effects[float]:
    """Return the share of an epoch for which the round and requests occupy their busiest link.

    That is how much later the last of requests arrives behind one epoch's traffic. Tiles are left
    out, since the planner moves them around the standbys' sums.
    """
    hops = schedule.hops[schedule.hops["kind"] != HopKind.TILES]
    durations_s = hops["end_s"] - hops["start_s"]
    free_s: dict[int, float] = {}
    arrivals_s = []
    for _ in range(2):
        for request in requests:
            routing = yield from forwarder.route_request(replace(request, free_s=free_s))
            if not routing.routes:
                return 0.0  # nothing is posted without a route
            free_s = routing.free_s
        arrivals_s.append(routing.arrival_s)
        free_s = {
            contact: time_s + float(np.sum(durations_s, where=hops["contact"] == contact))
            for contact, time_s in free_s.items()
        }
    return (arrivals_s[1] - arrivals_s[0]) / (schedule.deadline_s - schedule.start_s)
