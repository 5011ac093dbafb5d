"""A lease that was granted in format 3 has no account. Its leader goes on after an upgrade."""

import pytest
from orbit_support import (
    build_cluster,
    build_mesh_job,
    get_violation_codes,
    list_records,
    list_version_times_s,
)

from orbital_rebalancer.protocol.orbit import lease_manager
from orbital_rebalancer.records.log import Lease


@pytest.mark.parametrize("budget_wh", [None, 1e4])
def test_lease_without_an_account_is_kept(tmp_path, monkeypatch, budget_wh):
    decoder = lease_manager._STATE_DECODER

    class Format3Decoder:
        def decode(self, data):
            state = decoder.decode(data)
            state.accounts = None
            return state

    job = build_mesh_job(tmp_path, **{"training.energy_budget_wh": budget_wh})
    cluster = build_cluster(job)
    while cluster.leader.committed.model_version < 2:
        assert cluster.run_step()
    monkeypatch.setattr(lease_manager, "_STATE_DECODER", Format3Decoder())
    cluster.restart_job()
    while cluster.run_step():
        pass
    leases = list_records(cluster, Lease)
    assert [lease.number for lease in leases if lease.time_s < 100] == [1]
    assert max(list_version_times_s(cluster)) > 100
    assert get_violation_codes(cluster) == set()
