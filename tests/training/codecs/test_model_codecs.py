"""The decoded broadcast and checkpoint, against the exact model."""

import numpy as np
import pytest

from orbital_rebalancer.training.codecs.checkpoint import (
    decode_checkpoint,
    encode_checkpoint,
)
from orbital_rebalancer.training.codecs.model_codec import GridCodec
from orbital_rebalancer.training.codecs.shaped_codec import (
    ShapedCodec,
    bound_relative_error,
    round_with_feedback,
)
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout, Segment

MATRIX = Matrix("layer", 59, 40, 5, 2370, is_transposed=True)
FROZEN = slice(0, 5)
LAYOUT = ParameterLayout(
    2413, 40, 1.0, (MATRIX,), (Segment("scale", 2365, 5),), (Segment("variance", 2410, 3),)
)


def draw_vector(seed):
    return np.random.default_rng(seed).normal(size=LAYOUT.size).astype(np.float32)


def compute_errors(codec, vector, factors):
    payload, decoded = codec.encode(vector, factors), np.full_like(vector, np.nan)
    assert len(payload) == codec.byte_count
    decoded[FROZEN] = vector[FROZEN]
    codec.decode(payload, decoded)
    return decoded - vector


def draw_factors(rng, shape):
    roots = [rng.normal(size=(size, size)) / np.arange(1, size + 1) for size in shape]
    return [np.float32(root @ root.T) for root in roots]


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
    errors = compute_errors(codec, scale * draw_vector(0), {})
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
    left, right = draw_factors(rng, MATRIX.shape)

    def compute_loss(factors):
        errors = MATRIX.read(compute_errors(codec, vector, factors))
        return np.trace(errors.T @ left @ errors @ right)

    assert compute_loss({"layer": ([left], [right])}) < 0.1 * compute_loss({})


@pytest.mark.parametrize("bits", [2, 2.7, 3.5, 5])
@pytest.mark.parametrize("seed", range(8))
def test_each_matrix_has_a_bounded_error_however_its_factors_compare(seed, bits):
    rng, matrices, offset = np.random.default_rng(seed), [], FROZEN.stop
    for index, (input_count, output_count) in enumerate(rng.integers(1, 48, (5, 2)).tolist()):
        bias_offset = offset + input_count * output_count
        shape, is_transposed = (input_count, output_count), index % 2 == 0
        matrices.append(Matrix(str(index), *shape, offset, bias_offset, is_transposed, index))
        offset = bias_offset + output_count
    vector, factors = np.float32(rng.standard_t(4, offset)), {}
    for matrix in matrices:
        matrix.write(vector, matrix.read(vector) * 10 ** rng.uniform(-3, 1))
    for matrix in matrices[2:]:  # matrix 0 never has factors, and matrix 1 was skipped
        left, right = draw_factors(rng, matrix.shape)
        factors[matrix.name] = [left], [right * rng.choice([0, 1e-12, 1e-6, 1.0])]
    codec = ShapedCodec(ParameterLayout(offset, 2, 1.0, tuple(matrices)), bits)
    errors = compute_errors(codec, vector, factors)
    ratios = [
        np.linalg.norm(matrix.read(errors)) / np.linalg.norm(matrix.read(vector))
        for matrix in matrices
    ]
    assert ratios[0] < 0.02
    assert max(ratios) <= bound_relative_error(bits)


@pytest.mark.parametrize("bits", [6, 8, 12, 16, 32])
def test_checkpoint_bounds_each_weight_and_omits_frozen_ones(bits):
    parameters, initial = draw_vector(0), draw_vector(1)
    MATRIX.get_weight(parameters)[:] *= np.logspace(-4, 2, MATRIX.output_count)
    data = encode_checkpoint(LAYOUT, parameters, bits)
    assert len(data) == GridCodec(LAYOUT, bits).byte_count <= 2360 * bits / 8 + 40 + 4 * 48
    decoded = decode_checkpoint(LAYOUT, data, bits, initial)
    assert np.array_equal(decoded[FROZEN], initial[FROZEN])
    assert np.array_equal(decoded[2365:], parameters[2365:])
    bounds = 1.13 * np.abs(MATRIX.get_weight(parameters)).max(axis=0) / (2**bits - 1)
    assert (np.abs(MATRIX.get_weight(decoded - parameters)) <= bounds).all()
    with pytest.raises(ValueError, match="expected a checkpoint of"):
        decode_checkpoint(LAYOUT, data[1:], bits, initial)
