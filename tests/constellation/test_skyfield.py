"""Positions, eclipses and visibility against Skyfield and the JPL DE421 ephemeris."""

from datetime import UTC, datetime
from importlib.resources import files

import numpy as np
import pytest
from skyfield.api import EarthSatellite, load, load_file, wgs84
from skyfield.keplerlib import ele_to_vec, propagate
from skyfield.positionlib import Geocentric
from skyfield.sgp4lib import TEME

from orbital_rebalancer.constellation import geometry
from orbital_rebalancer.constellation.geometry import convert_to_days
from orbital_rebalancer.constellation.topology import get_start_time
from orbital_rebalancer.scenario.loader import load_scenario

TIMESCALE = load.timescale(builtin=True)
EARTH_GM_KM3_S2 = 398600.4418
AU_KM = 149597870.7


@pytest.fixture(scope="module")
def ephemeris():
    kernel = load_file(str(files("skyfield_data") / "data" / "de421.bsp"))
    yield kernel
    kernel.close()


@pytest.fixture(scope="module")
def oneweb(create_world, shared_data):
    path = shared_data / "orbits" / "oneweb.tle"
    lines = path.read_text().splitlines()
    satellites = [EarthSatellite(*lines[i + 1 : i + 3]) for i in range(0, len(lines), 3)]
    start_time = get_start_time(load_scenario(None, {"constellation.elements": path}))
    return create_world(elements=path), satellites, start_time


def convert_times(start_time, times_s):
    return TIMESCALE.from_datetime(start_time) + np.asarray(times_s) / 86400


def assert_sunlight_matches(world, satellite, is_sunlit_at, end_s, tolerance_s):
    rows = world.energy.sunlight[world.energy.sunlight["satellite"] == satellite]
    edges_s = np.concatenate((rows["start_s"], rows["end_s"]))
    edges_s = edges_s[(edges_s > 0) & (edges_s < end_s)]
    grid_s = np.arange(1, end_s, 60.0)
    grid_s = grid_s[(np.abs(grid_s[:, None] - edges_s) > tolerance_s).all(axis=1)]
    times_s = np.concatenate((grid_s, edges_s - tolerance_s, edges_s + tolerance_s))[:, None]
    actual = ((rows["start_s"] <= times_s) & (times_s < rows["end_s"])).any(axis=1)
    assert np.array_equal(actual, is_sunlit_at(times_s[:, 0]))
    return len(edges_s)


@pytest.mark.parametrize(
    ("name", "tolerance_deg"),
    [("compute_sun_directions", 0.02), ("compute_precise_sun_directions", 0.004)],
)
def test_sun_direction(ephemeris, name, tolerance_deg):
    start_time = datetime(2000, 1, 1, tzinfo=UTC)
    days = np.linspace(0, 18000, 200)
    times = convert_times(start_time, days * 86400)
    expected = (ephemeris["sun"] - ephemeris["earth"]).at(times).frame_xyz(TEME).km.T
    expected /= np.linalg.norm(expected, axis=1, keepdims=True)
    actual = getattr(geometry, name)(convert_to_days(start_time) + days)
    assert np.degrees(np.linalg.norm(actual - expected, axis=1)).max() < tolerance_deg


@pytest.mark.parametrize(("plane", "slot"), [(0, 0), (7, 3), (23, 24)])
def test_walker_positions_and_eclipses(create_world, ephemeris, plane, slot):
    world = create_world()
    satellite = plane * 25 + slot
    anomaly = 2 * np.pi * (slot / 25 + plane / 600)
    node = 2 * np.pi * plane / 24
    state = ele_to_vec(6921.0, 0.0, np.radians(53), node, 0.0, anomaly, EARTH_GM_KM3_S2)

    def propagate_to(times_s):
        return propagate(*state, 0.0, times_s, EARTH_GM_KM3_S2)[0]

    def is_sunlit_at(times_s):
        times = convert_times(datetime(2027, 3, 20, tzinfo=UTC), times_s)
        position_km = np.einsum("jit,jt->it", TEME.rotation_at(times), propagate_to(times_s))
        return Geocentric(position_km / AU_KM, t=times, center=399).is_sunlit(ephemeris)

    times_s = np.array([-500.0, 100, 4000, 80000])
    tracks_km = world.orbits.compute_tracks(times_s)
    assert tracks_km[satellite] == pytest.approx(propagate_to(times_s).T, abs=1e-3)
    assert world.energy.period_s[satellite] == pytest.approx(5730, abs=0.5)
    assert assert_sunlight_matches(world, satellite, is_sunlit_at, 20000, tolerance_s=1) >= 6


def test_sgp4_positions_and_subpoints(oneweb):
    world, satellites, start_time = oneweb
    times_s = np.array([-3000.0, 0, 777, 86400])
    tracks_km = world.orbits.compute_tracks(times_s)
    latitudes_deg, longitudes_deg = world.get_subpoints(times_s)
    for index in range(0, 651, 50):
        position = satellites[index].at(convert_times(start_time, times_s))
        assert tracks_km[index] == pytest.approx(position.frame_xyz(TEME).km.T, abs=0.005)
        latitude, longitude = wgs84.latlon_of(position)
        assert latitudes_deg[index] == pytest.approx(latitude.degrees, abs=0.001)
        assert longitudes_deg[index] == pytest.approx(longitude.degrees, abs=0.005)


def test_sgp4_eclipses(oneweb, ephemeris):
    world, satellites, start_time = oneweb
    edge_count = 0
    for index in range(0, 651, 40):

        def is_sunlit_at(times_s, satellite=satellites[index]):
            return satellite.at(convert_times(start_time, times_s)).is_sunlit(ephemeris)

        edge_count += assert_sunlight_matches(world, index, is_sunlit_at, 14000, tolerance_s=3)
    assert edge_count > 30


@pytest.mark.parametrize("date", [(2027, 3, 20), (2024, 9, 22), (2035, 9, 12)])
def test_eclipses_of_a_high_orbit(create_world, ephemeris, date):
    start_time = datetime(*date, tzinfo=UTC)
    settings = {"planes": 1, "satellites_per_plane": 1, "altitude_km": 35786, "inclination_deg": 0}
    world = create_world({"energy.idle_w": 0}, start_time=start_time, **settings)

    def is_sunlit_at(times_s):
        times, track_km = (
            convert_times(start_time, times_s),
            world.orbits.compute_tracks(times_s)[0],
        )
        position_km = np.einsum("jit,tj->it", TEME.rotation_at(times), track_km)
        return Geocentric(position_km / AU_KM, t=times, center=399).is_sunlit(ephemeris)

    assert assert_sunlight_matches(world, 0, is_sunlit_at, 200_000, tolerance_s=1) >= 4


def test_ground_contacts_stay_above_the_minimum_elevation(oneweb):
    world, satellites, start_time = oneweb
    indices = world.contacts.get_overlapping(0, 900)
    rows = world.contacts.rows[indices]
    elevations_deg = []
    for satellite, node, start_s, end_s, *_ in rows[rows["target"] >= 651].tolist():
        station = wgs84.latlon(*world.station_coordinates_deg[node - 651])
        times = convert_times(start_time, np.linspace(start_s, end_s, 4))
        elevations_deg += list((satellites[satellite] - station).at(times).altaz()[0].degrees)
    assert 9.99 < min(elevations_deg) < 10.2
