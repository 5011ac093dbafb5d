"""An open bug in the estimate of a run's disk."""

from support.known_issues import guard_setup, mark_known_issue

from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.preview.estimates import Workload, estimate_disk_bytes
from orbital_rebalancer.scenario.loader import load_scenario


@mark_known_issue("only the wipes of a fault schedule count")
def test_estimate_counts_the_tiles_that_random_wipes_restore():
    with guard_setup():
        settings = {"faults.random_per_epoch": 1, "faults.random_kinds": ["wipe_disk"]}
        healthy_bytes, faulty_bytes = (
            estimate_disk_bytes(load_inputs(load_scenario(None, overrides)), Workload(100, 0))
            for overrides in ({}, settings)
        )
    assert faulty_bytes > healthy_bytes
