"""The part of a log of several hosts that the history of a stopped host 0 covers.

Only the history of a killed host 0 has a gap for the later epochs. `check` would take them for
violations if it had stopped cleanly, or were a backup of such a stop.
"""

import bisect
from itertools import islice

from orbital_rebalancer.base.errors import ViolationError
from orbital_rebalancer.checker.run_files import find_last_event, list_history_files
from orbital_rebalancer.records.history import Elected, EpochStarted, HostStopped
from orbital_rebalancer.records.log import Commit, Finish, Plan, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fault_history import find_last_terms
from orbital_rebalancer.runs.identity import read_identity
from orbital_rebalancer.runs.log_guard import collect_evidence, verify_log
from orbital_rebalancer.storage.commit_log import CommitLog, LogEntry
from orbital_rebalancer.storage.sqlite_log import LogPrefix


def has_host_zero_stopped(directory: RunDirectory) -> bool:
    """Return whether the last start of host 0 that took part in a term recorded HostStopped."""
    terms, host_indices = find_last_terms(directory), list_history_files(directory)
    paths = [path for path in terms if host_indices[path] == 0]
    return bool(paths and find_last_event(paths[-1], HostStopped))


def find_covered_prefix(log: CommitLog, directory: RunDirectory) -> LogPrefix:
    """Return log up to the last epoch in the history, or as far as a file of directory needs it."""
    paths, evidence = list_history_files(directory), collect_evidence(directory)
    term, job_id = max(find_last_terms(directory).values()), read_identity(directory).job_id
    starts = (find_last_event(path, EpochStarted) for path in paths)
    epoch = max((event.epoch for event in starts if event), default=0)
    length = log.get_length()

    def is_uncovered(entry: LogEntry) -> bool:
        record = decode_log_record(entry.payload)
        return (
            entry.term > term
            or (isinstance(record, Finish) and entry.term == term)
            or (isinstance(record, Plan) and record.epoch > epoch)
            or (isinstance(record, Commit) and record.epoch >= epoch)
        )

    def matches_evidence(entry_count: int) -> bool:
        payloads = (entry.payload for entry in islice(log.read_entries(), entry_count))
        try:
            verify_log(payloads, job_id, evidence)
        except ViolationError:
            return False
        return True

    elections = (find_last_event(path, Elected) for path in paths)
    counts = [event.entry_count for event in elections if event]
    counts += [position.entry_count for position in evidence.values()]
    counts.append(next((item.index for item in log.read_entries() if is_uncovered(item)), length))
    entry_count = min(max(counts), length)
    if not matches_evidence(entry_count):
        entry_count = bisect.bisect(range(length), False, entry_count, key=matches_evidence)
    entry_terms = [item.term for item in log.read_terms() if item.first_index < entry_count]
    return LogPrefix(max([term, *entry_terms]), entry_count)
