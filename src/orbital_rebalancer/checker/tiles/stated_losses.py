"""Compares the missing tiles and silent satellites of summary.json with the records."""

from collections import Counter
from collections.abc import Mapping, Sequence

from orbital_rebalancer.base.arrays import Ranges
from orbital_rebalancer.base.packed_map import PackedDict
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.summary.values import has_earlier_format
from orbital_rebalancer.checker.tiles.ownership import Ownership
from orbital_rebalancer.checker.tiles.tile_set import TileSet, count_tiles
from orbital_rebalancer.records.ground import GROUND_NAME
from orbital_rebalancer.records.history import Recovered

_FIRST_GROUND_LOSS_FORMAT_VERSION = 9
"""The lost_tile_count of an earlier summary omits the tiles of the ground."""


def _check_logged_stores(
    logged: Mapping[int, Ranges],
    found: Mapping[int, Ranges],
    names: Sequence[str],
    findings: Findings,
) -> None:
    for satellite in sorted(logged.keys() & found.keys()):
        if TileSet(logged[satellite]).list_ranges() != TileSet(found[satellite]).list_ranges():
            message = f"the log has other intact tiles of {names[satellite]} than its inventory"
            findings.add_violation("summary-mismatch", message)


def check_stated_losses(
    summary: Mapping[str, object],
    log: LogReplay,
    ownership: Ownership,
    inventories: Mapping[int, Recovered],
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
    found = PackedDict[Ranges](Ranges, ((key, item.ranges) for key, item in inventories.items()))
    intact = found if log.final_stores is None else log.final_stores
    if log.final_stores is not None:
        _check_logged_stores(log.final_stores, found, names, findings)
        unverified = (satellite for satellite in satellites if satellite not in intact)
        expected["unverified_tile_count"] = sum(map(ownership.count_held_tiles, unverified))
    elif summary.get("format_version") != 7:
        findings.add_violation("summary-mismatch", "the log lacks the inventories of summary.json")
    # In format 7, a launch deleted the inventory of its host.
    if log.final_stores is not None or intact.keys() >= set(local_satellites):
        present = PackedDict[Ranges](Ranges, intact.items())
        if log.final_stores is None and commit:  # Format 7 trusted every last report.
            for node in (node for node in satellites if not commit.silent[node]):
                present.setdefault(node, ownership.owned[node].list_ranges())
        missing = {
            names[key]: ownership.list_missing_tiles(key, present.get(key)) for key in satellites
        }
        if summary.get("format_version") not in range(_FIRST_GROUND_LOSS_FORMAT_VERSION):
            final = [*(missing[names[key]] for key in satellites), log.lost_ground_tiles]
            expected["lost_tile_count"] = ownership.count_logged_losses() + sum(
                count_tiles(logged.find_absent(ranges))
                for logged, ranges in zip(ownership.missing, final, strict=True)
            )
        copies = TileSet(bounds for ranges in intact.values() for bounds in ranges)
        missing[GROUND_NAME] = missing.get(GROUND_NAME, []) + log.lost_ground_tiles
        counts = Counter({name: count_tiles(ranges) for name, ranges in missing.items()})
        expected["missing_tile_counts"] = dict(+counts)
        expected["recoverable_tile_count"] = sum(
            count_tiles(copies.find_present(ranges)) for ranges in missing.values()
        )
    for key, value in expected.items():
        if summary.get(key) != value:
            message = f"summary.json has {key} = {summary.get(key)}, but the records give {value}"
            findings.add_violation("summary-mismatch", message)
