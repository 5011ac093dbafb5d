"""An image's satellite and capture time follow from its own row."""

import dataclasses

import numpy as np
import pytest

from orbital_rebalancer.constellation.orbits import WalkerOrbits
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.datasets.capture import build_imaging_plan
from orbital_rebalancer.datasets.image_manifest import ManifestColumns, build_image_manifest
from orbital_rebalancer.datasets.overpasses import TRACK_POINTS_PER_ORBIT, find_overpasses
from orbital_rebalancer.datasets.placement import _find_owners
from orbital_rebalancer.records.captures import CaptureSchedule

DAY_S = 86400


@pytest.fixture
def world(build_scenario):
    return build_world(build_scenario())


def find_owners(world, coordinates_deg, times_s):
    cells = ["a"] * len(times_s)
    coordinates = dict(zip(("latitude_deg", "longitude_deg"), coordinates_deg.T, strict=True))
    columns = ManifestColumns(cells, {"label": cells}, coordinates, times_s)
    return _find_owners(
        build_image_manifest("test", str, columns, ()), np.arange(len(cells)), world
    )


def test_image_goes_to_the_satellite_above_it_at_its_own_time(world):
    times_s = 300.0 * np.array([-96, -7, 0, 1, 2, 5, 11, 23, 14 * 288, 365 * 288])
    satellites, indices = np.arange(len(times_s)), np.arange(len(times_s))
    coordinates_deg = np.stack(world.get_subpoints(times_s), -1)[satellites, indices]
    assert find_owners(world, coordinates_deg, times_s - 1).tolist() == satellites.tolist()


def test_long_period_of_another_satellite_misplaces_no_image(world):
    assert isinstance(world.orbits, WalkerOrbits)
    period_s = world.orbits.period_s[0]
    points = np.stack(world.get_subpoints(np.linspace(-period_s + 100, -100, 100)), -1)[0]
    tables = dataclasses.replace(world.tables, max_period_s=DAY_S)
    assert np.mean(find_overpasses(points, dataclasses.replace(world, tables=tables)) == 0) > 0.75


def test_search_by_segments_finds_the_closest_of_all_track_points(world):
    points = np.random.default_rng(0).uniform([-50, -180], [50, 180], (60, 2))
    times_s = -np.linspace(0, world.orbits.period_s[0], TRACK_POINTS_PER_ORBIT, endpoint=False)
    latitudes, longitudes = np.radians(world.get_subpoints(times_s))
    compared_count = 0
    for point, (latitude, longitude) in zip(points, np.radians(points), strict=True):
        cosines = np.cos(latitudes) * np.cos(latitude) * np.cos(longitudes - longitude)
        cosines += np.sin(latitudes) * np.sin(latitude)
        if cosines.max() > np.cos(500 / 6371):
            assert find_overpasses(point[None], world)[0] == cosines.max(axis=1).argmax()
            compared_count += 1
    assert compared_count > 20


@pytest.mark.parametrize("last_time_s", [100, 30 * DAY_S, 365 * DAY_S])
def test_plan_has_each_capture_near_its_own_time(last_time_s):
    times_s = np.array([0, 0, *np.linspace(2, 60, 30), *np.linspace(90, 99, 80), last_time_s])
    plan = build_imaging_plan(CaptureSchedule(np.array([[len(times_s)]]), times_s), is_even=False)
    due_times_s = [plan.find_due_time(count + 1) for count in range(len(times_s))]
    assert due_times_s == pytest.approx(times_s, rel=0.1, abs=0.2)
