"""Verifies P1 to P4 and the link schedule from what a run recorded."""

import gc
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.spool import Spool
from orbital_rebalancer.checker.energy.budget import BudgetCheck
from orbital_rebalancer.checker.energy.charged_loads import list_bundle_charges
from orbital_rebalancer.checker.energy.replicated_debits import list_lost_loads
from orbital_rebalancer.checker.findings import CheckResult, Findings, Violation
from orbital_rebalancer.checker.history.event_tables import build_memory_file
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.history.history_files import start_decoding
from orbital_rebalancer.checker.history.replay import Replay
from orbital_rebalancer.checker.log.commit_log import LogReplay, replay_log
from orbital_rebalancer.checker.log.observed import check_observed_entries
from orbital_rebalancer.checker.recorded_run import RecordedRun
from orbital_rebalancer.checker.run_files import (
    exclude_launchers,
    hash_model,
    list_damaged_models,
    read_summary,
    read_tensor_file,
)
from orbital_rebalancer.checker.summary.fault_counts import has_low_income, is_undisturbed
from orbital_rebalancer.checker.summary.parts import check_summary_parts
from orbital_rebalancer.checker.summary.tables import FIRST_TABLE_FORMAT_VERSION, check_tables
from orbital_rebalancer.checker.summary.values import MarginRules, check_summary
from orbital_rebalancer.checker.tiles.inventory import (
    Inventory,
    read_inventories,
    start_verification,
)
from orbital_rebalancer.checker.tiles.ownership import Ownership
from orbital_rebalancer.checker.tiles.stated_losses import check_stated_losses
from orbital_rebalancer.checker.tiles.stores import MemoryFiles, StoreFormat, verify_store
from orbital_rebalancer.records import run_files
from orbital_rebalancer.records.codec import FORMAT_VERSION
from orbital_rebalancer.records.fault_set import FIRST_FACT_FORMAT_VERSION
from orbital_rebalancer.records.history import HistoryEvent, LoadDebited
from orbital_rebalancer.records.log import Genesis
from orbital_rebalancer.records.references import has_tile_references
from orbital_rebalancer.records.rollback import (
    LogPosition,
    collect_file_evidence,
    describe_rollback,
)
from orbital_rebalancer.records.run_directory import RunDirectory, WorldRecord
from orbital_rebalancer.records.run_files import Entry, Term, read_replicated_debits
from orbital_rebalancer.scenario.schema import Scenario

__all__ = ["CheckResult", "Violation", "check_history", "check_run"]

EVENTS_PER_WORKER = 2**14


@contextmanager
def _suspend_garbage_collection() -> Iterator[None]:
    """Decoding allocates millions of acyclic objects, which would trigger collections."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


def _get_store_format(genesis: Genesis) -> StoreFormat:
    return StoreFormat(genesis.record_byte_count, has_tile_references(genesis))


def check_history(
    scenario: Scenario,
    entries: Iterable[Entry],
    terms: Sequence[Term],
    history_files: Iterable[Sequence[HistoryEvent]],
    world: WorldRecord,
    contacts: RecordArray,
    stores: Mapping[int, Mapping[str, bytes]],
    tensor_files: Mapping[str, bytes],
) -> CheckResult:
    """Check a run that is held in memory. This signature is public.

    history_files has each host's files in the order of their starts. stores maps a satellite to
    its files by name.
    """
    findings, spool = Findings(), Spool()
    log = replay_log(entries, terms, scenario.training, tensor_files.get, spool, findings)
    if log is None:
        findings.add_violation("log-malformed", "the log has no Genesis entry")
        return findings.build_result(0)
    ownership = Ownership(log, findings)
    history = History(map(build_memory_file, history_files), log.satellite_count, spool, findings)
    inventory = Inventory(FORMAT_VERSION, {})
    for satellite, files in stores.items():
        inventory.stores[satellite], inventory.evidence[satellite] = verify_store(
            MemoryFiles(files),
            ownership.initial_ranges[satellite],
            log.class_offsets,
            _get_store_format(log.genesis),
            ownership.owned[satellite],
        )
    run = RecordedRun(scenario, world, contacts, log, ownership, history, spool)
    Replay(run, 1, findings).check_all(terms, inventory, {})
    return findings.build_result(history.event_count)


def _check_published_models(
    directory: RunDirectory, log: LogReplay, last_version: object, findings: Findings
) -> None:
    """models/ must have the versions up to the result, and no damaged later one."""
    names = {
        model.version: model.files.model
        for model in (version.model for version in log.versions)
        if directory.get_model_path(model.version).exists()
        or (isinstance(last_version, int) and model.version <= last_version)
    }
    for path in list_damaged_models(directory, names):
        findings.add_violation("tensor-file-lost", f"models/{path.name} is missing or damaged")


@_suspend_garbage_collection()
def check_run(
    run_directory: Path | str | RunDirectory, observed_path: Path | None = None
) -> CheckResult:
    """Check a finished or stopped run. Raise InputError if its directory cannot be read."""
    if not isinstance(run_directory, RunDirectory):
        run_directory = RunDirectory(Path(run_directory))
    with exclude_launchers(run_directory):
        return _check_directory(run_directory, observed_path)


def _check_directory(directory: RunDirectory, observed_path: Path | None) -> CheckResult:
    scenario, findings = run_files.read_scenario(directory), Findings()
    summary = read_summary(directory)
    if summary is not None and summary.get("host_index"):
        raise InputError(f"{directory.root} is one host's part of a run. Check host 0's directory.")
    if not run_files.has_started_log(directory, scenario):
        if observed_path is not None:
            check_observed_entries(observed_path, iter(()), findings)
        findings.unverified["final-store-incomplete"] += 1  # only a Genesis says who owns what
        return findings.build_result(0)
    world, spool = run_files.read_world(directory), Spool()
    contacts = run_files.read_contacts(directory)

    def report_damage(index: int) -> None:
        findings.add_violation("log-malformed", f"log entry {index} does not match its checksum")

    with start_decoding(run_files.list_history_files(directory), findings) as history_files:
        with run_files.open_log(directory, report_damage) as (entries, terms):
            read_file = partial(read_tensor_file, directory)
            log = replay_log(entries, terms, scenario.training, read_file, spool, findings)
        if log is None:
            findings.add_violation("log-malformed", "the log has no Genesis entry")
            return findings.build_result(0)
        position = LogPosition(len(log.entry_terms), len(log.versions), len(log.epochs))
        if cause := describe_rollback(position, collect_file_evidence(directory)):
            findings.add_violation("appended-entry-lost", cause)
        ownership = Ownership(log, findings)
        history = History(history_files, log.satellite_count, spool, findings)
    if observed_path is not None:
        # A standby on another host may have gone on after host 0 saved its copy of the log.
        has_standbys = bool(scenario.cluster.etcd_endpoints and scenario.cluster.standby_count)
        may_be_prefix = has_standbys and summary is None and not history.is_single_host
        with run_files.open_log(directory, lambda index: None) as (entries, _):
            check_observed_entries(observed_path, entries, findings, may_be_prefix)
    local_files, satellites = history.hosts.get(0), range(log.satellite_count)
    if local_files:
        start = local_files[0].start
        satellites = satellites[start.first_satellite : start.stop_satellite]
    run = RecordedRun(scenario, world, contacts, log, ownership, history, spool)
    store_format = _get_store_format(log.genesis)
    with start_verification(
        directory, satellites, log.genesis, store_format, ownership.owned
    ) as await_inventory:
        worker_count = history.event_count // EVENTS_PER_WORKER
        replay = Replay(run, worker_count, findings)
        inventory = read_inventories(directory, log.last_plan)
        recoveries = inventory.list_recoveries()
        inventory.merge_inventory(await_inventory())
    debits = replay.check_all(terms, inventory, recoveries)
    if not local_files or (summary is not None and not local_files[-1].is_stopped):
        findings.add_violation("history-incomplete", "the history of host 0 is absent or truncated")
    if summary is not None:
        compute_bounds, bundle_loads = None, list_bundle_charges(log)[:, 1:]
        has_older_summary = summary.get("format_version") in range(FIRST_FACT_FORMAT_VERSION)
        has_older_genesis = log.genesis.format_version < FIRST_FACT_FORMAT_VERSION
        # An older job that is finished without running again has no Charge entry.
        if has_older_summary or (has_older_genesis and not len(bundle_loads)):
            lost_loads = list_lost_loads(directory, history.list_events(LoadDebited))
            bundle_loads = np.vstack([debits.bundle_loads, *lost_loads])
        if has_older_summary:
            replicated = read_replicated_debits(directory)
            compute_bounds = partial(replay.compute_margin_bounds, replicated)
        margins = MarginRules(replay.compute_charged_margin, compute_bounds)
        debits = debits._replace(bundle_loads=bundle_loads)
        check_summary(summary, run, debits, margins, findings)
        if is_undisturbed(log, history):
            budget = BudgetCheck(world, log, history, findings)
            budget.check_undebited_charges()
            if has_low_income(log):  # Another cause is a failed write, which nothing records.
                budget.check_unsent_plans()
        check_stated_losses(summary, log, ownership, recoveries, satellites, findings)
        check_summary_parts(summary, findings)
        if summary.get("format_version") not in range(FIRST_TABLE_FORMAT_VERSION):
            check_tables(directory.root, run, findings)
        if summary.get("model_sha256") != hash_model(directory):
            findings.add_violation("summary-mismatch", "model.safetensors has another model_sha256")
        _check_published_models(directory, log, summary.get("model_version"), findings)
    return findings.build_result(history.event_count)
