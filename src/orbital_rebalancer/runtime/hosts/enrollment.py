"""An empty host joins a run that has begun only once a host that has the run confirms it.

Each request has a random id, so an answer proves that such a host has run after the request.
"""

from typing import TYPE_CHECKING, Literal

if TYPE_CHECKING:
    from orbital_rebalancer.storage.etcd_log import EtcdLog

_REQUESTS = "enrollment/requests/"
_ANSWERS = "enrollment/answers/"


def _list_open_requests(log: "EtcdLog") -> dict[int, str]:
    """Return by host the ids of the requests without an answer."""
    requests = {int(key): value.decode() for key, value in log.list_metadata(_REQUESTS).items()}
    answers = log.list_metadata(_ANSWERS) if requests else {}
    return {index: value for index, value in requests.items() if value not in answers}


def grant_enrollments(log: "EtcdLog") -> None:
    """Answer the open requests. Only a host that has the run may call this."""
    for request_id in _list_open_requests(log).values():
        log.write_metadata(_ANSWERS + request_id, b"granted")


def withdraw_enrollment(log: "EtcdLog", request_id: str) -> None:
    """Close a request, so that the other hosts' requests are not denied on its evidence."""
    log.write_metadata(_ANSWERS + request_id, b"denied")


def request_enrollment(
    log: "EtcdLog", request_id: str, host_index: int, host_count: int
) -> Literal["pending", "granted", "denied"]:
    """Store the request, and return its answer. If every host has an open one, all are denied."""
    if log.read_metadata(f"{_REQUESTS}{host_index}") != request_id.encode():
        log.write_metadata(f"{_REQUESTS}{host_index}", request_id.encode())
    if len(requests := _list_open_requests(log)) == host_count:
        for other_id in requests.values():
            log.write_metadata(_ANSWERS + other_id, b"denied")
    if (answer := log.read_metadata(_ANSWERS + request_id)) is None:
        return "pending"
    return "granted" if answer == b"granted" else "denied"
