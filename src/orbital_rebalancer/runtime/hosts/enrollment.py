"""An empty host joins a run that has begun only once a host that has the run confirms it.

Each request has a random id, so an answer proves that such a host has run after the request. Only
the replacement of an absent host is confirmed: it has the same --hosts, and its index is vacant.
"""

import hashlib
from collections.abc import Container
from typing import TYPE_CHECKING, Literal

from orbital_rebalancer.runtime.hosts.topology import Deployment

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog

_REQUESTS = "enrollment/launches/"
"""Followed by HOSTS_HASH/HOST_INDEX."""
_ANSWERS = "enrollment/answers/"


def _hash_hosts(deployment: Deployment) -> str:
    return hashlib.sha256(",".join(deployment.hosts).encode()).hexdigest()


def _list_open_requests(log: "EtcdLog") -> list[tuple[str, int, str]]:
    """Return (hash of the hosts, host index, id) of each request without an answer."""
    requests = {key: value.decode() for key, value in log.list_metadata(_REQUESTS).items()}
    answers = log.list_metadata(_ANSWERS) if requests else {}
    rows = ((*key.split("/"), value) for key, value in requests.items() if value not in answers)
    return [(hosts_hash, int(index), request_id) for hosts_hash, index, request_id in rows]


def grant_enrollments(
    log: "EtcdLog", deployment: Deployment, running_hosts: Container[int] = ()
) -> None:
    """Answer the open requests. Only a host that has the run may call this.

    A request for one of running_hosts stays open, until that host refuses it or has failed.
    """
    for hosts_hash, index, request_id in _list_open_requests(log):
        if hosts_hash != _hash_hosts(deployment) or index == deployment.host_index:
            log.write_metadata(_ANSWERS + request_id, b"conflict")
        elif index not in running_hosts:
            log.write_metadata(_ANSWERS + request_id, b"granted")


def withdraw_enrollment(log: "EtcdLog", request_id: str) -> None:
    """Close a request, so that the other hosts' requests are not denied on its evidence."""
    log.write_metadata(_ANSWERS + request_id, b"denied")


def request_enrollment(
    log: "EtcdLog", request_id: str, deployment: Deployment
) -> Literal["pending", "granted", "denied", "conflict"]:
    """Store the request, and return its answer. If every host has an open one, all are denied."""
    hosts_hash = _hash_hosts(deployment)
    key = f"{_REQUESTS}{hosts_hash}/{deployment.host_index}"
    if log.read_metadata(key) != request_id.encode():
        log.write_metadata(key, request_id.encode())
    open_ids = [row[2] for row in _list_open_requests(log) if row[0] == hosts_hash]
    if len(open_ids) == len(deployment.hosts):
        for other_id in open_ids:
            log.write_metadata(_ANSWERS + other_id, b"denied")
    match log.read_metadata(_ANSWERS + request_id):
        case None:
            return "pending"
        case b"granted":
            return "granted"
        case b"conflict":
            return "conflict"
    return "denied"
