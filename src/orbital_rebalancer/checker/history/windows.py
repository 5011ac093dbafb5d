"""Compares the messages and trainings with the plans, one window of consecutive epochs at a time.

A message belongs to the window of the plan that reserved its hop. The windows do not depend on the
number of workers, and so neither does the order of the violations.
"""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import AbstractContextManager
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.base.spool import ALL_KEYS, SpooledTable
from orbital_rebalancer.checker.energy.batteries import Activity, build_admissions
from orbital_rebalancer.checker.energy.charges import check_stream_sizes
from orbital_rebalancer.checker.energy.plan_energy import PlanEnergyCheck
from orbital_rebalancer.checker.energy.processors import list_training_intervals
from orbital_rebalancer.checker.energy.repeats import RepeatCheck
from orbital_rebalancer.checker.fedbuff import FedBuffCheck
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.recorded_run import RecordedRun
from orbital_rebalancer.checker.tiles.transfers import PlanTimes, TransferCheck
from orbital_rebalancer.checker.traffic.bursts import BurstCheck
from orbital_rebalancer.checker.traffic.causality import CausalityCheck
from orbital_rebalancer.checker.traffic.contributions import (
    check_contributions,
    select_logged_trainings,
)
from orbital_rebalancer.checker.traffic.hops import Traffic
from orbital_rebalancer.checker.traffic.links import (
    check_contacts,
    check_link_faults,
    list_transmissions,
)
from orbital_rebalancer.checker.traffic.outages import OutageCheck
from orbital_rebalancer.checker.traffic.routes import RouteCheck
from orbital_rebalancer.checker.traffic.true_rates import RecordedRates
from orbital_rebalancer.checker.workers import start_grouped_map
from orbital_rebalancer.records.arrays import LOAD
from orbital_rebalancer.records.log import Commit

WINDOW_ROW_COUNT = 2**15
"""A window ends with the epoch at which its hops, messages and nodes reach this number."""
MAX_ROW_COUNT = 2**20
"""Of the windows that are checked at once. A row takes about 400 bytes."""


class WindowResult(NamedTuple):
    """The findings of a window, and what the checks across windows need."""

    findings: Findings
    activity: Activity
    """Of all nodes."""
    deliveries: RecordArray
    unsent_reports: dict[tuple[int, int], RecordArray]


def _select_in_order(table: SpooledTable, keys: range) -> RecordArray:
    rows = table.select_rows(keys)
    return rows.take(rows["index"].argsort(kind="stable"))


class WindowCheck:
    """The constructor computes what all windows share."""

    def __init__(
        self, run: RecordedRun, rates: RecordedRates, fedbuff: FedBuffCheck, findings: Findings
    ) -> None:
        self._run = run
        scenario, world, contacts, log, ownership, history, spool = run
        self._scenario, self._world, self._contacts = scenario, world, contacts
        self._log, self._history, self._rates, self._spool = log, history, rates, spool
        self._fedbuff = fedbuff
        self.times = PlanTimes(log)
        self.admissions = build_admissions(log, history, self.times.epochs, findings)
        self._repeats = RepeatCheck(log, history, findings)
        self._outages = OutageCheck(history, log.satellite_count)
        self._outages.check_load_debits(findings)
        self._receivers: dict[int, set[int]] = defaultdict(set)
        for handoff in ownership.handoffs:
            if handoff.target < log.satellite_count:
                self._receivers[handoff.plan_epoch].add(handoff.target)
        self._commits: dict[int, list[tuple[Commit, int]]] = defaultdict(list)
        for commit, plan_count in log.list_closed_plan_counts():
            self._commits[commit.epoch].append((commit, plan_count))

    def start_windows(
        self, max_worker_count: int
    ) -> AbstractContextManager[Iterator[WindowResult]]:
        """Check all windows. The first and the last include the events of unlogged epochs."""
        log, node_count = self._log, len(self._log.genesis.node_names)
        message_counts = self._history.sent.count_rows(len(log.epochs) + 1).tolist()
        starts, row_counts = [ALL_KEYS.start], [1]
        for epoch in log.epochs:
            if row_counts[-1] > WINDOW_ROW_COUNT:
                starts.append(epoch.number)
                row_counts.append(0)
            row_counts[-1] += message_counts[epoch.number]
            row_counts[-1] += sum(len(plan.schedule.hops) + node_count for plan in epoch.plans)
        windows = list(map(range, starts, [*starts[1:], ALL_KEYS.stop]))
        group_size = max(MAX_ROW_COUNT // max(row_counts), 1)
        return start_grouped_map(self._check_window, windows, max_worker_count, group_size)

    def _list_remainders(self, trainings: RecordArray) -> RecordArray:
        """Return the LOAD rows of what bound_trainings cuts off the TRAINED rows."""
        ends_s = self._fedbuff.bound_trainings(trainings)["end_s"]
        is_cut = ends_s < trainings["end_s"]
        cut_rows = trainings[is_cut][["satellite", "end_s"]].tolist()
        loads = {
            (satellite, start_s, end_s, self._world.compute_w[satellite])
            for (satellite, end_s), start_s in zip(cut_rows, ends_s[is_cut].tolist(), strict=True)
        }
        return np.array(sorted(loads), LOAD)

    def _check_window(self, numbers: range) -> WindowResult:
        scenario, log, history, rates = self._scenario, self._log, self._history, self._rates
        epochs = log.epochs[max(numbers.start - 1, 0) : numbers.stop - 1]
        sent, findings = _select_in_order(history.sent, numbers), Findings()
        trainings = _select_in_order(history.trainings, numbers)
        bounded = self._fedbuff.bound_trainings(trainings)
        BurstCheck(scenario, log.satellite_count, findings).check_window(sent, bounded)
        trainings = select_logged_trainings(log, history, trainings, findings)
        intervals = list_training_intervals(self._fedbuff.bound_trainings(trainings))
        traffic = Traffic(log, epochs, sent, self._contacts, findings)
        self._repeats.check_trainings(trainings, findings)
        check_contributions(self._run, epochs, trainings, rates, findings)
        check_contacts(history, traffic, len(self._contacts), rates, findings)
        check_link_faults(log, history, traffic, sent, findings)
        check_stream_sizes(scenario, log, traffic, findings)
        routes = RouteCheck(log, history, traffic, findings)
        debits = _select_in_order(history.debits, numbers)
        self._outages.check_window(traffic, routes, debits, bounded, findings)
        causality = CausalityCheck(log, traffic, routes)
        causality.check_order(intervals[:0] if self._fedbuff.is_used else intervals, findings)
        self._fedbuff.check_window(history, traffic, trainings, findings)
        routes.check_updates()
        transfers = TransferCheck(log, history, traffic, routes, self.times, findings)
        transfers.check_routes(8 * scenario.data.tile_bytes)
        transfers.check_chunks(8 * scenario.data.tile_bytes)
        energy = PlanEnergyCheck(self._world, log, history, traffic, self.admissions)
        receivers = ((item.number, key) for item in epochs for key in self._receivers[item.number])
        energy.check_receivers(receivers, findings)
        energy.check_totals(
            (key for item in epochs for key in self._commits[item.number]), findings
        )
        transmissions = list_transmissions(sent, traffic.is_planned)
        loads = energy.list_radio_loads(), self._list_remainders(trainings)
        result = WindowResult(
            findings,
            Activity(np.concatenate(loads), intervals, transmissions),
            transfers.list_deliveries(causality.light_s),
            routes.list_unsent_reports(),
        )
        self._spool.release_pages()
        return result
