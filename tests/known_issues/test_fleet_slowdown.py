"""An open bug of a fixed sample count."""

import pytest
from support.known_issues import mark_known_issue
from support.table_jobs import ORBIT_JOB, build_pass, run_scenario

pytestmark = pytest.mark.processes


@mark_known_issue("a count shrinks only for a processor that has slowed more than the median")
def test_short_slowdown_of_most_processors_does_not_end_the_job(tmp_path):
    settings = ORBIT_JOB | {"training.aggregator": "ground", "training.samples_per_round": 64}
    settings |= {"training.tiles_per_s": 16, "training.objective": "accuracy"}
    contacts = [build_pass(index, index, rates_bps=(1e9,)) for index in range(5)]
    faults = [(20, "slow_processor", "sat0;sat1;sat2", 15, 0.012)]
    settings |= {"training.horizon_s": 300, "training.grow_kernels": False}
    summary = run_scenario(tmp_path, settings, contacts=contacts, faults=faults).summary
    assert summary["mission_time_s"] > 200
