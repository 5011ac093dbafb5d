"""Compares the commit log with what an outside client read from it during the run (P2)."""

import hashlib
from collections.abc import Iterable
from pathlib import Path

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.records.run_files import Entry, translate_errors


class _Observation(msgspec.Struct):
    """One JSON line. A line without index, such as a change of leader, is skipped."""

    index: int | None = None
    term: int | None = None
    sha256: str | None = None


def check_observed_entries(
    path: Path, entries: Iterable[Entry], findings: Findings, may_be_prefix: bool = False
) -> None:
    """Report each entry in the JSON lines of path that entries lacks.

    With may_be_prefix, an entry after the last of entries is unverified: etcd may hold it.
    """
    with translate_errors(path):
        rows = msgspec.json.Decoder(_Observation).decode_lines(path.read_bytes())
    rows = [row for row in rows if row.index is not None]
    if not rows or any(row.term is None or row.sha256 is None for row in rows):
        raise InputError(f"{path}: expected JSON lines with the keys index, term and sha256")
    kept = {(index, term, hashlib.sha256(payload).hexdigest()) for index, term, payload in entries}
    for row in rows:
        if (row.index, row.term, row.sha256) not in kept:
            message = f"the log lacks entry {row.index} of term {row.term}, which {path} observed"
            is_after_prefix = may_be_prefix and (row.index or 0) >= len(kept)
            findings.add_missing_evidence("appended-entry-lost", message, is_after_prefix)
    findings.counts["observed_entry_count"] = len(rows)
