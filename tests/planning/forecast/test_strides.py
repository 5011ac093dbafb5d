"""A stride does what the epochs that it stands for would do."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs

from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.forecast.strides import take_stride


@pytest.mark.parametrize(("contact_end_s", "expected_leader"), [(70, 0), (1000, 1)])
def test_stride_transfers_the_leadership_only_if_the_contact_fits_the_state(
    contact_end_s, expected_leader
):
    contacts = connect_pairs([(2, 0)], rate_bps=2e8)
    contacts += connect_pairs([(0, 1)], 0, contact_end_s, rate_bps=2e8)
    overrides = {"training.aggregator": "orbit", "training.min_participation": "auto"}
    scenario, world = build_table_world(2, contacts, overrides | {"training.algorithm": "shampoo"})
    planner = build_planner(scenario, world, np.full((2, 2), 1000))
    snapshot = planner.build_initial_snapshot()
    snapshot = replace(
        advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world), leader=0
    )
    state = planner.restore_state(snapshot)
    state.is_training = True
    state.path = replace(state.path, starts_s=(0.0, 50.0), leaders=(0, 1), slot_s=10.0)
    step = take_stride(planner, snapshot, state, 200.0, 100.0)
    assert step.end.time_s > 50
    assert step.end.leader == expected_leader
