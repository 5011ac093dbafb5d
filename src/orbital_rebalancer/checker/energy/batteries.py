"""Integrates each battery from the debits, and compares the debits with the actions (P4)."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import chain
from typing import NamedTuple, cast

import numpy as np
from numpy.lib.recfunctions import unstructured_to_structured
from numpy.typing import NDArray

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.base.processes.parallel import map_in_workers
from orbital_rebalancer.base.spool import ALL_KEYS, Spool, SpooledTable
from orbital_rebalancer.checker.energy.charged_loads import (
    iterate_plan_charges,
    list_bundle_charges,
)
from orbital_rebalancer.checker.energy.replicated_debits import build_unrecorded_loads
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.checker.recorded_run import RecordedRun
from orbital_rebalancer.checker.traffic.bundles import BundleCheck
from orbital_rebalancer.checker.traffic.hops import find_plans
from orbital_rebalancer.checker.traffic.true_rates import (
    RecordedRates,
    compute_factors,
    list_bounds_s,
)
from orbital_rebalancer.checker.workers import split_satellites
from orbital_rebalancer.records.arrays import LOAD
from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.records.log import Admission

ENERGY_TOLERANCE_WH = 1e-6
POWER_TOLERANCE_W = 1e-6
NOT_DEBITED = len(Admission)
_LOGGED_LEVEL = np.dtype([("level_wh", "d"), ("min_level_wh", "d")])

_Violation = tuple[str, float, str]
"""(code, time_s, what the satellite does)"""


class Activity(NamedTuple):
    """What one satellite did under the plans."""

    reserved_loads: RecordArray
    """LOAD rows that are debited even if a fault prevents them: hops, and the rest of trainings."""
    computations: RecordArray
    transmissions: RecordArray
    """INTERVAL and TRANSMISSION rows."""


class DebitSummary(NamedTuple):
    """What one or more satellites have debited."""

    debited_wh: float
    bundle_loads: FloatArray
    """(start_s, end_s, power_w) rows of the LoadDebited events."""
    min_margin_wh: float
    """The lowest level above the reserve, up to the mission time of the result."""


def merge_summaries(summaries: list[DebitSummary]) -> DebitSummary:
    debited_wh, loads, margins_wh = zip(*summaries, strict=True)
    return DebitSummary(sum(debited_wh), np.concatenate(loads), min(margins_wh))


def _group_rows(
    satellites: RecordArray, rows: FloatArray, satellite_count: int
) -> list[FloatArray]:
    stops = np.bincount(satellites, minlength=satellite_count).cumsum()
    return np.split(rows[satellites.argsort(kind="stable")], stops[:-1])


def sum_energy_wh(loads: FloatArray) -> float:
    """Return the energy of (start_s, end_s, power_w) rows."""
    return float((loads[:, 1] - loads[:, 0]) @ loads[:, 2]) / 3600


def _sum_steps(loads: FloatArray, times_s: FloatArray) -> FloatArray:
    """Return the power of (start_s, end_s, power_w) rows after each of the sorted times_s."""
    size = len(times_s) + 1
    steps_w = np.bincount(times_s.searchsorted(loads[:, 0]), loads[:, 2], size)
    steps_w = steps_w - np.bincount(times_s.searchsorted(loads[:, 1]), loads[:, 2], size)
    return np.asarray(steps_w[:-1].cumsum(), np.float64)


def _check_coverage(debits: FloatArray, actions: FloatArray) -> Iterator[_Violation]:
    loads = np.concatenate((actions, debits * (1, 1, -1)))
    times_s = np.unique(loads[:, :2])
    excess_w = _sum_steps(loads, times_s)[:-1]
    is_uncharged = (excess_w > POWER_TOLERANCE_W) & (np.diff(times_s) > TIME_TOLERANCE_S)
    if is_uncharged.any():
        index = is_uncharged.argmax()
        phrase = f"draws {excess_w[index]:g} W more than it debited"
        yield "uncharged-energy", times_s[index + 1], phrase


def _check_claims(claims: FloatArray, actual_wh: FloatArray) -> Iterator[_Violation]:
    """claims holds (time_s, level_wh) rows."""
    is_refunded = ~(claims[:, 1] <= actual_wh + ENERGY_TOLERANCE_WH)
    if is_refunded.any():
        index = is_refunded.argmax()
        phrase = f"is credited {claims[index, 1]} Wh, but its debits leave {actual_wh[index]} Wh"
        yield "energy-refunded", claims[index, 0], phrase


def _check_shutdowns(
    intervals_s: FloatArray, times_s: FloatArray, shed_wh: FloatArray
) -> Iterator[_Violation]:
    """None of intervals_s may overlap a time in which shed_wh grows.

    A planned reception may: nothing records whether the radio was on.
    """
    if not shed_wh[-1]:
        return
    missing_wh = np.diff(np.interp(intervals_s, times_s, shed_wh))[:, 0]
    for index in np.flatnonzero(missing_wh > ENERGY_TOLERANCE_WH)[:1]:
        phrase = f"acts although its true income leaves it {missing_wh[index]:g} Wh short"
        yield "below-reserve", intervals_s[index, 1], phrase


def build_admissions(
    log: LogReplay, history: History, plan_epochs: IntArray, findings: Findings
) -> NDArray[np.int8]:
    """Return, per plan and satellite, the Admission of its debit or NOT_DEBITED."""
    admissions = np.full((len(log.plans), log.satellite_count), NOT_DEBITED, np.int8)
    for debits in history.debits.iterate_chunks():
        plans = find_plans(plan_epochs, debits["epoch"], debits["attempt"])
        for debit in map(history.read_event, debits["index"][plans < 0].tolist()):
            findings.add_violation("unlogged-plan", f"the log has no plan for {debit}")
        cells = plans[plans >= 0], debits["satellite"][plans >= 0]
        np.minimum.at(admissions, cells, debits["admission"][plans >= 0].astype(np.int8))
    findings.counts["debit_count"] = history.debits.row_count
    return admissions


def _tabulate_loads(spool: Spool, parts: Iterable[FloatArray]) -> SpooledTable:
    """Return a table by satellite of (satellite, start_s, end_s, power_w) rows."""
    table = SpooledTable(spool, LOAD)
    for rows in parts:
        loads = unstructured_to_structured(rows, LOAD)
        table.append_rows(loads, loads["satellite"])
        spool.count_read(rows.nbytes)
    table.flush_rows()
    return table


def _stack_loads(loads: RecordArray) -> FloatArray:
    return np.column_stack((loads["start_s"], loads["end_s"], loads["power_w"]))


class EnergyCheck:
    """Each load counts once per plan, however many terms executed that plan."""

    def __init__(
        self,
        run: RecordedRun,
        admissions: NDArray[np.int8],
        bundles: BundleCheck,
        rates: RecordedRates,
    ) -> None:
        world, log, history, spool = run.world, run.log, run.history, run.spool
        self._world, self._rates = world, rates
        self._log = log
        self._history = history
        self._admissions, self._spool = admissions, spool
        # After the first Lease, the levels in the log are only estimates.
        commits = [epoch.commit for epoch in log.epochs[: log.ground_epoch_count] if epoch.commit]
        self._logged_times_s = np.array([0.0, *(commit.time_s for commit in commits)])
        self._logged_levels = SpooledTable(spool, _LOGGED_LEVEL)
        for commit in commits:
            levels = np.column_stack((commit.levels_wh, commit.min_levels_wh)).view(_LOGGED_LEVEL)
            self._logged_levels.append_rows(levels[:, 0], np.arange(log.satellite_count))
        self._logged_levels.flush_rows()
        self._end_s = log.time_s
        for plan, _, _ in log.plans.values():
            self._end_s = plan.schedule.hops["end_s"].max(initial=self._end_s)
            spool.count_read(plan.schedule.hops.nbytes)
        sunlight = world.sunlight
        gains_w = (world.sunlit_income_w - world.eclipse_income_w)[sunlight["satellite"]]
        sunlit_rows = np.column_stack((sunlight["start_s"], sunlight["end_s"], -gains_w))
        self._sunlit = _group_rows(sunlight["satellite"], sunlit_rows, log.satellite_count)
        radios = [(parcel, parcel.source, world.transmit_w) for parcel in bundles.parcels]
        radios += [(item, item.target, world.receive_w) for item in bundles.received_parcels]
        loads = [
            (node, *segment, powers_w[node])
            for parcel, node, powers_w in radios
            if node < log.satellite_count
            for segment in parcel.segments
        ]
        rows = np.reshape(loads, (-1, 4))
        self._parcel_loads = _group_rows(rows[:, 0].astype(int), rows[:, 1:], log.satellite_count)

    def drop_lost_steps(self, steps: RecordArray, findings: Findings) -> RecordArray:
        """The log implies a leader's step even if the debit for it was lost with a host."""
        plans = [self._log.plans[epoch, 0].plan_index for epoch in steps["epoch"].tolist()]
        is_lost = self._admissions[plans, steps["satellite"]] == NOT_DEBITED
        rows = steps[is_lost][["satellite", "epoch"]].tolist()
        is_lost[is_lost.nonzero()] = [self._history.has_gap(*row) for row in rows]
        findings.unverified["uncharged-energy"] += int(is_lost.sum())
        kept_steps: RecordArray = steps[~is_lost]
        return kept_steps

    def check_battery(
        self,
        satellite: int,
        events: list[Debited | LoadDebited],
        activity: Activity,
        mission_time_s: float,
        findings: Findings,
    ) -> tuple[DebitSummary, Callable[[FloatArray], BoolArray]]:
        """Check the account from mission time 0 on. Also return a test of times for a shutdown."""
        plan_loads = self._collect_loads(e for e in events if type(e) is Debited)
        bundle_loads = self._collect_loads(e for e in events if type(e) is LoadDebited)
        debits, claims = np.concatenate((plan_loads, bundle_loads)), self._list_claims(events)
        parcel_loads, rows = self._parcel_loads[satellite], activity.computations
        powers_w = np.full(len(rows), self._world.compute_w[satellite])
        computations = np.column_stack((rows["start_s"], rows["end_s"], powers_w))
        actions = np.concatenate(
            (_stack_loads(activity.reserved_loads), computations, parcel_loads)
        )
        messages_s = np.column_stack([activity.transmissions[key] for key in ("start_s", "end_s")])
        intervals_s = np.concatenate((computations[:, :2], parcel_loads[:, :2], messages_s))
        queries_s = np.concatenate((self._logged_times_s, claims[:, 0], [mission_time_s]))
        end_s = max(debits[:, 1].max(initial=self._end_s), queries_s.max())
        sunlit = self._sunlit[satellite][self._sunlit[satellite][:, 0] < end_s]
        sunlit[:, 1] = sunlit[:, 1].clip(max=end_s)
        loads = np.concatenate((debits, sunlit))
        forecast = self._compute_forecast_levels(satellite, loads, queries_s)
        times_s, levels_wh, shed_wh = self._apply_true_income(satellite, *forecast)
        for code, time_s, phrase in chain(
            _check_coverage(debits, actions),
            # A shutdown holds the true level at the reserve, whatever was debited. Admission keeps
            # the reserve under the forecast income too, so only lost income can cause one.
            self._check_reserve(satellite, *forecast[:2]),
            _check_shutdowns(intervals_s, times_s, shed_wh),
            _check_claims(claims, levels_wh[times_s.searchsorted(claims[:, 0])]),
            self._check_logged_levels(satellite, *forecast[:2]),
        ):
            epoch = max(self._log.find_epoch(time_s - TIME_TOLERANCE_S), 1)
            message = f"epoch {epoch}: at {time_s} s, satellite {satellite} {phrase}"
            findings.add_violation(code, message)
        findings.counts["load_count"] += len(debits)
        margin_wh = levels_wh[times_s <= mission_time_s].min() - self._world.reserve_wh[satellite]
        summary = DebitSummary(sum_energy_wh(debits), bundle_loads, float(margin_wh))
        return summary, partial(self._find_shutdowns, satellite, times_s, levels_wh, claims)

    def _find_shutdowns(
        self,
        satellite: int,
        times_s: FloatArray,
        levels_wh: FloatArray,
        claims: FloatArray,
        queries_s: FloatArray,
    ) -> BoolArray:
        """Return the queries_s at which the satellite's account is at the reserve after low income.

        The account may be below levels_wh by as much as the previous or the next of claims is.
        """
        if not (faults := self._rates.list_faults("low_income", satellite, satellite)):
            return np.zeros(len(queries_s), bool)
        claims_s, claims_wh = claims[np.lexsort((claims[:, 1], claims[:, 0]))].T
        claims_s, indices = np.unique(claims_s, return_index=True)
        deficits_wh = np.pad(np.interp(claims_s, times_s, levels_wh) - claims_wh[indices], 1)
        previous = claims_s.searchsorted(queries_s, "right")
        deficit_wh = np.maximum(deficits_wh[previous], deficits_wh[previous + 1])
        margins_wh = np.interp(queries_s, times_s, levels_wh) - self._world.reserve_wh[satellite]
        is_drained = margins_wh - deficit_wh <= ENERGY_TOLERANCE_WH
        return np.asarray(is_drained & (queries_s >= min(fault.time_s for fault in faults)))

    def compute_charged_margin(self, mission_time_s: float, max_worker_count: int) -> float:
        """Return the lowest margin that the log's charges leave. No satellite acts below 0."""
        log, world, queries_s = self._log, self._world, np.array([0.0, mission_time_s])
        parts = chain(iterate_plan_charges(log, world), [list_bundle_charges(log)])
        charges = _tabulate_loads(self._spool, parts)

        def compute_margin(satellite: int) -> float:
            sunlit, loads = self._sunlit[satellite], _stack_loads(charges.select_key(satellite))
            loads = np.concatenate((loads, sunlit[sunlit[:, 0] < mission_time_s]))
            times_s, levels_wh = self._compute_levels(satellite, loads, queries_s)
            return float(levels_wh[times_s <= mission_time_s].min() - world.reserve_wh[satellite])

        margins_wh = map_in_workers(
            lambda batch: min(map(compute_margin, batch)),
            split_satellites(range(log.satellite_count), max_worker_count),
            max_worker_count,
        )
        return max(min(margins_wh), 0.0)

    def compute_margin_bounds(
        self, satellites: IntArray, replicated: list[LoadDebited], mission_time_s: float
    ) -> FloatArray:
        """For format 7: the margins of satellites if each executed all plans without a debit."""
        world, history, minima_wh = self._world, self._history, []
        parts = [np.empty(0, LOAD)]
        for plan, index, _ in self._log.plans.values():
            recorded = np.flatnonzero(self._admissions[index] != NOT_DEBITED).tolist()
            parts.append(build_unrecorded_loads(world, plan.schedule, recorded))
        rows = np.concatenate(parts)
        planned, debits = _stack_loads(rows), history.debits.select_rows(ALL_KEYS)
        bundle_debits = history.list_events(LoadDebited) + replicated
        for satellite in satellites.tolist():
            indices = debits["index"][debits["satellite"] == satellite].tolist()
            events = [cast("Debited | LoadDebited", history.read_event(index)) for index in indices]
            events += (event for event in bundle_debits if event.satellite == satellite)
            unrecorded = planned[rows["satellite"] == satellite]
            loads = np.vstack((self._collect_loads(events), unrecorded, self._sunlit[satellite]))
            times_s, levels_wh = self._compute_levels(
                satellite, loads, np.array([0.0, mission_time_s])
            )
            minima_wh.append(levels_wh[times_s <= mission_time_s].min())
        return np.asarray(minima_wh - world.reserve_wh[satellites])

    def _collect_loads(self, events: Iterable[Debited | LoadDebited]) -> FloatArray:
        loads: dict[object, list[tuple[float, float, float]]] = {}
        for debit in events:
            key = debit.key if isinstance(debit, LoadDebited) else (debit.epoch, debit.attempt)
            previous = loads.setdefault(key, debit.loads)
            if previous is not debit.loads and previous != debit.loads:
                loads[key] = list((Counter(previous) | Counter(debit.loads)).elements())
        values = chain.from_iterable(chain.from_iterable(loads.values()))
        return np.fromiter(values, np.float64).reshape(-1, 3)

    def _list_claims(self, events: Iterable[Debited | LoadDebited]) -> FloatArray:
        """Return (time_s, level_wh) of each plan's debit, less the parcels that were under way."""
        times_s: list[float] = []
        levels_wh: list[float] = []
        for debit in events:
            if isinstance(debit, LoadDebited):  # a parcel is debited when its hop ends
                for start_s, end_s, power_w in debit.loads:
                    for index in range(bisect_right(times_s, start_s), len(times_s)):
                        levels_wh[index] -= (min(end_s, times_s[index]) - start_s) * power_w / 3600
            elif logged := self._log.plans.get((debit.epoch, debit.attempt)):
                times_s.append(logged.plan.schedule.start_s)
                levels_wh.append(debit.level_wh)
        return np.column_stack((times_s, levels_wh))

    def _compute_levels(
        self, satellite: int, loads: FloatArray, queries_s: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return times, with queries_s, and their true levels."""
        forecast = self._compute_forecast_levels(satellite, loads, queries_s)
        return self._apply_true_income(satellite, *forecast)[:2]

    def _apply_true_income(
        self, satellite: int, times_s: FloatArray, levels_wh: FloatArray, net_w: FloatArray
    ) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return times, their levels, and the energy that shutdowns have saved up to each.

        A satellite can shut down only once its income has fallen short.
        """
        world, faults = self._world, self._rates.list_faults("low_income", satellite, satellite)
        if not faults:
            return times_s, levels_wh, np.zeros(len(times_s))
        income_w = world.eclipse_income_w[satellite] - _sum_steps(self._sunlit[satellite], times_s)
        gains_wh = (net_w - (1 - compute_factors(faults, times_s))[:-1] * income_w[:-1]) / 3600
        gains_wh *= np.diff(times_s)
        first = int(times_s.searchsorted(min(fault.time_s for fault in faults)))
        reserve_wh, battery_wh = world.reserve_wh[satellite], world.battery_wh[satellite]
        path = [
            (time_s, level_wh, 0.0)
            for time_s, level_wh in zip(times_s[: first + 1], levels_wh, strict=False)
        ]
        for end_s, gain_wh in zip(
            times_s[first + 1 :].tolist(), gains_wh[first:].tolist(), strict=True
        ):
            start_s, level_wh, shed_wh = path[-1]
            lowest_wh = min(level_wh, reserve_wh)
            if (missing_wh := lowest_wh - level_wh - gain_wh) > 0:
                path.append((end_s + (end_s - start_s) * missing_wh / gain_wh, lowest_wh, shed_wh))
                path.append((end_s, lowest_wh, shed_wh + missing_wh))
            else:
                path.append((end_s, min(level_wh + gain_wh, battery_wh), shed_wh))
        path_s, path_wh, saved_wh = np.transpose(path)
        return np.maximum.accumulate(path_s), path_wh, saved_wh

    def _compute_forecast_levels(
        self, satellite: int, loads: FloatArray, queries_s: FloatArray
    ) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return times, their levels under the forecast income, and the net power between them.

        The times include queries_s and each change of income. Sunlight is a negative load.
        """
        world = self._world
        bounds_s = list_bounds_s(self._rates.list_faults("low_income", satellite, satellite))
        last_s = max(loads[:, 1].max(initial=self._log.time_s), queries_s.max())
        queries_s = np.append(queries_s, np.minimum(bounds_s, last_s)) if bounds_s else queries_s
        times_s = np.unique(np.concatenate((loads[:, 0], loads[:, 1], queries_s)))
        times_s = np.append(times_s[times_s >= 0], max(self._log.time_s, times_s[-1]))
        base_w = world.eclipse_income_w[satellite] - world.idle_w[satellite]
        net_w = base_w - _sum_steps(loads, times_s)[:-1]
        uncapped_wh = np.append(
            world.initial_wh[satellite], net_w * np.diff(times_s) / 3600
        ).cumsum()
        overflow_wh = np.maximum(uncapped_wh - world.battery_wh[satellite], 0)
        return times_s, uncapped_wh - np.maximum.accumulate(overflow_wh), net_w

    def _check_reserve(
        self, satellite: int, times_s: FloatArray, levels_wh: FloatArray
    ) -> Iterator[_Violation]:
        index, reserve_wh = levels_wh.argmin(), self._world.reserve_wh[satellite]
        if levels_wh[index] < reserve_wh - ENERGY_TOLERANCE_WH:
            phrase = f"falls to {levels_wh[index]} Wh, below reserve_wh = {reserve_wh}"
            yield "below-reserve", times_s[index], phrase

    def _check_logged_levels(
        self, satellite: int, times_s: FloatArray, levels_wh: FloatArray
    ) -> Iterator[_Violation]:
        """The ground knows only the forecast income, so levels_wh must follow from that."""
        logged_s = self._logged_times_s
        bounds = times_s.searchsorted(logged_s)
        minima_wh = np.minimum(np.minimum.reduceat(levels_wh, bounds)[:-1], levels_wh[bounds[1:]])
        rows, initial_wh = self._logged_levels.select_key(satellite), self._log.genesis.levels_wh
        claims_wh = np.concatenate(
            ([initial_wh[satellite]], rows["level_wh"], rows["min_level_wh"])
        )
        claims = np.column_stack((np.append(logged_s, logged_s[1:]), claims_wh))
        return _check_claims(claims, np.append(levels_wh[bounds], minima_wh))
