import contextlib
from unittest import mock

import pytest

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs import snapshot_recovery
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.simulation.jobs import build_custom_job


def fetch_job_id(monkeypatch, directory, first_results):
    """Return the id that an empty host fetches, and that of the Genesis after first_results."""
    genesis = build_custom_job({}).role_config.genesis
    log = mock.Mock(
        **{"read_entries.side_effect": [*first_results, [mock.Mock(payload=encode(genesis))]]}
    )
    deployment = contextlib.nullcontext(mock.Mock(**{"open_log.return_value": log}))
    monkeypatch.setattr(snapshot_recovery, "open_deployment", lambda *_: deployment)
    monkeypatch.setattr(snapshot_recovery, "call_in_child", lambda function, _: function())
    monkeypatch.setattr(snapshot_recovery, "_fetch_from_peers", fetch := mock.Mock())
    scenario = load_scenario(None, {"cluster.etcd_endpoints": ["127.0.0.1:1"]})
    options = mock.Mock(hosts=["first", "second"])
    is_fetched = snapshot_recovery.fetch_started_job(
        scenario, RunDirectory(directory), options, None
    )
    return fetch.call_args.args[-1] if is_fetched else None, genesis.job_id


def test_empty_host_finds_a_log_that_moves_during_its_first_read(monkeypatch, tmp_path):
    fetched_id, job_id = fetch_job_id(monkeypatch, tmp_path / "run", [[]])
    assert fetched_id == job_id


@pytest.mark.parametrize("has_originals", [True, False])
def test_empty_host_drafts_no_job_after_a_timeout(monkeypatch, tmp_path, has_originals):
    """An error in the inputs is reported without the second, longer timeout."""
    monkeypatch.setattr(snapshot_recovery, "_has_originals", lambda *_: has_originals)
    fetched_id, job_id = fetch_job_id(monkeypatch, tmp_path / "run", [InfeasibleError("timeout")])
    assert fetched_id == (job_id if has_originals else None)


def test_empty_host_reports_a_log_that_stays_unreachable(monkeypatch, tmp_path):
    monkeypatch.setattr(snapshot_recovery, "_has_originals", lambda *_: True)
    with pytest.raises(InfeasibleError, match="timeout"):
        fetch_job_id(monkeypatch, tmp_path / "run", [InfeasibleError("timeout")] * 2)
