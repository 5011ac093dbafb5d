"""Recomputes the failure bursts from the seed, and checks that no node acted during one.

journal/rules/failures.md defines the bursts. This shares no code with the run's implementation.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S
from orbital_rebalancer.checker.traffic.bundles import BundleCheck, describe_parcel
from orbital_rebalancer.checker.traffic.hops import report_rows
from orbital_rebalancer.records.history import FaultInjected, ParcelSent
from orbital_rebalancer.scenario.schema import Scenario

GROUP_COUNT = 16
OUTAGE_PREFIX = "outage-"
_CUT = "crosses a failed contact"


def _mix_bits(keys: ArrayLike, values: ArrayLike) -> NDArray[np.uint64]:
    """Return output number values of SplitMix64 with the states keys."""
    steps = np.atleast_1d(values).astype(np.uint64) + np.uint64(1)
    bits = np.asarray(keys, np.uint64) + steps * np.uint64(0x9E3779B97F4A7C15)
    for shift, multiplier in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        bits = (bits ^ bits >> np.uint64(shift)) * np.uint64(multiplier)
    return np.asarray(bits ^ bits >> np.uint64(31))


def _scale_to_unit(bits: NDArray[np.uint64]) -> FloatArray:
    return np.asarray((bits >> np.uint64(11)) * 2.0**-53)


class BurstCheck:
    def __init__(self, scenario: Scenario, satellite_count: int, findings: Findings) -> None:
        self._settings, self._satellite_count = scenario.faults, satellite_count
        self._link_key, self._satellite_key = _mix_bits(scenario.seed, [1, 2])
        self._tick_s, self._findings = scenario.faults.burst_s / GROUP_COUNT, findings

    def find_cut_links(
        self, sources: IntArray, targets: IntArray, starts_s: FloatArray, ends_s: FloatArray
    ) -> BoolArray:
        """Return which transmissions overlap a burst of their link."""
        settings = self._settings
        lows, highs = np.sort(np.array([sources, targets], np.int64), axis=0)
        shares = np.where(
            highs < self._satellite_count,
            settings.contact_failure_share,
            settings.ground_contact_failure_share,
        )
        keys = _mix_bits(self._link_key, lows << 32 | highs)
        slots, last_slots = np.floor(
            np.array([starts_s, ends_s]) / settings.burst_s + _scale_to_unit(keys)
        ).astype(np.int64)
        is_cut, rows = np.zeros(len(keys), bool), np.flatnonzero(shares)
        while len(rows := rows[~is_cut[rows] & (slots[rows] <= last_slots[rows])]):
            is_cut[rows] = _scale_to_unit(_mix_bits(keys[rows], slots[rows])) < shares[rows]
            slots[rows] += 1
        return is_cut

    def _find_failed_slots(self, satellites: IntArray, end_ticks: ArrayLike) -> BoolArray:
        bits = _mix_bits(_mix_bits(self._satellite_key, end_ticks), satellites)
        return _scale_to_unit(bits) < self._settings.satellite_outage_share

    def find_down_nodes(self, nodes: IntArray, times_s: FloatArray) -> BoolArray:
        """Return which of nodes are satellites in an outage, by more than TIME_TOLERANCE_S."""
        is_down = nodes < self._satellite_count
        for offset_s in (-TIME_TOLERANCE_S, TIME_TOLERANCE_S):
            ticks = np.floor((times_s + offset_s).clip(0) / self._tick_s).astype(np.int64) + 1
            is_down &= self._find_failed_slots(nodes, ticks + (nodes - ticks) % GROUP_COUNT)
        return is_down

    def is_downlink_lost(self, parcel: ParcelSent) -> bool:
        """The ground debits no reception, so only this tells which parcels it cannot have."""
        if not self._settings.ground_contact_failure_share:
            return False
        return bool(self.find_cut_links(*_tabulate_parcels([parcel]))[0])

    def check_run(self, history: History, bundles: BundleCheck, contacts: RecordArray) -> None:
        """Check the recorded outages and the parcels."""
        self._check_recorded_outages(history)
        if self._settings.has_link_bursts:
            is_cut = self.find_cut_links(*_tabulate_parcels(bundles.received_parcels))
            self._report_parcels("traffic-across-fault", bundles.received_parcels, is_cut, _CUT)
        if self._settings.satellite_outage_share:
            self._check_parcel_ends(bundles.parcels, contacts, is_sender=True)
            self._check_parcel_ends(bundles.received_parcels, contacts, is_sender=False)

    def check_window(self, sent: RecordArray, trainings: RecordArray) -> None:
        """Check SENT and TRAINED rows."""
        if self._settings.has_link_bursts:
            columns = (sent[name] for name in ("source", "target", "start_s", "end_s"))
            is_cut = self.find_cut_links(*columns)
            report_rows(self._findings, "traffic-across-fault", sent, is_cut, _CUT)
        if self._settings.satellite_outage_share:
            self._check_senders(sent, trainings)

    def _check_senders(self, sent: RecordArray, trainings: RecordArray) -> None:
        code, is_down = "action-during-outage", self.find_down_nodes(sent["source"], sent["end_s"])
        report_rows(self._findings, code, sent, is_down, "leaves a satellite that is down")
        for row in trainings[self.find_down_nodes(trainings["satellite"], trainings["end_s"])]:
            message = f"epoch {row['epoch']}: satellite {row['satellite']} trains while it is down"
            self._findings.add_violation(code, message)

    def _check_parcel_ends(
        self, parcels: Sequence[ParcelSent], contacts: RecordArray, is_sender: bool
    ) -> None:
        """Both ends of a parcel's hop act at its arrival."""
        parcels = [parcel for parcel in parcels if parcel.contact < len(contacts)]
        sources, targets, _, ends_s = _tabulate_parcels(parcels)
        arrivals_s = ends_s + contacts["light_s"][[parcel.contact for parcel in parcels]]
        is_down = self.find_down_nodes(sources if is_sender else targets, arrivals_s)
        phrase = f"{'leaves' if is_sender else 'reaches'} a satellite that is down"
        self._report_parcels("action-during-outage", parcels, is_down, phrase)

    def _report_parcels(
        self, code: str, parcels: Sequence[ParcelSent], is_reported: BoolArray, phrase: str
    ) -> None:
        for index in np.flatnonzero(is_reported).tolist():
            self._findings.add_violation(code, f"{describe_parcel(parcels[index])} {phrase}")

    def _check_recorded_outages(self, history: History) -> None:
        """Each recorded outage has the satellites and times that follow from the seed."""
        for event in set(history.list_events(FaultInjected)):
            tick = event.fault_id.removeprefix(OUTAGE_PREFIX)
            if tick.isdecimal() and event != self._build_outage(int(tick)):
                message = f"{event} does not follow from faults.satellite_outage_share and the seed"
                self._findings.add_violation("fault-mismatch", message)

    def _build_outage(self, end_tick: int) -> FaultInjected:
        group = np.arange(end_tick % GROUP_COUNT, self._satellite_count, GROUP_COUNT)
        targets = tuple(group[self._find_failed_slots(group, end_tick)].tolist())
        time_s = max(end_tick - GROUP_COUNT, 0) * self._tick_s
        duration_s = end_tick * self._tick_s - time_s
        return FaultInjected(
            f"{OUTAGE_PREFIX}{end_tick}", "crash", targets, False, time_s, duration_s
        )


def _tabulate_parcels(
    parcels: Sequence[ParcelSent],
) -> tuple[IntArray, IntArray, FloatArray, FloatArray]:
    """Return the sources, targets, starts and ends."""
    nodes = np.array([(parcel.source, parcel.target) for parcel in parcels], np.int64)
    times_s = np.array([(parcel.segments[0][0], parcel.segments[-1][1]) for parcel in parcels])
    (sources, targets), (starts_s, ends_s) = nodes.reshape(-1, 2).T, times_s.reshape(-1, 2).T
    return sources, targets, starts_s, ends_s
