"""Assigns each training row of a manifest to a satellite, as exactly one tile."""

import dataclasses

import numpy as np
from xxhash import xxh3_128_hexdigest

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_format_8_reading
from orbital_rebalancer.base.processes.parallel import map_in_workers
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.capture import (
    draw_capture_times,
    draw_track_captures,
    hide_labels,
    list_satellites,
)
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.datasets.image_manifest import ImageManifest
from orbital_rebalancer.datasets.labels import remove_zero_decimals
from orbital_rebalancer.datasets.overpasses import (
    MAX_TRACK_DISTANCE_KM,
    SEARCHED_DAY_COUNT,
    find_overpasses,
)
from orbital_rebalancer.datasets.regions import cluster_images
from orbital_rebalancer.datasets.skew import (
    build_label_counts,
    divide_classes,
    require_storable_counts,
)
from orbital_rebalancer.records.captures import CaptureSchedule
from orbital_rebalancer.scenario.keys import suggest_name
from orbital_rebalancer.scenario.paths import TABLE_PREFIX
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.tables import find_names

SLOT_S = 300.0
"""Capture times are rounded up to such slots, each of which needs one search for passes."""
_FORMAT_8_SLOT_COUNT = 300
_SLOTS_PER_WORKER = 200
_RANDOM_PURPOSE = int.from_bytes(b"rows")


def place_tiles(scenario: Scenario, dataset: Dataset, world: World) -> tuple[Dataset, IntArray]:
    """Return the data set, with tile_images if it has a manifest, and int64[satellite, class].

    If the tiles are captured, only Dataset.captures has their labels, and the counts hide them.
    """
    dataset, counts, times_s = _place_tiles(scenario, dataset, world)
    if times_s is None and (duration_s := scenario.data.capture_duration_s):
        times_s = draw_capture_times(counts, duration_s, scenario.seed)
    if times_s is None:
        return dataset, counts
    policy = scenario.planner.policy
    if policy == "free" or policy.startswith(TABLE_PREFIX):
        raise InputError(
            f"planner.policy = {policy!r} needs every tile at mission time 0, but "
            "data.capture_duration_s or capture_time_s is set. Choose another policy."
        )
    captures = CaptureSchedule(counts, times_s)
    if (is_on_board := times_s == 0).any() and not is_format_8_reading():
        cells = np.arange(counts.size).repeat(counts.T.ravel())[is_on_board]
        onboard_counts = np.bincount(cells, minlength=counts.size).reshape(counts.T.shape).T.copy()
        origin = f"{scenario.data.manifest or scenario.data.source}, on board at the start"
        require_storable_counts(onboard_counts, origin, scenario.data, world, is_captured=False)
        captures = CaptureSchedule(counts, times_s, onboard_counts)
    return dataclasses.replace(dataset, captures=captures), hide_labels(counts)


def _place_tiles(
    scenario: Scenario, dataset: Dataset, world: World
) -> tuple[Dataset, IntArray, FloatArray | None]:
    """Also return CaptureSchedule.times_s, if the placement determines them."""
    if dataset.manifest_rows is None:
        if scenario.data.plane_images == "clustered":
            dataset = cluster_images(dataset, len(np.unique(world.plane_indices)))
        data, class_names = scenario.data, dataset.spec.class_names
        if data.capture_duration_s and data.skew == "ground_track" and not data.label_counts:
            return dataset, *draw_track_captures(scenario, class_names, world)
        return dataset, build_label_counts(scenario, class_names, world), None
    (manifest, rows), labels = dataset.manifest_rows, dataset.training_labels
    class_count = dataset.spec.class_count
    # The images of a class are in the order of their hashes, so the order of rows has no effect.
    ranks = np.random.default_rng([scenario.seed, _RANDOM_PURPOSE]).permutation(len(rows))
    times_s = _get_capture_times(scenario, manifest, rows)
    if manifest.satellites is None and manifest.coordinates_deg is None:
        class_sizes = np.bincount(labels, minlength=class_count)
        counts = divide_classes(scenario, dataset.spec.class_names, class_sizes, world)
        tile_images = np.lexsort((ranks, labels))
    else:
        satellites = _find_owners(manifest, rows, world)
        counts = np.zeros((world.satellite_count, class_count), np.int64)
        np.add.at(counts, (satellites, labels), 1)
        tile_images = np.lexsort((ranks, satellites, labels))
    if times_s is not None:
        keys = times_s[tile_images], list_satellites(counts), labels[tile_images]
        tile_images = tile_images[np.lexsort(keys)]
    is_captured = times_s is not None or bool(scenario.data.capture_duration_s)
    require_storable_counts(counts, manifest.origin, scenario.data, world, is_captured)
    fingerprint = xxh3_128_hexdigest(dataset.fingerprint.encode() + tile_images.tobytes())
    tile_regions = None
    if manifest.regions is not None:
        names = [manifest.regions[row] for row in rows[tile_images].tolist()]
        tile_regions = np.unique(names, return_inverse=True)[1]
    placed = dataclasses.replace(
        dataset,
        fingerprint=fingerprint,
        tile_images=tile_images,
        tile_regions=tile_regions,
        manifest_rows=None,
    )
    return placed, counts, None if times_s is None else times_s[tile_images]


def _get_capture_times(
    scenario: Scenario, manifest: ImageManifest, rows: IntArray
) -> FloatArray | None:
    """Return the time of each of rows, or None if all are on board at mission time 0."""
    if manifest.capture_times_s is None:
        return None
    if scenario.data.capture_duration_s:
        raise InputError(
            f"{manifest.origin} has capture_time_s, so data.capture_duration_s must not be set."
        )
    times_s: FloatArray = np.nan_to_num(manifest.capture_times_s[rows]).clip(0)
    return times_s if times_s.any() else None


def _find_owners(manifest: ImageManifest, rows: IntArray, world: World) -> IntArray:
    """Return the satellite of each of rows. A named satellite takes precedence over coordinates."""
    owners = np.full(len(manifest.labels), -1)
    if (cells := manifest.satellites) is not None:
        names = world.node_names[: world.satellite_count]
        owners = find_names(cells, names)
        unknown = np.flatnonzero(owners < 0)
        owners[unknown] = find_names([remove_zero_decimals(cells[row]) for row in unknown], names)
        for row in np.flatnonzero((owners < 0) & np.array(list(map(bool, cells))))[:1]:
            suggestion = suggest_name(cells[row], names)
            manifest.reject_row(row, f"satellite = {cells[row]!r}: unknown satellite.{suggestion}")
    pending = np.sort(rows[owners[rows] < 0])
    coordinates_deg = np.full((len(pending), 2), np.nan)
    if manifest.coordinates_deg is not None:
        coordinates_deg = manifest.coordinates_deg[pending]
    for row in pending[np.isnan(coordinates_deg[:, 0])][:1]:
        manifest.reject_row(
            row,
            "a training image needs satellite, or latitude_deg and longitude_deg."
            + " Without split, any row may be a training image." * (manifest.splits is None),
        )
    if len(pending) and world.orbits is None:
        manifest.reject_row(
            pending[0], "coordinates need orbits, but the scenario has only tables. Set satellite."
        )
    ends_s = np.zeros(len(pending))
    if manifest.capture_times_s is not None and len(pending):
        ends_s, slot_s = np.nan_to_num(manifest.capture_times_s[pending]), SLOT_S
        if is_format_8_reading():
            ends_s, slot_s = ends_s.clip(0), max(SLOT_S, ends_s.max() / _FORMAT_8_SLOT_COUNT)
        ends_s = np.ceil(ends_s / slot_s) * slot_s
    if len(order := ends_s.argsort()):
        slots = np.split(order, np.flatnonzero(np.diff(ends_s[order])) + 1)
        owners[pending[order]] = np.concatenate(
            map_in_workers(
                lambda slot: find_overpasses(coordinates_deg[slot], world, ends_s[slot[0]]),
                slots,
                len(slots) // _SLOTS_PER_WORKER,
            )
        )
    for index in np.flatnonzero(owners[pending] < 0)[:1]:
        latitude_deg, longitude_deg = coordinates_deg[index]
        manifest.reject_row(
            pending[index],
            f"no satellite passes within {MAX_TRACK_DISTANCE_KM:g} km of latitude_deg = "
            f"{latitude_deg:g}, longitude_deg = {longitude_deg:g} in the {SEARCHED_DAY_COUNT} days "
            f"before mission time {ends_s[index]:g}. Correct the coordinates, or set satellite.",
        )
    return owners[rows]
