"""Gives the energy meter the debits that formats up to 7 recorded only in the history."""

import contextlib
import secrets

from orbital_rebalancer.compat.reading.bundle_loads import build_older_charge, list_older_loads
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.facts import Charge
from orbital_rebalancer.records.history import Appended, Elected
from orbital_rebalancer.runs.stopped_log import StoppedLog
from orbital_rebalancer.runtime.files.history_writer import open_idle_history, truncate_at_holes
from orbital_rebalancer.runtime.hosts.election import has_job_finished
from orbital_rebalancer.storage.commit_log import CommitLog, FencedError


def append_older_charge(log: StoppedLog) -> bool:
    """Return whether the open log lacked debits of this directory. The caller then decides again.

    This is no part of the conversion, because only a start's decision shows that the directory may
    append: a copy must first fork its log, and a finished job must be reopened.
    """
    loads, host_index = list_older_loads(log.directory), log.deployment.host_index

    def find_charge(commit_log: CommitLog) -> Charge | None:
        if has_job_finished(commit_log):
            return None
        return build_older_charge(loads, (entry.payload for entry in commit_log.read_entries()))

    def lead_term(commit_log: CommitLog) -> None:
        """The term comes first, since a running leader would always take the next index."""
        leader_id = f"{host_index}-{secrets.token_hex(8)}"
        if not (term := commit_log.acquire_term(commit_log.get_leadership().term, leader_id)):
            return
        with (
            open_idle_history(log.directory.history, host_index, log.satellites) as history,
            contextlib.suppress(FencedError),
        ):
            history.write(Elected(term, index := commit_log.get_length()))
            if charge := find_charge(commit_log):
                commit_log.append(term, index, encode(charge))
                history.write(Appended(term, index))

    if not (loads and log.use_log(find_charge)):
        return False
    truncate_at_holes(log.directory.history)
    log.write_log(lead_term)
    return True
