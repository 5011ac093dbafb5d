"""How many tiles of each class a satellite trains on in one round.

All samplers draw without replacement. "quota" draws the most class-uniform sample that the held
tiles allow; "uniform" gives every held tile the same probability. "pooled" balances the
classes of the whole round, and within that keeps each satellite's sample as uniform as it can.
"""

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray

SAMPLERS = ("quota", "uniform", "pooled")

SCALING_ITERATION_COUNT = 12
MIN_FULL_SUPPORT = 32
"""With one sample a round, a satellite that has fewer tiles of a class draws it less often.

That limits their reuse. The bound falls with the samples, since local steps need a uniform mix.
"""
MAX_POOLED_SHARE = 0.25
"""Share of a class's held tiles that "pooled" aims to draw at most, to limit their reuse."""


def compute_expected_samples(
    held_counts: IntArray | FloatArray, totals: IntArray | FloatArray | float, sampler: str
) -> FloatArray:
    """Return the mean of compute_sample_counts. held_counts[..., C] may be fractional."""
    _require_known_sampler(sampler)
    held = np.asarray(held_counts, np.float64)
    held_totals = np.einsum("...c->...", held)  # faster than sum on a short axis
    capped_totals = np.minimum(totals, held_totals)
    if sampler == "pooled":
        return _compute_pooled_samples(held, capped_totals)
    if sampler == "quota":
        return np.minimum(held, _compute_quotas(held, capped_totals)[..., None])
    shares = capped_totals / np.where(held_totals > 0, held_totals, 1.0)
    return np.asarray(held * shares[..., None])


def compute_sample_counts(
    held_counts: IntArray, totals: IntArray | int, sampler: str, rng: np.random.Generator
) -> IntArray:
    """Draw counts[N, C] <= held_counts whose rows sum to totals, capped at what is held."""
    _require_known_sampler(sampler)
    held = np.asarray(held_counts, np.int64)
    capped_totals = np.minimum(totals, held.sum(axis=1)).astype(np.int64)
    if sampler == "pooled":
        return _draw_pooled_counts(held, capped_totals, rng)
    if sampler == "quota":
        return _draw_quota_counts(held, capped_totals, rng)
    return _draw_uniform_counts(held, capped_totals, rng)


def _require_known_sampler(sampler: str) -> None:
    if sampler not in SAMPLERS:
        raise ValueError(f"sampler must be one of {SAMPLERS}, got {sampler!r}")


def _compute_quotas(held: FloatArray, totals: FloatArray) -> FloatArray:
    """Solve sum(min(held, quota)) = total for each row's quota.

    The left side is the minimum over k of (sum of the k smallest counts) + (C - k) * quota, so
    the solution is the maximum of the C linear solutions.
    """
    class_count = held.shape[-1]
    ascending = np.sort(held)
    remainders, quotas = totals, totals / class_count
    for index in range(1, class_count):  # faster than a scan and a reduction along a short axis
        remainders = remainders - ascending[..., index - 1]
        quotas = np.maximum(quotas, remainders / (class_count - index))
    return np.asarray(quotas)


def _compute_pooled_samples(held: FloatArray, totals: FloatArray) -> FloatArray:
    """Return samples[..., N, C] with row sums of totals and nearly equal column sums."""
    held = np.broadcast_to(held, (*totals.shape, held.shape[-1]))
    if held.ndim == 1:
        return np.asarray(_compute_pooled_samples(held[None], totals[None])[0])
    if held.ndim > 2:
        return np.stack(list(map(_compute_pooled_samples, held, totals)))
    result, is_trainer = np.zeros(held.shape), totals > 0
    if is_trainer.any():
        held, totals = held.compress(is_trainer, 0), totals[is_trainer]
        result[is_trainer] = _fill_rows(held, totals, _compute_preferences(held, totals))
    return result


def _compute_preferences(held: FloatArray, totals: FloatArray) -> FloatArray:
    """Scale the classes of each satellite's own quotas until the round is balanced (Sinkhorn)."""
    caps = np.maximum(_compute_quotas(held, totals), MIN_FULL_SUPPORT / np.sqrt(totals))
    support = np.minimum(held.T, caps, order="C")
    limits = MAX_POOLED_SHARE * np.einsum("nc->c", held)
    targets = np.minimum(limits, _compute_quotas(limits, np.asarray(totals.sum())))
    weights, tiny = np.ones_like(targets), np.finfo(float).tiny
    for _ in range(SCALING_ITERATION_COUNT):
        scales = totals / np.einsum("cn,c->n", support, weights)
        weights = targets / np.maximum(np.einsum("n,cn->c", scales, support), tiny)
    return np.asarray(support.T * weights)


def _fill_rows(held: FloatArray, totals: FloatArray, preferences: FloatArray) -> FloatArray:
    """Return min(held, scale * preferences), with the scale that gives each row its total."""
    samples = preferences * (totals / np.einsum("nc->n", preferences))[:, None]
    rows = np.flatnonzero((samples > held).any(1))
    if len(rows):
        held, preferences = held[rows], preferences[rows]
        order = (held / np.where(preferences > 0, preferences, 1)).argsort(1, kind="stable")
        ordered_held = np.take_along_axis(held, order, 1)
        remainders = totals[rows, None] - ordered_held.cumsum(1) + ordered_held
        slopes = np.take_along_axis(preferences, order[:, ::-1], 1).cumsum(1)[:, ::-1]
        scales = (remainders / np.where(slopes > 0, slopes, np.inf)).max(1)
        samples[rows] = np.minimum(held, scales[:, None] * preferences)
    return np.asarray(samples)


def _round_systematically(values: FloatArray, rng: np.random.Generator) -> IntArray:
    """Round each value up or down, which keeps its mean and the sums along the last axis."""
    # The margin keeps floating-point error from changing a sum or an integer.
    offsets = rng.uniform(1e-6, 1 - 1e-6, (*values.shape[:-1], 1))
    return np.asarray(np.diff(np.floor(values.cumsum(-1) + offsets), prepend=0), np.int64)


def _draw_pooled_counts(held: IntArray, totals: IntArray, rng: np.random.Generator) -> IntArray:
    """Round each satellite's expected samples, and exchange roundings until the classes add up."""
    expected = _compute_pooled_samples(held.astype(np.float64), totals.astype(np.float64))
    counts = _round_systematically(expected, rng)
    surpluses = counts.sum(0) - _round_systematically(expected.sum(0), rng)
    for class_index in np.flatnonzero(surpluses < 0):
        shortfalls = expected[:, class_index] - counts[:, class_index]
        rows = np.flatnonzero(shortfalls > 1e-6)
        for row in rows[(rng.exponential(size=len(rows)) / shortfalls[rows]).argsort()]:
            removable = surpluses * (counts[row] > expected[row] + 1e-6)
            if removable[source := removable.argmax()] > 0:
                counts[row, [source, class_index]] += (-1, 1)
                surpluses[[source, class_index]] += (-1, 1)
                if not surpluses[class_index]:
                    break
    return counts


def _draw_quota_counts(held: IntArray, totals: IntArray, rng: np.random.Generator) -> IntArray:
    quotas = _compute_quotas(held.astype(np.float64), totals.astype(np.float64))
    counts = np.minimum(held, quotas.astype(np.int64)[:, None])
    # The remainder goes to random classes with tiles left, so that rounding favours no class.
    remainders = totals - counts.sum(axis=1)
    priorities = np.where(held > counts, rng.random(held.shape), np.inf)
    ranks = priorities.argsort(axis=1, kind="stable").argsort(axis=1, kind="stable")
    return np.asarray(counts + (ranks < remainders[:, None]))


def _draw_uniform_counts(held: IntArray, totals: IntArray, rng: np.random.Generator) -> IntArray:
    """Draw from the multivariate hypergeometric distribution, one class at a time."""
    counts = np.zeros_like(held)
    remaining_totals = totals.copy()
    later_counts = held.sum(axis=1)
    for class_index, class_counts in enumerate(held.T):
        later_counts -= class_counts
        counts[:, class_index] = rng.hypergeometric(class_counts, later_counts, remaining_totals)
        remaining_totals -= counts[:, class_index]
    return counts
