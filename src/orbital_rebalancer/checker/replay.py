"""Checks the history against the log, satellite by satellite where the checks allow."""

from collections.abc import Sequence
from functools import partial

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.base.parallel import start_map
from orbital_rebalancer.checker.budget import BudgetCheck
from orbital_rebalancer.checker.bundles import BundleCheck
from orbital_rebalancer.checker.bursts import BurstCheck
from orbital_rebalancer.checker.causality import CausalityCheck
from orbital_rebalancer.checker.charges import check_charges, compute_nominal_ratio
from orbital_rebalancer.checker.checksum_sums import check_checksum_sums
from orbital_rebalancer.checker.commit_log import LogReplay, Term
from orbital_rebalancer.checker.contributions import check_contributions, select_logged_trainings
from orbital_rebalancer.checker.custody import Custody, CustodyContext
from orbital_rebalancer.checker.energy import (
    DebitSummary,
    EnergyCheck,
    merge_summaries,
)
from orbital_rebalancer.checker.failures import FailureCheck
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history import History
from orbital_rebalancer.checker.inventory import Inventory
from orbital_rebalancer.checker.leadership import check_leadership
from orbital_rebalancer.checker.leases import LeaseCheck
from orbital_rebalancer.checker.links import check_links
from orbital_rebalancer.checker.measured_rates import check_measured_rates
from orbital_rebalancer.checker.ownership import Ownership
from orbital_rebalancer.checker.processors import (
    check_processors,
    list_step_intervals,
    list_training_intervals,
)
from orbital_rebalancer.checker.repeats import check_parcel_repeats, check_repeats
from orbital_rebalancer.checker.routes import RouteCheck
from orbital_rebalancer.checker.stages import check_preinstalled_weights, check_stages
from orbital_rebalancer.checker.steps import StepCheck
from orbital_rebalancer.checker.summary import select_results
from orbital_rebalancer.checker.tile_set import count_tiles
from orbital_rebalancer.checker.traffic import Traffic
from orbital_rebalancer.checker.training_charges import check_training_charges
from orbital_rebalancer.checker.transfers import TransferCheck
from orbital_rebalancer.checker.true_rates import RecordedRates
from orbital_rebalancer.checker.workers import split_satellites
from orbital_rebalancer.records.history import LoadDebited, Recovered
from orbital_rebalancer.records.log import Admission
from orbital_rebalancer.records.run_directory import WorldRecord
from orbital_rebalancer.scenario.schema import Scenario


class Replay:
    """The constructor joins the history with the log, which needs no store."""

    def __init__(
        self,
        scenario: Scenario,
        world: WorldRecord,
        contacts: RecordArray,
        log: LogReplay,
        ownership: Ownership,
        history: History,
        findings: Findings,
    ) -> None:
        self._scenario = scenario
        self._world = world
        self._contacts = contacts
        self._log = log
        self._ownership = ownership
        self._history = history
        self._findings = findings
        _, self._mission_time_s = select_results(log, scenario.training.horizon_s)
        self._trainings = select_logged_trainings(log, history, findings)
        self._intervals = list_training_intervals(self._trainings)
        self._steps = list_step_intervals(log, history)
        self._traffic = Traffic(log, history, findings)
        nominal_ratio = compute_nominal_ratio(scenario, log)
        self._rates = RecordedRates(log, history)
        self._bursts = BurstCheck(scenario, log.satellite_count, findings)
        is_lost = self._bursts.is_downlink_lost
        self._bundles = BundleCheck(
            log, history, contacts, nominal_ratio, self._rates, is_lost, findings
        )
        overhead_s = scenario.ground.round_overhead_s
        self._leases = LeaseCheck(
            log, history, self._bundles, overhead_s, findings, scenario.training.preinstalled
        )
        self._energy = EnergyCheck(
            world, log, history, self._traffic, self._bundles, self._rates, findings
        )
        self._debited_steps = self._energy.drop_lost_steps(self._steps, findings)

    def check_all(
        self,
        terms: Sequence[Term],
        verified: Inventory,
        inventories: list[Recovered],
        max_worker_count: int,
    ) -> DebitSummary:
        """Check the satellites in workers, and meanwhile what concerns several nodes.

        inventories holds what the run itself found in the stores at its end.
        """
        log, history, findings = self._log, self._history, self._findings
        contacts, summaries = self._contacts, []
        budget = BudgetCheck(self._world, log, history, findings)
        batches = split_satellites(range(log.satellite_count), max_worker_count)
        check_batch = partial(
            self._check_satellites, verified, {item.satellite: item for item in inventories}
        )
        with start_map(check_batch, batches, max_worker_count) as results:
            check_leadership(log, terms, history, findings)
            for name in log.models.list_lost_files():  # another host may have a copy
                message = f"tensors/{name} is missing or damaged"
                findings.add_missing_evidence(
                    "tensor-file-lost", message, not history.is_single_host
                )
            self._leases.check_entries()
            StepCheck(log, history, findings).check_rounds(set(self._intervals["epoch"].tolist()))
            rates = self._world.tiles_per_s
            check_processors(self._scenario, log, self._intervals, self._steps, rates, findings)
            check_repeats(log, history, findings)
            check_parcel_repeats(history, len(terms), findings)
            min_participation = self._scenario.training.min_contributor_share
            true_rates, trainings = self._rates, self._trainings
            check_contributions(
                log, history, trainings, rates, true_rates, min_participation, findings
            )
            check_links(
                log, history, self._traffic, self._bundles.parcels, contacts, true_rates, findings
            )
            check_measured_rates(log, history, true_rates, findings)
            self._bursts.check_run(history, self._bundles, contacts)
            check_charges(self._scenario, log, self._traffic, contacts, findings)
            check_training_charges(self._scenario, log, rates, findings)
            check_stages(log, history, findings)
            check_preinstalled_weights(log, self._scenario.training.preinstalled, findings)
            self._check_routes(contacts)
            self._energy.check_receivers(self._ownership.handoffs, findings)
            self._energy.check_totals(findings)
            budget.check_charges()
            for batch_findings, summary in results:
                findings.merge_findings(batch_findings)
                summaries.append(summary)
        total = merge_summaries(summaries)
        if log.genesis.has_archive and not self._scenario.ground.archive:
            message = "the Genesis entry has an archive, but ground.archive is false"
            findings.add_violation("restored-without-archive", message)
        check_checksum_sums(log, history, verified.stores, findings)
        if (budget_wh := self._scenario.training.energy_budget_wh) is not None:
            budget.check_total(total.debited_wh, budget_wh)
        return total

    def compute_charged_margin(self) -> float:
        return self._energy.compute_charged_margin(self._mission_time_s)

    def compute_margin_bounds(
        self, replicated: list[LoadDebited], satellites: IntArray
    ) -> FloatArray:
        """Return lower bounds of the margins of satellites, or -inf without replicated debits."""
        if not (replicated and len(satellites)):
            return np.full(len(satellites), -np.inf)
        return self._energy.compute_margin_bounds(satellites, replicated, self._mission_time_s)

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

    def _check_satellites(
        self, verified: Inventory, inventories: dict[int, Recovered], satellites: range
    ) -> tuple[Findings, DebitSummary]:
        """Check the battery, the tile events and the final store of each of satellites."""
        history, has_faults, findings = self._history, self._scenario.faults.has_faults, Findings()
        context = CustodyContext(
            self._log,
            self._ownership,
            history,
            self._leases,
            has_faults,
            self._scenario.training.preinstalled,
        )
        computations = np.concatenate((self._intervals, self._debited_steps))
        actions = self._energy.list_actions(satellites, computations)
        end_s, summaries = self._mission_time_s, []
        for satellite, own_actions in zip(satellites, actions, strict=True):
            capacity = self._world.storage_bytes[satellite] / self._scenario.data.tile_bytes
            custody = Custody(satellite, capacity, context, findings)
            debits = custody.replay_events()
            battery = self._energy.check_battery(satellite, debits, own_actions, end_s, findings)
            summaries.append(battery)
            custody.check_commits()
            if satellite in verified.stores or history.is_single_host:
                intact = [piece[:2] for piece in verified.stores.get(satellite, ())]
                custody.check_final_store(intact, inventory := inventories.get(satellite))
                if evidence := verified.evidence.get(satellite):
                    custody.check_final_journal(list(evidence.unindexed_ranges), inventory)
            else:
                findings.unverified["final-store-incomplete"] += 1
                self._count_uninventoried_tiles(satellite, findings)
        return findings, merge_summaries(summaries)

    def _count_uninventoried_tiles(self, satellite: int, findings: Findings) -> None:
        """Count a store that only the log describes, or nothing."""
        logged = (self._log.final_stores or {}).get(satellite)
        missing = self._ownership.list_missing_tiles(satellite, logged)
        findings.counts["missing_tile_count"] += count_tiles(missing)
        if logged is None:
            findings.counts["unverified_tile_count"] += self._ownership.count_held_tiles(satellite)
