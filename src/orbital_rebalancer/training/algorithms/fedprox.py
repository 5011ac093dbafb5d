"""FedProx (Li et al. 2020)."""

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.training.algorithms.fedavg import LocalSgd
from orbital_rebalancer.training.algorithms.interface import LocalTask


class ProximalSgd(LocalSgd):
    """Adds proximal_weight / 2 * |parameters - start_parameters|^2 to the loss."""

    def correct_gradient(self, task: LocalTask, gradient: Float32Array, tile_count: int) -> None:
        distance = task.model.parameters - task.start_parameters
        for buffer in self.layout.buffers:
            buffer.read(distance).fill(0)
        distance *= self.recipe.proximal_weight
        gradient += distance

    def count_parameter_flops(self) -> tuple[float, float]:
        return 3 * self.layout.size / self.recipe.batch_size, 0.0
