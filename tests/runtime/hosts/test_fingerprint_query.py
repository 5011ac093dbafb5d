"""A host reads the log's limits while another host may move or delete that log."""

from unittest.mock import Mock

import pytest

from orbital_rebalancer.jobs.job_setup import build_fingerprint
from orbital_rebalancer.records.log import get_stopping_limits
from orbital_rebalancer.runtime.hosts import cluster
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.storage.commit_log import LogCorruptError


def query_after_failed_read(monkeypatch, remaining_length):
    monkeypatch.setattr(cluster, "call_in_child", lambda action, _: action())
    monkeypatch.setattr(cluster, "read_log_head", Mock(side_effect=LogCorruptError("checksum")))
    log = Mock(log_id="name", get_cluster_id=lambda: 1, get_length=lambda: remaining_length)
    deployment = Mock(open_log=lambda *_: log)
    return cluster.query_fingerprint(load_scenario(), deployment, build_fingerprint("job"))


def test_log_that_disappears_during_the_read_is_not_corrupt(monkeypatch):
    fingerprint = query_after_failed_read(monkeypatch, remaining_length=0)
    assert fingerprint.limits == get_stopping_limits(load_scenario().training)


def test_damaged_entry_of_an_existing_log_is_an_error(monkeypatch):
    with pytest.raises(LogCorruptError):
        query_after_failed_read(monkeypatch, remaining_length=14)
