"""A launcher's worker stores the files of a FetchTensors."""

import asyncio
from unittest import mock

import pytest

from orbital_rebalancer.records.tensor_files import build_file_name
from orbital_rebalancer.runtime.hosts.control import FetchTensors
from orbital_rebalancer.runtime.processes import supervisor, tasks
from orbital_rebalancer.runtime.replication.tensor_service import TensorService
from orbital_rebalancer.runtime.replication.tensor_transfer import CONFIRMATION
from orbital_rebalancer.storage.tensor_store import TensorStore

pytestmark = pytest.mark.processes


def test_one_worker_stores_the_attached_files_that_are_intact(tmp_path, monkeypatch):
    contents = [b"first", b"second", b"third"]
    names = [build_file_name(version, "model", data) for version, data in enumerate(contents)]
    attachments = [*contents[:2], b"damaged"]

    async def send_requests():
        host = mock.Mock(**{"job.scenario.cluster.failure_timeout_s": 60})
        host.directory.tensors, host.topology.host_index = tmp_path, 0
        service = TensorService(host, supervisor.Supervisor(host, mock.Mock()))
        replies, results = asyncio.Queue(), []
        try:
            for name, data in zip(names, attachments, strict=True):
                request = FetchTensors([name], [], [0], False, {name: data})
                service.handle_request(mock.Mock(send_frame=replies.put_nowait), request)
                results.append(await replies.get())
        finally:
            service.close()
        return results

    monkeypatch.setattr(supervisor, "warm_up_training", mock.Mock())
    monkeypatch.setattr(tasks, "fork_children", fork := mock.Mock(wraps=tasks.fork_children))
    assert asyncio.run(asyncio.wait_for(send_requests(), 60)) == [CONFIRMATION, CONFIRMATION, b""]
    assert list(map(TensorStore(tmp_path).read_file, names)) == [*contents[:2], None]
    assert fork.call_count == 1
