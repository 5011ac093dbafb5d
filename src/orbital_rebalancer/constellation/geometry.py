"""Earth and Sun geometry. Positions are kilometres in the TEME frame, x, y, z on the last axis.

Dates are days since J2000.0. UTC stands in for UT1 (they differ by under 0.9 s).
"""

from datetime import UTC, datetime

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray

EQUATORIAL_RADIUS_KM = 6378.137  # WGS 84
FLATTENING = 1 / 298.257223563  # WGS 84
GRAVITATIONAL_PARAMETER_KM3_S2 = 398600.4418  # WGS 84
MEAN_RADIUS_KM = 6371.0
ASTRONOMICAL_UNIT_KM = 149597870.7
TT_MINUS_UTC_S = 69.184
LIGHT_SPEED_KM_S = 299792.458
DAY_S = 86400.0
J2000 = datetime(2000, 1, 1, 12, tzinfo=UTC)
J2000_JULIAN_DATE = 2451545.0

_ECCENTRICITY_SQUARED = FLATTENING * (2 - FLATTENING)
_SUN_PERTURBATIONS = (  # amplitude and phase in degrees, and rate in degrees per century
    (0.00134, 153.23, 22518.7541),
    (0.00154, 216.57, 45037.5082),
    (0.00200, 312.69, 32964.3577),
    (0.00179, 260.74, 445267.1142),
    (0.00178, 141.19, 20.20),
)


def convert_to_days(time: datetime) -> float:
    """Return days since J2000.0. A time without a zone is UTC."""
    return (time.replace(tzinfo=time.tzinfo or UTC) - J2000).total_seconds() / DAY_S


def compute_dot_products(first: FloatArray, second: FloatArray) -> FloatArray:
    """Return dot products over the last axis, without BLAS, whose rounding depends on the CPU."""
    products = first * second
    return products[..., 0] + products[..., 1] + products[..., 2]


def compute_sidereal_angles(days: FloatArray) -> FloatArray:
    """Return Greenwich mean sidereal time in radians."""
    return np.radians((280.46061837 + 360.98564736629 * days) % 360)


def compute_sun_directions(days: FloatArray) -> FloatArray:
    """Return unit vectors toward the Sun, within 0.02 degrees of the JPL DE421 ephemeris."""
    anomaly = np.radians(357.528 + 0.9856003 * days)
    longitude = np.radians(
        280.460 + 0.9856474 * days + 1.915 * np.sin(anomaly) + 0.020 * np.sin(2 * anomaly)
    )
    obliquity = np.radians(23.439 - 4e-7 * days)
    sine = np.sin(longitude)
    return np.stack([np.cos(longitude), np.cos(obliquity) * sine, np.sin(obliquity) * sine], -1)


def compute_precise_sun_directions(days: FloatArray) -> FloatArray:
    """Return the geometric direction, within 0.004 degrees of the JPL DE421 ephemeris.

    This is Newcomb's theory with the main terms of Venus, Jupiter, the Moon and nutation.
    """
    centuries = (days + TT_MINUS_UTC_S / DAY_S) / 36525 + 1  # since 1900

    def compute_angle(phase_deg: float, rate_deg: float) -> FloatArray:
        return np.radians(phase_deg + rate_deg * centuries)

    anomaly, node = compute_angle(358.47583, 35999.0496), compute_angle(259.18, -1934.142)
    nutation = np.radians(-0.00479 * np.sin(node))
    longitude = nutation + np.radians(
        279.69668
        + 36000.76892 * centuries
        + 0.0003025 * centuries**2
        + (1.91946 - 0.004789 * centuries) * np.sin(anomaly)
        + 0.02 * np.sin(2 * anomaly)
        + 0.000293 * np.sin(3 * anomaly)
        + sum(amplitude * np.cos(compute_angle(*term)) for amplitude, *term in _SUN_PERTURBATIONS)
    )
    obliquity = np.radians(23.452294 - 0.0130125 * centuries + 0.00256 * np.cos(node))
    x, y = np.cos(longitude), np.cos(obliquity) * np.sin(longitude)
    rotation = nutation * np.cos(obliquity)  # from the true equinox to that of TEME
    return np.stack([x + rotation * y, y - rotation * x, np.sin(obliquity) * np.sin(longitude)], -1)


def compute_station_frames(
    coordinates_deg: FloatArray, days: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the positions and zenith directions of sea-level stations, each [station, time, 3]."""
    latitude = np.radians(coordinates_deg[:, :1])
    longitude = np.radians(coordinates_deg[:, 1:]) + compute_sidereal_angles(days)
    sine, cosine = np.sin(latitude), np.cos(latitude)
    components = np.broadcast_arrays(cosine * np.cos(longitude), cosine * np.sin(longitude), sine)
    zeniths = np.stack(components, -1)
    normal_radius_km = EQUATORIAL_RADIUS_KM / np.sqrt(1 - _ECCENTRICITY_SQUARED * sine**2)
    positions_km = zeniths * normal_radius_km[..., None] * [1, 1, 1 - _ECCENTRICITY_SQUARED]
    return positions_km, zeniths


def compute_subpoints(positions_km: FloatArray, days: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the geodetic latitudes and longitudes in degrees below [satellite, time, 3]."""
    x, y, z = np.moveaxis(positions_km, -1, 0)
    axis_distance_km = np.hypot(x, y)
    latitude = np.arctan2(z, axis_distance_km)
    for _ in range(2):  # each iteration divides the error by at least 150
        sine = np.sin(latitude)
        normal_radius_km = EQUATORIAL_RADIUS_KM / np.sqrt(1 - _ECCENTRICITY_SQUARED * sine**2)
        latitude = np.arctan2(z + _ECCENTRICITY_SQUARED * normal_radius_km * sine, axis_distance_km)
    longitude_deg = np.degrees(np.arctan2(y, x) - compute_sidereal_angles(days))
    return np.degrees(latitude), (longitude_deg + 180) % 360 - 180
