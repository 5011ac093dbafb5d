"""What a training algorithm consists of. The built-in ones use nothing else."""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.training.models.layout import Matrix, ParameterLayout
from orbital_rebalancer.training.models.model import LayerObserver, Model, Tensors, TensorShapes


def _call_observers(
    observers: Iterable[LayerObserver | None],
    matrix: Matrix,
    inputs: Float32Array,
    gradients: Float32Array,
) -> None:
    for observe in filter(None, observers):
        observe(matrix, inputs, gradients)


@dataclass
class LocalTask:
    """One satellite's round. model.parameters equals start_parameters at first."""

    model: Model
    start_parameters: Float32Array
    server_vectors: Tensors
    """The flat vectors that ServerOptimizer.broadcast_names lists."""
    state: Tensors
    """Kept for this satellite's next round. It is empty at first, and after the loss of a disk."""
    learning_rate: float
    """Recipe.learning_rate after decay and recovery."""
    tiles: ByteArray
    labels: IntArray
    order: IntArray
    """A random permutation of the tiles' indices."""
    logit_offsets: Float32Array
    class_weights: Float32Array | None
    statistics: Tensors = field(default_factory=dict)
    """Output: the tensors that ClientAlgorithm.get_statistic_shapes declares."""
    loss_sum: float = 0.0
    observe: LayerObserver | None = None
    """Called during the first gradient, beside the algorithm's own observer."""
    errors: Float32Array = field(init=False)
    """Output: Model.errors of each tile."""

    def __post_init__(self) -> None:
        self.errors = np.zeros(len(self.labels), np.float32)

    def iterate_batches(self, batch_size: int, start: int = 0) -> Iterator[IntArray]:
        """Yield the indices of order[start:] in batches."""
        for index in range(start, len(self.order), batch_size):
            yield self.order[index : index + batch_size]

    def compute_gradient(
        self, batch: IntArray, observe: LayerObserver | None = None
    ) -> Float32Array:
        """Return the batch's mean gradient at model.parameters.

        For a built-in algorithm, the array is valid only until the next call.
        """
        if self.observe is not None:
            observe, self.observe = partial(_call_observers, (self.observe, observe)), None
        gradient = self.model.compute_gradient(
            self.tiles[batch], self.labels[batch], self.logit_offsets, self.class_weights, observe
        )
        self.loss_sum += self.model.loss * len(batch)
        self.errors[batch] = self.model.errors
        return gradient


@dataclass
class ServerTask:
    """The server's round. Means are weighted by the satellites' sample counts."""

    parameters: Float32Array
    change: Float32Array
    """The mean of what ClientAlgorithm.train returned."""
    statistics: Tensors
    state: Tensors
    """Kept for the next round, and empty at first. Replace its arrays; never modify them."""
    step_count: int
    """Steps since state was empty, including this one."""
    learning_rate: float
    """Recipe.server_learning_rate after warm-up, decay and recovery."""
    loss: float
    weight: float = 1.0
    """The share of a noise-free step that the round's samples support."""
    whitening: Float32Array | None = None
    """The symmetric matrix that whitens the inputs of the first matrix, if it was measured."""

    def update_average(self, name: str, value: Float32Array, decay: float) -> Float32Array:
        """Add value to the moving average state[name], and return that without its initial bias."""
        average = (1 - decay) * value
        if name in self.state:
            average += decay * self.state[name]
        self.state[name] = average
        return average / np.float32(1 - decay**self.step_count)


@dataclass
class ClientAlgorithm(ABC):
    """What a satellite computes."""

    layout: ParameterLayout
    recipe: Recipe

    @abstractmethod
    def train(self, task: LocalTask) -> Float32Array:
        """Use each tile once, and return the flat vector that the server averages."""

    def get_batch_size(self, sample_count: int) -> int:
        """Return the usual size of a batch, for which the model sizes its buffers."""
        return self.recipe.batch_size

    def get_statistic_shapes(self) -> TensorShapes:
        """Declare the other tensors that the server averages. Links are charged for them."""
        return {}

    def count_flops(self) -> tuple[float, float]:
        """Return the operations on tiles beyond those of plain SGD: per sample, and per round.

        They grow with a tile's pixels, as passes through the model do.
        """
        return 0.0, 0.0

    def count_parameter_flops(self) -> tuple[float, float]:
        """Return the operations that do not depend on a tile's size: per sample, and per round.

        They grow with the model's parameters, as the server's step does.
        """
        return 0.0, 0.0


@dataclass
class ServerOptimizer(ABC):
    """What the leader computes."""

    layout: ParameterLayout
    recipe: Recipe

    @abstractmethod
    def compute_step(self, task: ServerTask) -> Float32Array:
        """Return the flat vector to add to the trainable parameters."""

    @property
    def broadcast_names(self) -> tuple[str, ...]:
        """The flat vectors of the state that satellites receive. Links are charged for them."""
        return ()

    @property
    def is_normalized(self) -> bool:
        """Whether the step's length is independent of that of the change.

        If so, the server's rate decays and warms up. Otherwise the satellites' rate does.
        """
        return False

    def count_flops(self) -> float:
        """Return the operations of one step."""
        return 16.0 * self.layout.size


@dataclass(frozen=True)
class Algorithm:
    """The object that training.algorithm names."""

    client: type[ClientAlgorithm]
    server: type[ServerOptimizer]
    defaults: Mapping[str, Any] = field(default_factory=dict)
    """Values of Recipe fields, for the keys that the scenario leaves unset."""
