"""The loads that the log charges, whether or not a satellite has debited them."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.facts import Charge
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.run_directory import WorldRecord


def list_bundle_charges(log: LogReplay) -> FloatArray:
    """Return (satellite, start_s, end_s, power_w) rows of the last Charge of each key."""
    loads = {fact.key: fact.loads for fact in log.facts.values() if isinstance(fact, Charge)}
    return np.reshape([load for rows in loads.values() for load in rows], (-1, 4))


def iterate_plan_charges(log: LogReplay, world: WorldRecord) -> Iterator[FloatArray]:
    """Yield the same rows for each plan of all forks, without what the log has as refused."""
    refusals: dict[tuple[int, int], dict[int, int]] = defaultdict(dict)
    for epoch, attempt, satellite, admission in log.refusals:
        refusals[epoch, attempt][satellite] = admission
    for key, (plan, _, _) in log.plans.items():
        admissions, tables = np.zeros(len(log.genesis.node_names), np.int8), []
        for satellite, admission in refusals.get(key, {}).items():
            admissions[satellite] = admission
        hops, training = plan.schedule.hops, plan.schedule.training
        hop_limits = np.where(hops["kind"] == HopKind.TILES, Admission.ALL, Admission.RELAY_ONLY)
        for rows, column, powers_w, limits in (
            (hops, "source", world.transmit_w, hop_limits),
            (hops, "target", world.receive_w, hop_limits),
            (training, "satellite", world.compute_w, Admission.NO_TRANSFERS),
            (plan.schedule.build_step_rows(), "satellite", world.compute_w, Admission.RELAY_ONLY),
        ):
            is_admitted = admissions[rows[column]] <= limits
            rows = rows[is_admitted & (rows[column] < log.satellite_count)]
            columns = rows[column], rows["start_s"], rows["end_s"], powers_w[rows[column]]
            tables.append(np.column_stack(columns))
        yield np.concatenate(tables)
