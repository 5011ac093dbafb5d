"""A leading satellite's account of the limit of its lease. See budget_ledger for the ground's."""

import math
from typing import TYPE_CHECKING

from orbital_rebalancer.protocol.leader_config import LeaderConfig
from orbital_rebalancer.protocol.orbit.bundles import Replica
from orbital_rebalancer.protocol.orbit.courier import Courier
from orbital_rebalancer.records.lease_rules import (
    FINAL_REPORT_COUNT,
    HEARTBEAT_BUDGET_SHARE,
    NOTICE_BUDGET_SHARE,
)

if TYPE_CHECKING:
    from orbital_rebalancer.protocol.orbit.tenure import Tenure


class Allowance:
    def __init__(
        self, config: LeaderConfig, courier: Courier, replica: Replica, tenure: "Tenure"
    ) -> None:
        self._courier, self._replica, self._tenure = courier, replica, tenure
        self._budget_wh = config.scenario.training.energy_budget_wh or math.inf
        self.next_plan_wh = 0.0
        """Kept from the bundles that precede a plan."""

    @property
    def spent_wh(self) -> float:
        """The chain's spent_wh, with what no commit has counted yet."""
        replica = self._replica
        return replica.state.spent_wh + replica.open_plan_wh + self._tenure.bundle_energy_wh

    @property
    def max_limit_wh(self) -> float:
        """The ground will not raise limit_wh beyond this."""
        budget_wh = self._budget_wh
        return min(
            budget_wh - self._replica.notice.withheld_wh, (1 - NOTICE_BUDGET_SHARE) * budget_wh
        )

    @property
    def limit_wh(self) -> float:
        return min(self._replica.notice.limit_wh, (1 - NOTICE_BUDGET_SHARE) * self._budget_wh)

    def estimate_reserve_wh(self, report_count: int = FINAL_REPORT_COUNT) -> float:
        """Return what a budget must leave for heartbeats, and for reports of the whole tail."""
        if not self._courier.has_budget:
            return 0.0
        tensor_byte_count, wh_per_bit = self._tenure.downlink.checkpoint_size or (0, 0.0)
        byte_count = tensor_byte_count + sum(len(entry) for _, entry in self._replica.tail)
        report_wh = wh_per_bit * self._courier.count_bits(byte_count, tensor_byte_count)
        return report_count * report_wh + HEARTBEAT_BUDGET_SHARE * max(self.max_limit_wh, 0.0)

    def can_afford(self, energy_wh: float) -> bool:
        return self.spent_wh + self.next_plan_wh + energy_wh <= self.limit_wh
