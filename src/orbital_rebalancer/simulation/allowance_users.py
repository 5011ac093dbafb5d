"""A planner that grants allowances, and a satellite that spends them. No real plan has one yet."""

from random import Random

from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.protocol.effects import Effects
from orbital_rebalancer.protocol.lookahead import EpochPlanner
from orbital_rebalancer.protocol.messages import NodeReport
from orbital_rebalancer.protocol.satellite import Execution, SatelliteMachine
from orbital_rebalancer.records.schedule import PlannerInput, Schedule

LOAD_SHARE = 0.3
MAX_LOAD_COUNT = 5
"""A satellite tries up to this many loads of LOAD_SHARE times its allowance."""


class AllowancePlanner:
    """Adds allowance_wh to the schedules of planner, which has not counted it in the budget."""

    def __init__(self, planner: EpochPlanner, allowance_wh: float) -> None:
        self._planner, self._allowance_wh = planner, allowance_wh

    def schedule_epoch(self, snapshot: PlannerInput) -> Schedule:
        return replace(self._planner.schedule_epoch(snapshot), allowance_wh=self._allowance_wh)

    def schedule_amendment(self, snapshot: PlannerInput, targets: BoolArray) -> Schedule | None:
        return self._planner.schedule_amendment(snapshot, targets)


class AllowanceSatellite(SatelliteMachine):
    """Draws unplanned loads before it reports. A rewind of the plan draws the same ones."""

    def _build_report(self, execution: Execution, factors: dict[int, float]) -> Effects[NodeReport]:
        header = execution.plan.header
        if header.allowance_wh:
            start_s, end_s = header.start_s, execution.reduce_hop.end_s
            load_count = Random(f"{self.tag.epoch} {self.satellite}").randint(0, MAX_LOAD_COUNT)
            duration_s = (end_s - start_s) / MAX_LOAD_COUNT
            power_w = LOAD_SHARE * header.allowance_wh * HOUR_S / duration_s
            for index in range(load_count):
                load = start_s + index * duration_s, start_s + (index + 1) * duration_s, power_w
                if not (yield from self.debit_allowance(execution, load)):
                    break
        return (yield from super()._build_report(execution, factors))
