"""Which empty hosts the hosts of a job confirm."""

from dataclasses import replace

import pytest

from orbital_rebalancer.runtime.hosts.enrollment import grant_enrollments, request_enrollment
from orbital_rebalancer.runtime.hosts.topology import Deployment

HOST_0, HOST_1 = (Deployment("job", ("alpha", "beta"), index) for index in range(2))


class MetadataLog(dict):
    read_metadata, write_metadata = dict.get, dict.__setitem__

    def list_metadata(self, prefix):
        return {key[len(prefix) :]: value for key, value in self.items() if key.startswith(prefix)}


@pytest.mark.parametrize(
    ("requester", "running_hosts", "expected"),
    [
        (HOST_1, [], "granted"),
        (HOST_1, [1], "pending"),
        (HOST_0, [], "conflict"),
        (replace(HOST_1, hosts=("gamma", "delta")), [], "conflict"),
    ],
    ids=["replacement", "running-peer", "own-index", "other-hosts"],
)
def test_only_the_replacement_of_an_absent_host_is_enrolled(requester, running_hosts, expected):
    log = MetadataLog()
    assert request_enrollment(log, "id", requester) == "pending"
    grant_enrollments(log, HOST_0, running_hosts)
    assert request_enrollment(log, "id", requester) == expected


def test_request_of_another_launch_does_not_deny_a_replacement():
    request_enrollment(log := MetadataLog(), "other", replace(HOST_0, hosts=("gamma", "delta")))
    assert request_enrollment(log, "id", HOST_1) == "pending"
