"""Verifies a host's stores in parallel, and passes the result from other hosts to host 0."""

import os
from collections.abc import Callable, Iterator, MutableMapping, Sequence
from contextlib import contextmanager, suppress
from itertools import chain

import msgspec

from orbital_rebalancer.base.files import replace_file
from orbital_rebalancer.base.packed_map import PackedDict
from orbital_rebalancer.base.processes.parallel import start_map
from orbital_rebalancer.checker.tiles.ownership import list_initial_ranges
from orbital_rebalancer.checker.tiles.stores import (
    DamageEvidence,
    DirectoryFiles,
    Piece,
    StoreFormat,
    verify_store,
)
from orbital_rebalancer.checker.tiles.tile_set import TileSet
from orbital_rebalancer.checker.workers import split_satellites
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.history import Recovered
from orbital_rebalancer.records.log import Genesis, Plan
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import get_segment_name, list_segments
from orbital_rebalancer.records.tiles import compute_class_offsets
from orbital_rebalancer.records.upgrade import require_known_version

Stores = MutableMapping[int, list[Piece]]
"""The intact tiles of each satellite whose store was read."""

BYTES_PER_WORKER = 2**26
STORE_OVERHEAD_BYTES = 2**19
"""Verifying an empty store takes as long as verifying this many bytes of tiles."""
REFERENCE_COST_BYTES = 16
"""The same for one reference."""


class Inventory(msgspec.Struct, frozen=True):
    """The content of history/host-H.inventory.json."""

    format_version: int
    stores: Stores
    evidence: dict[int, DamageEvidence] = {}
    plan_key: tuple[int, int] | None = None
    """The get_plan_key of the log's last plan. The next plan voids the inventory."""

    def list_recoveries(self) -> PackedDict[Recovered]:
        """Return what each store would have recorded on a restart at the end of the run."""
        recoveries = (
            Recovered(satellite, [piece[:2] for piece in self.stores[satellite]], *item[:2])
            for satellite, item in self.evidence.items()
            if satellite in self.stores
        )
        return PackedDict(Recovered, ((item.satellite, item) for item in recoveries))

    def merge_inventory(self, other: "Inventory") -> None:
        """Add the stores of other, which replace those of the same satellites."""
        self.stores.update(other.stores)
        self.evidence.update(other.evidence)


def _measure_received_bytes(directory: RunDirectory, satellite: int) -> int:
    """Return the size of the satellite's segments after the first, or 0 if that is unreadable."""
    with suppress(OSError):
        path = directory.get_satellite_directory(satellite)
        segments = filter(None, list_segments(os.listdir(path)))
        return sum((path / get_segment_name(segment)).stat().st_size for segment in segments)
    return 0


@contextmanager
def start_verification(
    directory: RunDirectory,
    satellites: range,
    genesis: Genesis,
    store_format: StoreFormat,
    owned: Sequence[TileSet] | None,
) -> Iterator[Callable[[], Inventory]]:
    """Verify the stores of satellites in the background. Yield a function that awaits them."""
    initial_counts, initial_ranges = genesis.initial_counts, list_initial_ranges(genesis)
    class_offsets = genesis.class_offsets or compute_class_offsets(initial_counts).tolist()
    has_other_hosts = len(satellites) < len(initial_counts)

    def verify_satellite(satellite: int) -> tuple[list[Piece], DamageEvidence]:
        files = DirectoryFiles(directory.get_satellite_directory(satellite))
        selection = None if owned is None else owned[satellite]
        return verify_store(
            files,
            initial_ranges[satellite],
            class_offsets,
            store_format,
            selection,
            has_other_hosts,
        )

    record_byte_count, has_references = store_format
    tile_byte_count = REFERENCE_COST_BYTES if has_references else record_byte_count
    byte_count = int(initial_counts[satellites].sum()) * tile_byte_count
    byte_count += sum(_measure_received_bytes(directory, satellite) for satellite in satellites)
    worker_count = (byte_count + STORE_OVERHEAD_BYTES * len(satellites)) // BYTES_PER_WORKER
    with start_map(
        lambda batch: list(map(verify_satellite, batch)),
        split_satellites(satellites, worker_count),
        worker_count,
    ) as batches:

        def await_inventory() -> Inventory:
            inventory = Inventory(FORMAT_VERSION, PackedDict(list[Piece]))
            for satellite, result in zip(satellites, chain.from_iterable(batches), strict=True):
                inventory.stores[satellite], inventory.evidence[satellite] = result
            return inventory

        yield await_inventory


def write_inventory(
    directory: RunDirectory,
    host_index: int,
    satellites: range,
    genesis: Genesis,
    store_format: StoreFormat,
    last_plan: Plan | None,
) -> None:
    """Verify the stores of satellites and atomically write history/host-H.inventory.json."""
    with start_verification(directory, satellites, genesis, store_format, None) as await_inventory:
        inventory, plan_key = await_inventory(), get_plan_key(last_plan)
    inventory = msgspec.structs.replace(inventory, stores=dict(inventory.stores), plan_key=plan_key)
    with replace_file(directory.get_inventory_path(host_index)) as temporary_path:
        temporary_path.write_bytes(msgspec.json.encode(inventory))


def get_plan_key(plan: Plan | None) -> tuple[int, int] | None:
    """Return (epoch, attempt). Up to format 7, a start deleted the inventories instead."""
    return (plan.epoch, plan.attempt) if plan and plan.format_version >= 8 else None


def read_host_inventories(directory: RunDirectory, last_plan: Plan | None) -> dict[int, Inventory]:
    """Return by host the inventories that follow last_plan, without those copied only in part."""
    inventories = {}
    for path in sorted(directory.history.glob("host-*.inventory.json")):
        try:
            inventory = msgspec.json.decode(path.read_bytes(), type=Inventory)
        except msgspec.DecodeError:
            continue
        require_known_version(inventory.format_version, path)
        index = path.name.removeprefix("host-").removesuffix(".inventory.json")
        if index.isdecimal() and inventory.plan_key == get_plan_key(last_plan):
            inventories[int(index)] = inventory
    return inventories


def read_inventories(directory: RunDirectory, last_plan: Plan | None) -> Inventory:
    """Merge the results of read_host_inventories."""
    merged = Inventory(FORMAT_VERSION, PackedDict(list[Piece]))
    for inventory in read_host_inventories(directory, last_plan).values():
        merged.merge_inventory(inventory)
    return merged
