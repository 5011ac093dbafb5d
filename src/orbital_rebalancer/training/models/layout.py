"""The structure of a model's flat vector, which lets one optimizer serve every model."""

import itertools
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

import numpy as np
from xxhash import xxh3_128_hexdigest

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.base.processes.parallel import map_in_threads
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.records.work import Kernel

MIN_ELEMENTS_PER_THREAD = 2**14
Part = TypeVar("Part", bound="Matrix | Segment")


@dataclass(frozen=True)
class Segment:
    """A named range of the flat vector."""

    name: str
    offset: int
    size: int

    def read(self, vector: Float32Array) -> Float32Array:
        """Return a view of the range."""
        return vector[self.offset : self.offset + self.size]

    def write(self, vector: Float32Array, values: Float32Array) -> None:
        """Store values in the range."""
        self.read(vector)[:] = values

    @property
    def shape(self) -> tuple[int]:
        return (self.size,)

    @property
    def ranges(self) -> tuple[slice, ...]:
        return (slice(self.offset, self.offset + self.size),)


@dataclass(frozen=True)
class Matrix:
    """A trainable linear map or convolution, as W[inputs, outputs] with the bias as a last row."""

    name: str
    input_count: int
    """Without the bias. For a convolution: input channels times kernel positions."""
    output_count: int
    weight_offset: int
    bias_offset: int | None
    is_transposed: bool = False
    """Whether the flat vector stores the weight as [outputs, inputs], as PyTorch does."""
    rows_per_tile: int = 1
    """Applications per tile, such as output positions. 0 if no LayerObserver sees this layer."""
    kernel: Kernel | None = None
    """Set if the model can execute this convolution with tied taps."""
    base_norms: tuple[float, ...] = ()
    """In Stage.TIED_UPDATE, the norm of each output of the kernel that this matrix changes."""

    @property
    def shape(self) -> tuple[int, int]:
        return self.input_count + (self.bias_offset is not None), self.output_count

    @property
    def ranges(self) -> tuple[slice, ...]:
        """The ranges of the weight and of the bias in the flat vector."""
        weight = slice(
            self.weight_offset, self.weight_offset + self.input_count * self.output_count
        )
        if self.bias_offset is None:
            return (weight,)
        return weight, slice(self.bias_offset, self.bias_offset + self.output_count)

    def read(self, vector: Float32Array) -> Float32Array:
        """Return W. It may be a view of vector, so do not modify it."""
        weight = self.get_weight(vector)
        if self.bias_offset is None:
            return weight
        stop = self.bias_offset + self.output_count
        if not self.is_transposed and self.bias_offset == self.weight_offset + weight.size:
            return vector[self.weight_offset : stop].reshape(self.shape)
        return np.vstack([weight, vector[self.bias_offset : stop]])

    def write(self, vector: Float32Array, values: Float32Array) -> None:
        """Store W in vector."""
        self.get_weight(vector)[:] = values[: self.input_count]
        if self.bias_offset is not None:
            vector[self.bias_offset : self.bias_offset + self.output_count] = values[-1]

    def get_weight(self, vector: Float32Array) -> Float32Array:
        """Return a view of W without the bias."""
        flat = vector[self.weight_offset :][: self.input_count * self.output_count]
        if self.is_transposed:
            return flat.reshape(self.output_count, self.input_count).T
        return flat.reshape(self.input_count, self.output_count)


@dataclass(frozen=True)
class Crop:
    """The fields of the whole model's ParameterLayout that differ for the samples of stage."""

    stage: Stage
    sample_flops: float
    forward_share: float
    matrices: tuple[Matrix, ...]


@dataclass(init=False, unsafe_hash=True)
class InitialWeights:
    """The whole model's flat vector of version 0. The digest identifies it.

    The vector is no field, so a stored layout lacks it. The fields suffice for the planner.
    """

    digest: str
    kernel_norms: dict[str, tuple[float, ...]] = field(compare=False, repr=False)
    """The norm of each output's weights, for each matrix that has a Kernel."""

    def __init__(self, vector: Float32Array, matrices: Sequence[Matrix]) -> None:
        self.vector, self.digest = vector, xxh3_128_hexdigest(vector.data)
        self.kernel_norms = {
            matrix.name: tuple(np.linalg.norm(matrix.get_weight(vector), axis=0).tolist())
            for matrix in matrices
            if matrix.kernel
        }


@dataclass(frozen=True)
class ParameterLayout:
    """Elements of the flat vector that are in no matrix, vector or buffer are frozen."""

    size: int
    """Length of the flat vector."""
    class_count: int
    sample_flops: float
    """Operations of one tile's forward and backward pass. A multiply-add counts as 2."""
    matrices: tuple[Matrix, ...]
    """In the order of the forward pass."""
    vectors: tuple[Segment, ...] = ()
    """The other trainable parameters, such as normalization scales."""
    buffers: tuple[Segment, ...] = ()
    """State that the forward pass updates. It is averaged, without an optimizer."""
    has_batch_statistics: bool = False
    """Whether a tile's output in training depends on the rest of its batch, as with BatchNorm."""
    is_pretrained: bool = False
    forward_share: float = 1 / 3
    """The forward pass's share of sample_flops."""
    loaded_names: tuple[str, ...] = ()
    """The matrices that the factory does not draw from the seed. Whitening keeps them."""
    loaded_segments: tuple[Segment, ...] = ()
    """In the whole model's vector, the tensors that follow neither from the seed nor a pattern."""
    detached_offsets: tuple[int, ...] = ()
    """Of the tensors outside the traced autograd graph. They decay only if they get a gradient."""
    crops: tuple[Crop, ...] = ()
    """The crops that the model accepts in place of a tile."""
    stage: Stage = Stage.WHOLE
    omitted_count: int = 0
    """How much longer the whole model's flat vector is."""
    can_fine_tune_in_stages: bool = False
    """Whether the Model executes the stages that change preinstalled weights."""
    has_new_head: bool = False
    """Whether the last matrix maps features to the logits, has a bias, and was not loaded."""
    preinstalled: InitialWeights | None = None
    """Set if every node has these weights before the job starts."""

    def __hash__(self) -> int:
        """Every round looks a layout up, and hashing all its matrices takes 70 microseconds."""
        return hash((self.size, self.sample_flops, self.stage))

    @property
    def needs_uplink(self) -> bool:
        """Whether a lease carries the whole vector: it is pretrained, and not preinstalled."""
        return self.is_pretrained and self.preinstalled is None

    def list_uplinked_segments(self, round_count: int) -> tuple[Segment, ...]:
        """Return the loaded tensors that a lease carries, unless it carries the whole vector.

        After the first round its checkpoint has all but the frozen ones.
        """
        if self.is_pretrained or self.preinstalled is not None:
            return ()
        if not (round_count and self.loaded_segments):
            return self.loaded_segments
        trained = {span.start for part in self.trainable + self.buffers for span in part.ranges}
        return tuple(part for part in self.loaded_segments if part.offset not in trained)

    def get_preinstalled_vector(self) -> Float32Array:
        if self.preinstalled is None:
            raise ValueError("the initial weights are needed, but training.preinstalled is false")
        return self.preinstalled.vector

    @property
    def whole_size(self) -> int:
        return self.size + self.omitted_count

    def has_gradient(self, span: slice, gradient: Float32Array) -> bool:
        """Whether the tensor at span is in the autograd graph, or is not 0 in gradient."""
        return span.start not in self.detached_offsets or bool(gradient[span].any())

    @property
    def forward_flops(self) -> float:
        return self.forward_share * self.sample_flops

    @property
    def trainable(self) -> tuple[Matrix | Segment, ...]:
        return self.matrices + self.vectors

    @property
    def frozen(self) -> tuple[Segment, ...]:
        """The maximal ranges that training never changes."""
        spans = sorted(
            (span.start, span.stop)
            for part in self.trainable + self.buffers
            for span in part.ranges
        )
        return tuple(
            Segment("frozen", start, stop - start)
            for (_, start), (stop, _) in itertools.pairwise([(0, 0), *spans, (self.size, 0)])
            if start < stop
        )


def write_parts(
    vector: Float32Array, parts: Sequence[Part], compute_values: Callable[[Part], Float32Array]
) -> None:
    """Store compute_values(part) in vector for each part. Large models use several threads."""
    ordered = sorted(parts, key=lambda part: -math.prod(part.shape))
    thread_count = len(vector) // MIN_ELEMENTS_PER_THREAD
    map_in_threads(lambda part: part.write(vector, compute_values(part)), ordered, thread_count)
