"""The data that the page's map script reads. assets/map-state.js interprets it."""

import base64
import gzip
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.report.map_layout import MapLayout, load_land_rings
from orbital_rebalancer.report.run_data import NO_LINKS, RunData, get_active_duration
from orbital_rebalancer.results.time_series import LinkColumns, encode_links

_ARRAY_TYPES = {"Uint8": "u1", "Int16": "<i2", "Uint32": "<u4", "Float32": "<f4"}
UNITS_PER_DEGREE = 100


def compress_bytes(data: bytes) -> str:
    """Return gzip in base64, which the page reads with DecompressionStream."""
    return base64.b64encode(gzip.compress(data, compresslevel=4, mtime=0)).decode()


def merge_directions(contacts: RecordArray) -> RecordArray:
    """Return one CONTACT row for both directions of a link."""
    sources, targets = contacts["source"], contacts["target"]
    pairs = encode_links(np.minimum(sources, targets), np.maximum(sources, targets))
    keys = contacts["end_s"], contacts["start_s"], pairs
    order, is_first = np.lexsort(keys), np.zeros(len(contacts), bool)
    for key in keys:
        is_first |= key[order] != np.roll(key[order], 1)
    is_first[:1] = True
    return contacts[order[is_first]]


def find_busiest_time(run: RunData) -> tuple[int, float]:
    """Return the index and the mid-time of the epoch with the most tile hops."""
    if not run.epochs:
        return 0, 0.0
    index = int(np.argmax([epoch.flows.tile_count.sum() for epoch in run.epochs]))
    return index, float(run.times_s[index : index + 2].mean())


def build_map_data(run: RunData, layout: MapLayout) -> dict[str, Any]:
    """Return JSON values, with the large columns under "arrays" as compressed typed arrays."""
    links, epochs = merge_directions(run.contacts), run.epochs
    sunlight = run.world.sunlight[run.world.sunlight["start_s"] <= run.end_s]
    flows = LinkColumns._make(
        map(np.concatenate, zip(NO_LINKS, *(epoch.flows for epoch in epochs), strict=True))
    )
    levels_wh = np.array([run.world.initial_wh, *(epoch.levels_wh for epoch in epochs)])
    rings = load_land_rings() if layout.is_geographic else []
    columns: dict[str, tuple[str, ArrayLike]] = {
        "positions": ("Int16", np.rint(layout.positions_deg * UNITS_PER_DEGREE)),
        "land": ("Int16", np.rint(np.concatenate([np.empty((0, 2)), *rings]) * 10)),
        "landSizes": ("Uint32", [len(ring) for ring in rings]),
        "linkSources": ("Uint32", links["source"]),
        "linkTargets": ("Uint32", links["target"]),
        "linkStarts": ("Float32", links["start_s"]),
        "linkEnds": ("Float32", np.minimum(links["end_s"], 2 * run.end_s)),
        "sunlitSatellites": ("Uint32", sunlight["satellite"]),
        "sunlitStarts": ("Float32", sunlight["start_s"]),
        "sunlitEnds": ("Float32", sunlight["end_s"]),
        "flowOffsets": ("Uint32", np.cumsum([0, *(len(epoch.flows.source) for epoch in epochs)])),
        "flowSources": ("Uint32", flows.source),
        "flowTargets": ("Uint32", flows.target),
        "flowTiles": ("Uint32", flows.tile_count),
        "chargePercents": ("Uint8", np.rint(100 * levels_wh / run.world.battery_wh).clip(0, 100)),
    }
    return {
        "nodeNames": run.node_names,
        "satelliteCount": run.satellite_count,
        "isGeographic": layout.is_geographic,
        "unitsPerDegree": UNITS_PER_DEGREE,
        "stepS": layout.step_s,
        "endS": run.end_s,
        "initialS": find_busiest_time(run)[1],
        "epochs": [epoch.number for epoch in epochs],
        "epochEndsS": [epoch.end_s for epoch in epochs],
        "versions": [(row.mission_time_s, row.validation_accuracy) for row in run.versions],
        "leaders": [epoch.leader for epoch in epochs],
        "movedTileCounts": [epoch.moved_tile_count for epoch in epochs],
        "faults": [
            [fault.time_s, min(get_active_duration(fault), run.end_s), fault.targets]
            for fault in run.faults
        ],
        "arrays": {
            name: [kind, compress_bytes(np.asarray(values).astype(_ARRAY_TYPES[kind]).tobytes())]
            for name, (kind, values) in columns.items()
        },
    }
