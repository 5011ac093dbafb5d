"""Checks the history against the log: first by windows of epochs, and then by satellite.

A rule that compares messages or trainings with their plans belongs in windows.py. One that follows
a satellite through the run belongs in _check_satellites. Any other belongs in _check_log, and must
not hold an array of all satellites and all epochs.
"""

from collections import ChainMap
from collections.abc import Iterator, Mapping, Sequence
from functools import partial

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.base.processes.parallel import start_map
from orbital_rebalancer.base.spool import SpooledTable, concatenate_rows
from orbital_rebalancer.checker.energy.batteries import (
    Activity,
    DebitSummary,
    EnergyCheck,
    merge_summaries,
)
from orbital_rebalancer.checker.energy.budget import BudgetCheck
from orbital_rebalancer.checker.energy.charges import (
    check_ground_times,
)
from orbital_rebalancer.checker.energy.processors import (
    INTERVAL,
    check_processor_overlaps,
    check_processors,
    list_step_intervals,
)
from orbital_rebalancer.checker.energy.repeats import check_parcel_repeats
from orbital_rebalancer.checker.energy.stages import check_preinstalled_weights, check_stages
from orbital_rebalancer.checker.energy.training_charges import check_training_charges
from orbital_rebalancer.checker.fedbuff import FedBuffCheck
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.ground import GroundCheck
from orbital_rebalancer.checker.history.windows import WindowCheck, WindowResult
from orbital_rebalancer.checker.log.leadership import check_leadership
from orbital_rebalancer.checker.log.leases import LeaseCheck
from orbital_rebalancer.checker.log.steps import StepCheck
from orbital_rebalancer.checker.recorded_run import RecordedRun
from orbital_rebalancer.checker.summary.values import select_results
from orbital_rebalancer.checker.tiles.captures import CaptureCheck
from orbital_rebalancer.checker.tiles.checksum_sums import check_checksum_sums
from orbital_rebalancer.checker.tiles.custody import Custody, CustodyContext
from orbital_rebalancer.checker.tiles.initial_tiles import check_initial_tiles
from orbital_rebalancer.checker.tiles.inventory import Inventory
from orbital_rebalancer.checker.tiles.tile_set import count_tiles
from orbital_rebalancer.checker.tiles.transfers import DELIVERY, check_handoffs
from orbital_rebalancer.checker.traffic.bundles import BundleCheck
from orbital_rebalancer.checker.traffic.bursts import BurstCheck
from orbital_rebalancer.checker.traffic.failures import FailureCheck
from orbital_rebalancer.checker.traffic.links import TRANSMISSION, OverlapCheck
from orbital_rebalancer.checker.traffic.measured_rates import check_measured_rates
from orbital_rebalancer.checker.traffic.true_rates import RecordedRates
from orbital_rebalancer.checker.workers import split_satellites
from orbital_rebalancer.records.arrays import LOAD
from orbital_rebalancer.records.history import LoadDebited, Recovered
from orbital_rebalancer.records.run_files import Term


class Replay:
    """The constructor checks the windows, which need no store."""

    def __init__(self, run: RecordedRun, max_worker_count: int, findings: Findings) -> None:
        self._run = run
        scenario, world, contacts, log, ownership, history, spool = run
        self._scenario = scenario
        self._world = world
        self._contacts = contacts
        self._log = log
        self._ownership = ownership
        self._history = history
        self._findings = findings
        record = world.captures
        self._captures = CaptureCheck(record, log, history, ownership.tree) if record else None
        if record:
            check_initial_tiles(log.genesis, record.schedule, findings)
        _, self._mission_time_s = select_results(log, scenario.training.horizon_s)
        self._spool, self._max_worker_count = spool, max_worker_count
        self._rates = rates = RecordedRates(log, history)
        self._fedbuff = FedBuffCheck(run, findings)
        self._windows = WindowCheck(run, rates, self._fedbuff, findings)
        with self._windows.start_windows(max_worker_count) as results:
            self._bursts = BurstCheck(scenario, log.satellite_count, findings)
            is_lost = self._bursts.is_downlink_lost
            self._bundles = bundles = BundleCheck(run, rates, is_lost, findings)
            overhead_s = scenario.ground.round_overhead_s
            self._leases = LeaseCheck(
                log, history, bundles, overhead_s, findings, scenario.training.preinstalled
            )
            admissions = self._windows.admissions
            self._energy = EnergyCheck(run, admissions, bundles, rates)
            self._steps = list_step_intervals(log, history)
            self._debited_steps = self._energy.drop_lost_steps(self._steps, findings)
            self._overlaps = OverlapCheck(log, history, bundles.parcels)
            self._collect_windows(results)

    def _collect_windows(self, results: Iterator[WindowResult]) -> None:
        self._activities = [
            SpooledTable(self._spool, row) for row in (LOAD, INTERVAL, TRANSMISSION)
        ]
        """The fields of Activity, by satellite. All stations have the key satellite_count."""
        self._trained_epochs: set[int] = set()
        self._unsent_reports: dict[tuple[int, int], RecordArray] = {}
        deliveries, columns = [], ("satellite", "satellite", "source")
        for result in results:
            self._findings.merge_findings(result.findings)
            for table, rows, column in zip(self._activities, result.activity, columns, strict=True):
                table.append_rows(rows, np.minimum(rows[column], self._log.satellite_count))
            self._overlaps.add_terms(result.activity.transmissions)
            self._trained_epochs.update(np.unique(result.activity.computations["epoch"]).tolist())
            self._unsent_reports |= result.unsent_reports
            deliveries.append(result.deliveries)
        for table in self._activities:
            table.flush_rows()
        self._deliveries = concatenate_rows(deliveries, DELIVERY)

    def check_all(
        self, terms: Sequence[Term], verified: Inventory, inventories: Mapping[int, Recovered]
    ) -> DebitSummary:
        """Check the satellites in workers, and meanwhile what concerns several nodes.

        inventories holds what the run itself found in the stores at its end.
        """
        log, history, findings = self._log, self._history, self._findings
        max_worker_count, summaries = self._max_worker_count, []
        budget = BudgetCheck(self._world, log, history, findings)
        batches = split_satellites(range(log.satellite_count), max_worker_count)
        check_batch = partial(self._check_satellites, verified, inventories)
        ground = GroundCheck(self._scenario, log, self._ownership, history, findings)
        self._trained_epochs |= ground.trained_epochs
        with start_map(check_batch, batches, max_worker_count) as results:
            ground.check_rounds()
            stores = ChainMap({log.satellite_count: ground.verify_files()}, verified.stores)
            self._check_log(terms)
            budget.check_charges()
            for batch_findings, summary in results:
                findings.merge_findings(batch_findings)
                summaries.append(summary)
        total = merge_summaries(summaries)
        if log.genesis.has_archive and not self._scenario.ground.archive:
            message = "the Genesis entry has an archive, but ground.archive is false"
            findings.add_violation("restored-without-archive", message)
        if self._captures:
            self._captures.check_pixels(stores, findings)
        else:
            check_checksum_sums(log, history, stores, findings)
        if (budget_wh := self._scenario.training.energy_budget_wh) is not None:
            budget.check_total(total.debited_wh, budget_wh)
        return total

    def compute_charged_margin(self) -> float:
        return self._energy.compute_charged_margin(self._mission_time_s, self._max_worker_count)

    def compute_margin_bounds(
        self, replicated: list[LoadDebited], satellites: IntArray
    ) -> FloatArray:
        """Return lower bounds of the margins of satellites, or -inf without replicated debits."""
        if not (replicated and len(satellites)):
            return np.full(len(satellites), -np.inf)
        return self._energy.compute_margin_bounds(satellites, replicated, self._mission_time_s)

    def _check_log(self, terms: Sequence[Term]) -> None:
        scenario, log, history, findings = self._scenario, self._log, self._history, self._findings
        check_leadership(log, terms, history, findings)
        for name in log.models.list_lost_files():  # another host may have a copy
            message = f"tensors/{name} is missing or damaged"
            findings.add_missing_evidence("tensor-file-lost", message, not history.is_single_host)
        self._leases.check_entries()
        StepCheck(log, history, findings).check_rounds(
            self._fedbuff.list_base_epochs(self._trained_epochs)
        )
        check_processors(scenario, log, self._steps, self._world.tiles_per_s, findings)
        check_parcel_repeats(history, len(terms), findings)
        ground = log.satellite_count
        self._overlaps.check_sender(ground, self._read_activity(ground).transmissions, findings)
        check_measured_rates(log, history, self._rates, findings)
        self._bursts.check_run(history, self._bundles, self._contacts)
        check_training_charges(scenario, log, self._world.tiles_per_s, findings)
        self._spool.release_pages()
        check_ground_times(scenario, log, self._contacts, findings)
        check_stages(log, history, findings)
        check_preinstalled_weights(log, scenario.training.preinstalled, findings)
        FailureCheck(log, history, self._unsent_reports, findings).check_commits()
        times, admissions = self._windows.times, self._windows.admissions
        check_handoffs(self._run, times, self._deliveries, admissions, findings)
        self._spool.release_pages()
        findings.counts["round_count"] = log.head.round_count
        findings.counts["message_count"] = history.sent.row_count
        if fault_ids := {link_fault.fault.fault_id for link_fault in history.link_faults}:
            findings.counts["link_fault_count"] = len(fault_ids)

    def _read_activity(self, node: int) -> Activity:
        return Activity(*(table.select_key(node) for table in self._activities))

    def _check_satellites(
        self, verified: Inventory, inventories: Mapping[int, Recovered], satellites: range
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
            self._captures,
        )
        end_s, summaries = self._mission_time_s, []
        for satellite in satellites:
            activity = self._read_activity(satellite)
            self._overlaps.check_sender(satellite, activity.transmissions, findings)
            intervals, debited_intervals = (
                concatenate_rows(
                    [activity.computations, rows[rows["satellite"] == satellite]], INTERVAL
                )
                for rows in (self._steps, self._debited_steps)
            )
            check_processor_overlaps(intervals, findings)
            activity = activity._replace(computations=debited_intervals)
            capacity = self._world.storage_bytes[satellite] / self._scenario.data.tile_bytes
            custody = Custody(satellite, capacity, context, findings)
            debits = custody.replay_events()
            battery, find_shutdowns = self._energy.check_battery(
                satellite, debits, activity, end_s, findings
            )
            summaries.append(battery)
            custody.check_commits(find_shutdowns)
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
        logged = self._log.final_stores.get(satellite) if self._log.final_stores else None
        missing = self._ownership.list_missing_tiles(satellite, logged)
        findings.counts["missing_tile_count"] += count_tiles(missing)
        if logged is None:
            findings.counts["unverified_tile_count"] += self._ownership.count_held_tiles(satellite)
