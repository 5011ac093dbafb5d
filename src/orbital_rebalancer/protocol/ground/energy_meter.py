"""The harness's meter for training.energy_budget_wh. No node of the mission reads it.

Invariant: nothing is debited before the log has its charge, and the charges never exceed the
budget. A Plan is its own charge. A Charge entry precedes each debit outside a plan.
"""

import math
from collections.abc import Iterable

from orbital_rebalancer.base.packed_map import PackedMap
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.planning.spending import (
    EnergyBudgetError,
    compute_schedule_energy,
    describe_epoch_need,
    describe_exhaustion,
)
from orbital_rebalancer.records.chain import ChainEntry, decode_entry
from orbital_rebalancer.records.facts import Charge, ChargedLoad
from orbital_rebalancer.records.log import Commit, LogRecord, Plan


def _sum_energy_wh(loads: Iterable[ChargedLoad]) -> float:
    return sum((end_s - start_s) * power_w for _, start_s, end_s, power_w in loads) / HOUR_S


class EnergyMeter:
    """Follows the entries of all forks, in the order of the log.

    An epoch is charged for all its actions, until a commit with settles_charge replaces that by
    Commit.energy_wh. A satellite's commit does so only once another entry extends it, since a
    rewind could otherwise execute its plan again.
    """

    def __init__(self, energy: EnergyModel, budget_wh: float = math.inf) -> None:
        self._energy, self._budget_wh = energy, budget_wh
        self.charged_wh = 0.0
        self._unsettled_wh: dict[int, float] = {}
        """By epoch."""
        self._settlements: dict[bytes, tuple[int, float]] = {}
        """By the digest of a commit that nothing extends yet, its epoch and its energy_wh."""
        self._charges_wh = PackedMap[float](float)
        """By Charge.key."""

    def add_entry(self, entry: ChainEntry) -> None:
        record = entry.record
        self._settle_commit(getattr(record, "previous_hash", b""))
        if isinstance(record, Plan):
            charge_wh = compute_schedule_energy(self._energy, record.schedule)
            self._unsettled_wh[record.epoch] = self._unsettled_wh.get(record.epoch, 0.0) + charge_wh
            self.charged_wh += charge_wh
        elif isinstance(record, Charge):
            charge_wh = _sum_energy_wh(record.loads)
            self.charged_wh += charge_wh - self._charges_wh.get(record.key, 0.0)
            self._charges_wh[record.key] = charge_wh
        elif isinstance(record, Commit) and record.settles_charge:
            self._settlements[entry.digest] = record.epoch, record.energy_wh
            if record.leader is None:
                self._settle_commit(entry.digest)

    def _compute_refund_wh(self, digest: bytes) -> float:
        epoch, energy_wh = self._settlements.get(digest, (0, 0.0))
        return self._unsettled_wh.get(epoch, energy_wh) - energy_wh

    def _settle_commit(self, digest: bytes) -> None:
        if digest in self._settlements:
            self.charged_wh -= self._compute_refund_wh(digest)
            self._unsettled_wh.pop(self._settlements.pop(digest)[0], None)

    def find_excess(self, record: LogRecord) -> EnergyBudgetError | None:
        """Return the error that stops the job, if appending record would exceed the budget."""
        charged_wh = self.charged_wh
        if isinstance(record, Plan):
            charged_wh -= self._compute_refund_wh(record.previous_hash)
            added_wh = compute_schedule_energy(self._energy, record.schedule)
            need = describe_epoch_need(added_wh)
        elif isinstance(record, Charge):
            added_wh = _sum_energy_wh(record.loads) - self._charges_wh.get(record.key, 0.0)
            need = f"the next hop of a bundle or step of a standby needs {added_wh:.4g} Wh"
        else:
            return None
        if added_wh <= 0 or charged_wh + added_wh <= self._budget_wh:
            return None
        return EnergyBudgetError(self._budget_wh, charged_wh, need)

    def describe_exhaustion(self, need: str) -> str:
        """Return the reason for ending the job, if a planner finds no energy for need."""
        return describe_exhaustion(self._budget_wh, self.charged_wh, need)


def compute_charged_wh(energy: EnergyModel, payloads: Iterable[bytes]) -> float:
    """Return the lowest training.energy_budget_wh that covers the log with payloads."""
    meter = EnergyMeter(energy)
    for payload in payloads:
        meter.add_entry(decode_entry(payload))
    return meter.charged_wh
