"""Runs a seed, checks its history, and counts what it covered."""

import hashlib
import traceback
from collections import Counter
from dataclasses import dataclass

import numpy as np

from orbital_rebalancer.base.ranges import count_tiles
from orbital_rebalancer.checker.check import CheckResult, check_history
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import Rewound
from orbital_rebalancer.records.log import Commit, Plan, decode_log_record
from orbital_rebalancer.records.scheduled_transfers import get_spans
from orbital_rebalancer.simulation.budget_simulator import FIRST_BUDGET_SEED, BudgetSimulation
from orbital_rebalancer.simulation.capture_simulator import CAPTURE_SEEDS, CaptureSimulation
from orbital_rebalancer.simulation.custody_simulator import FIRST_CUSTODY_SEED, CustodySimulation
from orbital_rebalancer.simulation.driver import InProcessCluster, split_history
from orbital_rebalancer.simulation.fedbuff_simulator import (
    FEDBUFF_SEEDS,
    FedBuffSimulation,
    count_fedbuff_features,
)
from orbital_rebalancer.simulation.ground_simulator import GROUND_SEEDS, GroundSimulation
from orbital_rebalancer.simulation.meter_audit import assert_meter_covers_debits
from orbital_rebalancer.simulation.orbit_coverage import list_orbit_features
from orbital_rebalancer.simulation.orbit_jobs import FIRST_ORBIT_SEED
from orbital_rebalancer.simulation.orbit_simulator import OrbitSimulation
from orbital_rebalancer.simulation.progress import ProgressOracle
from orbital_rebalancer.simulation.simulator import Simulation
from orbital_rebalancer.simulation.storage_faults import (
    FIRST_STORAGE_SEED,
    build_storage_simulation,
)
from orbital_rebalancer.simulation.strict_simulator import FIRST_STRICT_SEED, StrictOrbitSimulation
from orbital_rebalancer.simulation.table_simulator import (
    TABLE_SEEDS,
    build_table_cluster,
    draw_table_case,
)
from orbital_rebalancer.simulation.world_simulator import FIRST_WORLD_SEED, WorldSimulation


@dataclass(frozen=True)
class SeedResult:
    """The outcome of one seed."""

    seed: int
    error: str | None
    """The traceback of a deadlock, a stall or an exception in the production code."""
    check: CheckResult
    coverage: Counter[str]
    digest: str
    """SHA-256 of the log, the history and the final disks."""

    @property
    def failures(self) -> list[str]:
        """Empty if the seed passes."""
        return [*([self.error] if self.error else []), *list_check_failures(self.check)]


def list_check_failures(check: CheckResult) -> list[str]:
    """No evidence is lost in a simulation, so nothing may stay unverified."""
    return [
        *(f"{item.promise} {item.code}: {item.message}" for item in check.violations),
        *(f"unverified {code}: {count}" for code, count in check.unverified.items()),
    ]


def _build_simulation(seed: int) -> Simulation:
    if seed in CAPTURE_SEEDS:
        return CaptureSimulation(seed)
    if seed in GROUND_SEEDS:
        return GroundSimulation(seed)
    if seed in FEDBUFF_SEEDS:
        return FedBuffSimulation(seed)
    if seed >= FIRST_WORLD_SEED:
        return WorldSimulation(seed)
    if seed >= FIRST_STRICT_SEED:
        return StrictOrbitSimulation(seed)
    if seed >= FIRST_STORAGE_SEED:
        return build_storage_simulation(seed)
    if seed >= FIRST_CUSTODY_SEED:
        return CustodySimulation(seed)
    if seed >= FIRST_BUDGET_SEED:
        return BudgetSimulation(seed)
    return OrbitSimulation(seed) if seed >= FIRST_ORBIT_SEED else Simulation(seed)


def _audit_run(run: Simulation | InProcessCluster, repair_s: float) -> None:
    payloads = [entry.payload for entry in run.log.read_entries()]
    assert_meter_covers_debits(run.job.world.energy, payloads, run.events)
    ProgressOracle(run.job, payloads, run.events, repair_s).assert_progress()


def _run_table_seed(seed: int) -> SeedResult:
    cluster, error = build_table_cluster(draw_table_case(seed)), None
    try:
        while cluster.run_step():
            pass
        _audit_run(cluster, 0.0)
    except Exception:
        error = traceback.format_exc()
    check, entries = cluster.check_history(), list(cluster.log.read_entries())
    features = list_orbit_features((entry.payload for entry in entries), cluster.events)
    coverage = Counter(f"seeds.{feature}" for feature in features)
    coverage.update(f"fault.{fault.kind}" for fault in cluster.job.faults)
    coverage["examined_events"] = check.event_count
    digest = hashlib.sha256(encode([entries, cluster.events])).hexdigest()
    return SeedResult(seed, error, check, coverage, digest)


def run_seed(seed: int) -> SeedResult:
    """Simulate seed. The checker examines the history even if the run ends in an error."""
    if seed in TABLE_SEEDS:
        return _run_table_seed(seed)
    simulation, error = _build_simulation(seed), None
    try:
        simulation.run()
        _audit_run(simulation, simulation.repair_s)
    except Exception:
        error = traceback.format_exc()
    job, log, events = simulation.job, simulation.log, simulation.events
    entries = list(log.read_entries())
    stores = {node.endpoint: node.disk.copy_files() for node in simulation.satellites}
    world, contacts = job.build_world_record(), job.world.contacts.rows
    tensors = simulation.tensors.archive
    terms, files = log.read_terms(), split_history(events)
    check = check_history(job.scenario, entries, terms, files, world, contacts, stores, tensors)
    coverage = _count_coverage(simulation)
    if seed >= FIRST_ORBIT_SEED:
        features = list_orbit_features((entry.payload for entry in entries), events)
        coverage.update(f"seeds.{feature}" for feature in features)
    if job.scenario.training.is_asynchronous:
        buffer_size = job.scenario.training.get_buffer_size(len(stores))
        coverage += count_fedbuff_features((entry.payload for entry in entries), buffer_size)
    coverage["examined_events"] = check.event_count
    digest = hashlib.sha256(encode([entries, events, stores])).hexdigest()
    return SeedResult(seed, error, check, coverage, digest)


def _count_coverage(simulation: Simulation) -> Counter[str]:
    coverage = Counter({f"fault.{kind}": count for kind, count in simulation.fault_counts.items()})
    coverage["failovers"] = len(simulation.coordinators) - 1
    coverage["rewound_plans"] = sum(isinstance(event, Rewound) for event in simulation.events)
    satellite_count = len(simulation.satellites)
    restoration_ids: list[int] = []
    for entry in simulation.log.read_entries():
        record = decode_log_record(entry.payload)
        if isinstance(record, Plan) and record.attempt == 0:
            schedule, ids = record.schedule, get_spans(record.schedule, record.epoch)["transfer_id"]
            restoration_ids += ids[schedule.transfers["source"] >= satellite_count].tolist()
            coverage.update(
                striped_rounds=int(bool(schedule.stripe_bounds)),
                continued_tiles=int((schedule.transfers["tile_count"] == 0).sum()),
                hops_after_deadline=int((schedule.hops["end_s"] > schedule.deadline_s).sum()),
            )
        elif isinstance(record, Plan):
            coverage["amendments"] += 1
        elif isinstance(record, Commit):
            if record.get_round() is not None:
                coverage[f"rounds.{schedule.get_recipe().algorithm}"] += 1
            for report in record.captures or ():
                coverage["captured_tiles"] += count_tiles(report.tiles)
            sizes = record.handoffs["stop"] - record.handoffs["first"]
            is_restored = np.isin(record.get_handoff_ids(), restoration_ids)
            coverage.update(
                epochs=1,
                rounds=int(record.get_round() is not None),
                rewinds=sum(count > 0 for _, count in record.rewinds),
                later_handoffs=int(np.sum(record.handoff_epochs != record.epoch)),
                missed_hops=sum(len(hops or ()) for hops in record.missed_hops),
                refusals=len(record.refusals),
                moved_tiles=int(sizes[~is_restored].sum()),
                restored_tiles=int(sizes[is_restored].sum()),
            )
    return coverage
