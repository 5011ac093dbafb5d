"""Checks what journal/rules/hosts.md and the manual promise. It never calls decide_start.

Each violation starts with the name of its rule:

    rollback    The entries under one key of etcd never roll back or fork, and a directory continues
                only a log that has the plans which it has executed.
    trimming    An entry leaves etcd only once each host has had it, and the trimming host has it.
                A host runs satellites only while it has every entry that has left.
    limits      Satellites run under the log's limits, which change only as a command has asked.
    identity    A directory takes part in a run that has begun only after a host that has the run
                has been running, and never in a second run or another job.
    provision   No host provisions tiles for a run in which its satellites have executed a plan.
    summary     A summary is that of the finished log, and status 0 means that the command is done.
    refusal     A refused command appends nothing, and keeps the directory's settings and results.
"""

import re
from collections import defaultdict
from collections.abc import Sequence
from typing import Any, NamedTuple

from msgspec.structs import asdict

from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.protocol.ground.energy_meter import compute_charged_wh
from orbital_rebalancer.records.facts import Inventories, StoppingLimits
from orbital_rebalancer.records.log import (
    Finish,
    Genesis,
    LogRecord,
    decode_log_record,
    get_stopping_limits,
)
from orbital_rebalancer.records.log_head import get_new_limits, hash_payload
from orbital_rebalancer.simulation.starts.memory_files import (
    EMPTY_LOG_FILE,
    Directory,
    LogFile,
    MemoryPath,
)
from orbital_rebalancer.simulation.starts.site import (
    JOURNAL_FILE,
    TILES_FILE,
    CommandProcess,
    ExecutedPlan,
    Site,
)
from orbital_rebalancer.simulation.starts.workloads import record_job
from orbital_rebalancer.storage.commit_log import LogEntry
from orbital_rebalancer.storage.etcd_log import EtcdLog
from orbital_rebalancer.storage.run_registry import read_deleted_head

IDENTITY_FILE, SCENARIO_FILE = "run.json", "scenario.toml"
SUMMARY_FILE, LOG_FILE = "summary.json", "commit-log.sqlite"
ARCHIVE_FILE = "log-archive/entries.sqlite"
_TRIMMED_KEY_PATTERN = re.compile(rb"/orbital-rebalancer/1/([^/]*)/head/trimmed")
_LENGTH_KEY_PATTERN = re.compile(rb"/orbital-rebalancer/1/([^/]*)/head/length")


class Entry(NamedTuple):
    term: int
    payload: bytes
    record: LogRecord
    step: int
    """When it was appended."""


def get_identity_field(directory: Directory, name: str) -> str:
    value: str = directory.files.get(IDENTITY_FILE, {}).get(name, "")
    return value


def find_outcome(entries: Sequence[Entry]) -> str | None:
    records = [entry.record for entry in entries if not isinstance(entry.record, Inventories)]
    return records[-1].status if records and isinstance(records[-1], Finish) else None


def list_limits(entries: Sequence[Entry]) -> list[StoppingLimits]:
    return [limits for entry in entries if (limits := get_new_limits(entry.record))]


class Oracle:
    """Sees every write. Its methods run atomically."""

    def __init__(self, site: Site, is_on_etcd: bool) -> None:
        self._site, self._is_on_etcd = site, is_on_etcd
        self.violations: list[str] = []
        self.logs: dict[str, list[Entry]] = defaultdict(list)
        """By log id, the entries that etcd has had. A deletion keeps them."""
        self.stored_log_ids: set[str] = set()
        self.unprotected_log_ids: set[str] = set()
        """etcd has neither these logs nor their records, so any backup can restore them."""
        self._archived_lengths: dict[tuple[str, int], int] = defaultdict(int)
        """By log id and host, the longest archive so far."""
        self._begun_run_ids: set[str] = set()
        self._witness_steps: dict[str, int] = {}
        """By run id, when a command last ended in one of its directories."""
        self._executing_hosts: set[tuple[str, int]] = set()

    def report_violation(self, rule: str, description: str) -> None:
        self._site.record_event(f"VIOLATES {rule}")
        self.violations.append(f"{rule}: {description}")

    def _require(self, condition: object, rule: str, description: str) -> None:
        if not condition:
            self.report_violation(rule, description)

    def read_entries(self, directory: Directory) -> list[Entry]:
        """Return the entries of the directory's log."""
        if self._is_on_etcd:
            return self.logs[get_identity_field(directory, "log_id")]
        return self._decode_entries(directory.files.get(LOG_FILE, EMPTY_LOG_FILE).entries)

    def _decode_entries(self, entries: Sequence[LogEntry]) -> list[Entry]:
        step = self._site.scheduler.step_count
        return [Entry(e.term, e.payload, decode_log_record(e.payload), step) for e in entries]

    def observe_etcd_change(self, keys: list[bytes]) -> None:
        for match in filter(None, map(_LENGTH_KEY_PATTERN.fullmatch, keys)):
            process = self._site.scheduler.current
            root: Any = process.root / ARCHIVE_FILE if isinstance(process, CommandProcess) else None
            log = EtcdLog((), log_id := match[1].decode(), is_log_id=True, archive_path=root)
            known, length = self.logs[log_id], log.get_length()
            is_restored = any(key.startswith(b"/orbital-rebalancer/deleted/") for key in keys)
            if not length:
                self.stored_log_ids.discard(log_id)
            elif log_id in self.stored_log_ids or (length == 1 and not known and not is_restored):
                known += self._decode_entries([log.read_entry(length - 1)])
                self._observe_append(known)
                self.stored_log_ids.add(log_id)
            else:
                self._observe_restoration(log_id, self._decode_entries(list(log.read_entries())))
                return
        for match in filter(None, map(_TRIMMED_KEY_PATTERN.fullmatch, keys)):
            self._verify_trimming(match[1].decode())

    def _verify_trimming(self, log_id: str) -> None:
        if length := self.get_trimmed_length(log_id):
            self._site.coverage["archive.trimming"] += 1
            hosts = range(len(self._site.machines))
            lengths = [self._archived_lengths[log_id, host] for host in hosts]
            is_safe = len(lengths) > 1 and min(lengths) >= length
            is_safe &= self.has_archive(self._site.process.root.directory, log_id)
            self._require(is_safe, "trimming", f"{length} entries leave, but hosts had {lengths}")

    def get_trimmed_length(self, log_id: str) -> int:
        return EtcdLog((), log_id, is_log_id=True).get_trimmed_length() if self._is_on_etcd else 0

    def has_archive(self, directory: Directory, log_id: str) -> bool:
        """Return whether directory has the entries that have left etcd."""
        entries, length = (
            directory.files.get(ARCHIVE_FILE, EMPTY_LOG_FILE).entries,
            self.get_trimmed_length(log_id),
        )
        return [e.payload for e in entries[:length]] == [
            e.payload for e in self.logs[log_id][:length]
        ]

    def _observe_restoration(self, log_id: str, entries: list[Entry]) -> None:
        known = self.logs[log_id]
        if log_id in self.unprotected_log_ids:
            self.unprotected_log_ids.remove(log_id)
        elif [entry.payload for entry in entries[: len(known)]] != [e.payload for e in known]:
            description = f"a log of {len(known)} entries returns with {len(entries)} other ones"
            self.report_violation("rollback", description)
        self.logs[log_id] = [
            old if old.payload == new.payload else new
            for old, new in zip(known + entries[len(known) :], entries, strict=False)
        ]
        self.stored_log_ids.add(log_id)

    def _observe_append(self, entries: list[Entry]) -> None:
        process, record = self._site.process, entries[-1].record
        process.appended_count += 1
        self._site.record_event(f"appends {type(record).__name__} at {len(entries) - 1}")
        if isinstance(record, Genesis):
            self._begun_run_ids.add(record.run_id)
        self._verify_membership(process, entries)
        if not isinstance(record, Genesis) and (limits := get_new_limits(record)):
            self._verify_new_limits(process, entries[:-1], limits)

    def _verify_new_limits(
        self, process: CommandProcess, entries: list[Entry], limits: StoppingLimits
    ) -> None:
        command, earlier_limits = process.command, list_limits(entries)
        previous = earlier_limits[-1]
        is_requested = (
            command.kind != "finish" and asdict(limits) == asdict(previous) | command.limits
        )
        self._require(is_requested, "limits", f"{command} changes {previous} to {limits}")
        is_repeated = command.kind == "launch" and limits in earlier_limits
        self._require(not is_repeated, "limits", f"a repeated launch brings back {limits}")
        is_lower = limits.horizon_s < previous.horizon_s
        self._require(not is_lower, "limits", f"the horizon of {previous} is lowered")
        if limits.energy_budget_wh is not None:
            payloads = (entry.payload for entry in entries)
            charged_wh = compute_charged_wh(record_job().job.world.energy, payloads)
            is_spent = limits.energy_budget_wh < charged_wh
            self._require(not is_spent, "limits", f"{limits} is below the charged {charged_wh} Wh")

    def observe_file_write(self, path: MemoryPath, content: Any) -> None:
        directory = path.directory
        if path.relative == IDENTITY_FILE:
            if not content["enrollment_id"] and self._may_join(directory, content["run_id"]):
                directory.member_run_id = content["run_id"]
        elif path.relative == LOG_FILE and content is not None:
            self._observe_log_file(directory, content)
        elif path.relative == ARCHIVE_FILE and content is not None:
            key = get_identity_field(directory, "log_id"), path.machine.index
            self._archived_lengths[key] = max(self._archived_lengths[key], len(content.entries))
        elif path.relative == SUMMARY_FILE and content is not None:
            self._verify_publication(path, content)

    def _may_join(self, directory: Directory, run_id: str) -> bool:
        if JOURNAL_FILE in directory.files:
            return False
        commands = self._site.list_running_commands()
        return (
            run_id not in self._begun_run_ids
            or self._witness_steps.get(run_id, -1) >= directory.creation_step
            or any(process.root.directory.member_run_id == run_id for process in commands)
        )

    def _observe_log_file(self, directory: Directory, content: LogFile) -> None:
        if len(content.entries) == len(directory.files.get(LOG_FILE, EMPTY_LOG_FILE).entries):
            return
        is_published = SUMMARY_FILE in directory.files
        self._require(not is_published, "summary", "the log file grows beside a summary")
        if not self._is_on_etcd:
            self._observe_append(self._decode_entries(content.entries))

    def _verify_membership(self, process: CommandProcess, entries: Sequence[Entry]) -> None:
        directory, genesis = process.root.directory, entries[0].record
        assert isinstance(genesis, Genesis)
        job_id = process.job_id or get_identity_field(directory, "job_id")
        self._require(job_id == genesis.job_id, "identity", f"{job_id} uses {genesis.job_id}")
        is_member = directory.member_run_id == genesis.run_id
        self._require(is_member, "identity", "a directory takes part in a run that is not its own")
        if (plan := directory.files.get(JOURNAL_FILE)) is not None:
            payloads = [entry.payload for entry in entries[plan.entry_index :][:1]]
            description = f"the log lacks the plan of epoch {plan.epoch}, which the host executed"
            self._require(payloads == [plan.payload], "rollback", description)

    def observe_provisioning(self, process: CommandProcess, run_id: str) -> None:
        has_executed = JOURNAL_FILE in process.root.directory.files
        # A directory of one host and its log can be restored together.
        if len(self._site.machines) > 1:
            has_executed |= (run_id, process.root.machine.index) in self._executing_hosts
        self._require(not has_executed, "provision", "a host provisions its tiles again")

    def observe_execution(
        self, process: CommandProcess, job: Job, term: int, plan: ExecutedPlan
    ) -> None:
        entries = self.read_entries(process.root.directory)
        self._verify_membership(process, entries)
        if self._is_on_etcd:
            log_id = get_identity_field(process.root.directory, "log_id")
            has_archive = self.has_archive(process.root.directory, log_id)
            self._require(has_archive, "trimming", "a host without the trimmed entries executes")
        self._executing_hosts.add((job.run_id, process.root.machine.index))
        logged = list_limits([entry for entry in entries if entry.term <= term])[-1]
        limits = get_stopping_limits(job.scenario.training)
        self._require(limits == logged, "limits", f"satellites run under {limits}, not {logged}")

    def _verify_publication(self, path: MemoryPath, summary: dict[str, Any]) -> None:
        process, entries = self._site.process, self.read_entries(path.directory)
        if path.machine.index > 0:
            is_over = process.command.kind == "finish" or self._has_finished_since(process, entries)
            is_over = is_over or self._is_restoring_finished_log(path.directory)
            self._require(is_over, "summary", "a host publishes although the job is open")
            return
        self._verify_membership(process, entries)
        head = summary["head"]
        published = entries[: head.length]
        is_logged = len(published) == head.length
        is_logged = is_logged and hash_payload(published[-1].payload) == head.head_hash
        self._require(is_logged, "summary", "the summary is not that of the log")
        self._require(find_outcome(published), "summary", "the summarized log has not finished")

    def _is_restoring_finished_log(self, directory: Directory) -> bool:
        """Until a restoration is complete, self.logs has the entries that the user has deleted."""
        log_id = get_identity_field(directory, "log_id")
        if log_id not in self.unprotected_log_ids:
            return False
        head = read_deleted_head(EtcdLog((), log_id, is_log_id=True))
        return head is not None and head.outcome is not None

    def _has_finished_since(self, process: CommandProcess, entries: list[Entry]) -> bool:
        first = sum(entry.step < process.start_step for entry in entries)
        return any(find_outcome(entries[:stop]) for stop in range(first, len(entries) + 1))

    def observe_exit(self, process: CommandProcess) -> None:
        directory = process.root.directory
        self._witness_steps[directory.member_run_id] = self._site.scheduler.step_count
        if process.exit_status == 0 and process.root.machine.index == 0:
            self._verify_result(process)
        elif process.exit_status in (1, 2) and not process.is_accepted:
            self._verify_refusal(process)

    def _verify_result(self, process: CommandProcess) -> None:
        directory, command = process.root.directory, process.command
        assert process.summary is not None
        head = process.summary["head"]
        is_stored = directory.files.get(SUMMARY_FILE) == process.summary
        self._require(is_stored, "summary", "the command returns another summary than it stores")
        entries = self.read_entries(directory)
        is_original = get_identity_field(directory, "directory") == process.root.root
        is_protected = get_identity_field(directory, "log_id") not in self.unprotected_log_ids
        if is_original and is_protected and not process.has_missed_etcd:
            length = sum(entry.step < process.start_step for entry in entries)
            description = f"the summary is of {head.length} entries, but the log had {length}"
            self._require(head.length >= length, "summary", description)
        if command.kind == "resume" and head.outcome != "reached":
            values = (asdict(limits) for limits in head.limits)
            is_applied = any(command.limits.items() <= value.items() for value in values)
            self._require(is_applied, "summary", f"{command} succeeds without its limits")

    def _has_concurrent_launch(self, process: CommandProcess) -> bool:
        """Whether the same host has begun a run in another directory since process started."""
        genesis_steps = (entry.step for entry in self.read_entries(process.root.directory)[:1])
        return len(self._site.machines) == 1 and max(genesis_steps, default=0) > process.start_step

    def _verify_refusal(self, process: CommandProcess) -> None:
        self._require(not process.appended_count, "refusal", "a refused command has appended")
        entries = self.read_entries(process.root.directory)
        if list_limits([entry for entry in entries[1:] if entry.step > process.start_step]):
            return  # The command was valid until another one changed the limits.
        before, after = process.initial_directory.files, process.root.directory.files
        if SCENARIO_FILE not in before and self._has_concurrent_launch(process):
            return  # The manual requires a name that is unique among concurrent runs.
        # Tiles that no plan has touched may belong to a run that never began.
        tiles = [TILES_FILE] if JOURNAL_FILE in before else []
        # A backup of host 0 first catches up, and so withdraws a summary of fewer entries.
        head = before.get(SUMMARY_FILE, {}).get("head")
        is_withdrawn = head and head.length < len(entries) and SUMMARY_FILE not in after
        summary = [] if is_withdrawn else [SUMMARY_FILE]
        for name in SCENARIO_FILE, JOURNAL_FILE, *tiles, *summary:
            description = f"{name} has changed, although: {process.message}"
            self._require(before.get(name) == after.get(name), "refusal", description)
