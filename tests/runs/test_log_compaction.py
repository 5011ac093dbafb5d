"""The launcher's side of a compaction."""

from types import SimpleNamespace

import pytest
from support.commands import wait_until

from orbital_rebalancer.runs import log_compaction
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import LogUnavailableError, LogUnwritableError
from orbital_rebalancer.storage.memory_log import MemoryLog

pytestmark = pytest.mark.processes


@pytest.mark.parametrize("error_type", [LogUnwritableError, LogUnavailableError])
def test_failure_to_write_the_archive_is_printed(monkeypatch, capsys, error_type):
    def compact_log(*arguments):
        raise error_type("log-archive/entries.sqlite is read-only")

    monkeypatch.setattr(log_compaction, "compact_log", compact_log)
    job = SimpleNamespace(scenario=Scenario(), world=SimpleNamespace(satellite_count=1))
    compactor = log_compaction.LogCompactor(job, SimpleNamespace(open_log=MemoryLog))

    def has_ended():
        compactor.observe_epoch(log_compaction.MAX_INTERVAL_EPOCHS)
        return compactor._task is None

    wait_until(has_ended)
    assert "not compacted: log-archive/entries.sqlite is read-only" in capsys.readouterr().err
