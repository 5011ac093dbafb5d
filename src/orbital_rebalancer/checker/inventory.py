"""Verifies a host's stores in parallel, and passes the result from other hosts to host 0."""

import os

import msgspec

from orbital_rebalancer.checker.ownership import list_initial_ranges
from orbital_rebalancer.checker.stores import DirectoryFiles, Piece, verify_store
from orbital_rebalancer.checker.workers import split_satellites, start_tasks
from orbital_rebalancer.records.arrays import IntArray
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.errors import InputError

Stores = dict[int, list[Piece]]
"""The intact tiles of each satellite whose store was read."""

BYTES_PER_WORKER = 2**28


class Inventory(msgspec.Struct, frozen=True):
    """The content of history/host-H.inventory.json."""

    format_version: int
    stores: Stores


def count_store_workers(satellites: range, initial_counts: IntArray, record_byte_count: int) -> int:
    """Return the number of workers that the stores of satellites keep busy."""
    return int(initial_counts[satellites].sum()) * record_byte_count // BYTES_PER_WORKER


def write_inventory(
    directory: RunDirectory,
    host_index: int,
    satellites: range,
    initial_counts: IntArray,
    record_byte_count: int,
) -> None:
    """Verify the stores of satellites and atomically write history/host-H.inventory.json."""
    initial_ranges = list_initial_ranges(initial_counts)

    def verify_batch(batch: range) -> Stores:
        return {
            satellite: verify_store(
                DirectoryFiles(directory.get_satellite_directory(satellite)),
                initial_ranges[satellite],
                record_byte_count,
                None,
            )
            for satellite in batch
        }

    inventory = Inventory(FORMAT_VERSION, {})
    worker_count = count_store_workers(satellites, initial_counts, record_byte_count)
    batches = split_satellites(satellites, worker_count)
    with start_tasks(verify_batch, batches, worker_count) as results:
        for stores in results:
            inventory.stores.update(stores)
    path = directory.history / f"host-{host_index}.inventory.json"
    temporary_path = path.with_name(f".{path.name}.tmp")
    with temporary_path.open("wb") as file:
        file.write(msgspec.json.encode(inventory))
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)


def read_inventories(directory: RunDirectory) -> Stores:
    """Return the stores in the other hosts' inventories, without those copied only in part."""
    stores: Stores = {}
    for path in sorted(directory.history.glob("host-*.inventory.json")):
        try:
            inventory = msgspec.json.decode(path.read_bytes(), type=Inventory)
        except msgspec.DecodeError:
            continue
        if inventory.format_version != FORMAT_VERSION:
            raise InputError(f"{path}: format_version {inventory.format_version} is unknown")
        stores |= inventory.stores
    return stores
