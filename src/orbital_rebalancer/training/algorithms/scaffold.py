"""SCAFFOLD (Karimireddy et al. 2020), option II: a control variate is the mean local gradient.

The server's variate is the mean of the last round's variates, where the paper accumulates their
differences. The two are equal with full participation, and this form needs no correction when an
update misses its commit or a satellite loses its disk.
"""

import numpy as np

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.training.algorithms.fedavg import LocalSgd, ServerMomentum
from orbital_rebalancer.training.algorithms.interface import LocalTask, ServerTask
from orbital_rebalancer.training.models.model import TensorShapes


class ScaffoldClient(LocalSgd):
    def train(self, task: LocalTask) -> Float32Array:
        server_variate = task.server_vectors["variate"]
        self._correction = server_variate - task.state.get("variate", server_variate)
        task.state["variate"] = variate = np.zeros_like(server_variate)
        change = super().train(task)
        del self._correction
        task.statistics = {part.name: part.read(variate) for part in self.layout.trainable}
        return change

    def correct_gradient(self, task: LocalTask, gradient: Float32Array, tile_count: int) -> None:
        task.state["variate"] += tile_count / len(task.labels) * gradient
        gradient += self._correction

    def get_statistic_shapes(self) -> TensorShapes:
        return {part.name: part.shape for part in self.layout.trainable}

    def count_parameter_flops(self) -> tuple[float, float]:
        return 3 * self.layout.size / self.recipe.batch_size, self.layout.size


class ScaffoldServer(ServerMomentum):
    broadcast_names = ("variate",)

    def compute_step(self, task: ServerTask) -> Float32Array:
        task.state["variate"] = variate = np.zeros_like(task.change)
        for part in self.layout.trainable:
            part.write(variate, task.statistics[part.name])
        return super().compute_step(task)
