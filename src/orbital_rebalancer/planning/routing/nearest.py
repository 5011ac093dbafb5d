"""The naive router: the nearest offer over the shortest path, whatever its load."""

import numpy as np

from orbital_rebalancer.planning.demand import Demand
from orbital_rebalancer.planning.routing.flow_plan import Route
from orbital_rebalancer.planning.routing.paths import ShortestPaths
from orbital_rebalancer.planning.scheduling.links import Links


def route_to_nearest(demand: Demand, links: Links) -> list[Route]:
    """Give each request to the nearest satellite that offers its class."""
    requests, offers = demand.request_counts.sum(2), demand.offer_counts.sum(2)
    paths, routes = ShortestPaths(links, 1 / links.rate_bps, len(offers)), []
    for class_index in np.flatnonzero(requests.any(0) & offers.any(0)).tolist():
        roots = tuple(np.flatnonzero(offers[:, class_index]).tolist())
        for target in np.flatnonzero(requests[:, class_index]).tolist():
            source, contacts = paths.trace_path(roots, target)
            tile_count = int(min(requests[target, class_index], offers[source, class_index]))
            if contacts and tile_count:
                offers[source, class_index] -= tile_count
                routes.append(Route(0, source, target, class_index, tile_count, contacts))
    return routes
