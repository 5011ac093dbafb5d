"""The ground's account of training.energy_budget_wh while satellites lead.

A lease may spend up to a limit. What it has not reported stays reserved, also after it has ended.
The figures of a lease count like the spent_wh of its own chain: they start at that of its Grant.
"""

import math

import msgspec

from orbital_rebalancer.protocol.ground_log import GroundLog
from orbital_rebalancer.records.lease_rules import NOTICE_BUDGET_SHARE

ALLOWANCE_SHARE = 0.5
"""A lease gets this share of the remaining budget at a time."""
MIN_ALLOWANCE_RATIO = 0.25
"""Relative to the spent energy, so that the end of the budget needs few round trips."""
NEXT_NOTICE_ENERGY_RATIO = 2
"""The next notice may cost this multiple of the last: it is longer, and may take another route."""


class LeaseAccount(msgspec.Struct):
    committed_wh: float
    limit_wh: float
    grant_wh: float
    required_wh: float | None = None
    """The highest Heartbeat.required_wh that no notice has answered yet."""


class BudgetLedger:
    """accounts has one item for each lease whose total the ground does not know."""

    def __init__(
        self, budget_wh: float | None, log: GroundLog, accounts: dict[int, LeaseAccount]
    ) -> None:
        self._budget_wh, self._log, self._accounts = budget_wh or math.inf, log, accounts
        self._unlogged_wh = 0.0

    @property
    def reserved_wh(self) -> float:
        limited = (account for account in self._accounts.values() if account.limit_wh < math.inf)
        return sum((max(item.limit_wh - item.committed_wh, 0.0) for item in limited), 0.0)

    @property
    def available_wh(self) -> float:
        spent_wh = self._log.committed.spent_wh + self._unlogged_wh
        return self._budget_wh - spent_wh - self.reserved_wh

    def list_unsettled(self) -> list[int]:
        """Return the leases for which energy is reserved."""
        return [lease for lease, item in self._accounts.items() if item.limit_wh < math.inf]

    def open_account(self, lease: int, grant_wh: float) -> None:
        """Give lease its first limit, and forget the earlier leases that have none."""
        for unlimited in self._accounts.keys() - self.list_unsettled():
            del self._accounts[unlimited]
        spent_wh = self._log.committed.spent_wh
        self._accounts[lease] = LeaseAccount(spent_wh, spent_wh, grant_wh)
        self.raise_limit(lease, spent_wh + grant_wh)

    def adopt_unlimited_lease(self, lease: int) -> None:
        """Reserve the whole budget for an open lease that was granted without a limit."""
        if self._budget_wh < math.inf:
            self.open_account(lease, 0.0)
            self.raise_limit(lease, math.inf)

    def get_limit_wh(self, lease: int) -> float:
        """Without a budget no lease has a limit, even one of format 3, which has no account."""
        if self._budget_wh == math.inf:
            return math.inf
        return self._accounts[lease].limit_wh if lease in self._accounts else 0.0

    def compute_withheld_wh(self, lease: int, notice_wh: float = 0.0) -> float:
        """Return by how much the highest possible limit of lease is below the budget.

        notice_wh is the debit of the notice that will state it, and part of NOTICE_BUDGET_SHARE.
        """
        if self._budget_wh == math.inf or lease not in self._accounts:
            return 0.0
        account = self._accounts[lease]
        others_wh = self.reserved_wh - (account.limit_wh - account.committed_wh)
        notices_wh = max(NOTICE_BUDGET_SHARE * (self._budget_wh - others_wh) - notice_wh, 0.0)
        return max(self._budget_wh - account.limit_wh - self.available_wh + notices_wh, 0.0)

    def compute_max_limit_wh(self, lease: int, notice_wh: float = 0.0) -> float:
        return self._budget_wh - self.compute_withheld_wh(lease, notice_wh)

    def request_limit(self, lease: int, required_wh: float) -> None:
        """Save required_wh until a notice is debited, whose energy the limit must not include."""
        if account := self._accounts.get(lease):
            account.required_wh = max(account.required_wh or 0.0, required_wh)

    def update_limit(self, lease: int, notice_wh: float) -> None:
        """Apply the last request_limit, after the debit of notice_wh for the answer."""
        if (account := self._accounts.get(lease)) and account.required_wh is not None:
            self.raise_limit(lease, account.required_wh, notice_wh)
            account.required_wh = None

    def raise_limit(self, lease: int, required_wh: float, notice_wh: float = 0.0) -> None:
        """Allow lease required_wh and a share of the rest, as far as the budget does."""
        if account := self._accounts.get(lease):
            limit_wh = self.compute_max_limit_wh(lease, notice_wh)
            if required_wh < limit_wh:
                share_wh = ALLOWANCE_SHARE * (limit_wh - required_wh)
                allowance_wh = max(share_wh, MIN_ALLOWANCE_RATIO * required_wh)
                limit_wh = min(limit_wh, required_wh + allowance_wh)
            account.limit_wh = max(account.limit_wh, limit_wh)

    def add_commit(self, lease: int, energy_wh: float) -> None:
        if account := self._accounts.get(lease):
            account.committed_wh += energy_wh

    def settle_lease(self, lease: int, total_wh: float | None) -> None:
        """Replace the reservation of lease by total_wh, if that is known. It spends no more."""
        if total_wh is not None and (account := self._accounts.pop(lease, None)):
            self._unlogged_wh += max(total_wh - account.committed_wh, 0.0)

    def cancel_lease(self, lease: int) -> None:
        """Charge only the Grant of a lease that cannot have begun."""
        if account := self._accounts.get(lease):
            self.settle_lease(lease, account.committed_wh + account.grant_wh)

    def can_afford_next_notice(self, notice_wh: float) -> bool:
        """Whether the budget covers one more notice, given notice_wh for the present routes."""
        return self.available_wh >= NEXT_NOTICE_ENERGY_RATIO * notice_wh

    def debit_bundle(self, energy_wh: float) -> bool:
        """Charge a bundle of the ground. Return False if the budget does not cover it."""
        if is_covered := energy_wh <= self.available_wh:
            self._unlogged_wh += energy_wh
        return is_covered

    def pop_unlogged_wh(self) -> float:
        """Return the charges since the last call, for Delivery.energy_wh."""
        energy_wh, self._unlogged_wh = self._unlogged_wh, 0.0
        return energy_wh
