"""Checks that the log charges every debit, and that neither exceeds training.energy_budget_wh."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from orbital_rebalancer.base.spool import ALL_KEYS
from orbital_rebalancer.checker.energy.batteries import ENERGY_TOLERANCE_WH
from orbital_rebalancer.checker.energy.replicated_debits import list_planned_loads
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.records.facts import Charge, ChargedLoad
from orbital_rebalancer.records.history import LoadDebited
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.records.run_directory import WorldRecord

FIRST_METERED_FORMAT_VERSION = 8
_FIRST_UNSENT_FORMAT_VERSION = 9

DebitKey = tuple[int, str]
"""The satellite, and its name for the debit."""


def _sum_energy_wh(loads: Iterable[ChargedLoad]) -> float:
    return sum((end_s - start_s) * power_w for _, start_s, end_s, power_w in loads) / 3600


def _merge_debits(events: Iterable[LoadDebited]) -> dict[DebitKey, Counter[ChargedLoad]]:
    """A debit that a restart has repeated counts once."""
    debits: dict[DebitKey, Counter[ChargedLoad]] = defaultdict(Counter)
    for event in events:
        loads = Counter((event.satellite, *load) for load in event.loads)
        debits[event.satellite, event.key] |= loads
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
        """Each debit outside a plan belongs to a Charge entry."""
        remaining = self._charged_loads.copy()
        debits = _merge_debits(self._history.list_events(LoadDebited))
        for (satellite, key), loads in debits.items():
            remaining.subtract(loads)
            if (self._is_metered or self._charged_loads) and any(
                remaining[load] < 0 for load in loads
            ):
                message = f"satellite {satellite} debited {key!r}, which no Charge entry covers"
                self._findings.add_violation("unmetered-debit", message)

    def check_undebited_charges(self) -> None:
        """The summary's energy_wh counts each charged load, so it must have been debited."""
        remaining = self._charged_loads.copy()
        for loads in _merge_debits(self._history.list_events(LoadDebited)).values():
            remaining.subtract(loads)
        if undebited := +remaining:
            message = f"the log charges the load {min(undebited)}, which no satellite debited"
            self._findings.add_violation("summary-mismatch", message)

    def check_unsent_plans(self) -> None:
        """A leader whose next entry is a Plan was not interrupted, so it knows its refusal."""
        parents = (
            state.parent for state in self._log.states.values() if type(state.record) is Plan
        )
        charged_epochs = {
            commit.epoch
            for commit in (parent.record for parent in parents if parent)
            if type(commit) is Commit and commit.format_version >= _FIRST_UNSENT_FORMAT_VERSION
            if commit.leader is not None and commit.energy_wh > 0 and not commit.reported.any()
        }
        if charged_epochs:
            charged_epochs -= set(self._history.debits.select_rows(ALL_KEYS)["epoch"].tolist())
        for epoch in sorted(charged_epochs):
            message = f"epoch {epoch}: the commit charges a plan that its leader did not send"
            self._findings.add_violation("summary-mismatch", message)

    def check_total(self, debited_wh: float, budget_wh: float) -> None:
        totals_wh = {"the satellites debited": debited_wh}
        if self._is_metered:
            totals_wh["the log charges"] = self._sum_charges_wh()
        for subject, energy_wh in totals_wh.items():
            if energy_wh > budget_wh + ENERGY_TOLERANCE_WH:
                message = f"{subject} {energy_wh} Wh, over energy_budget_wh = {budget_wh}"
                self._findings.add_violation("budget-exceeded", message)

    def _sum_charges_wh(self) -> float:
        """An epoch with an unknown outcome counts with all its actions."""
        total_wh = _sum_energy_wh(self._charged_loads.elements())
        for epoch in self._log.epochs:
            if epoch.commit and epoch.commit.settles_charge:
                total_wh += epoch.commit.energy_wh
                continue
            for schedule in (plan.schedule for plan in epoch.plans):
                total_wh += _sum_energy_wh(list_planned_loads(self._world, schedule))
        return total_wh
