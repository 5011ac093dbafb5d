"""The arithmetic of FedBuff (Nguyen et al. 2022). Its server optimizer is ServerMomentum."""

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.records.updates import WeightedSum
from orbital_rebalancer.training.algorithms.fedavg import LocalSgd
from orbital_rebalancer.training.algorithms.interface import LocalTask
from orbital_rebalancer.training.codecs.update_codec import Update, UpdateCodec


class NormalizedSgd(LocalSgd):
    """A batch with fewer than batch_size tiles takes a shorter step, even if it is the only one."""

    def train(self, task: LocalTask) -> Float32Array:
        task.learning_rate *= min(len(task.labels) / self.recipe.batch_size, 1)
        return super().train(task)


def compute_staleness_weight(staleness: int, exponent: float) -> float:
    """staleness counts the server's steps since the version that an update started from."""
    return float((1 + staleness) ** -exponent)


def decode_buffer(codec: UpdateCodec, total: WeightedSum) -> tuple[Update, Float32Array]:
    """Like UpdateCodec.decode. The mean is over the terms, and only their changes are weighted."""
    share, mean, peaks = np.float32(1 / len(total.terms)), None, []
    for term, weight in zip(total.terms, total.weights.tolist(), strict=True):
        update, term_peaks = codec.decode(term)
        peaks.append(term_peaks)
        change = share * np.float32(weight) * update.change
        statistics = {name: share * value for name, value in update.statistics.items()}
        loss = update.loss / len(total.terms)
        if mean is not None:
            statistics = {name: value + mean.statistics[name] for name, value in statistics.items()}
            change, loss = change + mean.change, loss + mean.loss
        mean = Update(change, statistics, loss)
    assert mean is not None, "a step has at least one term"
    return mean, np.max(peaks, axis=0)
