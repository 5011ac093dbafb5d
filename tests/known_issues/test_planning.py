"""Open bugs in planning, handovers and quantization."""

import numpy as np
from known_issues.support import guard_setup, mark_known_issue
from planning.scheduling_worlds import build_table_world, connect_pairs, run_epochs

from orbital_rebalancer.training.layout import Matrix, ParameterLayout
from orbital_rebalancer.training.packing import add_updates
from orbital_rebalancer.training.update_codec import StochasticCodec, Update, UpdateGrid


@mark_known_issue("the limit on a plan's age yields for satellites that no newer plan can reach")
def test_transfer_starts_within_240_s_of_its_solve():
    pairs = [(2, 0), (2, 1)]
    contacts = connect_pairs(pairs, 0, 100) + connect_pairs(pairs, 1020, 10_000)
    contacts += connect_pairs([(0, 1)], 600, 700)
    overrides = {"planner.policy": "full", "training.samples_per_round": 512}
    overrides |= {"training.tiles_per_s": 0.5, "energy.initial_wh": 120}
    with guard_setup():
        scenario, world = build_table_world(2, contacts, overrides)
        [schedule], _ = run_epochs(scenario, world, 1000 * np.eye(2, dtype=int), 1)
    assert schedule.plan_age_s < 240


@mark_known_issue("a factor beyond its range is scaled down, which changes its weight in the mean")
def test_mean_of_kronecker_factors_beyond_their_range_is_unbiased():
    layout = ParameterLayout(6, 2, 1.0, (Matrix("layer", 2, 2, 0, 4),), (), ())
    factors = np.float32([[10, 0, 0], [0, 0, 1]])
    updates = [Update(np.zeros(6, np.float32), {"factor": factor}, 0.0) for factor in factors]
    codec = StochasticCodec(layout, {"factor": (3,)}, 16, ["factor"])

    def compute_error(factor_range):
        ranges = np.full_like(codec.initial_ranges, factor_range)
        grid, rng = UpdateGrid(1.0, ranges, 0), np.random.default_rng(0)
        mean, _ = codec.decode(add_updates([codec.encode(each, 1, grid, rng) for each in updates]))
        return np.abs(mean.statistics["factor"] - factors.mean(axis=0)).max()

    with guard_setup():
        assert compute_error(10) < 0.01
    assert compute_error(1) < 0.01
