from itertools import combinations

import numpy as np
from known_issues.support import guard_setup, mark_known_issue
from orbit_support import build_cluster, build_fault, list_version_times_s
from planning.scheduling_worlds import build_planner, build_table_world, connect_pairs
from protocol.orbit.test_lease_totals import BUDGET_WH, build_budget_job, run_until


@mark_known_issue("only the fastest link of a satellite counts")
def test_pair_with_slow_links_to_all_others_gets_no_lease():
    contacts = connect_pairs([(0, 1), *combinations(range(2, 8), 2)], rate_bps=2e9)
    contacts += connect_pairs([(0, other) for other in range(2, 8)], rate_bps=5e6)
    contacts += connect_pairs([(8, 0), (8, 2)], rate_bps=2e7)
    overrides = {"training.algorithm": "kfac", "training.min_participation": "auto"}
    overrides |= {"training.aggregator": "orbit", "training.tiles_per_s": 50}
    planner = build_planner(*build_table_world(8, contacts, overrides), np.full((8, 10), 500))
    assert planner.schedule_epoch(planner.build_initial_snapshot()).successor in range(2, 8)


@mark_known_issue("the total of a leader that loses its disk never arrives")
def test_lost_lease_keeps_less_than_a_tenth_of_an_ample_budget(tmp_path):
    job = build_budget_job(tmp_path, rate_bps=1e9)
    cluster = run_until(build_cluster(job, [build_fault("wipe_disk", (0,), 20, 40)]))
    with guard_setup():
        assert max(list_version_times_s(cluster)) > 250
    assert cluster.leader.committed.reserved_wh < BUDGET_WH / 10
