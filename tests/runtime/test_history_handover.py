from unittest import mock

import pytest

from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime import history_handover
from orbital_rebalancer.storage.commit_log import FencedError, Leadership, LogUnavailableError


def test_upload_that_host_zero_collects_meanwhile_is_reported_as_failed(tmp_path, monkeypatch):
    directory, log = RunDirectory(tmp_path), mock.Mock()
    directory.history.mkdir()
    (directory.history / "host-1-1.jsonl").write_text("{}\n")
    log.get_leadership.return_value, log.append.side_effect = Leadership(), FencedError(1, 0, 0, 0)
    monkeypatch.setattr(history_handover, "open_handover_log", lambda *arguments: log)
    deployment = mock.Mock(host_index=1, **{"open_log.return_value.get_length.return_value": 5})
    with pytest.raises(LogUnavailableError, match="host 0 collected history-1"):
        history_handover.write_history_handover(deployment, mock.Mock(), directory)
