"""The faults, the final inventories and the charges of a run, from its commit log."""

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.compat.reading.bundle_loads import read_recorded_bundle_loads
from orbital_rebalancer.records.charges import list_charged_loads
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.facts import Charge, Fact, HostInventory, Inventories
from orbital_rebalancer.records.fault_set import FIRST_FACT_FORMAT_VERSION, FaultSet
from orbital_rebalancer.records.log import Genesis, LogRecord, Plan
from orbital_rebalancer.records.run_directory import RunDirectory


class LoggedFacts:
    """Takes every entry in the order of the log, including those of abandoned forks."""

    def __init__(self) -> None:
        self.faults = FaultSet()
        self.inventories: dict[int, HostInventory] = {}
        """By host, the newest one that follows the last plan."""
        self.has_logged_inventories = False
        """Whether host 0 has logged the inventories that it had after the last plan."""
        self.last_plan: Plan | None = None
        self.has_older_genesis = False
        """Whether the job began under a format whose log had no facts."""
        self._charges: list[Charge] = []

    def add_record(self, record: LogRecord) -> None:
        if isinstance(record, Plan):
            self.inventories, self.has_logged_inventories, self.last_plan = {}, False, record
        elif isinstance(record, Inventories):
            self.add_inventories(record)
            self.has_logged_inventories = True
        elif isinstance(record, Charge):
            self._charges.append(record)
        elif isinstance(record, Fact):
            self.faults.add_fact(record)
        elif isinstance(record, Genesis):
            self.has_older_genesis = record.format_version < FIRST_FACT_FORMAT_VERSION

    def list_bundle_loads(self, directory: RunDirectory) -> RecordArray:
        """Return the LOAD rows of each parcel's hop and each standby's step."""
        if self.has_older_genesis and not self._charges:
            return read_recorded_bundle_loads(directory)
        return list_charged_loads(self._charges)

    def add_inventories(self, inventories: Inventories) -> None:
        self.faults.add_fact(inventories)
        self.inventories |= {host.host_index: host for host in inventories.hosts}

    def select_unlogged(self, found: Inventories) -> Inventories | None:
        """Return the part of found that the log lacks, or None if it needs no further entry."""
        hosts = tuple(
            host
            for host in found.hosts
            if encode(host) != encode(self.inventories.get(host.host_index))
        )
        faults = FaultSet([found]).build_record(self.faults)
        if hosts or faults or not self.has_logged_inventories:
            return Inventories(hosts=hosts, faults=faults)
        return None
