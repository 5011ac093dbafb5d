"""What a satellite's terminals measure on its open contacts."""

from collections.abc import Callable

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.execution.fault_gate import FaultGate
from orbital_rebalancer.records.arrays import CONTACT


class LinkSensor:
    """read_contacts returns the CONTACT rows that are generated so far, from an index on."""

    def __init__(self, satellite: int, read_contacts: Callable[[int], RecordArray]) -> None:
        self._satellite, self._read_contacts = satellite, read_contacts
        self._inbound_rows: RecordArray = np.empty(0, CONTACT)
        self._read_count = 0

    def measure_links(self, gate: FaultGate, time_s: float) -> dict[int, float]:
        """Return by peer the true rate over the planned one, if it is less. 0 means no carrier.

        The satellite's own index stands for its processor.
        """
        if len(rows := self._read_contacts(self._read_count)):
            self._read_count += len(rows)
            rows = rows[rows["target"] == self._satellite]
            self._inbound_rows = np.concatenate((self._inbound_rows, rows))
        rows = self._inbound_rows
        peers = rows["source"][(rows["start_s"] <= time_s) & (time_s <= rows["end_s"])].tolist()
        factors = {peer: gate.measure_link(peer, self._satellite, time_s) for peer in sorted(peers)}
        factors[self._satellite] = gate.measure_processor(self._satellite, time_s)
        return {peer: factor for peer, factor in factors.items() if factor < 1}
