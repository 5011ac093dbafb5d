"""The seeds of FedBuff: every fault of the other ranges, on slices, trainings and the buffer."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import replace
from functools import cache
from typing import Any

import numpy as np

from orbital_rebalancer.execution.bit_flips import FlipSchedule
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.planning.demand import Demand, PolicyContext
from orbital_rebalancer.planning.scheduling.links import get_links
from orbital_rebalancer.protocol.leading.lookahead import EpochPlanner
from orbital_rebalancer.protocol.state.committed_state import CommittedState
from orbital_rebalancer.records.log import Commit, Finish, Plan, decode_log_record
from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.simulation.jobs import ShuttlePolicy, build_custom_job
from orbital_rebalancer.simulation.orbit_simulator import ORBIT_FAULT_RATES
from orbital_rebalancer.simulation.simulator import Simulation
from orbital_rebalancer.simulation.world_simulator import WEAK_BATTERY, WorldSimulation

FEDBUFF_SEEDS = range(13_000_000, 14_000_000)
FIRST_FULL_BUFFER_SEED = 13_500_000
"""From this seed on, the buffer is as large as the fleet, so one absent satellite shrinks it."""
FAULT_EPOCH_COUNT = 40
RECOVERY_EPOCH_COUNT = 400
MOVING_S = 400.0
MIN_SPARE_WH = 0.5
"""A satellite with less energy need not have contributed."""

COMMON_OVERRIDES: dict[str, Any] = {
    "ground.terminal_count": 3,
    "ground.stations": [[46.0, -119.0], [26.0, 50.5], [-33.9, 151.2], [0, -60], [-33.9, 18.5]],
    "ground.uplink_rate_bps": 5e7,
    "data.tiles_per_satellite": 40,
    "energy.allowance_wh_per_orbit": 1000,
    "training.algorithm": "fedbuff",
    "training.buffer_size": 3,
    "training.samples_per_round": 16,
    "training.batch_size": 8,
    "training.tiles_per_s": 2,
    "training.horizon_s": 100_000,
    "faults.random_max_duration_s": 40,
    "planner.policy": "none",
}
MOVING_OVERRIDES = {"planner.policy": f"{__name__}:TimedShuttlePolicy"}
FEDBUFF_OVERRIDES: tuple[dict[str, Any], ...] = (
    {},
    {"training.buffer_size": 1},
    MOVING_OVERRIDES,
    MOVING_OVERRIDES | {"ground.archive": False, "training.buffer_size": 2},
    MOVING_OVERRIDES
    | {"data.tile_bytes": 1e9, "ground.uplink_rate_bps": 1e9, "data.tiles_per_satellite": 16},
    {"ground.uplink_rate_bps": 5e6, "training.buffer_size": 1, "training.staleness_exponent": 1},
    WEAK_BATTERY | MOVING_OVERRIDES | {"training.horizon_s": 100_000},
    {"energy.initial_wh": 48.15, "energy.allowance_wh_per_orbit": 190},
    {"training.preinstalled": True, "training.update_bits": 64, "training.replay_share": 0.5},
    {"constellation.altitude_km": 1200, "ground.uplink_rate_bps": 1e6, "ground.archive": False},
    {"data.capture_duration_s": 300, "planner.policy": "full"},
)


class TimedShuttlePolicy(ShuttlePolicy):
    """Stops at MOVING_S, so that the buffer can fill."""

    def compute_demand(self, context: PolicyContext) -> Demand:
        if context.time_s < MOVING_S:
            return super().compute_demand(context)
        return Demand.from_targets(context.held_counts, context.held_counts)


@cache
def build_fedbuff_job(index: int, has_full_buffer: bool = False) -> Job:
    overrides = COMMON_OVERRIDES | {"seed": index} | FEDBUFF_OVERRIDES[index]
    if has_full_buffer:
        overrides["training.buffer_size"] = build_fedbuff_job(index).world.satellite_count
    return build_custom_job(overrides)


class FedBuffSimulation(WorldSimulation):
    """After the faults, a step must apply an update of every satellite in contact."""

    def __init__(self, seed: int) -> None:
        self._job_index = seed % len(FEDBUFF_OVERRIDES)
        job = build_fedbuff_job(self._job_index, seed >= FIRST_FULL_BUFFER_SEED)
        Simulation.__init__(self, seed, job, ORBIT_FAULT_RATES)
        self._start_schedule()
        self.has_barrier, self._flips = True, FlipSchedule(self.job.faults)
        self._fault_end_s = max((fault.end_s for fault in self.job.faults), default=0.0)
        self._recovery_epoch = self._examined_epoch = self._entry_count = 0
        self._contributors: set[int] = set()
        self._is_accurate = False

    def _adapt_job(self, job: Job) -> Job:
        """The key only tells the leader that scheduled faults may interrupt a training."""
        job = super()._adapt_job(job)
        scenario = apply_overrides(job.scenario, {"faults.random_per_hour": 1e-9}, validate=False)
        return replace(job, scenario=scenario)

    def _build_planner(self) -> EpochPlanner:
        return self.job.planner

    def _update_phase(self, step: int) -> bool:
        committed = self.coordinators[-1].leader.committed
        if committed.epoch >= FAULT_EPOCH_COUNT:
            self._rates.clear()
        if self._has_finished or self._rates or self._time_s < self._fault_end_s:
            return self._has_finished
        self._recovery_epoch = self._recovery_epoch or committed.epoch
        epoch_count = committed.epoch - self._recovery_epoch
        if self.job.scenario.faults.has_bursts:  # They never end.
            return epoch_count > FAULT_EPOCH_COUNT
        if committed.epoch == self._examined_epoch:
            return False
        self._examined_epoch, pending = committed.epoch, self._find_pending(committed)
        assert epoch_count < RECOVERY_EPOCH_COUNT, f"no recovery: {pending=}, {self._contributors=}"
        return bool(self._contributors) and not pending

    def _find_pending(self, committed: CommittedState) -> set[int]:
        """Return the satellites in contact with a station that lack tiles, or a used update."""
        for entry in self.log.read_entries(self._entry_count):
            record, self._entry_count = decode_log_record(entry.payload), self._entry_count + 1
            applied = (
                record.exchange.applied if isinstance(record, Commit) and record.exchange else ()
            )
            self._contributors.update(row[0] for row in applied if row[1] > self._recovery_epoch)
        links = get_links(self.job.world, committed.time_s, committed.time_s)
        reachable = set(links.source[links.target >= len(self.satellites)].tolist())
        spare_wh = committed.levels_wh - self.job.world.energy.get_floors(committed.time_s)
        reachable &= set(np.flatnonzero(spare_wh > MIN_SPARE_WH).tolist())
        holders = set(np.flatnonzero(committed.ownership.counts[0].sum(axis=1)).tolist())
        pending = set(np.flatnonzero(committed.restorable_counts.sum(axis=1)).tolist())
        return reachable & (pending | (holders - self._contributors))

    def handle_finish(self, finish: Finish) -> None:
        committed = self.coordinators[-1].leader.committed
        assert not committed.ownership.counts[0].any(), f"the job ended: {finish.reason}"
        self._has_finished = True


def count_fedbuff_features(payloads: Iterable[bytes], buffer_size: int) -> Counter[str]:
    counts = Counter[str]()
    for record in map(decode_log_record, payloads):
        if isinstance(record, Plan) and (exchange := record.schedule.exchange):
            ends_s = record.schedule.training["end_s"]
            counts["fedbuff.continued_uplinks"] += int((exchange.sessions["first_byte"] > 0).sum())
            counts["fedbuff.long_trainings"] += int((ends_s > record.schedule.deadline_s).sum())
        elif isinstance(record, Commit) and (outcome := record.exchange):
            counts["fedbuff.smaller_steps"] += 0 < len(outcome.applied) < buffer_size
            counts["fedbuff.stale_updates"] += sum(row[2] > 0 for row in outcome.applied)
            counts.update(f"fedbuff.discards.{row[2]}" for row in outcome.discards)
    return counts
