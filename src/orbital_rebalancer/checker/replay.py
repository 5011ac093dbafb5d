"""Checks the history against the log, satellite by satellite where the checks allow."""

from collections.abc import Sequence
from functools import partial

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.base.parallel import start_map
from orbital_rebalancer.checker.causality import CausalityCheck
from orbital_rebalancer.checker.charges import check_charges
from orbital_rebalancer.checker.checksum_sums import check_checksum_sums
from orbital_rebalancer.checker.commit_log import LogReplay, Term
from orbital_rebalancer.checker.contributions import check_contributions, select_logged_trainings
from orbital_rebalancer.checker.custody import Custody
from orbital_rebalancer.checker.energy import EnergyCheck
from orbital_rebalancer.checker.failures import FailureCheck
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history import History
from orbital_rebalancer.checker.inventory import Stores
from orbital_rebalancer.checker.leadership import check_leadership
from orbital_rebalancer.checker.links import check_links
from orbital_rebalancer.checker.ownership import Ownership
from orbital_rebalancer.checker.repeats import check_repeats
from orbital_rebalancer.checker.routes import RouteCheck
from orbital_rebalancer.checker.tile_set import count_tiles
from orbital_rebalancer.checker.traffic import Traffic
from orbital_rebalancer.checker.transfers import TransferCheck
from orbital_rebalancer.checker.workers import split_satellites
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.run_directory import WorldRecord
from orbital_rebalancer.scenario.schema import Scenario

_INTERVAL = np.dtype([("satellite", "<i8"), ("epoch", "<i8"), ("start_s", "<f8"), ("end_s", "<f8")])


class Replay:
    """The constructor joins the history with the log, which needs no store."""

    def __init__(
        self,
        scenario: Scenario,
        world: WorldRecord,
        log: LogReplay,
        ownership: Ownership,
        history: History,
        findings: Findings,
    ) -> None:
        self._scenario = scenario
        self._world = world
        self._log = log
        self._ownership = ownership
        self._history = history
        self._findings = findings
        self._trainings = select_logged_trainings(log, history, findings)
        self._intervals = _list_distinct_intervals(self._trainings)
        self._traffic = Traffic(log, history, findings)
        self._energy = EnergyCheck(world, log, history, self._traffic, findings)

    def check_all(
        self, terms: Sequence[Term], contacts: RecordArray, stores: Stores, max_worker_count: int
    ) -> None:
        """Check the satellites in workers, and meanwhile what concerns several nodes."""
        log, history, findings = self._log, self._history, self._findings
        batches = split_satellites(range(log.satellite_count), max_worker_count)
        check_batch = partial(self._check_satellites, stores)
        with start_map(check_batch, batches, max_worker_count) as results:
            check_leadership(log, terms, history, findings)
            for name in log.models.list_lost_files():  # another host may have a copy
                message = f"tensors/{name} is missing or damaged"
                findings.add_missing_evidence(
                    "tensor-file-lost", message, not history.is_single_host
                )
            check_repeats(log, history, findings)
            rates = self._world.tiles_per_s
            min_participation = self._scenario.training.min_contributor_share
            check_contributions(log, history, self._trainings, rates, min_participation, findings)
            check_links(log, history, self._traffic, contacts, findings)
            check_charges(self._scenario, log, self._traffic, contacts, findings)
            self._check_routes(contacts)
            self._energy.check_receivers(self._ownership.handoffs, findings)
            self._energy.check_totals(findings)
            for batch_findings in results:
                findings.merge_findings(batch_findings)
        check_checksum_sums(log, history, stores, findings)

    def _check_routes(self, contacts: RecordArray) -> None:
        routes = RouteCheck(self._log, self._history, self._traffic, self._findings)
        causality = CausalityCheck(self._log, self._traffic, contacts, routes)
        causality.check_order(self._intervals, self._findings)
        routes.check_updates()
        FailureCheck(self._log, self._traffic, routes, self._findings).check_commits()
        transfers = TransferCheck(self._log, self._history, self._traffic, routes, self._findings)
        transfers.check_routes(8 * self._scenario.data.tile_bytes)
        transfers.check_chunks(8 * self._scenario.data.tile_bytes)
        is_admitted = self._energy.admissions == Admission.ALL
        transfers.check_handoffs(self._ownership.handoffs, causality.light_s, is_admitted)

    def _check_satellites(self, stores: Stores, satellites: range) -> Findings:
        """Check the battery, the tile events and the final store of each of satellites."""
        history, faults, findings = self._history, self._scenario.faults, Findings()
        has_faults = bool(faults.schedule or faults.random_per_epoch)
        actions = self._energy.list_actions(satellites, self._intervals)
        for satellite, own_actions in zip(satellites, actions, strict=True):
            custody = Custody(satellite, self._ownership, history, has_faults, findings)
            debits = custody.replay_events()
            self._energy.check_battery(satellite, debits, own_actions, findings)
            custody.check_commits()
            if satellite in stores or history.is_single_host:
                custody.check_final_store([piece[:2] for piece in stores.get(satellite, ())])
            else:
                findings.unverified["final-store-incomplete"] += 1
                owned = self._ownership.owned[satellite].list_ranges()
                findings.counts["missing_tile_count"] += count_tiles(owned)
        return findings


def _list_distinct_intervals(trainings: RecordArray) -> RecordArray:
    """A rewound epoch trains again in the same interval. check_repeats reports other repeats."""
    names = list(_INTERVAL.names or ())
    order = np.lexsort([trainings[name] for name in reversed(names)])
    intervals = trainings[names].astype(_INTERVAL).take(order)
    is_first = np.ones(len(intervals), bool)
    is_first[1:] = intervals[1:] != intervals[:-1]
    return intervals if is_first.all() else intervals[is_first]
