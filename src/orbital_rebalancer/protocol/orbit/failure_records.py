"""What a node knows about failed, slow and drained nodes and links. Parcels spread it."""

from collections.abc import Iterable
from functools import lru_cache

from msgspec.structs import replace

from orbital_rebalancer.protocol.leading.suspicion import LINK_AVOIDANCE_S
from orbital_rebalancer.protocol.orbit.calls import Parcel
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.routes import RECHARGE_S, FailureRecord, PlannedHop

MAX_RECORD_COUNT = 24
"""Those that expire last. Their encoding fits the charge for a parcel's header."""
OUTAGE_RETENTION_S = 3600.0
"""A node expects further failures for this long after its last record of an outage has expired."""

FailureRecords = tuple[FailureRecord, ...]

_DECODER = build_decoder(FailureRecords)


def encode_failures(records: FailureRecords) -> bytes:
    return encode(records) if records else b""


@lru_cache(256)
def decode_failures(data: bytes) -> FailureRecords:
    return _DECODER.decode(data) if data else ()


def merge_failures(records: Iterable[FailureRecord], time_s: float) -> FailureRecords:
    """Return the last record of each node or link that has not expired, and the last outage."""
    ordered = sorted(records, key=lambda record: (record.expiry_s, record))
    newest = {(item.first, item.second, bool(item.min_bits)): item for item in ordered}
    valid = [item for item in newest.values() if item.expiry_s > time_s]
    valid = sorted(valid, key=lambda record: (record.expiry_s, record))[-MAX_RECORD_COUNT:]
    if not any(item.is_outage for item in valid):
        min_expiry_s = time_s - OUTAGE_RETENTION_S
        outages = [item for item in ordered if item.is_outage and item.expiry_s > min_expiry_s]
        valid = [
            replace(item, expiry_s=min(item.expiry_s, time_s)) for item in outages[-1:]
        ] + valid
    return tuple(valid)


def list_recoveries(
    records: FailureRecords, hop: PlannedHop, bits: float, time_s: float
) -> FailureRecords:
    """Return the records that end the outages and refusals which the completed hop disproves.

    Each outlasts the record that it replaces.
    """
    link = min(hop.source, hop.target), max(hop.source, hop.target)
    working = link, (hop.source, hop.source), (hop.target, hop.target)
    return tuple(
        replace(
            item, expiry_s=time_s + (RECHARGE_S if item.min_bits else LINK_AVOIDANCE_S), factor=1.0
        )
        for item in records
        if not item.factor and item.min_bits <= bits
        if item.expiry_s > time_s and (item.first, item.second) in working
    )


def find_link_factor(records: FailureRecords, source: int, target: int) -> float:
    """Return the recorded factor of a slow link, or 1."""
    ends = min(source, target), max(source, target)
    factors = (item.factor for item in records if (item.first, item.second) == ends)
    return next((factor for factor in factors if 0 < factor < 1), 1.0)


def affects_route(records: FailureRecords, parcel: Parcel, time_s: float) -> bool:
    """Whether one of records covers a hop of parcel, or ends a failure that its route avoids."""
    avoided = {
        (item.first, item.second) for item in decode_failures(parcel.failures) if not item.factor
    }
    if any(item.factor == 1 and (item.first, item.second) in avoided for item in records):
        return True
    ends_s = {}
    for hop in parcel.planned_hops:
        ends_s[min(hop.source, hop.target), max(hop.source, hop.target)] = hop.end_s
        ends_s[hop.target, hop.target] = hop.end_s
    ends_s.pop((parcel.destination, parcel.destination), None)
    return any(
        max(time_s, 0.0 if item.factor else ends_s[ends]) < item.expiry_s
        for item in records
        if (ends := (item.first, item.second)) in ends_s and parcel.bits >= item.min_bits
        if item.factor < 1
    )
