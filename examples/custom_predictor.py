"""A predictor that charges for the L1 distance of each satellite's sample from uniform.

cd examples && orbital-rebalancer plan --set planner.predictor=custom_predictor:DistancePredictor
"""

import numpy as np


class DistancePredictor:
    def __init__(self, scenario, class_count):
        self.batch_size = scenario.training.batch_size or 32
        self.class_count = class_count

    def predict_rounds(self, sample_counts):  # [satellite, class]; a zero row takes no part
        totals = sample_counts.sum(axis=1, keepdims=True)
        total = max(totals.sum(), 1)
        step_count = max((totals**2).sum() / total / self.batch_size, 1)
        distance = np.abs(sample_counts - totals / self.class_count).sum() / total
        return 3 + 50 * step_count**-0.7 * (1 + 2 * distance**2)
