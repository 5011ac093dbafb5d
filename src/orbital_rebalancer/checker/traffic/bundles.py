"""Follows each bundle's parcels from its origin, and checks their sizes and contacts."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import pairwise

import numpy as np

from orbital_rebalancer.checker.energy.charges import RELATIVE_TOLERANCE, compute_nominal_ratio
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.log.chain import TIME_TOLERANCE_S
from orbital_rebalancer.checker.recorded_run import RecordedRun
from orbital_rebalancer.checker.traffic.true_rates import RecordedRates, integrate_factors
from orbital_rebalancer.records.history import BundleReceived, LoadDebited, ParcelSent

PARCEL_HEADER_BYTES = 1024
"""Each parcel is charged this much besides its data."""


def describe_parcel(parcel: ParcelSent) -> str:
    return (
        f"parcel {parcel.index} of the {parcel.kind} {parcel.bundle!r} from node {parcel.source} "
        f"to node {parcel.target} at {parcel.segments} s"
    )


def _get_receive_load(parcel: ParcelSent) -> tuple[int, str, float, float]:
    return parcel.target, f"receive {parcel.key}", *parcel.segments[0]


@dataclass
class Bundle:
    """All stations count as the node satellite_count."""

    kind: str
    origin: int
    departure_s: float
    """Its content was fixed by then."""
    fragment_count: int
    sizes: dict[int, tuple[int, int]] = field(default_factory=dict)
    """By fragment, its byte_count and tensor_byte_count."""
    arrivals_s: dict[tuple[int, int], float] = field(default_factory=dict)
    """By node and fragment, the first arrival, early by TIME_TOLERANCE_S."""

    def count_tensor_bytes(self) -> int:
        return sum(tensor_byte_count for _, tensor_byte_count in self.sizes.values())

    def get_arrival_s(self, node: int, index: int) -> float:
        return -math.inf if node == self.origin else self.arrivals_s.get((node, index), math.inf)

    def find_completion_s(self, node: int) -> float:
        """Return when the last fragment reached node."""
        return max(self.get_arrival_s(node, index) for index in range(self.fragment_count))


class BundleCheck:
    """The constructor checks every ParcelSent and BundleReceived event."""

    def __init__(
        self,
        run: RecordedRun,
        rates: RecordedRates,
        is_downlink_lost: Callable[[ParcelSent], bool],
        findings: Findings,
    ) -> None:
        log, history = run.log, run.history
        self._rates, self._is_downlink_lost = rates, is_downlink_lost
        self._log, self._history, self._contacts = log, history, run.contacts
        self._nominal_ratio, self._findings = compute_nominal_ratio(run.scenario, log), findings
        self.bundles: dict[str, Bundle] = {}
        self.parcels: list[ParcelSent] = []
        self.received_parcels: list[ParcelSent] = []
        """A satellite receives a parcel only if a debit has that parcel's key and first segment."""
        self._first_loads = {
            (debit.satellite, debit.key.partition(" at ")[0], *load[:2])
            for debit in history.list_events(LoadDebited)
            for load in debit.loads[:1]
        }
        parcels = sorted(
            history.list_events(ParcelSent),
            key=lambda parcel: (parcel.segments, parcel.contact, parcel.key),
        )
        for previous, parcel in zip([None, *parcels], parcels, strict=False):
            if parcel != previous and self._check_shape(parcel):
                self.parcels.append(parcel)
                self._add_parcel(parcel, self._check_contact(parcel))
        for event in history.list_events(BundleReceived):
            self._check_reception(event)
        self._check_senders()
        if parcels:
            findings.counts.update(parcel_count=len(self.parcels), bundle_count=len(self.bundles))

    def _check_shape(self, parcel: ParcelSent) -> bool:
        times_s = [time_s for segment in parcel.segments for time_s in segment]
        is_valid = (
            bool(times_s)
            and all(earlier <= later for earlier, later in pairwise(times_s))
            and 0 <= parcel.index < parcel.count
            and min(parcel.source, parcel.target, parcel.contact, parcel.copy) >= 0
            and 0 <= parcel.tensor_byte_count <= parcel.byte_count
        )
        if not is_valid:
            self._findings.add_violation("history-malformed", f"{parcel} is not a valid parcel")
        return is_valid

    def _report_parcel(self, code: str, parcel: ParcelSent, phrase: str) -> None:
        self._findings.add_violation(code, f"{describe_parcel(parcel)} {phrase}")

    def report_absent(self, code: str, message: str, start_s: float, end_s: float) -> None:
        """Report evidence that should have been recorded between two mission times."""
        epochs = self._log.find_epoch(start_s) - 1, self._log.find_epoch(end_s)
        self._findings.add_missing_evidence(code, message, self._history.has_gap_between(*epochs))

    def _check_contact(self, parcel: ParcelSent) -> float:
        """Return the parcel's arrival time."""
        start_s, end_s = parcel.segments[0][0], parcel.segments[-1][1]
        required_bytes = parcel.byte_count + (self._nominal_ratio - 1) * parcel.tensor_byte_count
        required_bytes += PARCEL_HEADER_BYTES
        if not parcel.bits >= (1 - RELATIVE_TOLERANCE) * 8 * required_bytes:
            phrase = f"is charged {parcel.bits:g} bits, not {8 * required_bytes:g}"
            self._report_parcel("wrong-nominal-size", parcel, phrase)
        if parcel.contact >= len(self._contacts):
            message = f"{describe_parcel(parcel)} uses a contact that is not in the contact plan"
            self.report_absent("closed-link", message, start_s, math.inf)
            return end_s
        source, target, open_s, close_s, rate_bps, light_s = self._contacts.item(parcel.contact)
        is_open = open_s - TIME_TOLERANCE_S <= start_s and end_s <= close_s + TIME_TOLERANCE_S
        if not is_open or (source, target) != (parcel.source, parcel.target):
            self._report_parcel("closed-link", parcel, "is outside its contact")
        duration_s = sum(stop_s - first_s for first_s, stop_s in parcel.segments)
        if faults := self._rates.list_faults("slow_link", parcel.source, parcel.target):
            duration_s = float(integrate_factors(faults, *np.transpose(parcel.segments)).sum())
        if parcel.bits > rate_bps * (duration_s + TIME_TOLERANCE_S):
            self._report_parcel("rate-exceeded", parcel, "exceeds its contact's true rate")
        return float(end_s + light_s - TIME_TOLERANCE_S)

    def _add_parcel(self, parcel: ParcelSent, arrival_s: float) -> None:
        ground, start_s = self._log.satellite_count, parcel.segments[0][0]
        source, target = min(parcel.source, ground), min(parcel.target, ground)
        if (bundle := self.bundles.get(parcel.bundle)) is None:
            bundle = Bundle(parcel.kind, source, start_s, parcel.count)
            self.bundles[parcel.bundle] = bundle
        sizes = parcel.byte_count, parcel.tensor_byte_count
        is_same = bundle.sizes.setdefault(parcel.index, sizes) == sizes
        if not is_same or (parcel.kind, parcel.count) != (bundle.kind, bundle.fragment_count):
            self._report_parcel("implausible-byte-count", parcel, "differs from an earlier hop")
        if bundle.get_arrival_s(source, parcel.index) > start_s:
            message = f"{describe_parcel(parcel)} leaves before it has reached its sender"
            self.report_absent("causality", message, bundle.departure_s, start_s)
        if target == ground:
            is_received = not self._is_downlink_lost(parcel)
        else:
            is_received = _get_receive_load(parcel) in self._first_loads
        if is_received and not self._is_cut(parcel, arrival_s):
            self.received_parcels.append(parcel)
            arrival_s = min(arrival_s, bundle.get_arrival_s(target, parcel.index))
            bundle.arrivals_s[target, parcel.index] = arrival_s

    def _is_cut(self, parcel: ParcelSent, end_s: float) -> bool:
        """Whether an injected link fault lasts from the parcel's start to its arrival at end_s."""
        start_s, ground = parcel.segments[0][0], self._log.satellite_count
        return any(
            sum(
                node in fault.targets or (node >= ground and fault.includes_coordinator)
                for node in (parcel.source, parcel.target)
            )
            == (2 if fault.kind == "link_drop" else 1)
            for fault, _, _ in self._history.link_faults
            if fault.time_s <= start_s and end_s < fault.time_s + fault.duration_s
        )

    def _check_senders(self) -> None:
        """A parcel is recorded before it leaves, so each debit for a reception has one."""
        unsent = self._first_loads - set(map(_get_receive_load, self.parcels))
        for satellite, key, start_s, end_s in sorted(unsent):
            if key.startswith("receive "):
                message = f"satellite {satellite} debited {key!r} at {start_s} s, an unsent parcel"
                self.report_absent("causality", message, start_s, end_s)

    def _check_reception(self, event: BundleReceived) -> None:
        """An origin may open a bundle that it could not send. Such a bundle justifies nothing."""
        bundle = self.bundles.get(event.bundle)
        if bundle is None and event.node == self._log.satellite_count:
            self.report_absent("causality", f"{event} has no parcel", 0.0, event.time_s)
        elif bundle and bundle.find_completion_s(event.node) > event.time_s:
            message = f"{event} precedes the arrival of one of its parcels"
            self.report_absent("causality", message, bundle.departure_s, event.time_s)
