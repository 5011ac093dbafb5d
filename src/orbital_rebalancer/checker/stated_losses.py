"""Compares the missing tiles and silent satellites of summary.json with the records."""

from collections.abc import Mapping

from orbital_rebalancer.checker.commit_log import LogReplay
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.ownership import Ownership
from orbital_rebalancer.checker.summary import has_earlier_format
from orbital_rebalancer.checker.tile_set import TileSet, count_tiles
from orbital_rebalancer.records.history import Recovered


def check_stated_losses(
    summary: Mapping[str, object],
    log: LogReplay,
    ownership: Ownership,
    inventories: list[Recovered],
    local_satellites: range,
    findings: Findings,
) -> None:
    """inventories holds what the run itself found in the stores, which may have changed since."""
    if log.finish is None or has_earlier_format(summary):
        return
    names, satellites, commit = log.genesis.node_names, range(log.satellite_count), log.head.commit
    expected: dict[str, object] = {
        "silent_satellites": [names[key] for key in satellites if commit and commit.silent[key]]
    }
    intact = {inventory.satellite: inventory.ranges for inventory in inventories}
    if intact.keys() >= set(local_satellites):  # a launch deletes the inventory of its host
        present = dict(intact)
        if summary.get("format_version") == 7 and commit:  # It trusted every last report.
            for node in (node for node in satellites if not commit.silent[node]):
                present.setdefault(node, ownership.owned[node].list_ranges())
        missing = {
            names[key]: ownership.list_missing_tiles(key, present.get(key)) for key in satellites
        }
        copies = TileSet(bounds for ranges in intact.values() for bounds in ranges)
        expected["missing_tile_counts"] = {
            name: count_tiles(ranges) for name, ranges in missing.items() if ranges
        }
        expected["recoverable_tile_count"] = sum(
            count_tiles(copies.find_present(ranges)) for ranges in missing.values()
        )
    for key, value in expected.items():
        if summary.get(key) != value:
            message = f"summary.json has {key} = {summary.get(key)}, but the records give {value}"
            findings.add_violation("summary-mismatch", message)
