"""An evolution strategy over the values of a case."""

import numpy as np
from cases import run_case
from scipy.special import expit, logit
from scipy.stats import gmean

UNIT_INTERVAL_KEYS = {
    "average_decay", "local_momentum", "logit_adjustment", "second_moment_decay",
    "server_momentum", "statistics_share",
}  # fmt: skip
INTEGER_KEYS = {"samples", "batch_size", "refresh_samples", "update_bits", "warmup_rounds"}
DEVIATIONS = {
    "input_damping": 0.9, "output_damping": 0.9, "rate_decay": 0.9, "proximal_weight": 1.2,
    "server_learning_rate": 0.25, "update_bits": 0.15,
}  # fmt: skip
DEFAULT_DEVIATION = 0.4
POPULATION_SIZE = 16


def decode_value(key, coordinate):
    value = expit(coordinate) if key in UNIT_INTERVAL_KEYS else np.exp(coordinate)
    return max(round(value), 1) if key in INTEGER_KEYS else float(f"{value:.3g}")


def search_values(executor, variants, start, generation_count):
    """Minimize the geometric mean score over variants. Yield each generation's score and mean.

    Each generation has other seeds, all below 100.
    """

    def decode_point(point):
        return {key: decode_value(key, value) for key, value in zip(start, point, strict=True)}

    mean = np.array([(logit if key in UNIT_INTERVAL_KEYS else np.log)(start[key]) for key in start])
    deviations = np.array([DEVIATIONS.get(key, DEFAULT_DEVIATION) for key in start])
    weights = np.log((POPULATION_SIZE // 3 + 1) / np.arange(1, POPULATION_SIZE // 3 + 1))
    rng = np.random.default_rng(0)
    for generation in range(generation_count):
        noise = rng.normal(size=(POPULATION_SIZE // 2, len(start)))
        scale = deviations * 0.6 ** (generation / generation_count)
        points = mean + np.concatenate([noise, -noise]) * scale
        cases = [
            variant | decode_point(point) | {"seed": (generation * len(variants) + index) % 100}
            for point in points
            for index, variant in enumerate(variants)
        ]
        results = executor.map(run_case, cases)
        scores = np.reshape([result["score_s"] for result in results], (len(points), -1))
        elite = np.argsort(gmean(scores, axis=1))[: len(weights)]
        mean = weights @ points[elite] / weights.sum()
        medians = np.median(scores[elite], axis=0)
        variants = [
            variant | {"horizon_s": min(1.4 * median, 1.4 * variant["horizon_s"])}
            for variant, median in zip(variants, medians, strict=True)
        ]
        yield medians, decode_point(mean)
