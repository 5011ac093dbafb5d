"""Integrates each battery from the debits, and compares the debits with the actions (P4)."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import NamedTuple, cast

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.checker.bundles import BundleCheck
from orbital_rebalancer.checker.chain import TIME_TOLERANCE_S
from orbital_rebalancer.checker.charged_loads import list_bundle_charges, list_plan_charges
from orbital_rebalancer.checker.commit_log import LogReplay
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history import History
from orbital_rebalancer.checker.ownership import Handoff
from orbital_rebalancer.checker.replicated_debits import build_unrecorded_loads
from orbital_rebalancer.checker.traffic import Traffic
from orbital_rebalancer.checker.true_rates import RecordedRates, compute_factors, list_bounds_s
from orbital_rebalancer.records.arrays import LOAD, HopKind
from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.run_directory import WorldRecord

ENERGY_TOLERANCE_WH = 1e-6
POWER_TOLERANCE_W = 1e-6
_NOT_DEBITED = len(Admission)

_Violation = tuple[str, float, str]
"""(code, time_s, what the satellite does)"""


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


class EnergyCheck:
    """Each load counts once per plan, however many terms executed that plan."""

    def __init__(
        self,
        world: WorldRecord,
        log: LogReplay,
        history: History,
        traffic: Traffic,
        bundles: BundleCheck,
        rates: RecordedRates,
        findings: Findings,
    ) -> None:
        self._world, self._rates = world, rates
        self._log = log
        self._history = history
        self._traffic = traffic
        # After the first Lease, the levels in the log are only estimates.
        commits = [epoch.commit for epoch in log.epochs[: log.ground_epoch_count] if epoch.commit]
        self._logged_times_s = np.array([0.0, *(commit.time_s for commit in commits)])
        self._logged_wh = np.array([log.genesis.levels_wh, *(c.levels_wh for c in commits)])
        self._logged_min_wh = np.reshape(
            [commit.min_levels_wh for commit in commits], (-1, log.satellite_count)
        )
        debits = history.debits
        plans = traffic.find_plans(debits["epoch"], debits["attempt"])
        for debit in map(history.read_event, debits["index"][plans < 0].tolist()):
            findings.add_violation("unlogged-plan", f"the log has no plan for {debit}")
        is_logged = plans >= 0
        self.admissions = np.full((len(log.plans), log.satellite_count), _NOT_DEBITED)
        cells = (plans[is_logged], debits["satellite"][is_logged])
        np.minimum.at(self.admissions, cells, debits["admission"][is_logged])
        findings.counts["debit_count"] = len(debits)
        self._end_s = traffic.hops["end_s"].max(initial=log.time_s)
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
        plans = self._traffic.find_plans(steps["epoch"], 0)
        is_lost = self.admissions[plans, steps["satellite"]] == _NOT_DEBITED
        rows = steps[is_lost][["satellite", "epoch"]].tolist()
        is_lost[is_lost.nonzero()] = [self._history.has_gap(*row) for row in rows]
        findings.unverified["uncharged-energy"] += int(is_lost.sum())
        kept_steps: RecordArray = steps[~is_lost]
        return kept_steps

    def list_actions(self, satellites: range, trainings: RecordArray) -> list[FloatArray]:
        """Return each satellite's actions as (start_s, end_s, power_w, is_computation) rows."""
        world, traffic, hops = self._world, self._traffic, self._traffic.hops

        def select_rows(nodes: RecordArray) -> IntArray:
            return np.flatnonzero((nodes >= satellites.start) & (nodes < satellites.stop))

        sent, received = select_rows(hops["source"]), select_rows(hops["target"])
        uses_radio = traffic.is_used & ~traffic.is_loopback
        sent, received = sent[uses_radio[sent]], received[uses_radio[received]]
        trainings = trainings.take(select_rows(trainings["satellite"]))
        # A receiver that is down or refused the hop has its radio off.
        admissions = self.admissions[traffic.hop_plans[received], hops["target"][received]]
        is_tiles = hops["kind"][received] == HopKind.TILES
        received = received[np.where(is_tiles, admissions == 0, admissions != _NOT_DEBITED)]
        actors = (hops["source"][sent], hops["target"][received], trainings["satellite"])
        ratings_w = (world.transmit_w, world.receive_w, world.compute_w)
        powers_w = [rating[rows] for rating, rows in zip(ratings_w, actors, strict=True)]
        used = np.concatenate((sent, received))
        starts_s = np.concatenate((traffic.used_start_s[used], trainings["start_s"]))
        ends_s = np.concatenate((traffic.used_end_s[used], trainings["end_s"]))
        is_computation = np.repeat([0, 0, 1], list(map(len, actors)))
        rows = np.column_stack((starts_s, ends_s, np.concatenate(powers_w), is_computation))
        return _group_rows(np.concatenate(actors) - satellites.start, rows, len(satellites))

    def check_receivers(self, handoffs: list[Handoff], findings: Findings) -> None:
        """A satellite that forwarded or took over tiles had admitted them."""
        traffic, hops, count = self._traffic, self._traffic.hops, self._log.satellite_count
        senders = np.flatnonzero(traffic.is_used & (hops["kind"] == HopKind.TILES))
        senders = senders[hops["source"][senders] < count]
        is_active = np.zeros_like(self.admissions, bool)
        is_active[traffic.hop_plans[senders], hops["source"][senders]] = True
        for epoch, target in {(handoff.plan_epoch, handoff.target) for handoff in handoffs}:
            is_active[self._log.plans[epoch, 0].plan_index, target] = True
        for plan_index, satellite in np.argwhere(is_active & (self.admissions != 0)).tolist():
            epoch = int(traffic.plan_epochs[plan_index])
            message = f"epoch {epoch}: satellite {satellite} moved tiles without a debit for them"
            is_in_gap = self._history.has_gap(satellite, epoch)
            findings.add_missing_evidence("uncharged-energy", message, is_in_gap)

    def check_totals(self, findings: Findings) -> None:
        """Each commit states at least the energy of the planned actions that were admitted.

        Only a commit without reports may omit the amendments that its chain lacks.
        """
        world, traffic, hops = self._world, self._traffic, self._traffic.hops
        totals_j = np.zeros((len(self._log.plans), 2))  # per plan: others, and TILES hops
        for end, powers_w in ("source", world.transmit_w), ("target", world.receive_w):
            indices = np.flatnonzero(hops[end] < self._log.satellite_count)
            plans, nodes = traffic.hop_plans[indices], hops[end][indices]
            admissions, is_tiles = (
                self.admissions[plans, nodes],
                hops["kind"][indices] == HopKind.TILES,
            )
            energies_j = (hops["end_s"] - hops["start_s"])[indices] * powers_w[nodes]
            energies_j *= np.where(is_tiles, admissions == 0, admissions != _NOT_DEBITED)
            cells = 2 * plans + is_tiles
            totals_j += np.bincount(cells, energies_j, totals_j.size).reshape(-1, 2)
        for plan, plan_index, _ in self._log.plans.values():
            rows = plan.schedule.training
            rows = rows[self.admissions[plan_index, rows["satellite"]] < Admission.RELAY_ONLY]
            durations_s = rows["end_s"] - rows["start_s"]
            totals_j[plan_index, 0] += durations_s @ world.compute_w[rows["satellite"]]
            leader = plan.schedule.leader
            if leader is not None and self._log.epochs[plan.epoch - 1].round:
                totals_j[plan_index, 0] += plan.schedule.step_s * world.compute_w[leader]
        for commit, plan_count in self._log.list_closed_plan_counts():
            first = self._log.plans[commit.epoch, 0].plan_index
            all_count = len(self._log.epochs[commit.epoch - 1].plans)
            stop = first + (all_count if commit.reported.any() else plan_count)
            other_wh, tiles_wh = totals_j[first:stop].sum(axis=0) / 3600
            for name, debited_wh in (
                ("energy_wh", other_wh + tiles_wh),
                ("transfer_energy_wh", tiles_wh),
            ):
                if not getattr(commit, name) >= debited_wh - ENERGY_TOLERANCE_WH:
                    findings.add_violation(
                        "uncharged-energy",
                        f"epoch {commit.epoch}: the commit has {name} = {getattr(commit, name)}, "
                        f"but the satellites debited {debited_wh} Wh",
                    )

    def check_battery(
        self,
        satellite: int,
        events: list[Debited | LoadDebited],
        actions: FloatArray,
        mission_time_s: float,
        findings: Findings,
    ) -> DebitSummary:
        """Check the account from mission time 0 on."""
        plan_loads = self._collect_loads(e for e in events if type(e) is Debited)
        bundle_loads = self._collect_loads(e for e in events if type(e) is LoadDebited)
        debits, claims = np.concatenate((plan_loads, bundle_loads)), self._list_claims(events)
        parcel_loads = self._parcel_loads[satellite]
        intervals_s = np.concatenate((actions[actions[:, 3] > 0, :2], parcel_loads[:, :2]))
        actions = np.concatenate((actions[:, :3], parcel_loads))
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
            self._check_shutdowns(satellite, intervals_s, times_s, shed_wh),
            _check_claims(claims, levels_wh[times_s.searchsorted(claims[:, 0])]),
            self._check_logged_levels(satellite, *forecast[:2]),
        ):
            epoch = max(self._log.find_epoch(time_s - TIME_TOLERANCE_S), 1)
            message = f"epoch {epoch}: at {time_s} s, satellite {satellite} {phrase}"
            findings.add_violation(code, message)
        findings.counts["load_count"] += len(debits)
        margin_wh = levels_wh[times_s <= mission_time_s].min() - self._world.reserve_wh[satellite]
        return DebitSummary(sum_energy_wh(debits), bundle_loads, float(margin_wh))

    def compute_charged_margin(self, mission_time_s: float) -> float:
        """Return the lowest margin that the log's charges leave. No satellite acts below 0."""
        log, world, queries_s = self._log, self._world, np.array([0.0, mission_time_s])
        rows = np.concatenate((list_plan_charges(log, world), list_bundle_charges(log)))
        groups = _group_rows(rows[:, 0].astype(int), rows[:, 1:], log.satellite_count)
        minima_wh = []
        for satellite, (charges, sunlit) in enumerate(zip(groups, self._sunlit, strict=True)):
            loads = np.concatenate((charges, sunlit[sunlit[:, 0] < mission_time_s]))
            times_s, levels_wh = self._compute_levels(satellite, loads, queries_s)
            minima_wh.append(levels_wh[times_s <= mission_time_s].min())
        return max(float((minima_wh - world.reserve_wh).min()), 0.0)

    def compute_margin_bounds(
        self, satellites: IntArray, replicated: list[LoadDebited], mission_time_s: float
    ) -> FloatArray:
        """For format 7: the margins of satellites if each executed all plans without a debit."""
        world, history, minima_wh = self._world, self._history, []
        parts = [np.empty(0, LOAD)]
        for plan, index, _ in self._log.plans.values():
            recorded = np.flatnonzero(self.admissions[index] != _NOT_DEBITED).tolist()
            parts.append(build_unrecorded_loads(world, plan.schedule, recorded))
        rows = np.concatenate(parts)
        planned = np.column_stack((rows["start_s"], rows["end_s"], rows["power_w"]))
        bundle_debits = history.list_events(LoadDebited) + replicated
        for satellite in satellites.tolist():
            indices = history.debits["index"][history.debits["satellite"] == satellite].tolist()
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

    def _check_shutdowns(
        self, satellite: int, intervals_s: FloatArray, times_s: FloatArray, shed_wh: FloatArray
    ) -> Iterator[_Violation]:
        """No message, and none of intervals_s, may overlap a time in which shed_wh grows.

        A planned reception may: nothing records whether the radio was on.
        """
        if not shed_wh[-1]:
            return
        sent = self._history.sent[self._history.sent["source"] == satellite]
        intervals_s = np.vstack((intervals_s, np.column_stack((sent["start_s"], sent["end_s"]))))
        missing_wh = np.diff(np.interp(intervals_s, times_s, shed_wh))[:, 0]
        for index in np.flatnonzero(missing_wh > ENERGY_TOLERANCE_WH)[:1]:
            phrase = f"acts although its true income leaves it {missing_wh[index]:g} Wh short"
            yield "below-reserve", intervals_s[index, 1], phrase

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
        claims_wh = np.append(self._logged_wh[:, satellite], self._logged_min_wh[:, satellite])
        claims = np.column_stack((np.append(logged_s, logged_s[1:]), claims_wh))
        return _check_claims(claims, np.append(levels_wh[bounds], minima_wh))
