"""How entries and notices change the fork that a leader or a standby holds."""

from orbital_rebalancer.protocol.orbit.bundles import Notice, Replica
from orbital_rebalancer.protocol.orbit.entry_codec import compress_entry, decompress_entry
from orbital_rebalancer.records.chain import decode_entry
from orbital_rebalancer.records.log import Commit, LogRecord, Plan, Succession, decode_log_record


def list_open_plans(replica: Replica) -> list[Plan]:
    """Return the plan of the open epoch and any amendment. The caller checks has_open_plan."""
    plans: list[Plan] = []
    while not plans or plans[0].attempt:
        plan = decode_log_record(decompress_entry(replica.tail[-1 - len(plans)][1]))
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
    record, digest = decode_entry(payload)
    assert isinstance(record, Plan | Commit | Succession), "satellites write no other entries"
    assert record.previous_hash == replica.head_hash, "the entry does not extend the replica"
    if isinstance(record, Commit):
        replica.state = replica.state.apply_commit(get_open_plan(replica), record)
    elif isinstance(record, Succession):
        replica.state = replica.state.apply_change_of_leader(record)
    replica.has_open_plan = isinstance(record, Plan)
    replica.tail.append((digest, compress_entry(payload)))
    return record


def apply_notice(replica: Replica, notice: Notice) -> bool:
    """Drop the committed entries. Return False if the ground can no longer commit this fork."""
    if (notice.lease, notice.time_s) < (replica.notice.lease, replica.notice.time_s):
        return True
    tail = replica.list_entries_after(notice.head_hash)
    if notice.lease != replica.notice.lease or tail is None:
        return notice.lease == replica.notice.lease and notice.epoch < replica.notice.epoch
    replica.notice, replica.tail = notice, tail
    return True
