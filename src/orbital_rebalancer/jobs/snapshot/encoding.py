"""The stored form of a job's data set, tables and weights."""

from collections.abc import Mapping
from typing import Any, NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_128_hexdigest

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.elements import Sgp4Orbits
from orbital_rebalancer.constellation.formats.element_set import ElementSet
from orbital_rebalancer.constellation.orbits import Orbits
from orbital_rebalancer.constellation.topology import Topology, build_pattern_orbits
from orbital_rebalancer.constellation.world import ConstellationTables, World
from orbital_rebalancer.datasets.dataset import Dataset, LabelledTiles
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.datasets.splits import SplitRecord
from orbital_rebalancer.jobs.snapshot.store import FileStore
from orbital_rebalancer.prediction.calibration import Calibration
from orbital_rebalancer.records.captures import CaptureSchedule
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.models.model import NamedArrays

CONSTELLATION, TABLES, DATASET = "constellation", "tables", "data set"
WEIGHTS, INITIAL_MODEL = "weights", "initial model"
"""Roles in Manifest.file_names. Each array of the data set has a role of its own."""
_PIXEL_ROLES = ("training images", "validation tiles", "test tiles")
"""Only these may exceed the memory, so only these stay mapped."""


class JobTables(msgspec.Struct, frozen=True):
    """What the scenario's tables say, besides those of the constellation."""

    label_counts: IntArray
    faults: list[Fault]
    table_counts: IntArray | None
    """The counts that the policy table:FILE leads to."""
    calibration: Calibration | None
    """Of planner.calibration."""
    has_unknown_split: bool | None = None
    """That of the Trainer."""


class _StoredOrbits(msgspec.Struct, frozen=True):
    """Holds no computed position, whose last bits would differ between processors."""

    names: tuple[str, ...]
    start_day: float
    element_sets: tuple[ElementSet, ...] | None
    """None for satellites of the scenario's Walker pattern."""


class _StoredConstellation(msgspec.Struct, frozen=True):
    satellite_names: tuple[str, ...]
    station_names: tuple[str, ...]
    orbits: _StoredOrbits | None
    contact_rows: RecordArray | None
    sunlight: RecordArray | None
    parameters: dict[str, FloatArray]
    max_period_s: float


class _ArrayHeader(msgspec.Struct, frozen=True):
    """Describes the elements of an array in C order."""

    dtype: str
    shape: tuple[int, ...]


class _StoredDataset(msgspec.Struct, frozen=True):
    spec: TileSpec
    headers: dict[str, _ArrayHeader]
    """By role."""
    fingerprint: str
    split_records: tuple[SplitRecord, ...]


class EncodedFile(NamedTuple):
    content: bytes | memoryview
    is_compared: bool = True
    """Whether the content is equal on all hosts of a job, and so is part of the job id."""
    is_shared: bool = False
    """As in FileStore.add_bytes."""


def _get_header(array: np.typing.NDArray[Any]) -> _ArrayHeader:
    return _ArrayHeader(array.dtype.str, array.shape)


def _get_elements(array: np.typing.NDArray[Any]) -> memoryview:
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8).data


def _view_array(header: _ArrayHeader, content: memoryview) -> np.typing.NDArray[Any]:
    return np.frombuffer(content, header.dtype).reshape(header.shape)


def encode_constellation(world: World) -> bytes:
    """Return what world was built from. The result does not depend on training.horizon_s."""
    tables, orbits = world.tables, None
    if world.orbits is not None:
        element_sets = world.orbits.element_sets if isinstance(world.orbits, Sgp4Orbits) else None
        orbits = _StoredOrbits(world.orbits.names, world.orbits.start_day, element_sets)
    return encode(
        _StoredConstellation(
            tables.topology.satellite_names,
            tables.topology.station_names,
            orbits,
            None if world.contacts.is_computed else world.contacts.rows,
            tables.sunlight,
            tables.parameters,
            tables.max_period_s,
        )
    )


def hash_constellation(world: World) -> str:
    return xxh3_128_hexdigest(encode_constellation(world))


def decode_constellation(content: memoryview, scenario: Scenario) -> ConstellationTables:
    stored: _StoredConstellation = build_decoder(_StoredConstellation).decode(content)
    orbits = None if stored.orbits is None else _build_orbits(stored.orbits, scenario)
    topology = Topology(stored.satellite_names, stored.station_names, orbits, stored.contact_rows)
    return ConstellationTables(topology, stored.sunlight, stored.parameters, stored.max_period_s)


def _build_orbits(stored: _StoredOrbits, scenario: Scenario) -> Orbits:
    if stored.element_sets is not None:
        return Sgp4Orbits(stored.names, stored.start_day, stored.element_sets)
    pattern = build_pattern_orbits(scenario, stored.start_day)
    return pattern.select(np.flatnonzero(np.isin(pattern.names, stored.names)))


def decode_tables(content: memoryview) -> JobTables:
    tables: JobTables = build_decoder(JobTables).decode(content)
    return tables


def encode_dataset(dataset: Dataset) -> dict[str, EncodedFile]:
    """Return the files by role. An array's file holds only its elements, so it can be mapped."""
    arrays: NamedArrays = {
        "training images": dataset.training_images,
        "training labels": dataset.training_labels,
        "validation tiles": dataset.validation.tiles,
        "validation labels": dataset.validation.labels,
        "test tiles": dataset.test.tiles,
        "test labels": dataset.test.labels,
    }
    optional_arrays = {
        "tile images": dataset.tile_images,
        "tile regions": dataset.tile_regions,
        "test regions": dataset.test_regions,
        "capture counts": dataset.captures.label_counts if dataset.captures else None,
        "capture times": dataset.captures.times_s if dataset.captures else None,
    }
    if dataset.captures and dataset.captures.onboard_counts is not msgspec.UNSET:
        arrays["onboard counts"] = dataset.captures.onboard_counts
    arrays |= {role: array for role, array in optional_arrays.items() if array is not None}
    headers = {role: _get_header(array) for role, array in arrays.items()}
    stored = _StoredDataset(dataset.spec, headers, dataset.fingerprint, dataset.split_records)
    # The spec has statistics whose rounding may differ between processors.
    return {DATASET: EncodedFile(encode(stored), is_compared=False)} | {
        role: EncodedFile(_get_elements(array), is_shared=True) for role, array in arrays.items()
    }


def map_dataset(store: FileStore, file_names: Mapping[str, str]) -> Dataset:
    """Return the stored data set, without the notices and ids that only a first start needs."""
    stored = msgspec.msgpack.decode(store.read_file(file_names[DATASET]), type=_StoredDataset)
    arrays = {}
    for role, header in stored.headers.items():
        load_file = store.map_file if role in _PIXEL_ROLES else store.read_file
        arrays[role] = _view_array(header, load_file(file_names[role]))
    captures = None
    if "capture times" in arrays:
        captures = CaptureSchedule(
            arrays["capture counts"],
            arrays["capture times"],
            arrays.get("onboard counts", msgspec.UNSET),
        )
    return Dataset(
        spec=stored.spec,
        training_images=arrays["training images"],
        training_labels=arrays["training labels"],
        validation=LabelledTiles(arrays["validation tiles"], arrays["validation labels"]),
        test=LabelledTiles(arrays["test tiles"], arrays["test labels"]),
        fingerprint=stored.fingerprint,
        notices=(),
        split_records=stored.split_records,
        held_out_ids=b"",
        image_ids=b"",
        tile_images=arrays.get("tile images"),
        tile_regions=arrays.get("tile regions"),
        test_regions=arrays.get("test regions"),
        captures=captures,
    )


def encode_weights(arrays: NamedArrays) -> bytes:
    return msgspec.msgpack.encode(
        {name: (_get_header(array), _get_elements(array)) for name, array in arrays.items()}
    )


def decode_weights(content: memoryview) -> NamedArrays:
    stored = msgspec.msgpack.decode(content, type=dict[str, tuple[_ArrayHeader, memoryview]])
    return {name: _view_array(*item) for name, item in stored.items()}
