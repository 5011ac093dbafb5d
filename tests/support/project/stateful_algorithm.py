"""A user's algorithm that draws random values, and keeps state on the satellites and the server."""

import numpy as np

from orbital_rebalancer import Algorithm, ClientAlgorithm, ServerOptimizer


class RandomSparsifier(ClientAlgorithm):
    def train(self, task):
        for batch in task.iterate_batches(self.recipe.batch_size):
            task.model.parameters -= task.learning_rate * task.compute_gradient(batch)
        change = task.model.parameters - task.start_parameters + task.state.get("residual", 0)
        sent = change * (np.random.random(len(change)) < 0.5)
        task.state["residual"] = change - sent
        return sent


class Momentum(ServerOptimizer):
    def compute_step(self, task):
        return task.update_average("velocity", task.change, decay=0.5)


algorithm = Algorithm(RandomSparsifier, Momentum, {"learning_rate": 0.05})
