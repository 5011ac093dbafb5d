"""Which of the reports that have arrived the ground can commit, and in which order.

benchmarks/lease_model/reports.py checks these rules.
"""

from collections.abc import Callable
from typing import NamedTuple

from orbital_rebalancer.protocol.orbit.bundles import Report, slice_entries


class Extension(NamedTuple):
    """A report that the ground can commit."""

    name: str
    report: Report
    entries: list[tuple[bytes, bytes]]
    """From the head of the log to that of report. Other reports may have carried the first ones."""

    @property
    def has_overtaken(self) -> bool:
        """Whether a commit would include the entries of an earlier report, and so discard that."""
        return len(self.entries) > len(self.report.entries) - self.report.repeated_count


def list_extensions(reports: dict[str, Report], head_hash: bytes) -> list[Extension]:
    """Return those of reports, by name, that can follow the entry head_hash, the shortest first.

    reports is in the order of arrival. Of several forks, only the one that arrived first counts.
    """
    links: dict[bytes, tuple[bytes, tuple[bytes, bytes]]] = {}
    for report in reports.values():
        parent_hash = report.parent_hash
        for entry in report.entries:
            links[entry[0]], parent_hash = (parent_hash, entry), entry[0]
    extensions: list[Extension] = []
    for name, report in reports.items():
        entries = slice_entries(report.parent_hash, report.entries, head_hash)
        if entries is None and report.tensors:  # a round is committed only with a checkpoint
            earlier, digest = [], report.parent_hash
            while digest != head_hash and digest in links:
                digest, entry = links[digest]
                earlier.append(entry)
            entries = [*reversed(earlier), *report.entries] if digest == head_hash else None
        if entries is not None and all(_share_chain(entries, item.entries) for item in extensions):
            extensions.append(Extension(name, report, entries))
    return sorted(extensions, key=lambda extension: len(extension.entries))


def _share_chain(first: list[tuple[bytes, bytes]], second: list[tuple[bytes, bytes]]) -> bool:
    count = min(len(first), len(second))
    return count == 0 or first[count - 1][0] == second[count - 1][0]


def is_obsolete(report: Report, head_hash: bytes, is_committed: Callable[[bytes], bool]) -> bool:
    """Whether the chain that ends with head_hash has passed report, or abandoned its fork."""
    entries = slice_entries(report.parent_hash, report.entries, head_hash)
    if entries is not None:
        return not (entries or report.is_final)
    return is_committed(report.parent_hash)
