"""After the faults, the documented commands must finish the job, and then extend it.

The oracle's state decides which refusals the manual allows. The user applies the manual's remedy.
"""

from orbital_rebalancer.protocol.start.state import Command
from orbital_rebalancer.records.log import replace_limits
from orbital_rebalancer.records.log_head import hash_payload
from orbital_rebalancer.runtime.replication.position_file import SeenEntry
from orbital_rebalancer.simulation.starts.memory_files import EMPTY_LOG_FILE, MemoryPath
from orbital_rebalancer.simulation.starts.oracle import (
    LOG_FILE,
    SCENARIO_FILE,
    SUMMARY_FILE,
    Oracle,
    find_outcome,
    get_identity_field,
    list_limits,
)
from orbital_rebalancer.simulation.starts.site import JOURNAL_FILE, CommandProcess, Site
from orbital_rebalancer.simulation.starts.user import User

FINAL_HORIZON_S = 100.0
MAX_START_DELAY_S = 3.0
"""Between the commands of the first and the last host."""


def _list_seen_entries(root: MemoryPath) -> list[SeenEntry]:
    """Return the entries of which the directory has a record."""
    files = root.directory.files
    head = files.get(LOG_FILE, EMPTY_LOG_FILE).head
    entries = [files.get("position", SeenEntry()), SeenEntry(head.length, head.head_hash)]
    if (plan := files.get(JOURNAL_FILE)) is not None:
        entries.append(SeenEntry(plan.entry_index + 1, hash_payload(plan.payload)))
    return [entry for entry in entries if entry.length]


def _has_job_files(root: MemoryPath) -> bool:
    return bool(_list_seen_entries(root)) or SUMMARY_FILE in root.directory.files


class Completion:
    """No command may be running."""

    def __init__(self, site: Site, oracle: Oracle, user: User) -> None:
        self._site, self._oracle, self._user = site, oracle, user

    def complete_job(self) -> None:
        is_single_host = len(self._user.roots) == 1
        if not (self._prepare_single_host() if is_single_host else self._prepare_hosts()):
            self._site.coverage["completion.log_is_lost"] += 1
            return
        extension = Command("resume", {"horizon_s": FINAL_HORIZON_S})
        if self._finish_job(Command("resume")) and self._finish_job(extension):
            self._site.coverage["completion.finished_and_extended"] += 1

    def _run_commands(self, command: Command) -> list[CommandProcess]:
        """Return the commands by host. An empty host runs `launch`."""
        scheduler, rng, roots = self._site.scheduler, self._site.rng, self._user.roots
        self._site.record_event(f"runs {command} on all hosts")
        processes = {}
        for root in rng.sample(roots, len(roots)):
            processes[root] = self._user.start_resume(root, command)
            scheduler.sleep(rng.choice([0, rng.uniform(0, MAX_START_DELAY_S / len(roots))]))
        for process in processes.values():
            scheduler.wait_for_exit(process)
        return [processes[root] for root in roots]

    def _finish_job(self, command: Command) -> bool:
        """Return whether every host has exited as documented, with the result on host 0."""
        other_launches = self._list_other_launches()
        processes = self._run_commands(command)
        if any(processes[root.machine.index].exit_status == 2 for root in other_launches):
            for root in other_launches:  # The hosts of a new job must have equal settings.
                self._empty_directory(root)
            processes = self._run_commands(command)
        if processes[0].command.kind == "launch" and "resulting model" in processes[0].message:
            processes = self._run_commands(command)  # Only `resume` fetches models.
        entries = self._oracle.read_entries(processes[0].root.directory)
        log_id = get_identity_field(processes[0].root.directory, "log_id")
        is_log_lost = log_id in self._oracle.unprotected_log_ids
        for process in processes:
            index, status = process.root.machine.index, process.exit_status
            # An empty host waits in vain for a reopening.
            is_surplus = index > 0 and status == 3 and not _has_job_files(process.root)
            # Host 0 restores no lost log for a job that is complete, and only it knows that.
            is_surplus |= index > 0 and status in (1, 3) and is_log_lost
            if status != 0 and not is_surplus:
                description = f"host {index} exits {status} after {command}: {process.message}"
                self._oracle.report_violation("completion", description)
                return False
        is_stored = log_id in self._oracle.stored_log_ids
        if is_stored and not (find_outcome(entries) or self._has_own_history(processes[0].root)):
            self._oracle.report_violation("completion", f"the log is open after {command}")
            return False
        return True

    def _list_other_launches(self) -> list[MemoryPath]:
        """Return the directories of a launch that has other limits, and no log to adopt."""
        scenarios = None, self._user.scenario
        return [
            root
            for root in self._user.roots
            if not (_has_job_files(root) or self._oracle.stored_log_ids)
            if (root / SCENARIO_FILE).read_content() not in scenarios
        ]

    def _has_own_history(self, root: MemoryPath) -> bool:
        """A moved directory of one host does not follow its original's log."""
        is_moved = get_identity_field(root.directory, "directory") != root.root
        return is_moved and len(self._user.roots) == 1

    def _empty_directory(self, root: MemoryPath) -> None:
        self._site.record_event(f"empties host {root.machine.index}")
        root.machine.directories.pop(root.root, None)

    def _agrees_with_log(self, root: MemoryPath) -> bool:
        entries = self._oracle.read_entries(root.directory)
        return all(
            length <= len(entries) and hash_payload(entries[length - 1].payload) == head_hash
            for length, head_hash in _list_seen_entries(root)
        )

    def _prepare_new_job(self) -> None:
        """No directory has seen an entry. The logs of earlier jobs may still hold the name."""
        self._site.coverage["completion.new_job"] += 1
        for log_id in sorted(self._oracle.stored_log_ids):
            self._user.free_etcd(log_id)
        for root in self._user.roots:
            scenario = (root / SCENARIO_FILE).read_content()
            if scenario not in (None, self._user.scenario):
                self._empty_directory(root)

    def _prepare_single_host(self) -> bool:
        (root,) = self._user.roots
        if not _has_job_files(root):
            self._prepare_new_job()
            return True
        length = max((entry.length for entry in _list_seen_entries(root)), default=0)
        is_stored = get_identity_field(root.directory, "log_id") in self._oracle.stored_log_ids
        entries = self._oracle.read_entries(root.directory)
        if is_stored and (length < len(entries) or not self._agrees_with_log(root)):
            self._site.coverage["completion.moved_backup"] += 1
            self._user.move_directory(root)
        return True

    def _prepare_hosts(self) -> bool:
        """Empty the directories of other jobs and runs. Return whether the job can continue."""
        user, oracle = self._user, self._oracle
        if (holder := next(filter(_has_job_files, user.roots), None)) is None:
            self._prepare_new_job()
            return True
        log_id = get_identity_field(holder.directory, "log_id")
        entries, host_zero = oracle.logs[log_id], user.roots[0]
        if not self._agrees_with_log(holder):
            return False  # A backup has restored the log after etcd had lost it.
        if log_id not in oracle.stored_log_ids:
            mirror = (host_zero / LOG_FILE).read_content(EMPTY_LOG_FILE).head
            is_complete = holder is host_zero and mirror.length == len(entries)
            if not is_complete or (log_id in oracle.unprotected_log_ids and not mirror.outcome):
                return False
        members = (
            r.directory
            for r in user.roots
            if get_identity_field(r.directory, "log_id") == log_id and self._agrees_with_log(r)
        )
        if not any(oracle.has_archive(directory, log_id) for directory in members):
            self._site.coverage["completion.archives_are_lost"] += 1
            return False  # Every host has lost its disk since the last trimming.
        job_id = get_identity_field(holder.directory, "job_id")
        scenario = (holder / SCENARIO_FILE).read_content()
        user.scenario = replace_limits(scenario, list_limits(entries)[0])
        for root in user.roots:
            is_usable = get_identity_field(root.directory, "job_id") == job_id
            if _has_job_files(root):
                is_usable = get_identity_field(root.directory, "log_id") == log_id
            if not (is_usable and self._agrees_with_log(root)):
                self._empty_directory(root)
        return True
