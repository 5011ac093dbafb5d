"""How entries and renewals change the fork that a leader or a standby holds."""

import hashlib
from copy import copy
from functools import lru_cache

from msgspec.structs import replace

from orbital_rebalancer.protocol.messages import MAX_AMENDMENT_COUNT
from orbital_rebalancer.protocol.orbit.bundles import LeaseRenewal, Replica
from orbital_rebalancer.protocol.orbit.entry_codec import compress_entry, decompress_entry
from orbital_rebalancer.records.chain import ChainEntry, decode_entry
from orbital_rebalancer.records.codec import build_decoder, encode
from orbital_rebalancer.records.log import Commit, LogRecord, Plan, Succession, decode_log_record

_REPLICA_DECODER = build_decoder(Replica)


@lru_cache(MAX_AMENDMENT_COUNT + 2)
def decode_compressed_entry(data: bytes) -> ChainEntry:
    """The cache holds the entries of one epoch, which are read again at its commit."""
    return decode_entry(decompress_entry(data))


def list_open_plans(replica: Replica) -> list[Plan]:
    """Return the plan of the open epoch and any amendment. The caller checks has_open_plan."""
    plans: list[Plan] = []
    while not plans or plans[0].attempt:
        plan = decode_compressed_entry(replica.tail[-1 - len(plans)][1]).record
        assert isinstance(plan, Plan)
        plans.insert(0, plan)
    return plans


def get_open_plan(replica: Replica) -> Plan:
    return list_open_plans(replica)[0]


def has_epoch(replica: Replica, epoch: int) -> bool:
    """Whether epoch is among the entries of replica that are not known to be committed."""
    records = (decode_log_record(decompress_entry(entry)) for _, entry in replica.tail)
    return any(isinstance(record, Commit) and record.epoch == epoch for record in records)


def append_entry(replica: Replica, payload: bytes) -> LogRecord:
    """Extend replica by the entry in payload, and return it."""
    return extend_replica(replica, decode_entry(payload), compress_entry(payload))


def append_plan(replica: Replica, plan: Plan, payload: bytes) -> None:
    """Like append_entry, without decoding payload, which has plan."""
    entry = ChainEntry(plan, hashlib.sha256(payload).digest())
    extend_replica(replica, entry, compress_entry(payload))


def append_compressed_entry(replica: Replica, data: bytes) -> LogRecord:
    """Like append_entry, for the result of compress_entry."""
    return extend_replica(replica, decode_compressed_entry(data), data)


def extend_replica(replica: Replica, entry: ChainEntry, data: bytes) -> LogRecord:
    record, digest = entry
    assert isinstance(record, Plan | Commit | Succession), "satellites write no other entries"
    assert record.previous_hash == replica.head_hash, "the entry does not extend the replica"
    if isinstance(record, Commit):
        replica.state = replica.state.apply_commit(get_open_plan(replica), record)
    elif isinstance(record, Succession):
        replica.state = replica.state.apply_change_of_leader(record)
    replica.has_open_plan = isinstance(record, Plan)
    replica.tail.append((digest, data))
    return record


def apply_renewal(replica: Replica, renewal: LeaseRenewal) -> bool:
    """Drop the committed entries. Return False if the ground can no longer commit this fork."""
    if (renewal.lease, renewal.time_s) < (replica.renewal.lease, replica.renewal.time_s):
        return True
    tail = replica.list_entries_after(renewal.head_hash)
    if renewal.lease != replica.renewal.lease or tail is None:
        return renewal.lease == replica.renewal.lease and renewal.epoch < replica.renewal.epoch
    replica.renewal, replica.tail = renewal, tail
    return True


def is_abandoned(replica: Replica, other: Replica) -> bool:
    """Whether the renewal of other shows that the ground can no longer commit replica's fork."""
    return not apply_renewal(copy(replica), other.renewal)


def encode_replica(replica: Replica) -> dict[str, bytes]:
    """Return the parts of replica. Each entry has its own, since a tail can grow for hours."""
    head = replace(replica, tail=[(digest, b"") for digest, _ in replica.tail])
    return {"replica": encode(head)} | {digest.hex(): data for digest, data in replica.tail}


def list_replica_parts(replica: Replica) -> list[str]:
    return ["replica", *(digest.hex() for digest, _ in replica.tail)]


def decode_replica(parts: dict[str, bytes]) -> Replica:
    """Before format version 8, the part "replica" also held the entries."""
    replica: Replica = _REPLICA_DECODER.decode(parts["replica"])
    replica.tail = [(digest, data or parts[digest.hex()]) for digest, data in replica.tail]
    return replica
