"""The battery model of one satellite in Python floats, at a tenth of the cost of the arrays.

Every result equals that of EnergyModel bit for bit, so both must use the same order of operations.
"""

from bisect import bisect_right
from collections.abc import Iterable, Sequence

from orbital_rebalancer.constellation.income import HOUR_S, IncomeProfile

Load = tuple[float, float, float]
"""(start_s, end_s, power_w)"""

# Events are sorted and summed in fixed point, so that the result does not depend on the order in
# which a CPU-specific sort leaves simultaneous events.
TICK_BITS = 46
TICKS_PER_INTERVAL = 2**TICK_BITS - 1
UNITS_PER_WATT = 2.0**36


def sum_later_energy_wh(loads: Iterable[Load], time_s: float) -> float:
    energy_j = 0.0
    for start_s, end_s, power_w in loads:
        energy_j += power_w * max(end_s - max(start_s, time_s), 0.0)
    return energy_j / HOUR_S


class Battery:
    """income is the profile of one satellite. The other parameters are those of EnergyModel."""

    def __init__(
        self,
        income: IncomeProfile,
        battery_wh: float,
        reserve_wh: float,
        compute_w: float,
        transmit_w: float,
        receive_w: float,
    ) -> None:
        self._income, self._battery_wh, self._reserve_wh = income, battery_wh, reserve_wh
        self.compute_w, self.transmit_w, self.receive_w = compute_w, transmit_w, receive_w
        self._knot = 0, 0.0, 0.0, 0.0, 0.0, 0.0
        """The index, interval, power, total and later minimum of the last knot that was found."""

    def _find_knot(self, time_s: float) -> tuple[int, float, float, float, float, float]:
        knot = self._knot
        if not knot[1] <= time_s < knot[2]:
            index = bisect_right(self._income.times_s.data, time_s, 1) - 1
            knot = self._knot = index, *self._income.get_knot(index)
        return knot

    def debit_loads(
        self,
        level_wh: float,
        start_s: float,
        end_s: float,
        loads: Sequence[Load],
        prepaid_loads: Sequence[Load],
    ) -> tuple[float, float]:
        """Return the end level and the margin of EnergyModel.debit_loads."""
        prepaid_wh = sum_later_energy_wh(prepaid_loads, start_s) if prepaid_loads else 0.0
        end_level_wh, margin_wh, loss_wh = self._integrate(
            level_wh, start_s, end_s, loads, prepaid_wh
        )
        last_s = max([end_s] + [load[1] for load in loads])
        if last_s == end_s:
            return end_level_wh, margin_wh
        end_level_wh -= sum_later_energy_wh(loads, end_s)
        margin_wh = self._integrate(level_wh, start_s, last_s, loads, prepaid_wh)[1]
        return end_level_wh, min(margin_wh, end_level_wh - (self._reserve_wh + loss_wh))

    def _integrate(
        self,
        level_wh: float,
        start_s: float,
        end_s: float,
        loads: Sequence[Load],
        prepaid_wh: float,
    ) -> tuple[float, float, float]:
        """Return the end level, the margin, and the largest net loss after end_s."""
        if end_s < start_s:
            raise ValueError(f"end_s ({end_s}) is before start_s ({start_s})")
        first_knot, _, _, first_w, _, _ = self._find_knot(start_s)
        last_knot, knot_s, _, last_w, total_wh, later_minimum_wh = self._find_knot(end_s)
        steps_w = [(end_s, -last_w)]
        if first_knot < last_knot:
            knots, income = slice(first_knot + 1, last_knot + 1), self._income
            steps_w += zip(
                income.times_s[knots].tolist(), income.steps_w[knots].tolist(), strict=True
            )
        for load_start_s, load_end_s, power_w in loads:
            steps_w += (load_start_s, -power_w), (load_end_s, power_w)
        steps_w.sort()

        duration_s, capacity_wh = end_s - start_s, self._battery_wh - prepaid_wh
        unit_wh = duration_s / (TICKS_PER_INTERVAL * UNITS_PER_WATT * HOUR_S)
        tick, net_units, gain_wh = 0, round(first_w * UNITS_PER_WATT), 0.0
        spilled_wh = max(level_wh - capacity_wh, 0.0)
        end_level_wh = min_level_wh = min(level_wh - spilled_wh, capacity_wh)
        for time_s, step_w in steps_w:
            if time_s > start_s and duration_s:
                fraction = (time_s - start_s) / duration_s if time_s < end_s else 1.0
                previous_tick, tick = tick, round(fraction * TICKS_PER_INTERVAL)
                gain_wh += (tick - previous_tick) * unit_wh * net_units
                end_level_wh = gain_wh + level_wh
                if end_level_wh - capacity_wh > spilled_wh:
                    spilled_wh = end_level_wh - capacity_wh
                if spilled_wh:
                    end_level_wh = min(end_level_wh - spilled_wh, capacity_wh)
                if end_level_wh < min_level_wh:
                    min_level_wh = end_level_wh
            net_units += round(step_w * UNITS_PER_WATT)

        total_wh += last_w * ((end_s - knot_s) / HOUR_S)
        loss_wh = max(total_wh - later_minimum_wh, 0.0)
        margin_wh = min(min_level_wh, end_level_wh - loss_wh) - self._reserve_wh
        return end_level_wh, margin_wh, loss_wh
