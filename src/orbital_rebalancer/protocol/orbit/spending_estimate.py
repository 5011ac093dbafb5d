"""What a leading satellite knows of the job's spending, so that it can aim for the budget.

The estimate omits other forks and undone plans. protocol/ground/energy_meter.py counts those.
"""

import math

from orbital_rebalancer.protocol.leading.leader_config import LeaderConfig
from orbital_rebalancer.protocol.orbit.bundle_forwarder import BundleForwarder
from orbital_rebalancer.protocol.orbit.bundles import Replica
from orbital_rebalancer.protocol.orbit.leader_state import OrbitLeaderState
from orbital_rebalancer.protocol.orbit.rerouting import MAX_FAILURE_COUNT
from orbital_rebalancer.records.lease_rules import FINAL_REPORT_COUNT, MESSAGE_BUDGET_SHARE


class SpendingEstimate:
    def __init__(
        self,
        config: LeaderConfig,
        forwarder: BundleForwarder,
        replica: Replica,
        leader_state: "OrbitLeaderState",
    ) -> None:
        self._forwarder, self._replica, self._leader_state = forwarder, replica, leader_state
        self.budget_wh = config.scenario.training.energy_budget_wh or math.inf

    @property
    def has_budget(self) -> bool:
        return self.budget_wh < math.inf

    @property
    def spent_wh(self) -> float:
        """The chain's spent_wh, with what no commit has counted. The chain has no open plan."""
        replica = self._replica
        known_wh = (
            replica.state.spent_wh + replica.renewal.uplink_wh + self._leader_state.bundle_energy_wh
        )
        return known_wh + self._estimate_retries_wh()

    def _estimate_retries_wh(self) -> float:
        """While the ground does not answer, relays may be trying each report on other routes."""
        downlink = self._leader_state.downlink
        is_overdue = self._forwarder.time_s > downlink.answer_due_s
        return MAX_FAILURE_COUNT * downlink.unanswered_wh if is_overdue else 0.0

    def note_answer(self) -> None:
        """A renewal has arrived. The retries of the silence before it stay counted."""
        self._leader_state.bundle_energy_wh += self._estimate_retries_wh()
        self._leader_state.downlink.answer_due_s = math.inf
        self._leader_state.downlink.unanswered_wh = 0.0

    def estimate_reserve_wh(self) -> float:
        """Return what to leave for final reports, small bundles and one epoch of the standbys."""
        tensor_byte_count, wh_per_bit = self._leader_state.downlink.checkpoint_size or (0, 0.0)
        byte_count = tensor_byte_count + sum(len(entry) for _, entry in self._replica.tail)
        report_wh = wh_per_bit * self._forwarder.count_bits(byte_count, tensor_byte_count)
        reserve_wh = FINAL_REPORT_COUNT * report_wh + MESSAGE_BUDGET_SHARE * self.budget_wh
        return reserve_wh + self._leader_state.standby_wh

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
