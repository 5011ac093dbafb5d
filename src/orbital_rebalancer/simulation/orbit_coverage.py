"""Which situations of the lease protocol a run really contains."""

from collections.abc import Iterable
from itertools import pairwise

from orbital_rebalancer.protocol.orbit.lease_manager import RETURN_REASON, SILENCE_REASON
from orbital_rebalancer.records.chain import ChainResolver, decode_entry
from orbital_rebalancer.records.history import Debited, Deleted, HistoryEvent, ParcelSent
from orbital_rebalancer.records.log import Commit, Finish, Lease, Plan, Succession

LEASE_ENDS = {SILENCE_REASON: "revocation", RETURN_REASON: "lease_return"}
PARCEL_FEATURES = {
    ("ModelRequest", False): ["model_request"],
    ("CheckpointOrder", False): ["checkpoint_order"],
    ("Resignation", False): ["resignation"],
    ("Grant", True): ["model_uplink"],
}
"""By a parcel's kind, and whether it has tensors."""


def list_orbit_features(payloads: Iterable[bytes], events: list[HistoryEvent]) -> set[str]:
    entries, resolver = list(map(decode_entry, payloads)), ChainResolver()
    features = set[str]()
    for entry in entries:
        resolver.add_entry(entry)
        record = entry.record
        if isinstance(record, Succession):
            features.add(record.cause)
        elif isinstance(record, Lease) and record.holder is None and record.reason in LEASE_ENDS:
            features.add(LEASE_ENDS[record.reason])
        elif isinstance(record, Finish):
            features.add(f"finish_{record.status}")
        elif isinstance(record, Commit):
            features.update(["tile_return"] * bool(record.returns))
            if _has_repeated_handoff(resolver, entry.digest):
                features.add("repeated_provisional_handoff")
    lost = _list_lost_entries(resolver)
    lost_epochs = {record.epoch for record in lost if isinstance(record, Plan)}
    lost_commits = [record for record in lost if isinstance(record, Commit)]
    plans = [record for record, _ in entries if isinstance(record, Plan)]
    schedules = [plan.schedule for plan in plans if not plan.attempt]
    links = [record for record, _ in entries if isinstance(record, Plan | Commit | Succession)]
    conditions = {
        "fork": len({record.previous_hash for record in links}) < len(links),
        "concurrent_plans": any(
            later.start_s < earlier.deadline_s for earlier, later in pairwise(schedules)
        ),
        "repair": any(plan.attempt and plan.schedule.leader is not None for plan in plans),
        "lost_round": any(commit.round for commit in lost_commits),
        "lost_handoff": any(len(commit.handoffs) for commit in lost_commits),
    }
    epochs: dict[int, int] = {}
    for event in events:
        if isinstance(event, Debited):
            epochs[event.satellite] = event.epoch
        elif isinstance(event, Deleted) and epochs.get(event.satellite) in lost_epochs:
            features.add("deletion_on_lost_fork")
        elif isinstance(event, ParcelSent):
            features.update([f"fragmented_{event.kind.lower()}"] * (event.count > 1))
            features.update(PARCEL_FEATURES.get((event.kind, event.tensor_byte_count > 0), ()))
    return features | {name for name, is_met in conditions.items() if is_met}


def _has_repeated_handoff(resolver: ChainResolver, digest: bytes) -> bool:
    """Whether a tile changes hands twice in the provisional entries up to digest."""
    tiles: list[int] = []
    while record := resolver.provisional.get(digest):
        if isinstance(record, Commit):
            for first, stop in record.handoffs[["first", "stop"]].tolist():
                tiles += range(first, stop)
        digest = record.previous_hash
    return len(set(tiles)) < len(tiles)


def _list_lost_entries(resolver: ChainResolver) -> list[Plan | Commit | Succession]:
    """Return the provisional entries that do not extend the committed chain."""
    live, lost = {resolver.head_hash}, []
    for digest, record in resolver.provisional.items():
        if record.previous_hash in live:
            live.add(digest)
        else:
            lost.append(record)
    return lost
