"""The histories and tensor files that a host uploads for host 0."""

from unittest import mock

import msgspec
import pytest

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.replication import history_upload, tensor_replication
from orbital_rebalancer.storage.commit_log import FencedError, Leadership, LogUnavailableError


def test_upload_that_host_zero_collects_meanwhile_is_reported_as_failed(tmp_path, monkeypatch):
    directory, log = RunDirectory(tmp_path), mock.Mock()
    directory.history.mkdir()
    (directory.history / "host-1-1.jsonl").write_text("{}\n")
    log.get_leadership.return_value, log.append.side_effect = Leadership(), FencedError(1, 0, 0, 0)
    monkeypatch.setattr(history_upload, "open_result_upload_log", lambda *arguments: log)
    deployment = mock.Mock(host_index=1, **{"open_log.return_value.get_length.return_value": 5})
    with pytest.raises(LogUnavailableError, match="host 0 collected history-1"):
        history_upload.write_history_upload(deployment, mock.Mock(), directory)


def test_result_upload_has_the_newest_files_that_fit_in_512_mib(monkeypatch):
    names, received_names, data = [f"{index}-model-0" for index in range(600)], [], bytes(2**20)
    log = mock.Mock(**{"get_leadership.return_value.term": 0})
    log.append = lambda term, index, payload: received_names.append(
        msgspec.msgpack.decode(payload)[0]
    )
    monkeypatch.setattr(tensor_replication, "open_result_upload_log", lambda *_: log)
    replicator = mock.Mock(**{"_store.read_file.return_value": data})
    tensor_replication.TensorReplicator._write_upload(replicator, names)
    assert received_names == names[:511], "each payload has 1 MiB and a file name"
