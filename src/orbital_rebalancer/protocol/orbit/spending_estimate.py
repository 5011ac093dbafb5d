"""What a leading satellite knows of the job's spending, so that it can aim for the budget.

The estimate omits other forks and undone plans. protocol/energy_meter.py counts those.
"""

import math
from typing import TYPE_CHECKING

from orbital_rebalancer.protocol.leader_config import LeaderConfig
from orbital_rebalancer.protocol.orbit.bundles import Replica
from orbital_rebalancer.protocol.orbit.courier import MAX_FAILURE_COUNT, Courier
from orbital_rebalancer.records.lease_rules import FINAL_REPORT_COUNT, MESSAGE_BUDGET_SHARE

if TYPE_CHECKING:
    from orbital_rebalancer.protocol.orbit.tenure import Tenure


class SpendingEstimate:
    def __init__(
        self, config: LeaderConfig, courier: Courier, replica: Replica, tenure: "Tenure"
    ) -> None:
        self._courier, self._replica, self._tenure = courier, replica, tenure
        self.budget_wh = config.scenario.training.energy_budget_wh or math.inf

    @property
    def has_budget(self) -> bool:
        return self.budget_wh < math.inf

    @property
    def spent_wh(self) -> float:
        """The chain's spent_wh, with what no commit has counted. The chain has no open plan."""
        replica = self._replica
        known_wh = replica.state.spent_wh + replica.notice.uplink_wh + self._tenure.bundle_energy_wh
        return known_wh + self._estimate_retries_wh()

    def _estimate_retries_wh(self) -> float:
        """While the ground does not answer, relays may be trying each report on other routes."""
        downlink = self._tenure.downlink
        is_overdue = self._courier.time_s > downlink.answer_due_s
        return MAX_FAILURE_COUNT * downlink.unanswered_wh if is_overdue else 0.0

    def note_answer(self) -> None:
        """A notice has arrived. The retries of the silence before it stay counted."""
        self._tenure.bundle_energy_wh += self._estimate_retries_wh()
        self._tenure.downlink.answer_due_s, self._tenure.downlink.unanswered_wh = math.inf, 0.0

    def estimate_reserve_wh(self) -> float:
        """Return what to leave for final reports, small bundles and one epoch of the standbys."""
        tensor_byte_count, wh_per_bit = self._tenure.downlink.checkpoint_size or (0, 0.0)
        byte_count = tensor_byte_count + sum(len(entry) for _, entry in self._replica.tail)
        report_wh = wh_per_bit * self._courier.count_bits(byte_count, tensor_byte_count)
        reserve_wh = FINAL_REPORT_COUNT * report_wh + MESSAGE_BUDGET_SHARE * self.budget_wh
        return reserve_wh + self._tenure.standby_wh

    def estimate_withheld_wh(self) -> float:
        """Return the reserve, and what is spent besides the chain's spent_wh."""
        if not self.has_budget:
            return 0.0
        return self.spent_wh - self._replica.state.spent_wh + self.estimate_reserve_wh()

    def can_afford(self, energy_wh: float) -> bool:
        """Whether the reserve remains after energy_wh."""
        if not self.has_budget:
            return True
        return self.spent_wh + energy_wh + self.estimate_reserve_wh() <= self.budget_wh
