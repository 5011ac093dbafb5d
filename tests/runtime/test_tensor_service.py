"""A launcher's tensor service outlives a worker that was stopped from outside."""

import asyncio
import signal
from types import SimpleNamespace

from orbital_rebalancer.runtime import tensor_transfer


def test_stopped_worker_is_replaced_and_its_request_answered(tmp_path, monkeypatch):
    def stop_first_worker(host, request, control):
        if not (tmp_path / "stopped").exists():
            (tmp_path / "stopped").touch()
            signal.raise_signal(signal.SIGSTOP)
        control.send(tensor_transfer.CONFIRMATION)

    async def fetch_tensors():
        scenario = SimpleNamespace(cluster=SimpleNamespace(failure_timeout_s=0.05))
        job, directory = SimpleNamespace(scenario=scenario), SimpleNamespace(tensors=tmp_path)
        service = tensor_transfer.TensorService(SimpleNamespace(job=job, directory=directory))
        reply = asyncio.get_running_loop().create_future()
        service.handle_request(SimpleNamespace(send_frame=reply.set_result), object())
        try:
            return await asyncio.wait_for(reply, 30)
        finally:
            service.close()

    monkeypatch.setattr(tensor_transfer, "_serve_fetch", stop_first_worker)
    assert asyncio.run(fetch_tensors()) == tensor_transfer.CONFIRMATION
