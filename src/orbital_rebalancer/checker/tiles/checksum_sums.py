"""Checks that the final tiles are the provisioned ones, by their checksums' sums (P1).

Let F(i) be the sum of the checksums of the tiles before id i. A piece of a store states
F(stop) - F(first), and so does the provisioned sum of a class. All statements must agree. This
needs no per-tile data from other hosts, whose stores may hold copies that they no longer own.

In a job with references, a tile's reference replaces its checksum. It covers the id and every
pixel too, and is computed from the stored pixels for each tile that has moved.
"""

from itertools import pairwise

from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.tiles.inventory import Stores

_MODULUS = 2**64


class _PrefixSums:
    """A union-find over tile ids, whose edges hold differences of F."""

    def __init__(self) -> None:
        self._parents: dict[int, tuple[int, int]] = {}

    def _find_root(self, tile_id: int) -> tuple[int, int]:
        """Return the root, and F(tile_id) - F(root)."""
        parents, path, total = self._parents, [], 0
        while tile_id in parents:
            path.append(tile_id)
            tile_id = parents[tile_id][0]
        for node in reversed(path):
            total += parents[node][1]
            parents[node] = (tile_id, total)
        return tile_id, total

    def add_sum(self, first: int, stop: int, total: int) -> bool | None:
        """Return whether the earlier sums imply this one, or None if they leave it open."""
        (low_root, low), (high_root, high) = self._find_root(first), self._find_root(stop)
        if low_root == high_root:
            return (high - low - total) % _MODULUS == 0
        self._parents[high_root] = (low_root, low + total - high)
        return None


def _sum_provisioned(history: History) -> list[int] | None:
    """Return the sum per class over all hosts, unless a host's record of it is lost."""
    hosts = []
    for host_index in set(history.host_indices):
        sums = [file.start.checksum_sums for file in history.hosts.get(host_index, ())]
        if (latest := next(filter(None, reversed(sums)), None)) is None:
            return None
        hosts.append(latest)
    return [sum(column) for column in zip(*hosts, strict=True)]


def check_checksum_sums(
    log: LogReplay, history: History, stores: Stores, findings: Findings
) -> None:
    """Check each class. One with missing tiles has no complete sum, which is not an error."""
    prefix_sums, code = _PrefixSums(), "checksum-sum-mismatch"
    pieces = [(*piece, satellite) for satellite, items in stores.items() for piece in items]
    for first, stop, total, satellite in sorted(pieces):
        if prefix_sums.add_sum(first, stop, total) is False:
            message = (
                f"the tiles [{first}, {stop}) of satellite {satellite} differ from other copies"
            )
            findings.add_violation(code, message)
    provisioned = _sum_provisioned(history)
    for index, (first, stop) in enumerate(pairwise(log.class_offsets)):
        is_equal = provisioned and prefix_sums.add_sum(first, stop, provisioned[index])
        if is_equal is False:
            message = f"the tiles [{first}, {stop}) of class {index} are not the provisioned ones"
            findings.add_violation(code, message)
        elif is_equal:
            findings.counts["verified_class_sum_count"] += 1
        elif not findings.counts["missing_tile_count"]:
            findings.unverified[code] += 1
