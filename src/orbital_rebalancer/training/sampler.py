"""How many tiles of each class a satellite trains on in one round.

All samplers draw without replacement. "quota" draws the most class-uniform sample that the held
tiles allow; "uniform" gives every held tile the same probability. "pooled" applies the quota to
the sum over the satellites instead of to each one; the planner may substitute it for "quota".
"""

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray

SAMPLERS = ("quota", "uniform", "pooled")

SCALING_ITERATION_COUNT = 8
MAX_POOLED_SHARE = 0.25
"""Share of a class's held tiles that "pooled" aims to draw at most, to limit their reuse."""


def compute_expected_samples(
    held_counts: IntArray | FloatArray, totals: IntArray | FloatArray | float, sampler: str
) -> FloatArray:
    """Return the mean of compute_sample_counts. held_counts[..., C] may be fractional."""
    _require_known_sampler(sampler)
    held = np.asarray(held_counts, np.float64)
    held_totals = held.sum(axis=-1)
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
    # Reductions are faster along the first axis than along a short last one.
    ascending = np.sort(
        np.broadcast_to(held, (*totals.shape, class_count)).reshape(-1, class_count)
    ).T.copy()
    exhausted_totals = np.cumsum(ascending, axis=0) - ascending
    remaining_class_counts = np.arange(class_count, 0, -1)[:, None]
    quotas = ((totals.ravel() - exhausted_totals) / remaining_class_counts).max(0)
    return np.asarray(quotas.reshape(totals.shape))


def _compute_pooled_samples(held: FloatArray, totals: FloatArray) -> FloatArray:
    """Scale held[N, C] to row sums of totals and nearly equal column sums (Sinkhorn iteration)."""
    result, is_trainer = np.zeros_like(held), totals > 0
    if not is_trainer.any():
        return result
    held, totals = held[is_trainer], totals[is_trainer]
    limits = MAX_POOLED_SHARE * held.sum(0)
    targets = np.minimum(limits, _compute_quotas(limits, np.asarray(totals.sum())))
    weights = np.ones_like(targets)
    for _ in range(SCALING_ITERATION_COUNT):
        scales = totals / (held * weights).sum(1)
        weights = targets / np.maximum((held * scales[:, None]).sum(0), np.finfo(float).tiny)
    # A satellite that exhausts a class draws the remainder from the classes of lower weight.
    order = np.argsort(-weights, kind="stable")
    exhausted_totals = held[:, order].cumsum(1) - held[:, order]
    slopes = (held * weights)[:, order[::-1]].cumsum(1)[:, ::-1]
    scales = ((totals[:, None] - exhausted_totals) / np.where(slopes > 0, slopes, np.inf)).max(1)
    result[is_trainer] = held * np.minimum(scales[:, None] * weights, 1)
    return result


def _draw_pooled_counts(held: IntArray, totals: IntArray, rng: np.random.Generator) -> IntArray:
    """Round the expected samples by systematic sampling, which preserves their means."""
    expected = _compute_pooled_samples(held.astype(np.float64), totals.astype(np.float64))
    # The margin keeps floating-point error from changing a row sum or exceeding held.
    offsets = rng.uniform(1e-6, 1 - 1e-6, (len(held), 1))
    return np.asarray(np.diff(np.floor(expected.cumsum(1) + offsets), prepend=0), np.int64)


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
