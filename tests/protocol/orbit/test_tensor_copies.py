"""A large model's tensors are not serialized more often than they are sent or stored."""

import pytest
from support.orbit_jobs import build_mesh_job, list_version_times_s, run_job, wrap_function

from orbital_rebalancer.protocol.orbit import bundle_forwarder, lease_manager
from orbital_rebalancer.protocol.orbit.bundles import Bundle

pytestmark = pytest.mark.simulated


def test_no_bundle_is_encoded_with_its_tensors_if_reports_arrive_in_order(tmp_path, monkeypatch):
    def record_tensor_size(original, value):
        if isinstance(value, Bundle):
            tensor_byte_counts.add(len(value.tensors))
        return original(value)

    tensor_byte_counts = set()
    for module in bundle_forwarder, lease_manager:
        wrap_function(monkeypatch, module, "encode")(record_tensor_size)
    assert list_version_times_s(run_job(build_mesh_job(tmp_path, **{"training.horizon_s": 40})))
    assert tensor_byte_counts == {0}
