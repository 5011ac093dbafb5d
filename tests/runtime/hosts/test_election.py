import asyncio
import threading
from unittest import mock

import pytest

from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.log import Continuation, Finish
from orbital_rebalancer.runtime.hosts.control import HostStatus
from orbital_rebalancer.runtime.hosts.election import Election
from orbital_rebalancer.runtime.processes.activity import TICK_S
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import Leadership
from orbital_rebalancer.storage.memory_log import MemoryLog


def test_failure_detector_runs_while_the_log_does_not_answer():
    has_ticked, log, hosts = threading.Event(), mock.Mock(), mock.Mock()

    def get_leadership():
        assert has_ticked.wait(20), "the event loop is blocked"
        return Leadership(1, "0-failed")

    log.get_leadership, log.acquire_term.return_value = get_leadership, 2
    hosts.get_statuses.return_value = {0: HostStatus(1, {}, 0, False, 0.0, [], None, [])}
    host = mock.Mock(**{"topology.host_count": 1, "job.scenario": Scenario()})

    async def acquire_term():
        asyncio.get_running_loop().call_soon(has_ticked.set)
        return await Election(host, log, hosts, "standby", mock.Mock()).acquire_term()

    assert asyncio.run(acquire_term()) == 2
    log.acquire_term.assert_called_once_with(1, "standby")


@pytest.mark.parametrize(
    ("record", "expected_wait_count"),
    [
        (Continuation(previous_hash=b""), 3),
        (Finish(previous_hash=b"", status="stopped", reason=""), 1),
    ],
    ids=["reopened", "not_reopened"],
)
def test_reopened_job_waits_longer_for_an_absent_host(record, expected_wait_count):
    log, hosts = MemoryLog(), mock.Mock(wait_until=mock.AsyncMock(side_effect=[False, False, True]))
    log.append(log.acquire_term(0, "0"), 0, encode(record))
    host = mock.Mock(**{"topology.host_count": 3, "job.scenario": Scenario()})
    asyncio.run(Election(host, log, hosts, "leader", mock.Mock()).wait_for_hosts(0, True))
    assert hosts.wait_until.await_count == expected_wait_count


@pytest.mark.parametrize(
    ("terms", "expected_poll_count"),
    [([0, 0, 1], 3), ([4], 1), ([0] * 99, 10)],
    ids=["slot_0_is_slow", "resumed", "slot_0_fails"],
)
def test_standby_leaves_the_first_term_to_slot_0(terms, expected_poll_count):
    log, hosts = mock.Mock(), mock.Mock(wait_until=mock.AsyncMock(return_value=True))
    log.get_leadership.side_effect = [Leadership(term, "") for term in terms]
    settings = mock.Mock(failure_timeout_s=2 * TICK_S, stall_timeout_s=60)
    host = mock.Mock(**{"topology.host_count": 3, "job.scenario.cluster": settings})
    asyncio.run(Election(host, log, hosts, "standby", mock.Mock()).wait_for_hosts(1, True))
    assert log.get_leadership.call_count == expected_poll_count
