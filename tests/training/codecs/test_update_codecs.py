"""The decoded mean of updates, against their exact weighted mean."""

import numpy as np
import pytest

from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.algorithms.factors import get_factor_shapes
from orbital_rebalancer.training.codecs.packing import CHUNK_LENGTH, add_updates, compute_checksum
from orbital_rebalancer.training.codecs.sketches import decode_peaks, encode_peaks
from orbital_rebalancer.training.codecs.update_codec import (
    FixedPointCodec,
    StochasticCodec,
    Update,
    UpdateGrid,
    compute_peak,
    compute_weight_unit,
)
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout, Segment
from orbital_rebalancer.training.recipes import build_recipe
from orbital_rebalancer.training.round import get_components

MATRIX = Matrix("layer", 19, 10, 5, 200, is_transposed=True)
FROZEN, SENT, BUFFER = slice(0, 5), slice(5, 213), slice(210, 213)
LAYOUT = ParameterLayout(
    213, 10, 1.0, (MATRIX,), (Segment("scale", 195, 5),), (Segment("variance", 210, 3),)
)
FLEETS = {
    "even": ([1.0] * 3, [10, 30, 20]),
    "one heavy satellite": ([0.01, 0.01, 100.0], [2, 2, 1]),
    "one tile": ([5.0], [1]),
    "tiny beside zero": ([1e-3, 0.0], [1, 2]),
}
"""The magnitudes of the satellites' updates, and their sample counts."""


def draw_updates(magnitudes, seed=0):
    rng = np.random.default_rng(seed)
    changes = np.float32(rng.normal(size=(len(magnitudes), LAYOUT.size)).T * magnitudes).T.copy()
    return [Update(change, {"other": change[5:11]}, index) for index, change in enumerate(changes)]


def encode_updates(codec, updates, sample_counts, ranges, seed):
    grid, rng = UpdateGrid(max(sample_counts), ranges, seed), np.random.default_rng(seed)
    pairs = zip(updates, sample_counts, strict=True)
    return [codec.encode(*pair, grid, rng).pack_values() for pair in pairs]


def test_fixed_point_update_has_the_documented_values():
    change = draw_updates([1.0])[0].change
    packed = FixedPointCodec(LAYOUT, {}).encode(Update(change, {}, 1.5), 7, None, None)
    expected = [7 * round(float(value) * 2**24) for value in change[SENT]]
    assert packed.exact.tolist() == [*expected, 7, 7 * 1.5 * 2**24]


@pytest.mark.parametrize("bits", [2, 8, 17, 32])
def test_stochastic_rounding_gives_the_weighted_mean(bits):
    codec, updates = StochasticCodec(LAYOUT, {"other": (6,)}, bits), draw_updates([1.0, 1.0])
    terms = encode_updates(codec, updates * 200, [10, 30] * 200, 5 * codec.initial_ranges, 0)
    mean, _ = codec.decode(add_updates(terms))
    expected = 0.25 * updates[0].change + 0.75 * updates[1].change
    tolerance = 0.2 * 5 / (2 ** (bits - 1) - 1) + 1e-6  # a fifth of a step
    np.testing.assert_allclose(mean.change[SENT], expected[SENT], atol=tolerance)
    np.testing.assert_allclose(mean.statistics["other"], expected[5:11], atol=tolerance)
    np.testing.assert_allclose(mean.change[BUFFER], expected[BUFFER], atol=1e-6)
    assert not mean.change[FROZEN].any()
    assert mean.loss == pytest.approx(0.75)


@pytest.mark.parametrize("value", [-3.0, 2.0, np.nan])
def test_peak_covers_every_chunk(value):
    values = np.ones(3 * CHUNK_LENGTH + 1, np.float32)
    values[-1] = value
    np.testing.assert_equal(compute_peak(values), abs(value))


def test_chunks_of_a_long_tensor_have_unbiased_and_uncorrelated_errors():
    size = 3 * CHUNK_LENGTH
    codec = StochasticCodec(ParameterLayout(size, 10, 1.0, (), (Segment("long", 0, size),)), {}, 2)
    updates = [Update(np.full(size, 0.3, np.float32), {}, 0.0)]
    mean, _ = codec.decode(*encode_updates(codec, updates, [1], codec.initial_ranges, 0))
    chunks = mean.change.reshape(3, -1)
    np.testing.assert_allclose(chunks.mean(axis=1), 0.3, atol=0.01)
    np.testing.assert_allclose(np.corrcoef(chunks), np.eye(3), atol=0.02)


@pytest.mark.parametrize("limit", [1e-4, 0.5])
@pytest.mark.parametrize("fleet", FLEETS)
def test_decoded_mean_is_unbiased_whatever_the_ranges(fleet, limit):
    magnitudes, sample_counts = FLEETS[fleet]
    codec, updates = StochasticCodec(LAYOUT, {"other": (6,)}, 12), draw_updates(magnitudes)
    ranges, round_count = limit * codec.initial_ranges, 200
    sums = (
        add_updates(encode_updates(codec, updates, sample_counts, ranges, seed))
        for seed in range(round_count)
    )
    means = np.array([codec.decode(total)[0].change[SENT] for total in sums], np.float64)
    expected = np.average([update.change[SENT] for update in updates], 0, sample_counts)
    tolerances = 5 * means.std(axis=0) / round_count**0.5 + 1e-5 * (1 + np.abs(expected))
    assert (np.abs(means.mean(axis=0) - expected) <= tolerances).all()
    gains = means @ expected / (expected @ expected)
    assert gains.mean() == pytest.approx(1, abs=min(4 * gains.std() / round_count**0.5, 0.25))


@pytest.mark.parametrize("magnitude", [1e-4, 1.0, 100.0])
def test_predicted_ranges_keep_a_rare_heavy_update_precise(magnitude):
    codec, sample_counts = StochasticCodec(LAYOUT, {}, 12), [1, 2] * 25
    ranges = codec.initial_ranges * min(10 * magnitude, 1)
    for step_count in (1, 2):
        updates = draw_updates([magnitude] + [magnitude / 100] * 49, step_count)
        total = add_updates(encode_updates(codec, updates, sample_counts, ranges, step_count))
        mean, peaks = codec.decode(total)
        ranges = codec.predict_ranges(ranges, peaks, 2.0, step_count)
    expected = np.average([update.change[SENT] for update in updates], 0, sample_counts)
    assert np.linalg.norm(mean.change[SENT] - expected) < 0.02 * np.linalg.norm(expected)


def test_range_outlasts_a_small_update_and_a_skipped_layer():
    codec = StochasticCodec(LAYOUT, {}, 12)
    ranges = codec.predict_ranges(np.float32([4, 4]), np.float32([1e-3, 0]), 2.0, 100)
    assert ranges.tolist() == pytest.approx([3.6, 4])


def test_weight_unit_follows_the_satellite_with_the_rare_class():
    sample_counts, class_weights = np.array([[4, 0], [0, 4]]), np.array([0.1, 10])
    common_unit = compute_weight_unit(sample_counts[:1], class_weights)
    assert compute_weight_unit(sample_counts, class_weights) == pytest.approx(100 * common_unit)


def test_sum_with_overflows_is_independent_of_order_and_has_a_linear_checksum():
    codec, updates = StochasticCodec(LAYOUT, {}, 9), draw_updates([0.1, 1.0, 1000.0])
    terms = encode_updates(codec, updates, [1, 2, 1], codec.initial_ranges, 7)
    total, other = add_updates(terms), add_updates([add_updates(terms[:0:-1]), terms[0]])
    assert np.array_equal(total.exact, other.exact)
    assert np.array_equal(total.packed, other.packed)
    assert compute_checksum(total) == sum(map(compute_checksum, terms)) % 2**64


@pytest.mark.parametrize("magnitude", [0.0, 1e-5, 100.0])
def test_factor_beyond_its_range_keeps_direction_and_magnitude(magnitude):
    codec = StochasticCodec(LAYOUT, {"other": (6,)}, 10, ["other"], sketches_factors=False)
    updates = draw_updates([magnitude])
    mean, _ = codec.decode(*encode_updates(codec, updates, [3], codec.initial_ranges, 0))
    expected = updates[0].statistics["other"]
    np.testing.assert_allclose(mean.statistics["other"], expected, atol=0.01 * magnitude)


@pytest.mark.parametrize("magnitude", [0.0, 1e-5, 100.0])
def test_sketched_factor_is_accurate_after_its_first_peaks(magnitude):
    codec, updates = (
        StochasticCodec(LAYOUT, {"other": (6,)}, 10, ["other"]),
        draw_updates([magnitude]),
    )
    _, peaks = codec.decode(*encode_updates(codec, updates, [3], codec.initial_ranges, 0))
    ranges = codec.predict_ranges(codec.initial_ranges, peaks, headroom=1.0, step_count=0)
    mean, _ = codec.decode(*encode_updates(codec, updates, [3], ranges, 1))
    expected = updates[0].statistics["other"]
    np.testing.assert_allclose(mean.statistics["other"], expected, atol=0.01 * magnitude)


def test_mean_of_kronecker_factors_beyond_their_range_is_unbiased():
    layout = ParameterLayout(6, 2, 1.0, (Matrix("layer", 2, 2, 0, 4),), (), ())
    codec = get_components(layout, recipe := build_recipe("kfac", TrainingSettings())).update_codec
    [(name, (size,))] = get_factor_shapes(layout, recipe).items()
    factors = np.eye(2, size, dtype=np.float32) * np.float32([[10], [1]])
    updates = [Update(np.zeros(6, np.float32), {name: factor}, 0.0) for factor in factors]
    rng, means = np.random.default_rng(0), []
    for seed in range(2000):
        grid = UpdateGrid(1.0, np.ones_like(codec.initial_ranges), seed)
        terms = [codec.encode(update, 1, grid, rng).pack_values() for update in updates]
        mean, _ = codec.decode(add_updates(terms))
        means.append(mean.statistics[name])
    np.testing.assert_allclose(np.mean(means, axis=0), factors.mean(axis=0), atol=0.3)


def test_sum_of_peak_words_bounds_the_largest_peak():
    peaks = np.exp2(np.random.default_rng(0).uniform([-24, -24, 3], [-20, 13, 3], (1000, 3)))
    ratios = decode_peaks(np.sum([encode_peaks(row) for row in peaks], axis=0)) / peaks.max(axis=0)
    assert ((ratios >= 1) & (ratios <= 2)).all()
