"""Local SGD with momentum, and FedYogi on the server (Reddi et al. 2021). Run it with:

PYTHONPATH=examples orbital-rebalancer run --set training.algorithm=custom_algorithm:fedyogi
"""

import numpy as np

from orbital_rebalancer import Algorithm, ClientAlgorithm, ServerOptimizer


class MomentumSgd(ClientAlgorithm):
    def train(self, task):
        momentum = 0.0
        for batch in task.iterate_batches(self.recipe.batch_size):
            momentum = self.recipe.local_momentum * momentum + task.compute_gradient(batch)
            task.model.parameters -= task.learning_rate * momentum
        return task.model.parameters - task.start_parameters

    def count_parameter_flops(self):
        """Return the operations on parameters beyond plain SGD: per sample, and per round."""
        return 2 * self.layout.size / self.recipe.batch_size, 0


class Yogi(ServerOptimizer):
    def compute_step(self, task):
        mean = task.update_average("mean", task.change, self.recipe.server_momentum)
        squares = task.change**2
        variance = task.state.get("variance", squares)
        task.state["variance"] = variance = variance - 0.1 * squares * np.sign(variance - squares)
        return task.learning_rate * mean / (np.sqrt(variance) + 1e-3)


defaults = {"learning_rate": 0.02, "local_momentum": 0.5, "server_learning_rate": 0.03}
fedyogi = Algorithm(MomentumSgd, Yogi, defaults)
