"""A battery gauge that outlives its simulated satellite's process and disk."""

from orbital_rebalancer.records.store import Gauge
from orbital_rebalancer.storage.journal import AccountCopy


class MemoryGauge:
    def __init__(self, gauge: Gauge | None) -> None:
        self.gauge = gauge
        self.account_copy: AccountCopy | None = None

    def read_gauge(self) -> Gauge | None:
        return self.gauge

    def write_gauge(self, gauge: Gauge, account_copy: AccountCopy | None = None) -> None:
        self.gauge, self.account_copy = gauge, account_copy
