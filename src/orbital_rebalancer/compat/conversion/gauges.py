"""Up to format version 8, a slot of the gauge file had no checksum.

Up to version 7, it had 64 bytes, and no copy of an account.
"""

import struct
from collections.abc import Iterator

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.runtime.files.gauge_file import (
    GAUGE_FILE_NAME,
    StoredGauge,
    read_stored_gauges,
    write_gauges,
)
from orbital_rebalancer.storage.journal import AccountCopy

_SLOT_V1 = struct.Struct("<?6d15x")
"""Whether the slot was written, and a Gauge."""
_SLOT_V2 = struct.Struct("<B6dQ7x2Q432s")
"""2 if the slot was written, a Gauge, a start id and an AccountCopy."""


def _decode_slots(data: bytes) -> Iterator[StoredGauge | None]:
    if 2 in data[:: _SLOT_V2.size]:
        for row in _SLOT_V2.iter_unpack(data + bytes(-len(data) % _SLOT_V2.size)):
            version, *values, start_id, synced_count, stop, frame = row
            account_copy = AccountCopy(synced_count, stop, frame) if stop else None
            yield StoredGauge(Gauge(*values), start_id, account_copy) if version == 2 else None
    else:
        for is_written, *values in _SLOT_V1.iter_unpack(data + bytes(-len(data) % _SLOT_V1.size)):
            yield StoredGauge(Gauge(*values), 0) if is_written else None


def convert_gauges(directory: RunDirectory) -> None:
    """Rewrite the gauge file, unless it is absent or already has the present slots."""
    path = directory.root / GAUGE_FILE_NAME
    if path.exists() and not read_stored_gauges(directory.root):
        slots = enumerate(_decode_slots(path.read_bytes()))
        write_gauges(directory.root, {satellite: slot for satellite, slot in slots if slot})
