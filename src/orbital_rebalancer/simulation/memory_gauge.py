"""A battery gauge that outlives its simulated satellite's process and disk."""

from orbital_rebalancer.records.store import Gauge


class MemoryGauge:
    def __init__(self, gauge: Gauge | None) -> None:
        self.gauge = gauge

    def read_gauge(self) -> Gauge | None:
        return self.gauge

    def write_gauge(self, gauge: Gauge) -> None:
        self.gauge = gauge
