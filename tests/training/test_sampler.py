import numpy as np
import pytest

from orbital_rebalancer.training.sampler import (
    SAMPLERS,
    compute_expected_samples,
    compute_sample_counts,
)


@pytest.mark.parametrize("sampler", SAMPLERS)
def test_counts_stay_within_the_held_tiles_and_reach_the_capped_total(sampler):
    rng = np.random.default_rng(0)
    held = rng.integers(0, 40, (2000, 6)) * (rng.random((2000, 6)) < 0.5)
    totals = rng.integers(0, 100, 2000)
    counts = compute_sample_counts(held, totals, sampler, rng)
    assert ((counts >= 0) & (counts <= held)).all()
    assert np.array_equal(counts.sum(axis=1), np.minimum(totals, held.sum(axis=1)))


def test_quota_counts_are_the_most_uniform_possible():
    rng = np.random.default_rng(1)
    held = rng.integers(0, 40, (2000, 6))
    counts = compute_sample_counts(held, rng.integers(0, 150, 2000), "quota", rng)
    smallest_with_tiles_left = np.where(counts < held, counts, 1000).min(axis=1)
    assert (counts.max(axis=1) <= smallest_with_tiles_left + 1).all()


@pytest.mark.parametrize(
    ("sampler", "expected"), [("quota", [0, 5, 22.5, 22.5]), ("uniform", [0, 0.5, 9.5, 40])]
)
def test_expected_samples_are_the_mean_of_the_draws(sampler, expected):
    held = np.tile([0, 5, 95, 400], (5000, 1))
    counts = compute_sample_counts(held, 50, sampler, np.random.default_rng(2))
    np.testing.assert_allclose(compute_expected_samples(held, 50, sampler)[0], expected)
    np.testing.assert_allclose(counts.mean(axis=0), expected, atol=0.15)


@pytest.mark.parametrize("sampler", SAMPLERS)
def test_expected_samples_are_capped_at_the_held_tiles(sampler):
    held = np.array([[0, 0], [1, 2.5]])
    assert np.array_equal(compute_expected_samples(held, 10, sampler), held)


def test_an_unknown_sampler_is_refused():
    with pytest.raises(ValueError, match="'balanced'"):
        compute_expected_samples(np.ones((1, 2)), 1, "balanced")


def test_pooled_samples_balance_a_class_that_every_satellite_holds():
    held = np.column_stack([np.full(4, 18_000), 2000 * np.eye(4, dtype=int)])
    assert compute_expected_samples(held, 50, "quota").sum(0) == pytest.approx([100, *[25] * 4])
    assert compute_expected_samples(held, 50, "pooled").sum(0) == pytest.approx([40] * 5)


def test_pooled_samples_limit_the_reuse_of_a_scarce_class():
    held = np.array([[2000, 2000, 8], [2000, 2000, 0], [0, 0, 2000]])
    samples = compute_expected_samples(held, np.array([51, 51, 0]), "pooled")
    assert samples.sum(0) == pytest.approx([50, 50, 2], rel=1e-3)


@pytest.mark.parametrize("satellite_count", [20, 600])
def test_pooled_round_of_one_tile_a_satellite_is_balanced(satellite_count):
    held = np.tile([18_000] + [200] * 9, (satellite_count, 1))
    for seed in range(10):
        counts = compute_sample_counts(held, 1, "pooled", np.random.default_rng(seed))
        assert counts.sum(0).tolist() == [satellite_count // 10] * 10
