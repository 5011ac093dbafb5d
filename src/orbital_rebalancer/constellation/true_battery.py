"""The battery of a satellite whose income can fall short of the forecast.

A satellite at its reserve shuts down. It then draws nothing beyond its income, not even its idle
load, so its level stays at the reserve until the income exceeds that load again. This rule is
monotonic: an account that starts below the true level stays below it.
"""

import math
from collections.abc import Iterable, Iterator, Sequence

from orbital_rebalancer.constellation.battery import Battery, Load, sum_later_energy_wh
from orbital_rebalancer.constellation.income import HOUR_S, IncomeProfile
from orbital_rebalancer.constellation.true_rates import FactorProfile

_TOLERANCE_WH = 1e-9
"""A plan may use the battery down to exactly the reserve."""


class TrueBattery(Battery):
    """The levels are those that its gauge shows. The other parameters are those of Battery."""

    def __init__(
        self, factors: FactorProfile, idle_w: float, income: IncomeProfile, *parameters: float
    ) -> None:
        super().__init__(income, *parameters)
        self._factors, self._idle_w = factors, idle_w

    def _iterate_income(self, start_s: float, end_s: float) -> Iterator[Load]:
        """Yield the forecast income, as rows that cover the interval."""
        while start_s < end_s:
            _, _, next_s, net_w, _, _ = self._find_knot(start_s)
            yield start_s, min(next_s, end_s), net_w + self._idle_w
            start_s = next_s

    def _list_shortfalls(self, steps: Iterable[tuple[float, float, float]]) -> list[Load]:
        """Return the missing income as loads. steps are (start_s, end_s, factor) rows."""
        return [
            (first_s, stop_s, (1 - factor) * income_w)
            for start_s, end_s, factor in steps
            if factor < 1
            for first_s, stop_s, income_w in self._iterate_income(start_s, end_s)
        ]

    def list_true_shortfalls(self, start_s: float, end_s: float) -> list[Load]:
        return self._list_shortfalls(self._factors.iterate_steps(start_s, end_s))

    def forecast_margin_wh(
        self,
        level_wh: float,
        start_s: float,
        end_s: float,
        loads: Sequence[Load],
        prepaid_loads: Sequence[Load],
    ) -> float:
        """Return the margin if the factor that can be measured at start_s lasts until end_s."""
        shortfalls = self._list_shortfalls([(start_s, end_s, self._factors.get_factor(start_s))])
        loads = [*loads, *shortfalls]
        return super().debit_loads(level_wh, start_s, end_s, loads, prepaid_loads)[1]

    def sum_unexpected_shortfall_wh(self, start_s: float, end_s: float) -> float:
        """Return the income that is lost up to end_s because the factor falls after start_s."""
        expected = self._factors.get_factor(start_s)
        steps = self._factors.iterate_steps(start_s, end_s)
        changes = ((first_s, stop_s, 1 + factor - expected) for first_s, stop_s, factor in steps)
        return sum_later_energy_wh(self._list_shortfalls(changes), start_s)

    def debit_loads(
        self,
        level_wh: float,
        start_s: float,
        end_s: float,
        loads: Sequence[Load],
        prepaid_loads: Sequence[Load],
    ) -> tuple[float, float]:
        """Return the true end level and margin. With a shutdown, the margin is negative."""
        drains = [*loads, *self.list_true_shortfalls(start_s, end_s)]
        end_level_wh, margin_wh = super().debit_loads(
            level_wh, start_s, end_s, drains, prepaid_loads
        )
        if margin_wh < 0:
            end_level_wh, _ = self._simulate(level_wh, start_s, end_s, loads, prepaid_loads)
        elif (last_s := max((load[1] for load in loads), default=end_s)) > end_s:
            shutdown_s = self.find_shutdown_s(level_wh, start_s, last_s, loads, prepaid_loads)
            margin_wh = margin_wh if shutdown_s == math.inf else -_TOLERANCE_WH
        return end_level_wh, margin_wh

    def find_shutdown_s(
        self,
        level_wh: float,
        start_s: float,
        end_s: float,
        loads: Sequence[Load],
        prepaid_loads: Sequence[Load],
        withheld_wh: float = 0.0,
    ) -> float:
        """Return when the level would first fall below the reserve plus withheld_wh, or inf."""
        shutdowns = self._simulate(level_wh, start_s, end_s, loads, prepaid_loads, withheld_wh)[1]
        return shutdowns[0][0] if shutdowns else math.inf

    def list_shutdowns(
        self,
        level_wh: float,
        start_s: float,
        end_s: float,
        loads: Sequence[Load],
        prepaid_loads: Sequence[Load],
    ) -> list[tuple[float, float]]:
        """Return (start_s, end_s) of the shutdowns that follow the first shortfall of income."""
        if not (shutdowns := self._simulate(level_wh, start_s, end_s, loads, prepaid_loads)[1]):
            return []
        steps = self._factors.iterate_steps(0.0, end_s)
        first_s = next((time_s for time_s, _, factor in steps if factor < 1), end_s)
        return [(max(time_s, first_s), stop_s) for time_s, stop_s in shutdowns if stop_s > first_s]

    def _simulate(
        self,
        level_wh: float,
        start_s: float,
        end_s: float,
        loads: Sequence[Load],
        prepaid_loads: Sequence[Load],
        withheld_wh: float = 0.0,
    ) -> tuple[float, list[tuple[float, float]]]:
        """Return the end level of debit_loads, and (start_s, end_s) of each shutdown in order."""
        income = self._iterate_income(start_s, end_s)
        drains = [(first_s, stop_s, self._idle_w - power_w) for first_s, stop_s, power_w in income]
        drains += (*loads, *prepaid_loads, *self.list_true_shortfalls(start_s, end_s))
        steps_w = sorted(
            (min(max(time_s, start_s), end_s), step_w)
            for first_s, stop_s, power_w in drains
            for time_s, step_w in ((first_s, power_w), (stop_s, -power_w))
        )
        level_wh += sum_later_energy_wh(prepaid_loads, start_s)
        lowest_wh = min(self._reserve_wh + withheld_wh, level_wh)
        time_s, drain_w, shutdowns = start_s, 0.0, []
        for next_s, step_w in steps_w:
            next_wh = level_wh - drain_w * (next_s - time_s) / HOUR_S
            if next_wh < lowest_wh - _TOLERANCE_WH:
                shutdowns.append((time_s + (level_wh - lowest_wh) * HOUR_S / drain_w, next_s))
            level_wh = min(max(next_wh, lowest_wh), self._battery_wh)
            time_s, drain_w = next_s, drain_w + step_w
        return level_wh - sum_later_energy_wh([*loads, *prepaid_loads], end_s), shutdowns
