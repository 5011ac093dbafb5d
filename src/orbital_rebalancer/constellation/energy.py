"""The battery model: piecewise-constant income and loads, integrated exactly."""

from dataclasses import dataclass, fields, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.base.segments import accumulate_maximum, expand_ranges
from orbital_rebalancer.constellation.battery import (
    TICK_BITS,
    TICKS_PER_INTERVAL,
    UNITS_PER_WATT,
    Battery,
)
from orbital_rebalancer.constellation.income import HOUR_S, IncomeProfile
from orbital_rebalancer.constellation.true_battery import TrueBattery
from orbital_rebalancer.constellation.true_rates import FactorProfile
from orbital_rebalancer.records.arrays import LOAD


def sum_energy_wh(loads: RecordArray) -> float:
    """Return the total energy of LOAD rows."""
    return float((loads["power_w"] * (loads["end_s"] - loads["start_s"])).sum()) / HOUR_S


class Trajectory(NamedTuple):
    """Per-satellite outcome of an interval."""

    end_levels_wh: FloatArray
    min_levels_wh: FloatArray
    margins_wh: FloatArray
    """The lesser of min_levels_wh - reserve_wh and end_levels_wh - floor."""


@dataclass(frozen=True, kw_only=True, eq=False)
class EnergyModel:
    """Energy parameters, one element per satellite, and the sunlit intervals."""

    battery_wh: FloatArray
    reserve_wh: FloatArray
    initial_wh: FloatArray
    sunlit_income_w: FloatArray
    eclipse_income_w: FloatArray
    idle_w: FloatArray
    compute_w: FloatArray
    transmit_w: FloatArray
    receive_w: FloatArray
    period_s: FloatArray
    sunlight: RecordArray
    """Disjoint SUNLIGHT rows in [0, end_s], ordered by satellite and time."""
    end_s: float
    """The end of the known sunlight. Floors look no further; later times count as eclipse."""
    income_factors: FactorProfile | None = None
    """Of the true income, for the model of one satellite. Only battery applies them."""

    @cached_property
    def _income(self) -> IncomeProfile:
        return IncomeProfile(
            self.sunlight,
            self.sunlit_income_w - self.idle_w,
            self.eclipse_income_w - self.idle_w,
            self.end_s,
        )

    @cached_property
    def battery(self) -> Battery:
        """The scalar form of a model of one satellite."""
        columns = self.battery_wh, self.reserve_wh, self.compute_w, self.transmit_w, self.receive_w
        parameters = (column.item() for column in columns)
        if self.income_factors is None:
            return Battery(self._income, *parameters)
        return TrueBattery(self.income_factors, self.idle_w.item(), self._income, *parameters)

    @cached_property
    def _sunlight_offsets(self) -> IntArray:
        return self.sunlight["satellite"].searchsorted(np.arange(len(self.period_s) + 1))

    def select(self, satellite: int, income_factors: FactorProfile | None = None) -> "EnergyModel":
        """Return the model of one satellite, which has index 0 in it."""
        first, stop = self._sunlight_offsets[satellite : satellite + 2]
        sunlight = self.sunlight[first:stop].copy()
        sunlight["satellite"] = 0
        parameters = {
            field.name: getattr(self, field.name)[satellite : satellite + 1]
            for field in fields(self)
            if field.name not in ("sunlight", "end_s", "income_factors")
        }
        model = replace(self, sunlight=sunlight, income_factors=income_factors, **parameters)
        _ = model.battery  # here, so that forked processes share the profile
        return model

    def add_idle_load(self, loads_w: FloatArray) -> "EnergyModel":
        """Return the model with idle_w raised by loads_w."""
        model = replace(self, idle_w=self.idle_w + loads_w)
        vars(model)["_income"] = self._income.add_load(loads_w)
        return model

    def get_floors(self, time_s: float | FloatArray) -> FloatArray:
        """Return the lowest levels from which the idle load keeps the reserve until end_s."""
        return self.reserve_wh + self._income.get_state(time_s)[1]

    def get_net_income_wh(
        self, start_s: float | FloatArray, end_s: float | FloatArray
    ) -> FloatArray:
        """Return income minus idle load over the interval, ignoring the battery's capacity."""
        return self._income.get_state(end_s)[0] - self._income.get_state(start_s)[0]

    def build_loads(self, hops: RecordArray, training: RecordArray) -> RecordArray:
        """Return the LOAD rows of HOP and TRAINING rows. Ground stations have none."""
        tables = []
        for rows, column, powers_w in (
            (hops, "source", self.transmit_w),
            (hops, "target", self.receive_w),
            (training, "satellite", self.compute_w),
        ):
            is_satellite = rows[column] < len(powers_w)
            loads = np.empty(np.count_nonzero(is_satellite), LOAD)
            loads["satellite"] = rows[column][is_satellite]
            loads["start_s"] = rows["start_s"][is_satellite]
            loads["end_s"] = rows["end_s"][is_satellite]
            loads["power_w"] = powers_w[loads["satellite"]]
            tables.append(loads)
        return np.concatenate(tables, dtype=LOAD)

    def sum_later_energy(self, loads: RecordArray, time_s: float) -> FloatArray:
        """Return the watt-hours that loads cost each satellite after time_s."""
        durations_s = np.maximum(loads["end_s"] - np.maximum(loads["start_s"], time_s), 0)
        energies_j = np.bincount(
            loads["satellite"], loads["power_w"] * durations_s, len(self.idle_w)
        )
        return energies_j / HOUR_S

    def debit_loads(
        self,
        levels_wh: FloatArray,
        start_s: float,
        end_s: float,
        loads: RecordArray,
        prepaid_loads: RecordArray,
    ) -> Trajectory:
        """Integrate, and subtract at end_s what loads draw later.

        levels_wh excludes the energy of prepaid_loads, which still occupies the batteries.
        """
        prepaid_wh = self.sum_later_energy(prepaid_loads, start_s)
        trajectory = self.integrate(levels_wh, start_s, end_s, loads, prepaid_wh)
        if (last_s := float(loads["end_s"].max(initial=end_s))) == end_s:
            return trajectory
        later_wh = self.sum_later_energy(loads, end_s)
        end_levels_wh = trajectory.end_levels_wh - later_wh
        margins_wh = self.integrate(levels_wh, start_s, last_s, loads, prepaid_wh).margins_wh
        margins_wh = np.minimum(margins_wh, end_levels_wh - self.get_floors(end_s))
        return Trajectory(end_levels_wh, trajectory.min_levels_wh, margins_wh)

    def integrate(
        self,
        levels_wh: FloatArray,
        start_s: float,
        end_s: float,
        loads: RecordArray,
        prepaid_wh: float | FloatArray = 0.0,
    ) -> Trajectory:
        """Advance levels_wh from start_s to end_s under the parts of loads in that interval.

        Levels are capped at battery_wh - prepaid_wh and never clamped from below.
        """
        if end_s < start_s:
            raise ValueError(f"end_s ({end_s}) is before start_s ({start_s})")
        income = self._income
        satellites = income.satellites
        first_knots, last_knots = income.find_knots(start_s), income.find_knots(end_s)
        knots = expand_ranges(first_knots + 1, last_knots - first_knots)

        # An event is a step in net power. Each satellite has one at start_s and one at end_s.
        load_satellites = loads["satellite"]
        owners = np.concatenate(
            (satellites, satellites, income.knot_satellites[knots], *[load_satellites] * 2)
        )
        offsets_s = np.empty(len(owners))
        count = len(satellites)
        offsets_s[:count] = start_s
        offsets_s[count : 2 * count] = end_s
        offsets_s[2 * count :] = np.concatenate(
            (income.times_s[knots], loads["start_s"], loads["end_s"])
        )
        offsets_s -= start_s
        powers_w = np.concatenate(
            (income.powers_w[first_knots], -income.powers_w[last_knots], income.steps_w[knots])
        )
        powers_w = np.concatenate((powers_w, -loads["power_w"], loads["power_w"]))

        duration_s = end_s - start_s
        fractions = np.minimum(np.maximum(offsets_s, 0), duration_s) / (duration_s or 1.0)
        keys = (owners << TICK_BITS) + np.rint(fractions * TICKS_PER_INTERVAL).astype(np.int64)
        order = keys.argsort()
        keys = keys[order]
        owners = keys >> TICK_BITS
        event_counts = np.bincount(owners)
        stops = event_counts.cumsum()
        firsts = stops - event_counts
        steps = np.rint(powers_w[order] * UNITS_PER_WATT).astype(np.int64)
        net_units = steps.cumsum()
        net_units -= (net_units[firsts] - steps[firsts])[owners]

        # Consecutive satellites are one tick apart, and the subtraction below removes that tick.
        unit_wh = duration_s / (TICKS_PER_INTERVAL * UNITS_PER_WATT * HOUR_S)
        path_wh = np.zeros(len(keys))
        ((keys[1:] - keys[:-1]) * unit_wh * net_units[:-1]).cumsum(out=path_wh[1:])
        path_wh -= path_wh[firsts][owners]
        path_wh += levels_wh[owners]

        # Energy lost to a full battery is the running maximum of the uncapped excess.
        capacities_wh = (self.battery_wh - prepaid_wh)[owners]
        excess_wh = path_wh - capacities_wh
        if excess_wh.max() > 0:
            path_wh -= np.maximum(accumulate_maximum(owners, excess_wh), 0)
            np.minimum(path_wh, capacities_wh, out=path_wh)

        end_levels_wh = path_wh[stops - 1]
        min_levels_wh = np.minimum.reduceat(path_wh, firsts)
        lowest_wh = end_levels_wh - income.get_state(end_s)[1]
        margins_wh = np.minimum(min_levels_wh, lowest_wh) - self.reserve_wh
        return Trajectory(end_levels_wh, min_levels_wh, margins_wh)
