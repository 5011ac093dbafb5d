import contextlib
from unittest import mock

from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs import snapshot_recovery
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.simulation.jobs import build_custom_job


def test_empty_host_finds_a_log_that_moves_during_its_first_read(monkeypatch, tmp_path):
    genesis = build_custom_job({}).role_config.genesis
    moved_entries = [mock.Mock(payload=encode(genesis))]
    logs = [mock.Mock(**{"read_entries.return_value": entries}) for entries in ([], moved_entries)]
    deployment = contextlib.nullcontext(mock.Mock(**{"open_log.side_effect": logs}))
    monkeypatch.setattr(snapshot_recovery, "open_deployment", lambda *_: deployment)
    monkeypatch.setattr(snapshot_recovery, "call_in_child", lambda function, _: function())
    monkeypatch.setattr(snapshot_recovery, "_fetch_from_peers", fetch := mock.Mock())
    scenario = load_scenario(None, {"cluster.etcd_endpoints": ["127.0.0.1:1"]})
    directory, options = RunDirectory(tmp_path / "run"), mock.Mock(hosts=["first", "second"])
    assert snapshot_recovery.fetch_started_job(scenario, directory, options, None)
    assert fetch.call_args.args[-1] == genesis.job_id
