"""When a job stops training, and when it finishes."""

import math
import re
from collections.abc import Callable, Iterable
from itertools import takewhile

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray, Ranges
from orbital_rebalancer.base.ranges import intersect_ranges, merge_ranges, subtract_ranges
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.protocol.state.retention import (
    find_new_owners,
    list_intervals,
    list_reclaimable,
)
from orbital_rebalancer.records.log import Commit, Delivery, FinishStatus, ModelVersion, Plan
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.faults import DAMAGING_FAULT_KINDS, Fault
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.convergence import TARGET_STREAK, find_target_round
from orbital_rebalancer.training.plateau import PlateauDetector, VersionResult

Stop = tuple[FinishStatus, str]
"""The status and reason of a Finish entry."""

CHANCE_ACCURACY_FACTOR = 1.5
SETTLED_SHARE = 0.95
"""Rounds count toward a plateau only once the reports cover this share of the captures."""
MIN_ABSENCE_S = 300.0
"""An absent satellite is awaited at least this long, since its process may only be restarting."""
_MISSING_COUNT = re.compile(r"\d+(?= missing tiles| tiles are not restored)")


def replace_missing_count(reason: str, missing_count: int) -> str:
    """Return a reason of StoppingRule with missing_count in place of the reported losses."""
    if missing_count and reason == "target reached":
        return _format_unrestored_reason(missing_count, "the run ended first")
    return _MISSING_COUNT.sub(str(missing_count), reason)


def _format_unrestored_reason(missing_count: int, cause: str) -> str:
    return f"target reached, but {missing_count} tiles are not restored: {cause}"


def _find_replaceable(committed: CommittedState) -> BoolArray:
    """Return the owners of tiles of which the archive or another satellite has a copy."""
    if committed.has_archive:
        return np.ones_like(committed.silent)
    owners = find_new_owners(committed.ownership, committed.retained)
    owners[committed.ledger.transfers.rows["source"]] = True
    return owners


class StoppingRule:
    """Follows the commits. Only the restoration depends on the wall clock and the hosts."""

    def __init__(
        self, scenario: Scenario, committed: CommittedState, disk_faults_end_s: float | None = None
    ) -> None:
        """Until disk_faults_end_s, if any, the faults of scenario can destroy tiles."""
        self._scenario, self._settings, self._committed = scenario, scenario.training, committed
        self.target_epoch: int | None = None
        """The epoch that reached the target within the horizon. Later ones only restore tiles."""
        self._may_have_losses, self._has_silence = disk_faults_end_s is not None, False
        self._disk_faults_end_s = math.inf if disk_faults_end_s is None else disk_faults_end_s
        self._has_unscheduled_faults = not scenario.faults.has_faults
        """Whether silence may have a cause outside the scenario, which can also replace a disk."""
        self._unreported: BoolArray = np.zeros_like(committed.silent)
        """The satellites that may have lost tiles which the job can still restore or return."""
        self._pending_faults: list[Fault] = []
        """The damaging faults after the last commit, the latest first."""
        self._damaged: BoolArray = np.zeros_like(committed.silent)
        """The satellites without a complete report from an epoch after their last disk fault."""
        self._provisional_losses: dict[int, tuple[int, Ranges]] = {}
        """By satellite, the epoch and lost tiles of a report after its last committed one."""
        self._unsearched: BoolArray = np.zeros_like(committed.silent)
        """Without an archive, the satellites that may hold an unlisted copy of a missing tile."""
        self._lost_copies: set[tuple[int, int, int]] = set()
        """The rows of list_reclaimable that their holders have reported without."""
        self._possibly_leased: BoolArray = np.zeros_like(committed.silent)
        """The satellites that have not reported to the ground since the last lease."""
        self._restoration_start_clock_s: float | None = None
        self._absent_since_s: dict[int, float] = {}
        _, satellite_count, class_count = committed.ownership.counts.shape
        self._detector = PlateauDetector(satellite_count + 1, class_count)
        self._plateau: Stop | None = None

    @property
    def is_restoring(self) -> bool:
        return self.target_epoch is not None

    @property
    def has_result(self) -> bool:
        """Whether the versions so far end the training."""
        return self.is_restoring or self._plateau is not None

    @property
    def plateau(self) -> Stop | None:
        return self._plateau

    @property
    def awaits_only_tiles(self) -> bool:
        """Whether the next epoch only polls and restores: after training, or without any tile."""
        committed = self._committed
        has_tiles = committed.has_archive or committed.ownership.counts[0].any()
        has_tiles = has_tiles or committed.ownership.ground_counts.any()
        is_idle = self.is_restoring or self._restores_after_plateau
        return is_idle or (not has_tiles and self.awaits_satellites)

    @property
    def _restores_after_plateau(self) -> bool:
        """Whether a plateau has ended the training, and a satellite lacks tiles or may lack some.

        This wait counts as mission time, so a silent satellite is awaited only like an absent one.
        """
        committed = self._committed
        if self._plateau is None or self.is_restoring:
            return False
        if committed.time_s >= committed.version_s + self._max_absence_s:
            return bool(committed.restorable_counts[~committed.suspects].any())
        is_damaged = self._damaged & _find_replaceable(committed)
        return bool(committed.restorable_counts.any() or is_damaged.any())

    @property
    def _max_absence_s(self) -> float:
        return max(self._settings.contact_wait_s, MIN_ABSENCE_S)

    @property
    def awaits_satellites(self) -> bool:
        """Whether the job needs a further report, or a restoration, before it finishes."""
        return bool(self._find_awaited_satellites())

    @property
    def _needs_reports(self) -> bool:
        """Whether a satellite may have lost tiles without reporting it."""
        return self._may_have_losses or (self._has_silence and self._has_unscheduled_faults)

    def note_unscheduled_fault(self) -> None:
        self._has_unscheduled_faults = True

    def add_faults(self, faults: Iterable[Fault]) -> None:
        """Once one of faults has damaged a disk, the job cannot finish without a later report."""
        if damaging := [fault for fault in faults if fault.kind in DAMAGING_FAULT_KINDS]:
            self._pending_faults += damaging
            self._pending_faults.sort(key=lambda fault: -fault.time_s)

    def _apply_faults(self, time_s: float) -> None:
        while self._pending_faults and self._pending_faults[-1].time_s < time_s:
            self._damaged[list(self._pending_faults.pop().targets)] = True

    def build_restoration_snapshot(self, committed: CommittedState) -> PlannerInput:
        """Return the snapshot of committed for an epoch that only polls and restores."""
        possibly_leased = tuple(np.flatnonzero(self._possibly_leased).tolist())
        return replace(committed.build_snapshot(), possibly_leased=possibly_leased)

    def note_absent_satellites(self, satellites: set[int]) -> None:
        """satellites are down for a reason outside the mission, such as a failed host."""
        since_s, time_s = self._absent_since_s, self._committed.time_s
        self._absent_since_s = {node: since_s.get(node, time_s) for node in satellites}

    def _find_awaited_satellites(self) -> set[int]:
        """Return the satellites that may report lost tiles, return them, or need a restoration.

        Mission time does not repair a host, and `resume` needs some to restore its tiles. Absent
        satellites are therefore awaited only for MIN_ABSENCE_S or contact_wait_s. The others, which
        they may cut off, are then awaited for half of the time up to the horizon.
        """
        committed = self._committed
        first_absence_s = min(self._absent_since_s.values(), default=math.inf)
        if 2 * committed.time_s >= first_absence_s + self._settings.horizon_s:
            return set()
        is_awaited = self._unreported | committed.restorable_counts.any(axis=1)
        if self.has_result and self._damaged.any():
            is_awaited |= self._damaged & _find_replaceable(committed)
        missing = list_intervals(committed.ownership, committed.ownership.is_missing)
        for satellite, (_, lost) in self._provisional_losses.items():
            if not committed.has_archive:  # Only a retained or a transferred tile has a copy.
                copies = committed.retained[:, :2].tolist()
                copies += committed.ledger.list_locked_ranges()[["first", "stop"]].tolist()
                lost = intersect_ranges(lost, merge_ranges(map(tuple, copies)))
            is_awaited[satellite] |= bool(subtract_ranges(lost, missing))
        is_awaited |= self._unsearched & committed.ownership.is_missing.any()
        awaited = {*np.flatnonzero(is_awaited).tolist(), *(row[2] for row in self._find_copies())}
        expired_s = committed.time_s - self._max_absence_s
        return awaited - {
            node for node, since_s in self._absent_since_s.items() if since_s <= expired_s
        }

    def add_commit(self, plan: Plan, commit: Commit, committed: CommittedState) -> None:
        """committed is the state after commit, which ends the epoch of plan."""
        # A report may list only some copies, and the tiles of an open transfer cannot return.
        if (copies := self._find_copies()) and not (
            commit.returns or len(self._committed.ledger.list_locked_ranges())
        ):
            self._lost_copies |= {row for row in copies if commit.reported[row[2]]}
        # A fault damages its disk at the end of its epoch, so only a later report shows the loss.
        self._apply_faults(plan.schedule.start_s)
        self._update_awaited_reports(commit)
        self._apply_faults(committed.time_s)
        self._committed = committed
        if commit.leader is not None or commit.get_round() is not None:
            self._plateau = None
        self._may_have_losses |= bool(len(commit.lost))
        self._has_silence |= bool(commit.silent.any())
        if commit.get_round() is not None and not self.is_restoring:
            self._add_round(plan)
            if commit.model is not None:
                self._add_version(commit.model, commit.reported)

    def _update_awaited_reports(self, commit: Commit) -> None:
        previous, is_complete = self._committed, commit.find_complete_reports()
        may_be_damaged = self._has_unscheduled_faults or previous.time_s <= self._disk_faults_end_s
        if self.is_restoring and self._needs_reports and may_be_damaged:
            self._unreported |= commit.silent & ~previous.silent & _find_replaceable(previous)
        self._unreported &= ~is_complete
        self._unsearched &= ~is_complete
        self._damaged &= ~is_complete
        self._possibly_leased &= ~commit.reported | (commit.leader is not None)
        for satellite, (epoch, _) in list(self._provisional_losses.items()):
            if is_complete[satellite] and epoch <= commit.epoch:
                del self._provisional_losses[satellite]
        if len(commit.lost):
            lost = merge_ranges(commit.lost[["first", "stop"]].tolist())
            missing = list_intervals(previous.ownership, previous.ownership.is_missing)
            if subtract_ranges(lost, missing):
                self._unsearched |= not previous.has_archive
                self._lost_copies.clear()

    def add_delivery(self, delivery: Delivery, committed: CommittedState) -> None:
        """committed is the state after delivery."""
        self._committed = committed
        if delivery.checkpoints and not self.is_restoring:
            self._add_version(delivery.checkpoints[-1].model, np.zeros_like(self._unreported))

    def add_change_of_leader(self, committed: CommittedState) -> None:
        """committed is the state after a Lease or a Succession."""
        self._committed, self._possibly_leased = committed, np.ones_like(committed.silent)

    def _add_version(self, model: ModelVersion, reported: BoolArray) -> None:
        """reported holds the satellites whose last report is as recent as model."""
        if self._settings.has_fixed_duration:
            return
        committed = self._committed
        margins = self._list_margins(TARGET_STREAK)
        if not find_target_round(margin >= 0 for margin in margins):
            self._plateau = self._find_plateau(margins[-1], model.loss or 0.0)
        elif committed.version_s <= self._settings.horizon_s:
            self.target_epoch = committed.epoch
            if self._needs_reports:
                is_current = reported & (not committed.has_archive)
                self._unreported |= _find_replaceable(committed) & ~is_current

    def add_provisional_commit(self, commit: Commit) -> None:
        """Await the satellites with losses in commit, which may never reach the committed chain."""
        for satellite in set(commit.lost["satellite"].tolist()):
            rows = commit.lost[commit.lost["satellite"] == satellite][["first", "stop"]]
            self._provisional_losses[satellite] = commit.epoch, merge_ranges(rows.tolist())

    def poll_satellites(self) -> None:
        """Await a report from every satellite, since any may have lost tiles after its last."""
        self._unreported = np.ones_like(self._unreported)

    def find_stop(self, read_clock_s: Callable[[], float]) -> Stop | None:
        """Return why no epoch follows the last commit, or None if one does."""
        committed = self._committed
        if self.is_restoring or self._restores_after_plateau:
            if self._restoration_start_clock_s is None:
                self._restoration_start_clock_s = read_clock_s()
            timeout_s = self._scenario.cluster.restoration_timeout_s
            if not self.awaits_satellites:
                reason = "a host is absent" if committed.has_archive else "ground.archive = false"
                return self.build_stop("reached", reason)
            if read_clock_s() - self._restoration_start_clock_s >= timeout_s:
                return self.build_stop("reached", f"cluster.restoration_timeout_s = {timeout_s:g}")
        if committed.time_s >= self._settings.horizon_s:
            return self._build_horizon_stop()
        return None if self._restores_after_plateau else self._plateau

    def _find_copies(self) -> set[tuple[int, int, int]]:
        """Return the copies of missing tiles that other satellites may still hold."""
        rows = list_reclaimable(self._committed.ownership, self._committed.retained)
        return set(rows) - self._lost_copies

    def find_deadline_stop(self, deadline_s: float) -> Stop | None:
        """Return the stop that replaces an epoch whose deadline_s is after the horizon."""
        return self._build_horizon_stop() if deadline_s > self._settings.horizon_s else None

    def build_stop(self, status: FinishStatus, reason: str) -> Stop:
        """Return status and reason. After the training, reason only ends the restoration."""
        if self._plateau is not None and self._restores_after_plateau:
            return self._plateau
        if not self.is_restoring:
            return status, reason
        if missing_count := self._count_missing_tiles():
            return "reached", _format_unrestored_reason(missing_count, reason)
        return "reached", "target reached"

    def _count_missing_tiles(self) -> int:
        ownership = self._committed.ownership
        return int(ownership.counts[1].sum()) + ownership.missing_ground_count

    def _build_horizon_stop(self) -> Stop:
        committed, reason = self._committed, f"training.horizon_s = {self._settings.horizon_s:g}"
        if not self.is_restoring:
            result = (
                "trained until"
                if self._settings.has_fixed_duration
                else "target not reached within"
            )
            reason = (
                f"{result} {reason}: {np.count_nonzero(committed.silent)} "
                f"silent satellites, {self._count_missing_tiles()} missing tiles"
            )
        return self.build_stop("horizon", reason)

    def count_target_streak(self) -> int:
        """Return how many of the last TARGET_STREAK versions meet the target in a row."""
        if self._settings.has_fixed_duration:
            return 0
        margins = reversed(self._list_margins(TARGET_STREAK))
        return len(list(takewhile(lambda margin: margin >= 0, margins)))

    def _list_margins(self, round_count: int) -> list[float]:
        """Return by how much each of the last round_count versions exceeds both targets."""
        committed, settings = self._committed, self._settings
        return [
            min(accuracy - settings.target_accuracy, recall - (settings.target_class_recall or 0))
            for accuracy, recall in zip(
                committed.accuracies[-round_count:],
                committed.min_recalls[-round_count:],
                strict=True,
            )
        ]

    def _add_round(self, plan: Plan) -> None:
        committed, schedule = self._committed, plan.schedule
        if self._scenario.training.is_asynchronous:
            return  # The plateau test is calibrated for synchronous rounds.
        if schedule.get_recipe().stage is not Stage.WHOLE:
            return  # A smaller stage that stalls is released. Only the whole model can plateau.
        id_count = committed.ownership.class_offsets[-1]
        if committed.captures and committed.captures.stop_numbers.sum() < SETTLED_SHARE * id_count:
            return
        counts = np.stack((committed.ownership.counts[0], committed.restorable_counts))
        # The ground is one more owner. If it trains, the tiles in orbit have not been reached yet.
        counts = np.pad(counts, ((0, 0), (0, 1), (0, 0)))
        counts[0, -1] = committed.ownership.ground_counts
        is_reached = np.append(schedule.eligible & (not schedule.ground_round), True)
        is_reached[list(schedule.standbys)] = True
        silent = np.append(committed.silent, False)
        self._detector.add_round(counts, silent, is_reached, schedule.get_trainer_counts())

    def _find_plateau(self, margin: float, loss: float) -> Stop | None:
        """Pass the newest version to the detector."""
        committed = self._committed
        version = VersionResult(
            accuracy=committed.accuracies[-1],
            min_recall=committed.min_recalls[-1] if self._settings.target_class_recall else 0.0,
            margin=margin,
            loss=loss,
            moved_tile_count=committed.moved_tile_count,
            time_s=committed.version_s,
        )
        if not (
            self._settings.stop_on_plateau and (plateau := self._detector.add_version(version))
        ):
            return None
        accuracy, round_count = plateau
        evidence = f"the validation accuracy has stayed at {accuracy:.3f} for {round_count} rounds"
        if accuracy * committed.ownership.counts.shape[2] < CHANCE_ACCURACY_FACTOR:
            return "diverged", f"training has diverged or does not learn: {evidence}"
        return "plateau", f"training has plateaued below the target: {evidence}"
