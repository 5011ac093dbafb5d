"""Turns each row of the kind bit_flip into faults in the plans that next train its targets."""

from collections import defaultdict
from collections.abc import Sequence

from orbital_rebalancer.protocol.effects import AdvanceClock, BeginAttempt
from orbital_rebalancer.scenario.faults import Fault


class FlipSchedule:
    """It must see the plans of all forks in the order of the log. It may see one again."""

    def __init__(self, faults: Sequence[Fault]) -> None:
        self._pending: dict[int, list[tuple[float, int]]] = defaultdict(list)
        """By satellite, the time_s and index of its rows, the earliest last."""
        for index, fault in enumerate(faults):
            for satellite in fault.targets if fault.kind == "bit_flip" else ():
                self._pending[satellite].append((fault.time_s, index))
        for rows in self._pending.values():
            rows.sort(reverse=True)
        self._epoch, self._faults = 0, dict[str, Fault]()

    def list_faults(self, effect: BeginAttempt | AdvanceClock) -> dict[str, Fault]:
        """Return by id the flips of effect's epoch. Each update takes at most one row."""
        if isinstance(effect, AdvanceClock) or not self._pending:
            return {}
        if effect.plan.epoch > self._epoch:
            self._epoch, self._faults = effect.plan.epoch, {}
            for satellite, _, end_s in effect.plan.schedule.training.tolist():
                if (rows := self._pending.get(satellite)) and rows[-1][0] <= end_s:
                    fault = Fault(end_s, "bit_flip", (satellite,), False, 0.0)
                    self._faults[f"flip-{rows.pop()[1]}-{satellite}"] = fault
        return self._faults
