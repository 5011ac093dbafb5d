"""The faults, the final inventories and the charges of a run, from its commit log."""

from collections.abc import Sequence

import numpy as np

from orbital_rebalancer.base.arrays import Ranges, RecordArray
from orbital_rebalancer.compat.reading.bundle_loads import read_recorded_bundle_loads
from orbital_rebalancer.records.charges import list_charged_loads
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.facts import (
    Charge,
    Faults,
    HostInventory,
    Inventories,
    Refusal,
    ScheduledFault,
)
from orbital_rebalancer.records.fault_set import FIRST_FACT_FORMAT_VERSION, FaultSet
from orbital_rebalancer.records.log import Commit, Finish, Genesis, LogRecord, Plan
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.history_facts import collect_inventories
from orbital_rebalancer.results.unreported_refusals import find_unreported_refusals


class LoggedFacts:
    """Takes every entry in the order of the log, including those of abandoned forks."""

    def __init__(self, directory: RunDirectory) -> None:
        self._directory = directory
        self.faults = FaultSet()
        self.inventories: dict[int, HostInventory] = {}
        """By host, the newest one that follows the last plan."""
        self.has_logged_inventories = False
        """Whether host 0 has logged the inventories that it had after the last plan."""
        self.lost_ground_tiles: Ranges = []
        """Of the newest Inventories entry that follows the last plan."""
        self.refusals: set[Refusal] = set()
        """Those of the commits, and those that host 0 has found in the history."""
        self.has_low_income = False
        """If so, the levels in the later commits are only forecasts."""
        self._node_names: tuple[str, ...] = ()
        self._has_older_genesis = False
        self._last_plan: Plan | None = None
        self._commit_epoch = self._plan_epoch = self._closed_epoch = 0
        """Of the last Commit, of the last Plan, and the last one that ended before a Finish."""
        self._charges: list[Charge] = []
        self._unreported: dict[tuple[int, int], set[int]] = {}
        self._has_exact_levels = True
        """As in LogReader. The commits then have every level, so no refusal is searched for."""

    def add_record(self, record: LogRecord) -> None:
        if isinstance(record, Plan):
            self._add_plan(record)
            self._plan_epoch = record.epoch
        elif isinstance(record, Commit):
            self._add_commit(record)
            self._commit_epoch = record.epoch
        elif isinstance(record, Finish) and not self._has_older_genesis:
            # `resume --finish` may end a job within an attempt, which an extension then repeats.
            has_ended = record.status != "stopped"
            self._closed_epoch = self._plan_epoch if has_ended else self._commit_epoch
        elif isinstance(record, Inventories):
            self._add_inventories(record)
            self.has_logged_inventories = True
            self.lost_ground_tiles = list(record.lost_ground_tiles)
        elif isinstance(record, Charge):
            self._charges.append(record)
        elif isinstance(record, Faults):
            self._add_faults(record)
        elif isinstance(record, Genesis):
            self._node_names = record.node_names
            self._has_older_genesis = record.format_version < FIRST_FACT_FORMAT_VERSION

    def _add_plan(self, plan: Plan) -> None:
        self.inventories, self.has_logged_inventories, self._last_plan = {}, False, plan
        self.lost_ground_tiles, hops = [], plan.schedule.hops
        nodes = np.union1d(hops["source"], hops["target"])
        satellites = set(nodes[nodes < len(plan.targets)].tolist())
        satellites.update(plan.schedule.build_step_rows()["satellite"].tolist())
        self._unreported[plan.epoch, plan.attempt] = satellites
        self._has_exact_levels &= plan.schedule.leader is None
        self._has_exact_levels &= not plan.schedule.has_prepaid_hops()

    def _add_commit(self, commit: Commit) -> None:
        self.refusals.update((commit.epoch, *refusal) for refusal in commit.refusals)
        if (commit.epoch, 1) not in self._unreported:  # reported does not name the attempt.
            satellites = self._unreported.pop((commit.epoch, 0), set())
            if unreported := satellites.difference(np.flatnonzero(commit.reported).tolist()):
                self._unreported[commit.epoch, 0] = unreported

    def _add_faults(self, faults: Faults) -> None:
        self.faults.add_fact(faults)
        self.has_low_income |= any(fault.kind == "low_income" for fault in faults.scheduled)

    def _add_inventories(self, inventories: Inventories) -> None:
        self._add_faults(inventories.faults)
        self.inventories |= {host.host_index: host for host in inventories.hosts}
        self.refusals.update(inventories.refusals)

    def list_income_faults(self) -> list[ScheduledFault]:
        return [fault for fault in self.faults.scheduled.values() if fault.kind == "low_income"]

    def list_bundle_loads(self) -> RecordArray:
        """Return the LOAD rows of each parcel's hop and each standby's step."""
        if self._has_older_genesis and not self._charges:
            return read_recorded_bundle_loads(self._directory)
        return list_charged_loads(self._charges)

    def collect_unlogged_facts(
        self, lost_ground_tiles: Sequence[tuple[int, int]] = ()
    ) -> Inventories | None:
        """Return what the directory's history and lost_ground_tiles add to the log, if anything."""
        found = collect_inventories(self._directory, self._node_names, self._last_plan)
        hosts = tuple(
            host
            for host in found.hosts
            if encode(host) != encode(self.inventories.get(host.host_index))
        )
        faults = FaultSet([found]).build_record(self.faults)
        has_exact_levels = self._has_exact_levels and all(
            fault.kind != "low_income" for fault in found.faults.scheduled
        )
        unreported = {} if has_exact_levels else self._unreported
        found_refusals = find_unreported_refusals(self._directory, unreported, self._closed_epoch)
        refusals = tuple(refusal for refusal in found_refusals if refusal not in self.refusals)
        is_logged = self.has_logged_inventories and [*lost_ground_tiles] == self.lost_ground_tiles
        if hosts or faults or refusals or not is_logged:
            lost = tuple(lost_ground_tiles)
            return Inventories(
                hosts=hosts, faults=faults, refusals=refusals, lost_ground_tiles=lost
            )
        return None

    def add_older_history(self) -> None:
        """After the last entry, add what a release before format 8 left only in the history."""
        if self._has_older_genesis and (unlogged := self.collect_unlogged_facts()) is not None:
            self._add_inventories(unlogged)
