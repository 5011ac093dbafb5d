"""Open limits of the search for a bundle's route."""

from known_issues.support import guard_setup, mark_known_issue

from orbital_rebalancer import load_scenario
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.planning.bundle_routing import route_bundle
from orbital_rebalancer.records.routes import RouteRequest

HORIZON_S = 300


@mark_known_issue("a search that finds no route generates the contacts of 4.5 days")
def test_failed_search_generates_no_contacts_far_beyond_the_horizon(monkeypatch):
    settings = {"planes": 1, "satellites_per_plane": 4, "altitude_km": 4000}
    overrides = {f"constellation.{key}": value for key, value in settings.items()}
    overrides |= {"links.max_range_km": 26000, "training.horizon_s": HORIZON_S}
    overrides |= {"ground.stations": [[0, 0]]}
    with guard_setup():
        world = build_world(load_scenario(overrides=overrides))
        assert route_bundle(world, RouteRequest(0, 2, 0.0, 1.0)).routes
    get_overlapping = world.contacts.get_overlapping

    def get_near_contacts(start_s, end_s):
        assert end_s <= HORIZON_S + 2 * world.energy.period_s.max()
        return get_overlapping(start_s, end_s)

    monkeypatch.setattr(world.contacts, "get_overlapping", get_near_contacts)
    route_bundle(world, RouteRequest(0, 2, 0.0, 1.0, avoided_nodes=(1, 3)))
