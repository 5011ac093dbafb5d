"""Everything that the leader collects during an epoch, and the commit that follows from it."""

from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, RecordArray
from orbital_rebalancer.base.ranges import merge_ranges
from orbital_rebalancer.constellation.energy import EnergyModel, sum_energy_wh
from orbital_rebalancer.protocol.leading.measured_rates import (
    collect_measured_rates,
    update_slow_rates,
)
from orbital_rebalancer.protocol.leading.suspicion import (
    KnownFailures,
    infer_failures,
    update_dead_links,
)
from orbital_rebalancer.protocol.satellite.partial_sum import PartialSum
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.protocol.state.retention import list_returns
from orbital_rebalancer.protocol.state.transfer_ledger import TransferLedger, convert_to_handoffs
from orbital_rebalancer.records.arrays import (
    CONTRIBUTION,
    LOAD,
    OWNED_RANGE,
    HopKind,
)
from orbital_rebalancer.records.captures import CaptureReport
from orbital_rebalancer.records.log import Admission, Commit, MissedHop, ModelVersion, Plan
from orbital_rebalancer.records.schedule import MeasuredRate, PlannerInput

MIN_LEVEL_STEP_WH = 2.0**-24
"""Halves the size of Commit.min_levels_wh in the log. No later level is computed from it."""


class Charge(NamedTuple):
    """The batteries after an epoch's actions."""

    levels_wh: FloatArray
    min_levels_wh: FloatArray
    energy_wh: float
    transfer_energy_wh: float


def subtract_shortfalls(
    levels_wh: FloatArray, shortfalls_wh: dict[int, float], floors_wh: FloatArray
) -> FloatArray:
    """Return levels_wh less each satellite's shortfall, which lowers no level below floors_wh."""
    corrected_wh = levels_wh.copy()
    corrected_wh[list(shortfalls_wh)] -= np.array(list(shortfalls_wh.values()))
    return np.maximum(corrected_wh, np.minimum(floors_wh, levels_wh))


def _round_min_levels(levels_wh: FloatArray, reserve_wh: FloatArray) -> FloatArray:
    """Round down to a multiple of MIN_LEVEL_STEP_WH, but not across reserve_wh."""
    rounded_wh = np.floor(levels_wh / MIN_LEVEL_STEP_WH) * MIN_LEVEL_STEP_WH
    return np.where(rounded_wh < reserve_wh, levels_wh, rounded_wh)


class EpochOutcome:
    """The reports and failures of an epoch's plan and its amendments."""

    def __init__(
        self, committed: CommittedState, energy: EnergyModel, predicted: Commit | None = None
    ) -> None:
        """predicted is the result of predict_commit for the same state and the first plan."""
        self._committed, self._predicted = committed, predicted
        self._energy = energy
        self.plans: list[Plan] = []
        self.is_unsent = False
        """See Commit.is_unsent."""
        self.total = PartialSum()
        self.outage_s = self._deferred_outage_s = 0.0
        """The coordinator outage that follows the last plan's deadline."""
        self._missed_hops: dict[int, tuple[MissedHop, ...]] = {}
        self._loss_share, self._has_broken_sum = 0.0, False
        self.station_factors: dict[int, float] = {}
        """The result of measure_station_links, if the ground leads."""
        self._failures = KnownFailures(
            committed.silent, committed.suspects, committed.failed_links, committed.dead_links
        )

    @property
    def deadline_s(self) -> float:
        return self.plans[-1].schedule.deadline_s

    @cached_property
    def ledger(self) -> TransferLedger:
        """The open transfers, including those of the epoch's first plan."""
        return self._committed.ledger.add_plan(self.plans[0])

    def set_total_outage(self, outage_s: float, horizon_s: float) -> None:
        """Charge the part of the epoch's outage_s that delayed no amendment, up to horizon_s."""
        for previous, plan in pairwise(self.plans):
            outage_s -= plan.schedule.start_s - previous.schedule.deadline_s
        self.outage_s = max(min(outage_s, horizon_s - self.deadline_s), 0.0)
        self._deferred_outage_s = max(outage_s - self.outage_s, 0.0)

    def add_missed_hops(self, missed_hops: list[MissedHop]) -> None:
        """Infer failures from the hops of the last plan that are known to have timed out."""
        self._missed_hops[len(self.plans) - 1] = tuple(sorted(missed_hops))
        self._failures = infer_failures(self._failures, self.plans[-1].schedule, missed_hops)

    def measure_loss_share(self) -> None:
        """Set Commit.loss_share. Call this after the first attempt, before any amendment."""
        if len(trainers := self.plans[0].schedule.training["satellite"]):
            self._loss_share = float(np.mean(~self.get_collected()[trainers]))
            self._has_broken_sum = self._loss_share > float(np.mean(~self.get_reported()[trainers]))

    def _collect_measured_rates(self) -> tuple[MeasuredRate, ...]:
        """A station's factor of 1 is listed only if it ends a known slowdown."""
        known = {rate[:2] for rate, _ in self._committed.slow_rates}
        factors = {
            station: factor
            for station, factor in self.station_factors.items()
            if factor < 1 or (station, station) in known
        }
        return collect_measured_rates(self.total.reports.values(), factors)

    def _build_mask(self, satellites: list[int]) -> BoolArray:
        mask = np.zeros(len(self._committed.silent), bool)
        mask[list(satellites)] = True
        return mask

    def get_reported(self) -> BoolArray:
        """Return which satellites' reports have arrived."""
        return self._build_mask(list(self.total.reports))

    def get_collected(self) -> BoolArray:
        """Return which satellites have reported, and have no update pending."""
        return self._build_mask(self.total.list_collected())

    def has_min_participation(
        self, min_participation: float, assumed: BoolArray | None = None
    ) -> bool:
        """Whether the round may commit, if the assumed satellites contribute too."""
        schedule = self.plans[0].schedule
        sampled = np.zeros(schedule.sample_counts.shape, bool)
        reports = [report for report in self.total.reports.values() if report.sample_count]
        if reports:
            masks = np.frombuffer(b"".join([report.class_mask for report in reports]), np.uint8)
            bits = np.unpackbits(masks, bitorder="little").reshape(len(reports), -1)
            sampled[[report.satellite for report in reports]] = bits[:, : len(sampled.T)]
        if assumed is not None:
            sampled[assumed] = schedule.sample_counts[assumed]
        contributor_count = np.count_nonzero(sampled.any(axis=1) & schedule.eligible)
        required_count = min_participation * np.count_nonzero(schedule.eligible)
        is_covered = sampled.any(axis=0) >= schedule.sample_counts.any(axis=0)
        return bool(contributor_count >= max(required_count - 1e-9, 1) and is_covered.all())

    def find_amendment_targets(self) -> BoolArray:
        """Return the unreported satellites that may still hold an update or a receipt."""
        schedule = self.plans[0].schedule
        targets = schedule.sample_counts.sum(axis=1) > 0
        targets[schedule.transfers["target"]] = True
        return np.asarray(targets & ~self.get_collected() & ~self._failures.suspects)

    def build_amendment_snapshot(self) -> PlannerInput:
        """Return the state after the last deadline and the outage, for planning an amendment."""
        time_s = self.deadline_s + self.outage_s
        snapshot, charge = self._committed.build_snapshot(), self.compute_charge(time_s)
        dead_links = update_dead_links(
            self._committed.dead_links, self.get_reported(), self._missed_hops.values(), time_s
        )
        measured = self._collect_measured_rates()
        slow_rates = update_slow_rates(
            self._committed.slow_rates, self.get_reported(), measured, (time_s, time_s)
        )
        return msgspec.structs.replace(
            snapshot,
            slow_rates=tuple(rate for rate, _ in slow_rates),
            epoch=self.plans[0].epoch,  # abandoned forks may have used the numbers before it
            time_s=time_s,
            levels_wh=charge.levels_wh,
            spent_wh=snapshot.spent_wh + charge.energy_wh,
            open_transfers=self.ledger.transfers,
            planner_state=self.plans[0].schedule.planner_state,
            silent=self._failures.suspects,
            failed_links=tuple(link[:2] for link in self._failures.failed_links + dead_links),
        )

    def _list_refusals(self) -> list[tuple[int, int, Admission]]:
        return sorted(
            (attempt, report.satellite, admission)
            for report in self.total.reports.values()
            for attempt, admission in report.refusals
        )

    def compute_charge(self, end_s: float) -> Charge:
        """Charge every action of the plans so far that was not reported as refused."""
        energy, refusals = self._energy, self._list_refusals()
        transfer_loads, other_loads = [np.empty(0, LOAD)], [np.empty(0, LOAD)]
        for plan in () if self.is_unsent else self.plans:
            hops, training = plan.schedule.hops, plan.schedule.training
            admissions = np.zeros(len(self._committed.silent), np.int64)
            for attempt, satellite, admission in refusals:
                if attempt == plan.attempt:
                    admissions[satellite] = admission
            is_tiles = hops["kind"] == HopKind.TILES
            loads = energy.build_loads(hops[is_tiles], training[:0])
            transfer_loads.append(loads[admissions[loads["satellite"]] == Admission.ALL])
            is_trained = admissions[training["satellite"]] != Admission.RELAY_ONLY
            computations = plan.schedule.build_compute_rows(is_trained)
            other_loads.append(energy.build_loads(hops[~is_tiles], computations))
        loads = np.concatenate(transfer_loads + other_loads, dtype=LOAD)
        committed = self._committed
        prepaid = committed.build_prepaid_loads(energy)
        trajectory = energy.debit_loads(
            committed.levels_wh, committed.time_s, end_s, loads, prepaid
        )
        return Charge(
            trajectory.end_levels_wh,
            _round_min_levels(trajectory.min_levels_wh, energy.reserve_wh),
            sum_energy_wh(loads),
            sum(map(sum_energy_wh, transfer_loads)),
        )

    def _compute_final_charge(self, end_s: float) -> Charge:
        """Like compute_charge, but the ground adopts the level of each satellite that refused.

        Its later plans would otherwise be refused too. A leader in orbit corrects all levels.
        """
        predicted = self._predicted
        is_as_planned = len(self.plans) == 1 and not (self.is_unsent or self._list_refusals())
        if predicted is not None and is_as_planned and predicted.time_s == end_s:
            return Charge._make(getattr(predicted, name) for name in Charge._fields)
        charge, reports = self.compute_charge(end_s), self.total.reports
        shortfalls_wh = {key: item.shortfall_wh for key, item in reports.items() if item.refusals}
        if self.plans[0].schedule.leader is not None or not shortfalls_wh:
            return charge
        floors_wh = self._energy.get_floors(end_s)
        levels_wh = subtract_shortfalls(charge.levels_wh, shortfalls_wh, floors_wh)
        return charge._replace(
            levels_wh=levels_wh, min_levels_wh=np.minimum(charge.min_levels_wh, levels_wh)
        )

    def list_contributions(self) -> RecordArray:
        """Return the CONTRIBUTION rows of the updates in total."""
        rows = [
            (satellite, report.sample_count, report.checksum)
            for satellite, report in sorted(self.total.reports.items())
            if report.sample_count
        ]
        return np.array(rows, CONTRIBUTION)

    def count_diverged(self) -> int:
        return sum(report.has_diverged for report in self.total.reports.values())

    def _list_returns(self) -> tuple[tuple[int, int, int], ...]:
        reports = self.total.reports
        reclaimed = {key: report.reclaimed for key, report in reports.items() if report.reclaimed}
        if not reclaimed:
            return ()
        locked = merge_ranges(self.ledger.list_locked_ranges()[["first", "stop"]].tolist())
        return list_returns(self._committed.ownership, reclaimed, locked)

    def _list_captures(self) -> tuple[CaptureReport, ...]:
        return tuple(sorted(filter(None, (item.captures for item in self.total.reports.values()))))

    def build_commit(self, previous_hash: bytes, model: ModelVersion | None) -> Commit:
        """Return the epoch's commit."""
        time_s = self.deadline_s + self.outage_s
        reported = self.get_reported()
        lost = sorted(
            (report.satellite, *lost)
            for report in self.total.reports.values()
            for lost in report.lost
        )
        tiles, rewinds = self.ledger.evaluate_receipts(
            self.total.reports.values(), merge_ranges(row[1:] for row in lost)
        )
        handoffs, handoff_epochs = convert_to_handoffs(tiles)
        return Commit(
            previous_hash=previous_hash,
            epoch=self.plans[0].epoch,
            returns=self._list_returns(),
            captures=self._list_captures() or msgspec.UNSET,
            unlisted_copies=tuple(
                (satellite, *bounds)
                for satellite, report in sorted(self.total.reports.items())
                for bounds in report.unlisted_copies
            ),
            truncated_reports=tuple(
                sorted(key for key, item in self.total.reports.items() if item.has_more_losses)
            ),
            time_s=time_s,
            outage_s=self.outage_s,
            deferred_outage_s=self._deferred_outage_s or msgspec.UNSET,
            model=model,
            handoffs=handoffs,
            handoff_epochs=handoff_epochs,
            rewinds=rewinds,
            lost=np.array(lost, OWNED_RANGE),
            **self._compute_final_charge(time_s)._asdict(),
            refusals=tuple(self._list_refusals()),
            reported=reported,
            is_unsent=self.is_unsent or msgspec.UNSET,
            measured_rates=self._collect_measured_rates() or msgspec.UNSET,
            loss_share=self._loss_share or msgspec.UNSET,
            has_broken_sum=self._has_broken_sum or msgspec.UNSET,
            missed_hops=tuple(map(self._missed_hops.get, range(len(self.plans)))),
            silent=self._failures.silent,
            suspects=self._failures.suspects,
            failed_links=tuple(link for link in self._failures.failed_links if link[2] > time_s),
        )
