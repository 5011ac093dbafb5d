"""The oracle for progress in mission time. It examines the log of a run in any mode.

While the faults do not change, a version must follow before a trainer could have completed
MAX_CYCLE_COUNT cycles (see training_cycles.py). Under FedBuff, so must each satellite's update.
"""

import heapq
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.protocol.ground.ground_log import GroundLog
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.chain import ChainResolver, decode_entry, get_author
from orbital_rebalancer.records.history import FaultInjected, HistoryEvent
from orbital_rebalancer.records.log import Commit, Plan
from orbital_rebalancer.scenario.faults import PROCESS_FAULT_KINDS, Fault
from orbital_rebalancer.simulation.training_cycles import CycleCost, CycleModel

MAX_CYCLE_COUNT = 15
"""Replacing a failed node takes five exchanges, none of which needs more than a cycle.

These are its missed report, a probe, the Grant, the model and a round. Three nodes may have failed.
"""


class Stall(NamedTuple):
    """An interval without a version, or without an update of satellite."""

    cycle_count: int
    start_s: float
    end_s: float
    trainer: int
    """The node that could have completed cycle_count cycles in the interval."""
    satellite: int | None = None


class _Snapshot(NamedTuple):
    """The state after a log entry."""

    time_s: float
    committed: CommittedState
    leaders: frozenset[int]
    """The newest leader in orbit of each fork that the ground can still commit."""
    is_training: bool


def _is_modelled(fault: Fault) -> bool:
    """Whether fault only changes the contacts. Nothing is expected during any other."""
    if fault.kind in PROCESS_FAULT_KINDS:
        return not fault.includes_coordinator
    return fault.kind in ("partition", "link_drop", "slow_link")


def _find_leaders(resolver: ChainResolver, log: GroundLog) -> frozenset[int]:
    leaves = {resolver.head_hash: get_author(log.head) if log.head else None}
    digests = set(leaves)
    for digest, record in resolver.provisional.items():
        if record.previous_hash in digests:
            digests.add(digest)
            leaves.pop(record.previous_hash, None)
            leaves[digest] = get_author(record)
    return frozenset(leader for leader in leaves.values() if leader is not None)


def _find_owners(committed: CommittedState) -> set[int]:
    """Return the satellites with tiles, or else the ground if it has any."""
    ownership = committed.ownership
    satellites = set(np.flatnonzero(ownership.counts[0].sum(axis=1)).tolist())
    return satellites or ({ownership.satellite_count} if ownership.ground_counts.any() else set())


def _find_buffered(committed: CommittedState) -> set[int]:
    """A second update of these satellites would repeat tiles, so FedBuff would discard it."""
    return {update.satellite for update in committed.get_exchange().buffer}


class ProgressOracle:
    """Faults that events does not record as FaultInjected must have ended by start_s."""

    def __init__(
        self,
        job: Job,
        payloads: Iterable[bytes],
        events: Iterable[HistoryEvent],
        start_s: float = 0.0,
    ) -> None:
        self._job, self._training, self._start_s = job, job.scenario.training, start_s
        self._faults = {
            Fault(item.time_s, item.kind, item.targets, item.includes_coordinator, item.duration_s)
            for item in events
            if isinstance(item, FaultInjected)
        }
        self._snapshots: list[_Snapshot] = []
        self._update_times_s: list[list[float]] = [[] for _ in range(job.world.satellite_count)]
        self._cost = self._get_nominal_cost()
        self._replay_log(payloads)

    def _get_nominal_cost(self) -> CycleCost:
        scenario, model_bits = self._job.scenario, 8 * self._training.model_bytes
        sample_count = self._training.samples_per_round
        sample_count = 1 if isinstance(sample_count, str) else sample_count
        if tiles_per_s := scenario.ground.tiles_per_s:
            tile_bits = 8 * scenario.data.tile_bytes
            return CycleCost(0.0, sample_count / tiles_per_s, sample_count * tile_bits)
        return CycleCost(model_bits, sample_count / self._job.world.tiles_per_s.min(), model_bits)

    def _replay_log(self, payloads: Iterable[bytes]) -> None:
        """A round takes as long as the longest computation of any plan, and the ground's commit."""
        log, resolver = GroundLog(self._job.build_leader_config(0), 0), ChainResolver()
        time_s, round_s = 0.0, self._cost.round_s
        for payload in payloads:
            log.add_entry(entry := decode_entry(payload), payload)
            resolver.add_entry(entry)
            record, committed = entry.record, log.committed
            time_s = max(time_s, log.journal.time_s, committed.time_s)
            if isinstance(record, Plan):
                rows = record.schedule.training
                training_s = (rows["end_s"] - rows["start_s"]).max(initial=0.0)
                round_s = max(round_s, training_s + record.schedule.step_s)
            elif isinstance(record, Commit) and record.exchange:
                senders = {update.satellite for update in record.exchange.arrivals}
                for satellite in senders | _find_buffered(self._snapshots[-1].committed):
                    self._update_times_s[satellite].append(time_s)
            is_training = bool(_find_owners(committed)) and not log.stopping.has_result
            leaders = _find_leaders(resolver, log)
            self._snapshots.append(_Snapshot(time_s, committed, leaders, is_training))
        finish = log.finish
        has_given_up = finish and finish.status in ("horizon", "infeasible")
        if finish and has_given_up and "training.energy_budget_wh" not in finish.reason:
            time_s = max(time_s, self._training.horizon_s)
            self._snapshots.append(self._snapshots[-1]._replace(time_s=time_s))
        round_s += self._job.scenario.ground.round_overhead_s
        self._cost = self._cost._replace(round_s=float(round_s))

    def list_stalls(self, min_cycle_count: int = MAX_CYCLE_COUNT) -> list[Stall]:
        """Return the intervals in which at least min_cycle_count cycles were possible."""
        if self._job.scenario.faults.has_bursts or not self._snapshots:  # Bursts never end.
            return []
        version_times_s = [snapshot.committed.version_s for snapshot in self._snapshots]
        series: dict[int | None, list[float]] = {None: version_times_s}
        if self._training.is_asynchronous:
            series.update(enumerate(self._update_times_s))
        return [
            stall
            for satellite, times_s in series.items()
            for start_s, end_s in self._split_mission(times_s)
            if end_s - start_s >= min_cycle_count * self._cost.round_s
            for stall in self._measure_interval(start_s, end_s, satellite)
            if stall.cycle_count >= min_cycle_count
        ]

    def _split_mission(self, progress_times_s: list[float]) -> Iterator[tuple[float, float]]:
        """Yield the intervals without progress in which no fault begins or ends."""
        end_s = self._snapshots[-1].time_s
        times_s = {self._start_s, end_s, *progress_times_s}
        times_s.update(time_s for fault in self._faults for time_s in (fault.time_s, fault.end_s))
        for previous, snapshot in pairwise(self._snapshots):
            if previous.is_training != snapshot.is_training:
                times_s.add(snapshot.time_s)
        return pairwise(sorted(time_s for time_s in times_s if self._start_s <= time_s <= end_s))

    def _measure_interval(
        self, start_s: float, end_s: float, satellite: int | None
    ) -> Iterator[Stall]:
        faults = [fault for fault in self._faults if fault.time_s <= start_s < fault.end_s]
        first = bisect_right(self._snapshots, start_s, key=lambda item: item.time_s) - 1
        snapshots = [item for item in self._snapshots[first:] if item.time_s <= end_s]
        committed = snapshots[0].committed
        if not snapshots[0].is_training or not all(map(_is_modelled, faults)):
            return
        owners = [_find_owners(item.committed) for item in snapshots]
        trainers = set.intersection(*owners)
        trainers &= trainers if satellite is None else {satellite} - _find_buffered(committed)
        world, gate = self._job.world, self._job.build_gate(faults, None)
        planned, working = (
            CycleModel(world, self._training, self._cost, (start_s, end_s), get_factor)
            for get_factor in (lambda *_: 1.0, partial(gate.measure_link, time_s=start_s))
        )
        step_size = 1
        if self._training.is_asynchronous and satellite is None:
            step_size = self._training.get_buffer_size(world.satellite_count)
        for interval_s in self._exclude_leader_waits((working, planned), snapshots, start_s, end_s):
            time_s = max(committed.time_s, interval_s[0])
            arguments = committed.predict_idle_levels(world.energy, time_s), interval_s
            counts = {node: working.count_cycles(node, *arguments) for node in set.union(*owners)}
            if not any(counts[node] for node in trainers):
                continue
            trainer = max(sorted(trainers), key=counts.__getitem__)
            step_counts = [counts[trainer]]
            if step_size > 1:  # A step of FedBuff waits for the slowest satellite that it needs.
                working_nodes = set(filter(working.has_pass, counts))
                step_counts = heapq.nlargest(step_size, map(counts.__getitem__, working_nodes))
                if len(step_counts) < step_size:  # Only a pass shows that the others have failed.
                    failed_nodes = filter(planned.has_pass, counts.keys() - working_nodes)
                    step_counts += (planned.count_cycles(node, *arguments) for node in failed_nodes)
            yield Stall(min(counts[trainer], *step_counts), *interval_s, trainer, satellite)

    @staticmethod
    def _exclude_leader_waits(
        models: tuple[CycleModel, ...], snapshots: list[_Snapshot], start_s: float, end_s: float
    ) -> Iterator[tuple[float, float]]:
        """Yield the parts of the interval in which no leader awaits its first way to a station.

        Until then, the ground cannot tell that leader from one that has failed. models has the
        contacts with and without the faults, since a failed leader has a way only in the latter.
        """
        leaders, first_s = set[int](), start_s
        for snapshot in snapshots:
            time_s = max(snapshot.time_s, first_s)
            for leader in sorted(snapshot.leaders - leaders):
                times_s = (model.find_delayed_delivery_s(leader, time_s) for model in models)
                if contact_s := max(filter(None, times_s), default=None):
                    if start_s < time_s:
                        yield start_s, time_s
                    start_s = max(start_s, contact_s)
            leaders |= snapshot.leaders
        if start_s < end_s:
            yield start_s, end_s

    def assert_progress(self) -> None:
        """Raise AssertionError for the longest stall, if there is one."""
        if stalls := self.list_stalls():
            stall = max(stalls, key=lambda item: item.cycle_count)
            name = self._job.world.node_names[stall.trainer]
            subject = "version" if stall.satellite is None else f"update of {name}"
            raise AssertionError(
                f"no {subject} from {stall.start_s:.0f} to {stall.end_s:.0f} s, in which "
                f"{name} could complete {stall.cycle_count} cycles of {self._cost}"
            )
