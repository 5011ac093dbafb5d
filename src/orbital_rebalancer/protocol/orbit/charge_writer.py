"""Logs what satellites debit outside plans, before they do. See protocol/ground/energy_meter.py."""

from collections import Counter
from collections.abc import Collection, Iterable

from orbital_rebalancer.protocol.effects import Effects
from orbital_rebalancer.protocol.ground.ground_log import GroundLog
from orbital_rebalancer.records.facts import Charge, ChargedLoad


class ChargeWriter:
    """Writes the Charge entries of one key. An earlier term may have written some already."""

    def __init__(self, log: GroundLog, key: str, time_s: float) -> None:
        self._log, self._key, self._time_s = log, key, time_s
        self._inherited = Counter(log.journal.charged_loads.get_loads(key))
        """These loads may have been debited, so they are never refunded."""
        self._loads: list[ChargedLoad] = []

    def charge_loads(self, loads: Iterable[ChargedLoad]) -> Effects[None]:
        """Raise EnergyBudgetError if the budget does not cover loads."""
        self._loads = list(loads)
        merged = tuple(sorted((self._inherited | Counter(self._loads)).elements()))
        if merged != self._log.journal.charged_loads.get_loads(self._key):
            charge = Charge(key=self._key, time_s=self._time_s, loads=merged)
            yield from self._log.append_record(charge)

    def refund_loads(self, satellites: Collection[int]) -> Effects[None]:
        """Remove the loads of satellites, which are known not to have debited them."""
        return self.charge_loads(load for load in self._loads if load[0] not in satellites)
