"""Collects the inventories and faults that a run directory has, for its log."""

from collections.abc import Sequence

import numpy as np

from orbital_rebalancer.base.ranges import merge_ranges
from orbital_rebalancer.checker.tiles.inventory import read_host_inventories
from orbital_rebalancer.execution.fault_collector import EVENT_TYPES, FaultCollector
from orbital_rebalancer.records.arrays import OWNED_RANGE
from orbital_rebalancer.records.facts import HostInventory, Inventories
from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import list_history_files
from orbital_rebalancer.runtime.faults.history_scanner import find_events


def collect_inventories(
    directory: RunDirectory, node_names: Sequence[str], last_plan: Plan | None
) -> Inventories:
    """Return the inventories in directory that follow last_plan, with all recorded faults."""
    collector, hosts = FaultCollector(node_names), []
    for path in list_history_files(directory):
        collector.add_events(path.stem, find_events(path, EVENT_TYPES)[0])
    collector.add_lost_starts()
    for host_index, inventory in read_host_inventories(directory, last_plan).items():
        collector.add_events("", inventory.list_recoveries().values())
        rows = [
            (satellite, *bounds)
            for satellite, pieces in inventory.stores.items()
            for bounds in merge_ranges(piece[:2] for piece in pieces)
        ]
        intact = np.array(rows, OWNED_RANGE)
        hosts.append(HostInventory(host_index, tuple(inventory.stores), intact))
    return Inventories(hosts=tuple(hosts), faults=collector.faults.build_record())
