"""The built-in formula for the rounds to target. journal/predictor-form.md writes it out.

A satellite teaches the model to separate two classes only if it samples both, so the skew is
measured per pair of classes. Every function broadcasts over leading axes, constants included.
Constants are unconstrained: exp or the logistic function maps each to its range.
"""

from collections.abc import Mapping
from typing import NamedTuple, TypeAlias

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray

Constants: TypeAlias = Mapping[str, FloatArray]

SUMMARY_CONSTANT_NAMES = ("pair_exponent", "sharing", "sharing_decay", "step_power", "pair_floor")
"""The constants that a Summary depends on. compute_rounds reads the others."""

REFERENCE_STEP_COUNT = 16
REFERENCE_SATELLITE_COUNT = 6
REFERENCE_SAMPLE_COUNT = 100
REFERENCE_TILE_COUNT = 100
MAX_PARTNER_COUNT = 32
"""Each class is paired with at most this many others, which keeps the cost linear in classes."""
MIN_ROUNDS = 3.0
MAX_LOG_PENALTY = 8.0
_SHARE_FLOOR = 0.01  # of a balanced class share; keeps the imbalance finite if a class is missing
_TINY = 1e-9


class Contributions(NamedTuple):
    """What each satellite adds to a round. It covers the pair (c, d) by u_c u_d + v_c + v_d."""

    sums: FloatArray  # [..., 5 + C], in the order that build_summary unpacks
    pair_factors: FloatArray  # u[..., C]
    pair_terms: FloatArray  # v[..., C]


class Summary(NamedTuple):
    """The statistics of a round. Means are over satellites, weighted by their samples."""

    work: FloatArray  # mean of a concave power of the local steps
    log_steps: FloatArray  # mean of log(local steps / REFERENCE_STEP_COUNT)
    deficit: FloatArray  # mean over class pairs of -log(coverage); 0 if balanced
    drift: FloatArray  # mean squared Hellinger distance from uniform; 0 for one-step rounds
    imbalance: FloatArray  # KL divergence of uniform from the pooled class mix
    concentration: FloatArray  # 1 / effective number of satellites
    sample_count: FloatArray
    reuse: FloatArray  # see compute_reuse; 0 if no tile is sampled twice


def compute_contributions(
    sample_counts: FloatArray, batch_size: FloatArray | float, constants: Constants
) -> Contributions:
    """Evaluate each row of sample_counts[..., C] on its own."""
    class_count = sample_counts.shape[-1]
    totals = np.einsum("...c->...", sample_counts)  # faster than sum on a short axis
    steps = np.maximum(totals / batch_size, 1)
    log_steps = np.log(steps)
    work = totals * steps ** _apply_sigmoid(constants["step_power"])
    # One step needs no local pairs, as the server adds the gradients of different satellites.
    sharing = _apply_sigmoid(constants["sharing"] - np.exp(constants["sharing_decay"]) * log_steps)
    exponent = _apply_sigmoid(constants["pair_exponent"])
    balanced = _compress_counts(np.maximum(totals / class_count, _TINY), exponent)
    factors = _compress_counts(sample_counts, np.asarray(exponent)[..., None])
    factors *= (np.sqrt((1 - sharing) * work) / balanced)[..., None]
    terms = (
        sample_counts * (sharing * work * class_count / np.maximum(2 * totals, _TINY))[..., None]
    )
    overlap = np.einsum("...c->...", np.sqrt(sample_counts)) * np.sqrt(totals / class_count)
    drift = (totals - overlap) * (1 - 1 / steps)
    scalars = np.stack([work, totals, totals**2, totals * log_steps, drift], axis=-1)
    return Contributions(np.concatenate([scalars, sample_counts], axis=-1), factors, terms)


def compute_pair_coverage(contributions: Contributions, constants: Constants) -> FloatArray:
    """Sum contributions[..., N, :] over N into coverage[..., C, partner], with the floor added."""
    factors = contributions.pair_factors
    terms = contributions.pair_terms.sum(axis=-2)
    floors = np.exp(constants["pair_floor"]) * contributions.sums[..., 0].sum(axis=-1) + _TINY
    partners = _select_partners(factors.shape[-1])
    products = factors.swapaxes(-1, -2) @ factors[..., partners]
    products += terms[..., None] + terms[..., None, partners]
    return np.asarray(products + floors[..., None, None])


def compute_log_coverage(coverage: FloatArray) -> FloatArray:
    """Return the mean of log(coverage[..., c, d]) over the pairs of different classes."""
    classes = np.arange(coverage.shape[-2])
    is_pair = (classes[:, None] != classes[_select_partners(len(classes))]) | (len(classes) == 1)
    return np.asarray((np.log(coverage) * is_pair).sum((-1, -2)) / is_pair.sum())


def _select_partners(class_count: int) -> slice:
    return slice(None, None, -(-class_count // MAX_PARTNER_COUNT))


def build_summary(sums: FloatArray, log_coverage: FloatArray, constants: Constants) -> Summary:
    """Normalize the sums of Contributions.sums over the satellites."""
    sums = np.maximum(sums, _TINY)
    work, total, square, log_steps, drift = (sums[..., index] for index in range(5))
    shares = sums[..., 5:] * ((sums.shape[-1] - 5) / total)[..., None]
    balanced_coverage = work * (1 + np.exp(constants["pair_floor"]))
    return Summary(
        work=work / total,
        log_steps=log_steps / total - np.log(REFERENCE_STEP_COUNT),
        deficit=np.maximum(np.log(balanced_coverage) - log_coverage, 0),
        drift=drift / total,
        imbalance=np.maximum(np.log1p(_SHARE_FLOOR) - np.log(shares + _SHARE_FLOOR).mean(-1), 0),
        concentration=square / total**2,
        sample_count=total,
        reuse=np.zeros_like(total),
    )


def summarize_contributions(contributions: Contributions, constants: Constants) -> Summary:
    """Summarize contributions[..., N, :]. The constants broadcast against [...]."""
    log_coverage = compute_log_coverage(compute_pair_coverage(contributions, constants))
    return build_summary(contributions.sums.sum(axis=-2), log_coverage, constants)


def compute_reuse(sample_counts: FloatArray, held_counts: FloatArray) -> FloatArray:
    """Return the mean over the classes of 1 / the effective number of tiles that are sampled."""
    weights = sample_counts / np.maximum(sample_counts.sum(axis=-2, keepdims=True), _TINY)
    return np.asarray((weights**2 / np.maximum(held_counts, 1)).sum(axis=-2).mean(axis=-1))


def compute_rounds(summary: Summary, constants: Constants) -> FloatArray:
    """Return the rounds until three consecutive versions reach the target."""

    def get_weight(name: str) -> FloatArray:
        return np.exp(constants[name] + constants[f"{name}_slope"] * summary.log_steps)

    log_penalty = (
        get_weight("deficit") * summary.deficit
        + get_weight("squared_deficit") * summary.deficit**2
        + get_weight("drift") * summary.drift
        + get_weight("imbalance") * summary.imbalance
        + get_weight("satellite_noise") * summary.concentration * REFERENCE_SATELLITE_COUNT
    )
    # The loss weights of rare classes shrink the effective batch.
    log_noise = constants["sample_noise"] + np.exp(constants["noise_imbalance"]) * summary.imbalance
    noise = np.exp(np.minimum(log_noise, 50)) * REFERENCE_SAMPLE_COUNT / summary.sample_count
    log_penalty += np.exp(constants["noise_power"]) * np.log1p(noise)
    # A smooth bound keeps the slope positive, so that every class mix has marginal gains.
    log_penalty = MAX_LOG_PENALTY * log_penalty / np.hypot(MAX_LOG_PENALTY, log_penalty)
    log_work = np.log(summary.work) - _apply_sigmoid(constants["step_power"]) * np.log(
        REFERENCE_STEP_COUNT
    )
    step_rounds = np.exp(
        constants["level"] - np.exp(constants["step_gain"]) * log_work + log_penalty
    )
    fixed_rounds = np.exp(
        constants["floor"] + _apply_sigmoid(constants["floor_penalty"]) * log_penalty
    )
    reuse = np.exp(constants["reuse"]) * REFERENCE_TILE_COUNT * summary.reuse
    log_reuse_penalty = np.exp(constants["reuse_power"]) * np.log1p(reuse)
    reuse_factor = np.exp(np.minimum(log_reuse_penalty, MAX_LOG_PENALTY))
    return np.asarray(MIN_ROUNDS + (step_rounds + fixed_rounds) * reuse_factor)


def _compress_counts(counts: FloatArray, exponent: FloatArray) -> FloatArray:
    """A power of the counts that turns linear below half a sample."""
    return np.asarray(counts * (counts + 0.5) ** (exponent - 1))


def _apply_sigmoid(values: FloatArray) -> FloatArray:
    return np.asarray(0.5 + 0.5 * np.tanh(0.5 * values))
