"""Open bugs in the hops of parcels."""

import pytest
from support.known_issues import guard_setup, mark_known_issue
from support.orbit_jobs import build_fault, build_mesh_job, run_job, write_contacts
from support.true_worlds import build_rate_fault

from orbital_rebalancer.records.history import BundleReceived, LoadDebited, ParcelSent

pytestmark = pytest.mark.simulated


def find_first_checkpoint(cluster):
    parcels = (event for event in cluster.events if type(event) is ParcelSent)
    return next(item for item in parcels if item.kind == "Report" and item.tensor_byte_count)


@mark_known_issue("a hop is tested for link faults only at its end")
def test_link_drop_within_a_hop_delays_its_parcel(tmp_path):
    contacts = write_contacts(tmp_path, ["gs0,sat0,0,9000,2e7"])
    job = build_mesh_job(tmp_path, **contacts, **{"training.horizon_s": 40})
    hop = find_first_checkpoint(run_job(job))
    start_s, end_s = hop.segments[0][0], hop.segments[-1][1]
    cluster = run_job(job, [build_fault("link_drop", (0, 4), start_s + 0.1, end_s - 0.1)])
    receptions = (event for event in cluster.events if type(event) is BundleReceived)
    assert all(event.time_s > end_s + 1 for event in receptions if event.bundle == hop.bundle)


@mark_known_issue("beyond what a plan withholds, the true margin admits a parcel")
def test_parcel_on_a_slowed_link_does_not_depend_on_the_later_income(tmp_path):
    settings = {"energy.idle_w": 150, "energy.initial_wh": 48.3, "energy.battery_wh": 48.3}
    job = build_mesh_job(tmp_path, **settings, **{"training.horizon_s": 40})
    faults = [build_rate_fault("slow_link", (0,), 9, 40, 0.01)]
    expected = run_job(job, faults)
    with guard_setup():
        fault_s = find_first_checkpoint(expected).segments[-1][1] + 0.1
    actual = run_job(job, [*faults, build_rate_fault("low_income", (0, 1, 2, 3), fault_s, 40, 0)])
    actual_debits, expected_debits = (
        [item for item in run.events if type(item) is LoadDebited and item.loads[-1][1] < fault_s]
        for run in (actual, expected)
    )
    assert actual_debits == expected_debits
