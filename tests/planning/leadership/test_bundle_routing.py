"""Routes of bundles over a table of contacts, and the link layer that executes them."""

import dataclasses
import math
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from orbital_rebalancer import load_scenario
from orbital_rebalancer.constellation import world as world_module
from orbital_rebalancer.constellation.contacts import ContactPlan
from orbital_rebalancer.planning import redistribution
from orbital_rebalancer.planning.leadership.bundle_routing import route_bundle
from orbital_rebalancer.planning.scheduling import budget
from orbital_rebalancer.protocol.orbit.calls import Parcel
from orbital_rebalancer.protocol.orbit.link_occupancy import LinkOccupancy
from orbital_rebalancer.records.arrays import CONTACT, HOP
from orbital_rebalancer.records.history import StepRepeated
from orbital_rebalancer.records.log import Commit
from orbital_rebalancer.records.routes import FailureRecord, RouteRequest
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job, build_small_job

GROUND = 6


def build_world(*contacts):
    """Each contact is (source, target, start_s, end_s), at 100 bit/s."""
    rows = np.array([(*contact, 100.0, 0.0) for contact in contacts], CONTACT)
    return dataclasses.replace(build_small_job(0).world, contacts=ContactPlan(rows))


def list_paths(world, routing):
    return [world.contacts.rows["target"][list(route)].tolist() for route in routing.routes]


def test_bundle_waits_at_a_relay_for_a_later_contact():
    world = build_world((0, 1, 0, 100), (1, GROUND, 500, 600), (0, GROUND, 900, 1000))
    routing = route_bundle(world, RouteRequest(0, GROUND, 0.0, 1000.0))
    assert (list_paths(world, routing), routing.arrival_s) == ([[1, GROUND]], 510)
    assert routing.energy_wh == pytest.approx(3 * 60 * 10 / 3600)
    detour = route_bundle(world, RouteRequest(0, GROUND, 0.0, 1000.0, avoided_nodes=(1,)))
    assert detour.arrival_s == 910


def test_ground_does_not_relay_between_satellites():
    world = build_world((0, GROUND, 0, 100), (GROUND, 1, 0, 100))
    assert route_bundle(world, RouteRequest(0, 1, 0.0, 100.0)).arrival_s == math.inf


def test_large_bundle_uses_every_station_and_several_passes():
    world = build_world((GROUND, 0, 0, 60), (GROUND + 1, 0, 0, 60), (GROUND, 0, 1000, 1060))
    routing = route_bundle(world, RouteRequest(GROUND, 0, 0.0, 15_000.0))
    assert sorted(routing.routes) == [(0,), (0,), (1,), (1,), (2,)]
    assert routing.arrival_s == 1030


def test_second_bundle_avoids_the_link_of_the_first():
    world = build_world((0, GROUND, 0, 100), (0, GROUND + 1, 1, 101))
    request = RouteRequest(0, GROUND, 0.0, 1000.0)
    second = route_bundle(world, replace(request, free_s=route_bundle(world, request).free_s))
    assert (list_paths(world, second), second.arrival_s) == ([[GROUND + 1]], 11)


@pytest.mark.parametrize(
    ("end_s", "pauses", "expected_segments", "is_complete"),
    [
        (100, (), [(0, 4), (7, 13)], True),
        (100, ((8, 9),), [(0, 4), (7, 8), (9, 14)], True),
        (12, (), [(0, 4), (7, 12)], False),
        (9, (), [], False),
    ],
)
def test_parcel_uses_the_time_that_plans_and_urgent_parcels_leave(
    end_s, pauses, expected_segments, is_complete
):
    hops, occupancy = np.zeros(2, HOP), LinkOccupancy()
    hops["contact"], hops["start_s"], hops["end_s"] = [0, 1], [4, 0], [7, 20]
    occupancy.add_schedule(SimpleNamespace(start_s=0.0, deadline_s=20.0, hops=hops))
    parcel = Parcel("bundle", "Report", 0, 1, GROUND, 1000.0, 100, (0,), 0.0, 1, pauses=pauses)
    hop = occupancy.find_transmission(parcel, build_world((0, 1, 0, end_s)).contacts.rows)
    assert (hop.segments, hop.is_complete) == (expected_segments, is_complete)


def test_bundle_avoids_a_relay_that_cannot_afford_the_downlink():
    world = build_world((0, 1, 0, 100), (1, GROUND, 0, 100), (0, GROUND, 50, 150))
    request = RouteRequest(0, GROUND, 0.0, 1000.0)
    assert list_paths(world, route_bundle(world, request)) == [[1, GROUND]]
    request = replace(request, spare_wh=np.array([1.0, 0.1, 1, 1, 1, 1]))
    assert list_paths(world, route_bundle(world, request)) == [[GROUND]]


@pytest.mark.parametrize(("direct_start_s", "expected_path"), [(20, [GROUND]), (80, [1, GROUND])])
def test_suspect_relays_only_if_the_alternative_is_much_later(direct_start_s, expected_path):
    world = build_world((0, 1, 0, 100), (1, GROUND, 0, 100), (0, GROUND, direct_start_s, 100))
    routing = route_bundle(world, RouteRequest(0, GROUND, 0.0, 100.0, suspects=(1,)))
    assert list_paths(world, routing) == [expected_path]


@pytest.mark.parametrize(("bits", "expected_fragment_count"), [(3e3, 1), (9e3, 3), (9e5, 256)])
def test_fragments_last_30_s_up_to_a_maximum_count(bits, expected_fragment_count):
    routing = route_bundle(build_world((0, GROUND, 0, 10_000)), RouteRequest(0, GROUND, 0.0, bits))
    assert len(routing.routes) == expected_fragment_count


def test_fragments_fit_contacts_shorter_than_30_s():
    world = build_world((0, GROUND, 0, 10), (0, GROUND, 100, 110))
    assert route_bundle(world, RouteRequest(0, GROUND, 0.0, 2000.0)).arrival_s == 110


def test_search_reads_no_distant_contacts_if_an_early_route_exists():
    world = build_world((0, GROUND, 0, 100), (0, GROUND, 9000, 9100))
    get_overlapping = world.contacts.get_overlapping
    with patch.object(world.contacts, "get_overlapping", wraps=get_overlapping) as spy:
        assert route_bundle(world, RouteRequest(0, GROUND, 0.0, 100.0)).arrival_s == 1
    assert max(call.args[1] for call in spy.call_args_list) < 9000


def count_versions_at_the_reserve():
    settings = {
        "training.aggregator": "orbit",
        "training.horizon_s": 600,
        "ground.rate_bps": 20e6,
        "energy.initial_wh": 48.5,
        "energy.allowance_wh_per_orbit": 70,
        "energy.eclipse_factor": 1,
    }
    cluster = InProcessCluster(build_custom_job(settings))
    cluster.run_until_epoch(1000)
    return cluster.leader.committed.model_version


@pytest.mark.simulated
def test_training_leaves_energy_for_the_downlinks(monkeypatch):
    version_count = count_versions_at_the_reserve()
    monkeypatch.setattr(budget, "RESERVED_CHECKPOINT_COUNT", 0)
    assert version_count >= max(2 * count_versions_at_the_reserve(), 3)


def measure_replication_lag_s():
    settings = {
        "training.aggregator": "orbit",
        "constellation.satellites_per_plane": 8,
        "planner.policy": "full",
        "data.tile_bytes": 5e7,
        "training.tiles_per_s": 32,
    }
    cluster = InProcessCluster(build_custom_job(settings))
    cluster.run_until_epoch(12)
    commits = (record for record in cluster.read_records() if isinstance(record, Commit))
    times_s = {commit.epoch: commit.time_s for commit in commits}
    steps = (event for event in cluster.events if isinstance(event, StepRepeated))
    return max(step.start_s - times_s[step.epoch] for step in steps)


@pytest.mark.simulated
def test_tiles_leave_link_time_for_the_standbys(monkeypatch):
    lag_s = measure_replication_lag_s()
    monkeypatch.setattr(redistribution, "BUNDLE_DUTY", 0.0)
    assert 1.5 * lag_s < measure_replication_lag_s()


@pytest.mark.parametrize("long_passes", [[], [(1, GROUND, 40_000, 41_000)]], ids=["none", "late"])
def test_fragments_fit_short_passes_beside_long_crosslinks(long_passes):
    crosslinks = [(0, target, 0, 50_000) for target in (1, 2, 3)]
    passes = [(1, GROUND, start_s, start_s + 20) for start_s in range(100, 1000, 100)]
    world = build_world(*crosslinks, *passes, *long_passes)
    assert route_bundle(world, RouteRequest(0, GROUND, 0.0, 6000.0)).arrival_s == 415


def test_failed_search_generates_no_contacts_far_beyond_the_horizon(monkeypatch):
    settings = {"planes": 1, "satellites_per_plane": 4, "altitude_km": 4000}
    overrides = {f"constellation.{key}": value for key, value in settings.items()}
    overrides |= {"links.max_range_km": 26000, "training.horizon_s": 300}
    overrides |= {"ground.stations": [[0, 0]]}
    world = world_module.build_world(load_scenario(overrides=overrides))
    assert route_bundle(world, RouteRequest(0, 2, 0.0, 1.0)).routes
    get_overlapping = world.contacts.get_overlapping

    def get_near_contacts(start_s, end_s):
        assert end_s <= 300 + 2 * world.energy.period_s.max()
        return get_overlapping(start_s, end_s)

    monkeypatch.setattr(world.contacts, "get_overlapping", get_near_contacts)
    assert not route_bundle(world, RouteRequest(0, 2, 0.0, 1.0, avoided_nodes=(1, 3))).routes


def test_route_avoids_a_dead_link_until_it_is_expected_back():
    settings = {"planes": 1, "satellites_per_plane": 4, "altitude_km": 4000}
    overrides = {f"constellation.{key}": value for key, value in settings.items()}
    world = world_module.build_world(
        load_scenario(overrides=overrides | {"links.max_range_km": 16000})
    )
    hop_counts = [
        len(
            route_bundle(
                world, RouteRequest(1, 0, ready_s, 1.0, dead_links=((0, 1, 50.0),))
            ).routes[0]
        )
        for ready_s in (0.0, 60.0)
    ]
    assert hop_counts == [3, 1]


def test_route_has_fewer_relays_after_a_wait_if_failures_are_expected():
    chain = (0, 1, 50, 99), (1, 2, 0, 99), (2, 3, 0, 99), (3, GROUND, 0, 99)
    world = build_world(*chain, (0, 4, 58, 99), (4, GROUND, 0, 99))
    request = RouteRequest(0, GROUND, 0.0, 100.0)
    cautious = replace(request, expects_failures=True)
    paths = [
        list_paths(world, route_bundle(world, item))
        for item in (request, cautious, replace(cautious, shared_relays=(4,)))
    ]
    assert paths == [[[1, 2, 3, GROUND]], [[4, GROUND]], [[1, 2, 3, GROUND]]]


@pytest.mark.parametrize(
    ("record", "detour_s", "expected_path"),
    [
        (FailureRecord(1, 1, 120.0), 100, [2, GROUND]),
        (FailureRecord(1, 1, 120.0), 5000, [1, GROUND]),
        (FailureRecord(1, GROUND, 120.0, 0.01), 10, [2, GROUND]),
        (FailureRecord(1, 1, 120.0, min_bits=50.0), 100, [2, GROUND]),
        (FailureRecord(1, 1, 120.0, min_bits=500.0), 100, [1, GROUND]),
    ],
    ids=["outage", "outage_with_late_detour", "slow_link", "drained", "drained_for_larger"],
)
def test_route_follows_a_failure_record(record, detour_s, expected_path):
    world = build_world(
        (0, 1, 0, 110), (1, GROUND, 0, 110), (0, 2, 0, 9), (2, GROUND, detour_s, 9000)
    )
    routing = route_bundle(world, RouteRequest(0, GROUND, 0.0, 100.0, failures=(record,)))
    assert list_paths(world, routing) == [expected_path]
