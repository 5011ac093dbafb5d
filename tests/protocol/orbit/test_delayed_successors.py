"""Training continues despite a late or disconnected checkpoint holder, or a late detour."""

import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_grantees,
    list_version_times_s,
    run_job,
    wrap_function,
)
from support.orbit_scripts import (
    FEW_CLASSES,
    list_holders,
    list_successions,
    run_planned_job,
    write_rows,
)

from orbital_rebalancer.protocol.orbit import orbit_leader
from orbital_rebalancer.protocol.orbit.lease_manager import LeaseManager

pytestmark = pytest.mark.simulated


@pytest.mark.parametrize("rate_bps", [1e7, 1e9], ids=["several_parcels", "one_parcel"])
def test_leadership_transfer_does_not_wait_after_the_first_hop_of_its_detour_fails(
    tmp_path, rate_bps
):
    rows = [f"sat{i},sat{j},0,9000,{rate_bps}" for i, j in [(0, 1), (0, 2), (1, 2), (0, 3)]]
    rows += [f"sat1,sat3,3000,9000,{rate_bps}", "gs0,sat0,0,20,1e9", "gs0,sat0,590,9000,1e9"]
    job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **{"training.horizon_s": 600})
    faults = [build_fault("link_drop", (0, peer), 0, 9000) for peer in (1, 2)]
    cluster = run_job(job, faults, successors={2: 1})
    assert list_successions(cluster)[:2] == [(0, "lease"), (0, "handover")]
    assert get_violation_codes(cluster) == set()


@pytest.mark.parametrize(
    "checkpoint_holder_rows",
    [[], ["gs0,sat1,5000,9000,1e9"], ["sat1,sat3,215,290,1e9"]],
    ids=["no_contact", "late_contact", "crosslink_ends_before_uplink"],
)
def test_checkpoint_holder_that_the_ground_cannot_reach_in_time_gets_no_lease(
    tmp_path, checkpoint_holder_rows
):
    rows = ["sat0,sat1,0,50,1e9", "sat0,sat2,0,9000,1e9", "sat2,sat3,0,9000,1e9"]
    rows += [
        "gs0,sat1,0,50,1e9",
        "gs0,sat3,200,215,1e9",
        "gs0,sat3,300,9000,1e9",
        *checkpoint_holder_rows,
    ]
    job = build_mesh_job(tmp_path, **write_rows(tmp_path, rows), **{"training.horizon_s": 400})
    cluster = run_job(job, [build_fault("crash", (0,), 45, 9000)])
    assert list_grantees(cluster) == [0, 3]
    assert max(list_version_times_s(cluster)) > 300
    assert get_violation_codes(cluster) == set()


def test_disconnected_checkpoint_holder_gets_no_lease_after_an_expiry(tmp_path, monkeypatch):
    @wrap_function(monkeypatch, LeaseManager, "grant_lease")
    def grant_lease(original, manager, holder):
        return original(manager, holder if manager._log.committed.lease else 0)

    @wrap_function(monkeypatch, orbit_leader.OrbitLeader, "lead_epoch")
    def expire_first_lease(original, leader, *arguments):
        if leader._satellite == 0 and leader._replica.renewal.lease == 1 and leader._time_s > 35:
            leader._replica.renewal = replace(leader._replica.renewal, expiry_s=leader._time_s)
        return original(leader, *arguments)

    rows = ["sat0,sat1,0,60,1e9", "sat0,sat2,0,9000,1e9", "sat2,sat3,0,9000,1e9"]
    rows += ["gs0,sat0,0,5,1e9", "gs0,sat1,70,9000,1e9", "gs1,sat3,80,9000,1e9"]
    settings = write_rows(tmp_path, rows) | FEW_CLASSES | {"training.horizon_s": 400}
    holders = list_holders(run_planned_job(build_mesh_job(tmp_path, **settings)))
    assert holders in ([0, 0], [0, 2], [0, 3])
