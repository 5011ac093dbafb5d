"""Protects the result of a finished job from a reopening that cannot proceed."""

import secrets
from typing import TYPE_CHECKING

from orbital_rebalancer.records.facts import Fact
from orbital_rebalancer.records.log import Continuation, Finish, decode_log_record
from orbital_rebalancer.records.log_head import get_new_limits
from orbital_rebalancer.runtime.hosts.election import read_newest_payloads
from orbital_rebalancer.runtime.hosts.quorum import has_majority
from orbital_rebalancer.storage.commit_log import CommitLog, read_log_head

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog

_QUERY = "reopening/query"
"""The id of host 0's query for waiting hosts. It starts with the log's length and a colon."""
_ANSWERS = "reopening/answers/"
"""By QUERY_ID/HOST_INDEX, the hosts that would join the reopened job."""


def answer_presence_query(log: "EtcdLog", host_index: int) -> None:
    """Tell host 0 that this host waits for it to reopen the job."""
    if query_id := log.read_metadata(_QUERY):
        key = f"{_ANSWERS}{query_id.decode()}/{host_index}"
        if log.read_metadata(key) is None:
            log.write_stored_metadata(key, b"1")


def create_query_id(entry_count: int) -> str:
    """Return the id of a query that lapses once the log has more than entry_count entries."""
    return f"{entry_count}:{secrets.token_hex(8)}"


def has_presence_query(log: "EtcdLog", entry_count: int) -> bool:
    """Return whether host 0 waits for a majority to reopen the log of entry_count entries."""
    return (log.read_metadata(_QUERY) or b"").startswith(b"%d:" % entry_count)


def withdraw_presence_query(log: "EtcdLog") -> None:
    log.write_metadata(_QUERY, None)


def has_waiting_majority(log: "EtcdLog", query_id: str, host_count: int) -> bool:
    """Publish query_id, and return whether host 0 and the hosts that answered are a majority."""
    if log.read_metadata(_QUERY) != query_id.encode():
        log.write_stored_metadata(_QUERY, query_id.encode())
    return has_majority(1 + len(log.list_metadata(f"{_ANSWERS}{query_id}/")), host_count)


def find_revoked_finish(log: CommitLog) -> Finish | None:
    """Return the last Finish if no epoch has begun since, and it holds under the current limits."""
    change_count = 0
    for record in map(decode_log_record, read_newest_payloads(log)):
        if isinstance(record, Finish):
            if not change_count:
                return record
            limits = read_log_head(log).limits[-1 - change_count :]
            has_same_horizon = (
                len(limits) > change_count and limits[0].horizon_s == limits[-1].horizon_s
            )
            return record if record.status == "horizon" and has_same_horizon else None
        if not isinstance(record, Continuation | Fact):
            return None
        change_count += get_new_limits(record) is not None
    return None
