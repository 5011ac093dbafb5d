"""Checks that the log charges every debit, and that neither exceeds training.energy_budget_wh."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable

from orbital_rebalancer.checker.commit_log import LogReplay
from orbital_rebalancer.checker.energy import ENERGY_TOLERANCE_WH
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history import History
from orbital_rebalancer.records.facts import Charge, ChargedLoad
from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.records.run_directory import WorldRecord
from orbital_rebalancer.records.schedule import Schedule

FIRST_METERED_FORMAT_VERSION = 8
ALLOWANCE_KEY = re.compile(r"allowance (\d+) \d+")

DebitKey = tuple[int, str]
"""The satellite, and its name for the debit."""


def _sum_energy_wh(loads: Iterable[ChargedLoad]) -> float:
    return sum((end_s - start_s) * power_w for _, start_s, end_s, power_w in loads) / 3600


def _merge_debits(events: Iterable[Debited | LoadDebited]) -> dict[DebitKey, Counter[ChargedLoad]]:
    """A debit that a restart has repeated counts once."""
    debits: dict[DebitKey, Counter[ChargedLoad]] = defaultdict(Counter)
    for event in events:
        key = event.key if isinstance(event, LoadDebited) else f"attempt {event.attempt}"
        debits[event.satellite, key] |= Counter((event.satellite, *load) for load in event.loads)
    return debits


class BudgetCheck:
    """The debits come from the history. The charges need only the log, which no host can lose."""

    def __init__(
        self, world: WorldRecord, log: LogReplay, history: History, findings: Findings
    ) -> None:
        self._world, self._log, self._history, self._findings = world, log, history, findings
        self._is_metered = log.genesis.format_version >= FIRST_METERED_FORMAT_VERSION
        charges = {fact.key: fact.loads for fact in log.facts.values() if isinstance(fact, Charge)}
        self._charged_loads = Counter(load for loads in charges.values() for load in loads)

    def check_charges(self) -> None:
        """Each debit outside a plan belongs to a Charge entry, or to an allowance."""
        remaining = self._charged_loads.copy()
        allowances_wh: dict[int, dict[int, float]] = defaultdict(lambda: defaultdict(float))
        debits = _merge_debits(self._history.list_events(LoadDebited))
        for (satellite, key), loads in debits.items():
            if match := ALLOWANCE_KEY.fullmatch(key):
                allowances_wh[int(match[1])][satellite] += _sum_energy_wh(loads.elements())
                self._findings.counts["allowance_load_count"] += 1
                continue
            remaining.subtract(loads)
            if (self._is_metered or self._charged_loads) and any(
                remaining[load] < 0 for load in loads
            ):
                message = f"satellite {satellite} debited {key!r}, which no Charge entry covers"
                self._findings.add_violation("unmetered-debit", message)
        for epoch, used_wh in allowances_wh.items():
            self._check_allowances(epoch, used_wh)

    def check_undebited_charges(self) -> None:
        """The summary's energy_wh counts each charged load, so it must have been debited."""
        remaining = self._charged_loads.copy()
        for loads in _merge_debits(self._history.list_events(LoadDebited)).values():
            remaining.subtract(loads)
        if undebited := +remaining:
            message = f"the log charges the load {min(undebited)}, which no satellite debited"
            self._findings.add_violation("summary-mismatch", message)

    def check_total(self, debited_wh: float, budget_wh: float) -> None:
        totals_wh = {"the satellites debited": debited_wh}
        if self._is_metered:
            totals_wh["the log charges"] = self._sum_charges_wh()
        for subject, energy_wh in totals_wh.items():
            if energy_wh > budget_wh + ENERGY_TOLERANCE_WH:
                message = f"{subject} {energy_wh} Wh, over energy_budget_wh = {budget_wh}"
                self._findings.add_violation("budget-exceeded", message)

    def _list_planned_loads(self, schedule: Schedule) -> list[ChargedLoad]:
        world = self._world
        return [
            (satellite, start_s, end_s, float(powers_w[satellite]))
            for rows, column, powers_w in (
                (schedule.hops, "source", world.transmit_w),
                (schedule.hops, "target", world.receive_w),
                (schedule.build_compute_rows(), "satellite", world.compute_w),
            )
            for satellite, start_s, end_s in rows[[column, "start_s", "end_s"]].tolist()
            if satellite < self._log.satellite_count
        ]

    def _check_allowances(self, number: int, used_wh: dict[int, float]) -> None:
        """used_wh holds, by satellite, the debits from the allowances of the epoch number."""
        if (number, 0) not in self._log.plans:
            message = f"the log has no plan for the debits from the allowances of epoch {number}"
            self._findings.add_violation("unlogged-plan", message)
            return
        epoch, rows = self._log.epochs[number - 1], self._history.debits
        allowances_wh = epoch.plans[0].schedule.build_allowances_wh()
        for satellite, energy_wh in used_wh.items():
            if energy_wh > allowances_wh[satellite] + ENERGY_TOLERANCE_WH:
                self._findings.add_violation(
                    "unmetered-debit",
                    f"epoch {number}: satellite {satellite} debited {energy_wh} Wh from an "
                    f"allowance of {allowances_wh[satellite]} Wh",
                )
        events = map(self._history.read_event, rows["index"][rows["epoch"] == number].tolist())
        debited_wh = sum(
            _sum_energy_wh(loads.elements()) for loads in _merge_debits(events).values()
        )
        debited_wh += sum(used_wh.values())
        if epoch.commit and not epoch.commit.energy_wh >= debited_wh - ENERGY_TOLERANCE_WH:
            self._findings.add_violation(
                "uncharged-energy",
                f"epoch {number}: the commit settles its allowances at energy_wh = "
                f"{epoch.commit.energy_wh}, but the satellites debited {debited_wh} Wh",
            )

    def _sum_charges_wh(self) -> float:
        """An epoch without reports counts with all its actions and allowances."""
        total_wh = _sum_energy_wh(self._charged_loads.elements())
        for epoch in self._log.epochs:
            if epoch.commit and epoch.commit.reported.any():
                total_wh += epoch.commit.energy_wh
                continue
            for schedule in (plan.schedule for plan in epoch.plans):
                total_wh += _sum_energy_wh(self._list_planned_loads(schedule))
                total_wh += float(schedule.build_allowances_wh().sum())
        return total_wh
