"""The rounding of updates and of broadcasts."""

import numpy as np
import pytest

from orbital_rebalancer.training.layout import Matrix, ParameterLayout, Segment
from orbital_rebalancer.training.model_codec import GridCodec
from orbital_rebalancer.training.packing import add_updates
from orbital_rebalancer.training.shaped_codec import ShapedCodec, round_with_feedback
from orbital_rebalancer.training.update_codec import FixedPointCodec, StochasticCodec, Update

MATRIX = Matrix("layer", 59, 40, 5, 2370, is_transposed=True)
FROZEN, BUFFER = slice(0, 5), slice(2410, 2413)
LAYOUT = ParameterLayout(
    2413, 40, 1.0, (MATRIX,), (Segment("scale", 2365, 5),), (Segment("variance", 2410, 3),)
)


def draw_vector(seed):
    return np.random.default_rng(seed).normal(size=LAYOUT.size).astype(np.float32)


def test_fixed_point_update_has_the_documented_values():
    change = draw_vector(0)
    packed = FixedPointCodec(LAYOUT, {}).encode(Update(change, {}, 1.5), 7, 9, np.empty(0), None)
    expected = [7 * round(float(value) * 2**24) for value in change]
    assert packed.exact.tolist() == [*expected, 7, 7 * 1.5 * 2**24]


@pytest.mark.parametrize("bits", [2, 8, 17, 32])
def test_stochastic_rounding_gives_the_weighted_mean_without_bias(bits):
    codec, rng = StochasticCodec(LAYOUT, {"factor": (6,)}, bits), np.random.default_rng(0)
    updates = [
        Update(draw_vector(seed), {"factor": draw_vector(seed)[:6]}, seed) for seed in (1, 5)
    ]
    ranges = np.full(codec.range_count, 5, np.float32)
    terms = [
        codec.encode(update, sample_count, 30, ranges, rng)
        for update, sample_count in zip(updates * 200, [10, 30] * 200, strict=True)
    ]
    mean, _ = codec.decode(add_updates(terms))
    expected = 0.25 * updates[0].change + 0.75 * updates[1].change
    tolerance = 0.2 * 5 / (2 ** (bits - 1) - 1) + 1e-6  # a fifth of a step
    np.testing.assert_allclose(mean.change[5:], expected[5:], atol=tolerance)
    np.testing.assert_allclose(mean.statistics["factor"], expected[:6], atol=tolerance)
    np.testing.assert_allclose(mean.change[BUFFER], expected[BUFFER], atol=1e-6)
    assert not mean.change[FROZEN].any()
    assert mean.loss == pytest.approx(4)


@pytest.mark.parametrize("scale", [0.0, 1e-5, 100.0])
@pytest.mark.parametrize("limit", [0.0, 1e-6])
def test_update_beyond_its_range_keeps_direction_and_magnitude(scale, limit):
    codec, change = StochasticCodec(LAYOUT, {}, 10), scale * draw_vector(0)
    ranges = np.full(codec.range_count, limit, np.float32)
    packed = codec.encode(Update(change, {}, 0.0), 3, 4, ranges, np.random.default_rng(0))
    mean, magnitudes = codec.decode(packed)
    np.testing.assert_allclose(mean.change[5:], change[5:], atol=0.01 * scale)
    assert magnitudes[0] == pytest.approx(np.abs(MATRIX.read(change)).max(), rel=1e-3)


@pytest.mark.parametrize(
    ("codec", "max_error"),
    [
        (GridCodec(LAYOUT, 32), 0.0),
        (GridCodec(LAYOUT, 8), 0.008),
        (ShapedCodec(LAYOUT, 5), 0.05),
        (ShapedCodec(LAYOUT, 2), 0.45),
    ],
    ids=["float32", "8 bits", "5 bits", "2 bits"],
)
@pytest.mark.parametrize("scale", [0.0, 1e-3, 1.0])
def test_broadcast_rounds_only_matrices(codec, max_error, scale):
    vector = scale * draw_vector(0)
    payload = codec.encode(vector, {})
    errors = codec.decode(payload) - vector
    assert len(payload) == codec.byte_count
    assert MATRIX.read(errors).std() <= max_error * scale + 1e-7
    MATRIX.write(errors, np.zeros(MATRIX.shape))
    assert not errors.any()


def test_feedback_bounds_the_transformed_error():
    rng = np.random.default_rng(0)
    values, steps = rng.normal(size=(7, 4)), rng.uniform(0.2, 0.6, (7, 4))
    left, right = (np.tril(rng.normal(0, 0.5, (size, size)), -1) + np.eye(size) for size in (7, 4))
    levels = round_with_feedback(values, steps, left, right)
    assert np.array_equal(levels, levels.round())
    assert (np.abs(left @ (levels * steps - values) @ right.T) <= steps / 2 + 1e-5).all()


def test_factors_reduce_the_rounding_error_in_their_metric():
    rng, codec, vector = np.random.default_rng(0), ShapedCodec(LAYOUT, 3), draw_vector(0)
    roots = [rng.normal(size=(size, size)) / np.arange(1, size + 1) for size in MATRIX.shape]
    left, right = (np.float32(root @ root.T) for root in roots)

    def compute_loss(factors):
        errors = MATRIX.read(codec.decode(codec.encode(vector, factors)) - vector)
        return np.trace(errors.T @ left @ errors @ right)

    assert compute_loss({"layer": ([left], [right])}) < 0.1 * compute_loss({})
