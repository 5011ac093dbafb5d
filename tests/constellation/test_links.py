import pickle
from itertools import combinations

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.base.segments import merge_intervals
from orbital_rebalancer.constellation.geometry import compute_station_frames
from orbital_rebalancer.constellation.links import MAX_ROW_S, STEP_S, WARM_UP_S
from orbital_rebalancer.constellation.neighbors import find_near_pairs

SMALL = {"planes": 6, "satellites_per_plane": 10}


def get_rows(world, start_s, end_s):
    indices = world.contacts.get_overlapping(start_s, end_s)
    return world.contacts.rows[indices]


def get_inter_satellite_rows(world, end_s):
    rows = get_rows(world, 0, end_s)
    return rows[(rows["source"] < rows["target"]) & (rows["target"] < world.satellite_count)]


def merge_rows(rows):
    return merge_intervals(rows["source"].astype(np.int64) * 10_000 + rows["target"], rows)


def simulate_windows(world, max_range_km, terminal_count, setup_s, end_s):
    """A direct reading of the link rule, with no spatial index and no interpolation."""
    times_s = np.arange(-WARM_UP_S, end_s + 2 * STEP_S, STEP_S)
    tracks_km = world.orbits.compute_tracks(times_s)

    def measure_ranges(step):
        positions_km = tracks_km[:, step]
        ranges_km = np.linalg.norm(positions_km[:, None] - positions_km, axis=2)
        lowest_km = np.linalg.norm(positions_km[:, None] + positions_km, axis=2) / 2
        return np.where((ranges_km <= max_range_km) & (lowest_km >= 6451), ranges_km, np.inf)

    opened, windows = {}, set()
    for step, time_s in enumerate(times_s[:-1]):
        ranges_km, next_ranges_km = measure_ranges(step), measure_ranges(step + 1)
        for pair in [pair for pair in opened if np.isinf(next_ranges_km[pair])]:
            start_s = max(opened.pop(pair) + setup_s, 0)
            if start_s < time_s:
                windows.add((*pair, start_s, time_s))
        used_counts = np.bincount(np.array(list(opened), int).ravel(), minlength=len(ranges_km))
        pairs = np.argwhere(np.triu(np.isfinite(ranges_km + next_ranges_km), 1)).tolist()
        for a, b in sorted(pairs, key=lambda pair: (round(ranges_km[tuple(pair)], 3), pair)):
            if (a, b) not in opened and max(used_counts[a], used_counts[b]) < terminal_count:
                opened[a, b] = time_s
                used_counts[[a, b]] += 1
    return windows


@pytest.mark.parametrize(("max_range_km", "terminal_count"), [(4000, 2), (13000, 3)])
def test_windows_match_a_direct_simulation(create_world, max_range_km, terminal_count):
    overrides = {"max_range_km": max_range_km, "terminal_count": terminal_count, "setup_s": 25}
    world = create_world({f"links.{key}": value for key, value in overrides.items()}, **SMALL)
    links = merge_rows(get_inter_satellite_rows(world, 1600))
    actual = {link[:4] for link in links[links["end_s"] <= 1500].tolist()}
    assert len(actual) > 50
    assert actual == simulate_windows(world, max_range_km, terminal_count, 25, 1500)


@given(
    st.lists(st.tuples(*[st.integers(-3000, 3000)] * 3), max_size=30),
    st.sampled_from([1, 700, 1000, 2500, 1e18]),
)
@settings(deadline=None)
def test_neighbor_search_matches_all_pairs(points, radius_km):
    positions_km = np.array(points, float).reshape(-1, 3)
    expected = [
        (a, b)
        for a, b in combinations(range(len(points)), 2)
        if np.sum((positions_km[a] - positions_km[b]) ** 2) <= radius_km**2
    ]
    assert sorted(zip(*find_near_pairs(positions_km, radius_km), strict=True)) == expected


@pytest.mark.parametrize("overrides", [{}, {"links.max_contact_s": 94.5}])
def test_rate_is_just_below_the_mean_of_the_range_linear_rate(create_world, overrides):
    world = create_world({"links.setup_s": 17} | overrides)
    for source, target, start_s, end_s, rate_bps, _ in get_inter_satellite_rows(world, 900)[::7]:
        times_s = start_s + (np.arange(300) + 0.5) / 300 * (end_s - start_s)
        tracks_km = world.orbits.select([source, target]).compute_tracks(times_s)
        ranges_km = np.linalg.norm(tracks_km[0] - tracks_km[1], axis=1)
        assert ranges_km.max() <= 1800.005
        assert 0.995 < rate_bps / np.mean(2.5e9 - 1.5e9 * ranges_km / 1800) <= 1


def test_reference_mesh_is_established_at_time_zero_and_respects_terminals(create_world):
    world = create_world()
    for time_s in (0, 5, 333, 1000):
        rows = get_rows(world, time_s, time_s)
        assert np.all((rows["start_s"] <= time_s) & (time_s < rows["end_s"]))
        assert set(rows.tolist()) == {(b, a, *rest) for a, b, *rest in rows.tolist()}
        degrees = np.bincount(rows["source"][rows["target"] < 600], minlength=608)
        assert degrees[:600].max() == 4
        assert degrees[:600].mean() > 3.7
        assert degrees[600:].max() == 2


def test_long_links_continue_in_staggered_rows(create_world):
    world = create_world(planes=1, satellites_per_plane=25)
    rows = get_inter_satellite_rows(world, 3000)
    assert (rows["end_s"] - rows["start_s"]).max() <= MAX_ROW_S
    links = merge_rows(rows)
    assert len(links) == 25
    assert np.all((links["start_s"] == 0) & (links["end_s"] >= 3000))
    assert (rows["end_s"] - rows["start_s"]).sum() == links["end_s"].sum()
    assert np.unique(rows["end_s"], return_counts=True)[1].max() <= 6


def test_rows_do_not_depend_on_the_order_of_queries(create_world):
    first, second = (create_world({"links.max_range_km": 5000}, **SMALL) for _ in range(2))
    intervals = [(0, 10), (700, 705), (2400, 3000), (15, 1900)]
    expected = [first.contacts.get_overlapping(*interval).tolist() for interval in intervals]
    second.contacts.get_overlapping(6000, 6001)
    second = pickle.loads(pickle.dumps(second))
    rows = second.contacts.rows
    assert np.array_equal(rows[: len(first.contacts.rows)], first.contacts.rows)
    for (start_s, end_s), indices in zip(intervals, expected, strict=True):
        is_overlapping = (rows["start_s"] < end_s) & (rows["end_s"] > start_s)
        assert indices == np.flatnonzero(is_overlapping).tolist()


def test_single_satellite_has_only_ground_contacts(create_world):
    rows = get_rows(create_world(planes=1, satellites_per_plane=1), 0, 6000)
    assert len(rows) > 0
    assert np.all((rows["source"] == 0) != (rows["target"] == 0))


def test_light_time_is_just_above_that_of_the_largest_range(create_world):
    world = create_world({"links.max_range_km": 5000, "links.setup_s": 20}, **SMALL)
    rows = get_rows(world, 0, 2000)
    assert np.any(rows["source"] >= world.satellite_count)
    for source, target, start_s, end_s, _, light_s in rows[::3]:
        times_s = np.linspace(start_s, end_s, 300)
        days = world.orbits.start_day + times_s / 86400
        stations_km = compute_station_frames(world.station_coordinates_deg, days)[0]
        tracks_km = np.concatenate((world.orbits.compute_tracks(times_s), stations_km))
        max_range_km = np.linalg.norm(tracks_km[source] - tracks_km[target], axis=1).max()
        assert 0 <= light_s * 299792.458 - max_range_km < 0.3


@pytest.mark.parametrize("max_contact_s", [94.5, 240, 2000])
def test_links_expire_at_staggered_times_and_need_a_new_setup(create_world, max_contact_s):
    overrides = {"links.max_contact_s": max_contact_s, "links.setup_s": 15}
    world = create_world(overrides | {"links.terminal_count": 2}, planes=1, satellites_per_plane=40)
    links = merge_rows(get_inter_satellite_rows(world, 8000))
    links = links[links["end_s"] < 5000]
    durations_s = links["end_s"] - links["start_s"]
    assert durations_s.max() == durations_s[links["start_s"] > 0].min() == max_contact_s
    is_same_pair = (np.diff(links["source"]) == 0) & (np.diff(links["target"]) == 0)
    gaps_s = (links["start_s"][1:] - links["end_s"][:-1])[is_same_pair]
    assert 15 <= gaps_s.min() <= gaps_s.max() < 15 + STEP_S
    open_counts = [np.sum((links["start_s"] <= t) & (t < links["end_s"])) for t in range(2900)]
    assert min(open_counts) >= 40 * max_contact_s / (max_contact_s + 15 + STEP_S) - 2


def test_uplink_rate_applies_from_stations_only(create_world):
    expected = get_rows(create_world(**SMALL), 0, 900)
    expected["rate_bps"][expected["source"] >= 60] = 2e7
    actual = get_rows(create_world({"ground.uplink_rate_bps": 2e7}, **SMALL), 0, 900)
    assert np.array_equal(actual, expected)
    assert actual["rate_bps"].min() == 2e7


def test_rows_of_a_slow_downlink_hold_the_model(create_world):
    def measure_longest_row(rate_bps):
        overrides = {"ground.rate_bps": rate_bps, "training.model_bytes": 1e8}
        world = create_world(overrides, planes=3, satellites_per_plane=4, altitude_km=8000)
        rows = get_rows(world, 0, 5000)
        return (rows["end_s"] - rows["start_s"]).max()

    assert measure_longest_row(5e5) > 8e8 / 5e5
    assert measure_longest_row(5e6) <= MAX_ROW_S
    with select_readers(3):
        assert measure_longest_row(5e5) <= MAX_ROW_S


def test_rows_of_a_slow_downlink_hold_a_wide_update(create_world):
    overrides = {"ground.rate_bps": 2.7e6, "training.model_bytes": 1e8, "training.update_bits": 64}
    world = create_world(overrides, planes=3, satellites_per_plane=4, altitude_km=8000)
    rows = get_rows(world, 0, 20000)
    downlinks = rows[rows["rate_bps"] == 2.7e6]
    assert np.median(downlinks["end_s"] - downlinks["start_s"]) > 2 * 8e8 / 2.7e6
