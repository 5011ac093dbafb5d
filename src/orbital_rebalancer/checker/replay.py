"""Checks the history against the log, satellite by satellite where the checks allow."""

from collections.abc import Mapping, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.checker.checksum_sums import check_checksum_sums
from orbital_rebalancer.checker.commit_log import LogReplay, Term
from orbital_rebalancer.checker.contributions import check_contributions, select_logged_trainings
from orbital_rebalancer.checker.custody import Custody
from orbital_rebalancer.checker.energy import EnergyCheck
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history import History
from orbital_rebalancer.checker.inventory import Stores
from orbital_rebalancer.checker.leadership import check_leadership
from orbital_rebalancer.checker.links import check_links
from orbital_rebalancer.checker.ownership import Ownership
from orbital_rebalancer.checker.routes import RouteCheck
from orbital_rebalancer.checker.stores import StoreFiles, verify_store
from orbital_rebalancer.checker.traffic import Traffic
from orbital_rebalancer.checker.workers import split_satellites, start_tasks
from orbital_rebalancer.records.arrays import Table
from orbital_rebalancer.records.run_directory import WorldRecord
from orbital_rebalancer.scenario.schema import Scenario

_INTERVAL = np.dtype([("satellite", "<i8"), ("epoch", "<i8"), ("start_s", "<f8"), ("end_s", "<f8")])


class Evidence(NamedTuple):
    """What a run recorded."""

    scenario: Scenario
    world: WorldRecord
    contacts: Table
    log: LogReplay
    terms: Sequence[Term]
    ownership: Ownership
    history: History
    store_files: Mapping[int, StoreFiles]
    inventories: Stores
    """The stores that other hosts verified."""


def check_evidence(evidence: Evidence, max_worker_count: int, findings: Findings) -> None:
    """Check the satellites in workers, and meanwhile the leaders, contributions and messages."""
    scenario, world, log, history = (
        evidence.scenario,
        evidence.world,
        evidence.log,
        evidence.history,
    )
    trainings = select_logged_trainings(log, history, findings)
    intervals = _list_distinct_intervals(trainings)
    traffic = Traffic(log, history, findings)
    energy = EnergyCheck(world, log, history, traffic, findings)
    stores = dict(evidence.inventories)
    check_batch = partial(_check_satellites, evidence, energy, intervals)
    batches = split_satellites(range(log.satellite_count), max_worker_count)
    with start_tasks(check_batch, batches, max_worker_count) as results:
        check_leadership(log, evidence.terms, history, findings)
        min_participation = scenario.training.min_participation
        check_contributions(log, history, trainings, world.tiles_per_s, min_participation, findings)
        check_links(scenario, log, history, traffic, evidence.contacts, findings)
        routes = RouteCheck(log, history, traffic, findings)
        routes.check_forests()
        routes.check_trainings(intervals)
        routes.check_updates()
        routes.check_transfers(evidence.ownership, 8 * scenario.data.tile_bytes)
        energy.check_receivers(findings)
        for batch_findings, batch_stores in results:
            findings.merge_findings(batch_findings)
            stores |= batch_stores
    check_checksum_sums(log, history, stores, findings)


def _list_distinct_intervals(trainings: Table) -> Table:
    """A repeated execution may train again in the same interval."""
    names = list(_INTERVAL.names or ())
    order = np.lexsort([trainings[name] for name in reversed(names)])
    intervals = trainings[names].astype(_INTERVAL).take(order)
    is_first = np.ones(len(intervals), bool)
    is_first[1:] = intervals[1:] != intervals[:-1]
    return intervals if is_first.all() else intervals[is_first]


def _check_satellites(
    evidence: Evidence, energy: EnergyCheck, intervals: Table, satellites: range
) -> tuple[Findings, Stores]:
    """Check the battery and replay the store of each of satellites. Return the verified stores."""
    history, ownership, faults = evidence.history, evidence.ownership, evidence.scenario.faults
    has_faults = bool(faults.schedule or faults.random_per_epoch)
    findings = Findings()
    stores: Stores = {}
    for satellite, actions in zip(
        satellites, energy.list_actions(satellites, intervals), strict=True
    ):
        timeline = history.read_timeline(satellite)
        energy.check_battery(satellite, timeline, actions, findings)
        custody = Custody(satellite, ownership, history, has_faults, findings)
        custody.check_events(timeline)
        pieces = evidence.inventories.get(satellite)
        if satellite in evidence.store_files:
            pieces = stores[satellite] = verify_store(
                evidence.store_files[satellite],
                ownership.initial_ranges[satellite],
                evidence.log.genesis.record_byte_count,
                ownership.owned[satellite],
            )
        if pieces is not None or history.is_single_host:
            custody.check_final_store([piece[:2] for piece in pieces or ()])
        else:
            findings.unverified["final-store-incomplete"] += 1
    return findings, stores
