"""Up to format version 7, a slot of the gauge file had 64 bytes, and no copy of an account."""

import struct

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.runtime.files.gauge_file import (
    GAUGE_FILE_NAME,
    SLOT_BYTES,
    SLOT_VERSION,
    StoredGauge,
    write_gauges,
)

_OLD_SLOT = struct.Struct("<?6d15x")
"""Whether the slot was written, and a Gauge."""


def convert_gauges(directory: RunDirectory) -> None:
    """Rewrite the gauge file, unless it is absent or already has the present slots."""
    path = directory.root / GAUGE_FILE_NAME
    if not path.exists() or SLOT_VERSION in (data := path.read_bytes())[::SLOT_BYTES]:
        return
    slots = enumerate(_OLD_SLOT.iter_unpack(data + bytes(-len(data) % _OLD_SLOT.size)))
    gauges = {
        satellite: StoredGauge(Gauge(*values), 0)
        for satellite, (is_written, *values) in slots
        if is_written
    }
    write_gauges(directory.root, gauges)
