"""Checks that no satellite acted during a scheduled fault that had stopped it."""

import math
from itertools import compress

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S
from orbital_rebalancer.checker.traffic.hops import Traffic, report_rows
from orbital_rebalancer.checker.traffic.routes import RouteCheck
from orbital_rebalancer.records.history import LoadDebited
from orbital_rebalancer.scenario.faults import OLD_COPY_FAULT_KINDS

_CODE = "action-during-outage"
_FIRST_FORMAT_VERSION = 9
"""Before, the in-process engine could deliver the plans of an outage after its end."""


def _parse_debit_time(key: str) -> float:
    """Return the TIME_S in LoadDebited.key, or NaN. The loads may precede it by a light time."""
    try:
        return float(key.rpartition(" at ")[2])
    except ValueError:
        return math.nan


class OutageCheck:
    """A fault applies to the events that follow its record in the same history file.

    A restarted host records the faults again that it still applies.
    """

    def __init__(self, history: History, satellite_count: int) -> None:
        self._history, self._satellite_count = history, satellite_count
        rows = [
            (index, satellite, fault.time_s, fault.time_s + fault.duration_s)
            for index, start, fault in history.process_faults
            if start.format_version >= _FIRST_FORMAT_VERSION
            and fault.kind not in OLD_COPY_FAULT_KINDS  # Their duration_s is the age of the copy.
            for satellite in fault.targets
            if start.first_satellite <= satellite < start.stop_satellite
        ]
        indices, satellites, starts_s, ends_s = np.reshape(rows, (-1, 4)).T
        keys = self._compute_keys(indices.astype(np.int64), satellites.astype(np.int64))
        # NumPy orders complex numbers by their real part first, so these sort by key and time.
        order = (starts := keys + 1j * starts_s).argsort()
        ends = (keys + 1j * np.minimum(ends_s, np.finfo(float).max))[order]
        is_latest = ends == np.maximum.accumulate(ends)
        latest = np.maximum.accumulate(np.arange(len(ends)) * is_latest)
        self._starts, self._ends, self._indices = (
            starts[order],
            ends[latest],
            indices[order][latest],
        )
        """The ends and event indices are those of the outage so far that lasts longest."""

    def _compute_keys(self, indices: IntArray, satellites: IntArray) -> IntArray:
        """Number each pair of a history file and a satellite."""
        return np.asarray(self._history.find_files(indices) * self._satellite_count + satellites)

    def _find_down(
        self, indices: IntArray, nodes: IntArray, starts_s: FloatArray, ends_s: FloatArray
    ) -> BoolArray:
        """Return the events at indices whose node is in one outage from starts_s to ends_s."""
        keys = self._compute_keys(indices, nodes)
        rows = self._starts.searchsorted(keys + 1j * (starts_s - TIME_TOLERANCE_S)) - 1
        ends = self._ends[rows]
        is_down = (rows >= 0) & (nodes < self._satellite_count) & (self._indices[rows] < indices)
        return np.asarray(is_down & (ends.real == keys) & (ends_s + TIME_TOLERANCE_S < ends.imag))

    def check_window(
        self,
        traffic: Traffic,
        routes: RouteCheck,
        debits: RecordArray,
        trainings: RecordArray,
        findings: Findings,
    ) -> None:
        """Check the messages of traffic, and DEBITED and TRAINED rows."""
        if not len(self._starts):
            return
        sent = traffic.sent
        is_down = self._find_down(sent["index"], sent["source"], sent["end_s"], sent["end_s"])
        report_rows(findings, _CODE, sent, is_down, "leaves a satellite that is down")
        ends_s = trainings["end_s"]
        is_down = self._find_down(trainings["index"], trainings["satellite"], ends_s, ends_s)
        for satellite, epoch in trainings[is_down][["satellite", "epoch"]].tolist():
            message = f"epoch {epoch}: satellite {satellite} trains while it is down"
            findings.add_violation(_CODE, message)
        plans = traffic.find_plans(debits["epoch"], debits["attempt"])
        debits, plans = debits[plans >= 0], plans[plans >= 0]
        hops = routes.broadcast_hops[plans, debits["satellite"]]
        debits, hops = debits[hops >= 0], hops[hops >= 0]
        # A satellite debits a plan at its arrival, which may precede the end of the hop.
        starts_s = traffic.hops["start_s"][hops]
        ends_s = traffic.hops["end_s"][hops] + traffic.contacts["light_s"][hops]
        is_down = self._find_down(debits["index"], debits["satellite"], starts_s, ends_s)
        for satellite, epoch in debits[is_down][["satellite", "epoch"]].tolist():
            message = f"epoch {epoch}: satellite {satellite} debits a plan while it is down"
            findings.add_violation(_CODE, message)

    def check_load_debits(self, findings: Findings) -> None:
        """Check the debits for parcels and for standbys' steps."""
        history = self._history
        if not (len(self._starts) and (debits := history.list_events(LoadDebited))):
            return
        indices = np.array(history.load_debit_indices)
        satellites = np.array([debit.satellite for debit in debits])
        times_s = np.array([_parse_debit_time(debit.key) for debit in debits])
        for debit in compress(debits, self._find_down(indices, satellites, times_s, times_s)):
            message = f"satellite {debit.satellite} debits {debit.key!r} while it is down"
            findings.add_violation(_CODE, message)
        starts_s, ends_s = np.transpose([(item.loads[0][0], item.loads[-1][1]) for item in debits])
        # With the bounds exchanged, the outage begins before a hop's end and ends after its start.
        overlaps_outage = self._find_down(indices, satellites, ends_s, starts_s)
        for debit in compress(debits, overlaps_outage):
            if debit.key.startswith(("send", "receive")):
                message = f"satellite {debit.satellite} was down during the hop {debit.key!r}"
                findings.add_violation(_CODE, message)
