"""Open bug: rounds wait for the slow links of the only holder of a dispensable class."""

import numpy as np
from known_issues.support import guard_setup, mark_known_issue
from planning.scheduling_worlds import build_table_world, connect_pairs, run_epochs


def measure_second_round(holder_rate_bps):
    contacts = connect_pairs([(6, satellite) for satellite in range(1, 6)])
    contacts += connect_pairs([(6, 0)], rate_bps=holder_rate_bps)
    overrides = {"training.min_participation": 0.5, "training.target_accuracy": 0.5}
    overrides |= {"training.model_bytes": 20e6}
    label_counts = np.full((6, 10), 30)
    label_counts[1:, 0] = 0
    (_, schedule), _ = run_epochs(*build_table_world(6, contacts, overrides), label_counts, 2)
    assert len(schedule.training)
    return schedule.deadline_s - schedule.start_s


@mark_known_issue("find_omitted_classes considers only the time of a holder's arithmetic")
def test_round_does_not_wait_for_a_sole_holder_with_slow_links():
    with guard_setup():
        eligible_s, ineligible_s = map(measure_second_round, (1e6, 1e3))
    assert eligible_s < 5 * ineligible_s
