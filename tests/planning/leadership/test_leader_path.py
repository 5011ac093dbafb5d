"""The dynamic program over hand-made contact tables."""

from dataclasses import replace

import numpy as np
import pytest
from support.scheduling_worlds import build_table_world, connect_pairs

from orbital_rebalancer.planning.forecast.snapshots import build_initial_snapshot
from orbital_rebalancer.planning.leadership.bundle_routing import find_last_departures_s
from orbital_rebalancer.planning.leadership.leader_path import (
    LeaderPath,
    PathModel,
    search_leader_path,
)
from orbital_rebalancer.planning.leadership.timeline import build_timeline

SATELLITE_COUNT = STATION = 6
SINGLETONS = np.arange(SATELLITE_COUNT)


def search_path(contacts, leader, **changes):
    """One satellite alone needs 1,000 s for the job."""
    _, world = build_table_world(SATELLITE_COUNT, contacts)
    model = PathModel(
        remaining_progress=1.0,
        speeds=np.ones(SATELLITE_COUNT),
        cohort_speeds=np.array([0.0, 10.0]),
        progress_rates=np.array([0.0, 0.01]),
        max_progress_rates=np.ones(SATELLITE_COUNT),
        held_counts=np.full((SATELLITE_COUNT, 3), 10**5),
        scarce_tile_count=100.0,
        tile_bits=2e8,
        state_bits=1e9,
        last_departures_s=find_last_departures_s(world),
    )
    model = replace(model, **changes)
    timeline = build_timeline(world, build_initial_snapshot(world, model.held_counts), 2000, 200)
    return search_leader_path(timeline, model, leader)


def connect_station(satellites, start_s=0.0):
    return connect_pairs([(STATION, satellite) for satellite in satellites], start_s)


def test_leader_stays_in_a_connected_mesh():
    contacts = connect_pairs([(0, 1), (1, 2), (2, 3)]) + connect_station([3])
    assert search_path(contacts, 0).leaders == (0,)


def test_leader_moves_to_a_larger_component_during_their_contact():
    contacts = connect_pairs([(1, 2), (2, 3), (3, 4)]) + connect_pairs([(0, 1)], 100, 120)
    path = search_path(contacts + connect_station([0, 1]), 0)
    assert path.leaders == (0, 1)
    assert 100 <= path.starts_s[1] < 120
    assert path.finish_s < 400


def test_path_ends_where_the_model_reaches_the_ground_soonest():
    contacts = connect_pairs([(1, 2), (2, 3), (3, 4)]) + connect_pairs([(0, 1)], 100, 120)
    path = search_path(contacts + connect_station([0]) + connect_station([1], 1800), 0)
    assert path.leaders == (0,)


def test_lease_goes_to_a_satellite_that_can_afford_the_role():
    contacts = connect_pairs([(0, 1), (1, 2)]) + connect_station([0])
    max_rates = np.where(np.arange(SATELLITE_COUNT) == 2, 1.0, 1e-4)
    assert search_path(contacts, None, max_progress_rates=max_rates).leaders == (2,)


def test_small_cohort_with_all_classes_is_preferred_to_a_large_one_without():
    contacts = connect_pairs([(1, 2), (2, 3), (3, 4), (4, 5)]) + connect_station([0, 1])
    held_counts = 10**5 * np.array([[1, 1, 1]] + [[1, 1, 0]] * 5)
    assert search_path(contacts, None, held_counts=held_counts).leaders == (0,)


@pytest.mark.parametrize(("subnets", "is_finished"), [(SINGLETONS, True), (None, False)])
def test_leader_collects_classes_only_if_tiles_may_move(subnets, is_finished):
    contacts = connect_pairs([(0, 1)], 0, 200) + connect_pairs([(0, 2)], 300, 500)
    held_counts = 10**5 * np.eye(3, dtype=int)[[0, 1, 2, 0, 0, 0]]
    contacts += connect_station(range(SATELLITE_COUNT))
    path = search_path(contacts, None, held_counts=held_counts, subnets=subnets)
    assert (path.finish_s < 2000) == is_finished


def test_carried_tiles_are_not_discarded_for_a_small_lead_in_progress():
    contacts = connect_pairs([(0, 1), (2, 3), (3, 4), (4, 5)], 0, 300)
    contacts += connect_pairs([(0, 2)], 320, 600) + connect_station(range(SATELLITE_COUNT))
    held_counts = 10**5 * np.array([[1, 0, 0], [0, 1, 0]] + [[1, 0, 1]] * 4)
    path = search_path(contacts, None, held_counts=held_counts, subnets=SINGLETONS)
    assert path.leaders[0] in (0, 1)
    assert path.finish_s < 2000


@pytest.mark.parametrize(("subnets", "is_finished"), [([0, 1, 0], True), ([0, 1, 2], False)])
def test_brief_leadership_transfer_keeps_carried_tiles_only_within_a_subnet(subnets, is_finished):
    contacts = connect_pairs([(0, 1)], 0, 200) + connect_pairs([(0, 2)], 300, 320)
    held_counts = 10**5 * np.array([[1, 0, 0], [0, 1, 1]] + [[1, 0, 0]] * 4)
    subnets = np.array([*subnets, 3, 4, 5])
    path = search_path(contacts + connect_station([2]), 0, held_counts=held_counts, subnets=subnets)
    assert (path.finish_s < 2000) == is_finished


@pytest.mark.parametrize(("contact_s", "is_finished"), [(200, True), (20, False)])
def test_few_carried_tiles_cannot_finish_the_job_on_any_processor(contact_s, is_finished):
    contacts = connect_pairs([(0, 1)], 0, contact_s) + connect_pairs([(0, 2)], 300)
    path = search_path(
        contacts + connect_station([0]),
        0,
        held_counts=10**5 * np.array([[1, 0, 0], [0, 1, 1]] + [[1, 0, 0]] * 4),
        speeds=np.array([1.0, 1, 9, 1, 1, 1]),
        subnets=SINGLETONS,
    )
    assert (path.finish_s < 2000) == is_finished


@pytest.mark.parametrize(
    ("leader", "time_s", "expected"),
    [(0, 50, (100, 1)), (1, 95, (110, 2)), (0, 115, (110, 2)), (2, 115, (np.inf, None))],
)
def test_early_or_late_leader_returns_to_the_path(leader, time_s, expected):
    path = LeaderPath((0, 100, 110), (0, 1, 2), slot_s=10)
    assert path.get_next_leadership_transfer(leader, time_s) == expected


def test_carried_tiles_are_transferred_one_slot_before_their_contact_ends():
    contacts = connect_pairs([(0, 1)], 0, 200) + connect_station([1], 300)
    held_counts = 10**5 * np.array([[1, 1, 0]] + [[0, 0, 1]] * 5)
    path = search_path(contacts, 0, held_counts=held_counts, subnets=SINGLETONS)
    assert (path.starts_s[-1], path.leaders[-1]) == (180, 1)


@pytest.mark.parametrize(("downlink_start_s", "expected_leader"), [(None, 4), (9000, 3)])
def test_leader_stays_in_the_faster_group_only_if_that_has_a_later_downlink(
    downlink_start_s, expected_leader
):
    contacts = connect_pairs([(0, 1), (1, 2), (2, 3)]) + connect_pairs([(3, 4)], 0, 100)
    contacts += connect_station([4])
    contacts += connect_station([0], downlink_start_s) if downlink_start_s else []
    assert search_path(contacts, 3, remaining_progress=50.0).leaders[-1] == expected_leader


@pytest.mark.parametrize(
    ("early_pass_s", "late_pass_s", "expected_leaders"),
    [(850, 1800, (0, 1)), (850, 1200, (0,)), (600, 1800, (0,))],
)
def test_path_heads_for_a_pass_that_a_short_job_would_meet_if_the_next_is_much_later(
    early_pass_s, late_pass_s, expected_leaders
):
    """Satellite 1 has the early pass, and then a later one than satellite 0."""
    contacts = connect_pairs([(0, 1)], 10, 40) + connect_station([0], late_pass_s)
    contacts += connect_pairs([(STATION, 1)], early_pass_s, early_pass_s + 20)
    path = search_path(contacts + connect_station([1], 1900), 0)
    assert path.leaders == expected_leaders


def test_fast_job_with_pauses_visits_the_holders_of_its_absent_classes():
    """Satellite 1 meets the holder of the last class four times. The job takes 20 s of rounds."""
    contacts = connect_pairs([(0, 1)], 100, 130) + connect_station([0, 1])
    for start_s in range(300, 1500, 300):
        contacts += connect_pairs([(1, 2)], start_s, start_s + 10)
        contacts += connect_pairs([(1, 3)], start_s + 150, start_s + 160)
    held_counts = 10**5 * np.array([[1, 0, 0], [1, 0, 0], [0, 1, 0]] + [[0, 0, 1]] * 3)
    job = {"held_counts": held_counts, "progress_rates": np.array([0.0, 0.5]), "state_bits": 1e8}
    assert search_path(contacts, 0, **job).finish_s > 2000
    path = search_path(contacts, 0, has_pauses=True, **job)
    assert path.leaders[:2] == (0, 1)
    assert path.finish_s < 1500
