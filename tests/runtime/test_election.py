import asyncio
import threading
from unittest import mock

from orbital_rebalancer.runtime.control import HostStatus
from orbital_rebalancer.runtime.election import Election
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import Leadership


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
