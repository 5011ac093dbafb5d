"""The faults and the final inventories of a run, from its commit log."""

from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.facts import Fact, HostInventory, Inventories
from orbital_rebalancer.records.fault_set import FaultSet
from orbital_rebalancer.records.log import LogRecord, Plan


class LoggedFacts:
    """Takes every entry in the order of the log, including those of abandoned forks."""

    def __init__(self) -> None:
        self.faults = FaultSet()
        self.inventories: dict[int, HostInventory] = {}
        """By host, the newest one that follows the last plan."""
        self.has_logged_inventories = False
        """Whether host 0 has logged the inventories that it had after the last plan."""
        self.last_plan: Plan | None = None

    def add_record(self, record: LogRecord) -> None:
        if isinstance(record, Plan):
            self.inventories, self.has_logged_inventories, self.last_plan = {}, False, record
        elif isinstance(record, Inventories):
            self.add_inventories(record)
            self.has_logged_inventories = True
        elif isinstance(record, Fact):
            self.faults.add_fact(record)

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
