"""Stages of training: smaller models whose parameters expand exactly to the user's model.

In a stage, a convolution's kernel is a sum of fixed filters, each times a matrix over the channels.
The stage's flat vector holds those matrices in place of the kernel, and everything else unchanged
and in the same order. The first stages also train on crops of the tiles.
journal/growing-kernels.md has the measurements.

A pretrained model has other stages, whose vectors describe a change of its preinstalled weights:
first of the classifier alone, and then with such a sum added to each kernel
(journal/cheap-fine-tuning.md).

A stage is defined by its layout, a Model that executes it, and its conversions in this file. The
codecs, algorithms and charges only see the layout.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from functools import cache, lru_cache

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.records.recipe import EXACT_BITS, FLOAT_BITS, Recipe, Stage
from orbital_rebalancer.records.work import MIN_AREA_RATIO, HeadShape, Kernel, ModelShape
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.models.layout import Crop, Matrix, ParameterLayout
from orbital_rebalancer.training.server_state import (
    ServerState,
    build_scalars,
    get_published_parameters,
    get_scalar,
)

MAX_COST_RATIO = 0.8
"""A stage is skipped if its sample costs more than this share of the next stage's."""
MAX_HEAD_STATISTICS_SHARE = 0.25
"""The features' moments have at most this ratio to the model's size, and so no more bytes."""
CROP_STAGES = (Stage.SMALL_CROP, Stage.LARGE_CROP)
MIN_CROPPED_TILE_SIZE = 16
MIN_CROP_POSITION_COUNT = 4
"""A crop helps only if it leaves the last kernel that many positions, and fewer than a tile."""
MODEL_VECTOR_NAMES = ("parameters", "average", "recovery/best_parameters")
"""The tensors of a ServerState that are models."""


def list_possible_stages(layout: ParameterLayout) -> tuple[Stage, ...]:
    """Return the stages that the model can execute, whatever they save, in their order."""
    if not layout.is_pretrained:
        return *(crop.stage for crop in layout.crops), Stage.TIED, Stage.DERIVATIVES, Stage.WHOLE
    if layout.preinstalled is None or not layout.can_fine_tune_in_stages:
        return (Stage.WHOLE,)
    return *[Stage.HEAD] * layout.has_new_head, Stage.TIED_UPDATE, Stage.WHOLE


def _list_fine_tuning_stages(scenario: Scenario, layout: ParameterLayout) -> tuple[Stage, ...]:
    training, stages = scenario.training, []
    if training.get_named_algorithm() or training.describes_local_sgd:
        return (Stage.WHOLE,)
    possible_stages = list_possible_stages(layout)
    if training.solve_head and Stage.HEAD in possible_stages:
        moment_count = math.comb(layout.matrices[-1].input_count + 1, 2)
        stages += [Stage.HEAD] * (moment_count <= MAX_HEAD_STATISTICS_SHARE * layout.size)
    if training.tie_updates and Stage.TIED_UPDATE in possible_stages:
        omitted_count = get_stage_layout(layout, Stage.TIED_UPDATE).omitted_count
        is_smaller = omitted_count >= (1 - MAX_COST_RATIO) * _count_trained_values(layout)
        stages += [Stage.TIED_UPDATE] * is_smaller
    return *stages, Stage.WHOLE


def adapt_recipe(recipe: Recipe, stage: Stage) -> Recipe:
    """Return the recipe of a round of stage. Stage.HEAD sums exactly, and takes no step."""
    if stage is not Stage.HEAD:
        return msgspec.structs.replace(recipe, stage=stage)
    return msgspec.structs.replace(
        recipe,
        stage=stage,
        broadcast_bits=FLOAT_BITS,
        update_bits=EXACT_BITS,
        replay_share=0.0,
        weight_decay=0.0,
    )


def list_stages(scenario: Scenario, layout: ParameterLayout) -> tuple[Stage, ...]:
    """Return the job's stages in the order of their release. The last is Stage.WHOLE."""
    if layout.is_pretrained:
        return _list_fine_tuning_stages(scenario, layout)
    stages = [Stage.WHOLE]
    setting = scenario.training.grow_kernels
    if not scenario.training.get_named_algorithm() if setting == "auto" else setting:
        crop_stages = [crop.stage for crop in layout.crops]
        for stage in (Stage.DERIVATIVES, Stage.TIED, *reversed(crop_stages)):
            if stage in crop_stages and Stage.TIED not in stages:
                break
            flops = (get_stage_layout(layout, item).sample_flops for item in (stage, stages[0]))
            if next(flops) <= MAX_COST_RATIO * next(flops):
                stages.insert(0, stage)
    return tuple(stages)


def crop_spec(spec: TileSpec, stage: Stage) -> TileSpec:
    """Return the spec of the samples of stage."""
    tile_size = 4 * math.ceil(stage.side_share * spec.tile_size / 4)
    return msgspec.structs.replace(spec, tile_size=tile_size)


def add_crops(
    layout: ParameterLayout,
    spec: TileSpec,
    trace_layout: Callable[[TileSpec], ParameterLayout | None],
) -> ParameterLayout:
    """Add each useful crop on which trace_layout finds the same layers, if they have a Kernel."""
    if spec.tile_size < MIN_CROPPED_TILE_SIZE or not any(item.kernel for item in layout.matrices):
        return layout
    crops = []
    for stage in CROP_STAGES:
        cropped = trace_layout(crop_spec(spec, stage))
        if cropped is None or len(cropped.matrices) != len(layout.matrices):
            continue
        # Far fewer operations than the area's share mean that borders consume the crop.
        is_usable = (
            cropped.sample_flops >= MIN_AREA_RATIO * stage.side_share**2 * layout.sample_flops
        )
        matrices = []
        for whole, matrix in zip(layout.matrices, cropped.matrices, strict=True):
            matrices.append(matrix if whole.kernel else replace(matrix, kernel=None))
            is_usable &= _describe_layer(matrices[-1]) == _describe_layer(whole)
        counts = (_count_last_positions(items) for items in (matrices, layout.matrices))
        if is_usable and MIN_CROP_POSITION_COUNT <= next(counts) < next(counts):
            crops.append(Crop(stage, cropped.sample_flops, cropped.forward_share, tuple(matrices)))
    return replace(layout, crops=tuple(crops))


def _count_last_positions(matrices: Iterable[Matrix]) -> int:
    return min(matrix.kernel.position_count for matrix in matrices if matrix.kernel)


def _describe_layer(matrix: Matrix) -> tuple[object, ...]:
    """Return what does not depend on the size of a sample."""
    return matrix.name, matrix.shape, matrix.rows_per_tile > 0, matrix.kernel is None


def _select_crop(layout: ParameterLayout, stage: Stage) -> ParameterLayout:
    """Return the layout of the whole model on the samples of stage."""
    if stage not in CROP_STAGES:
        return replace(layout, crops=())
    (crop,) = (crop for crop in layout.crops if crop.stage is stage)
    return replace(
        layout,
        sample_flops=crop.sample_flops,
        forward_share=crop.forward_share,
        matrices=crop.matrices,
        crops=(),
    )


def _count_trained_values(layout: ParameterLayout) -> int:
    return layout.size - sum(segment.size for segment in layout.frozen)


def describe_model(layout: ParameterLayout, stage: Stage) -> ModelShape:
    """Return what the checker needs to count the operations and values of stage."""
    cropped, head = _select_crop(layout, stage), None
    if stage.needs_initial_weights and layout.has_new_head:
        head = HeadShape(layout.matrices[-1].input_count, layout.class_count, layout.forward_flops)
    return ModelShape(
        float(layout.sample_flops),
        float(cropped.sample_flops),
        _count_trained_values(layout),
        tuple(matrix.kernel for matrix in cropped.matrices if matrix.kernel),
        head,
    )


def count_filters(kernel: Kernel | None, stage: Stage) -> int:
    """Return the number of fixed filters of kernel in stage, or 0 if all its taps are free."""
    if kernel is None or stage in (Stage.WHOLE, Stage.HEAD):
        return 0
    return 3 * (kernel.size > 2) if stage is Stage.DERIVATIVES else 1


def count_expansion_flops(layout: ParameterLayout, stage: Stage) -> int:
    """Return a trainer's operations in a round that add the tied changes to its kernels."""
    matrices = layout.matrices if stage is Stage.TIED_UPDATE else ()
    return sum(2 * item.input_count * item.output_count for item in matrices if item.kernel)


def _count_filter_flops(kernel: Kernel, filter_count: int) -> int:
    """Return the operations that apply the filters to one tile, as does their backward pass.

    A binomial filter is size - 1 means over 2 x 2 positions, of 4 operations each. A derivative
    replaces the last mean by a difference along one axis and a mean along the other.
    """
    height, width = kernel.padded_shape
    mean_count = sum((height - index) * (width - index) for index in range(1, kernel.size - 1))
    last_area = (height - kernel.size + 2) * (width - kernel.size + 2)
    derivative_flops = (filter_count - 1) * (last_area + 2 * kernel.position_count)
    return kernel.input_count * (4 * (mean_count + kernel.position_count) + derivative_flops)


def get_stage_layout(layout: ParameterLayout, stage: Stage) -> ParameterLayout:
    """Return the layout of stage. layout is that of the whole model, or already that of stage."""
    return layout if layout.stage is stage else _build_stage_layout(layout, stage)


@lru_cache(maxsize=16)
def _build_stage_layout(layout: ParameterLayout, stage: Stage) -> ParameterLayout:
    if layout.stage is not Stage.WHOLE:
        raise ValueError(f"expected the whole model's layout, got that of {layout.stage.name}")
    layout = _select_crop(layout, stage)
    if stage is Stage.HEAD:
        return _build_head_layout(layout)
    input_counts, saved_flops, saved_forward_flops = {}, 0, 0
    for matrix in layout.matrices:
        if (kernel := matrix.kernel) and (filter_count := count_filters(kernel, stage)):
            input_counts[matrix] = filter_count * kernel.input_count
            product_count = (matrix.input_count - input_counts[matrix]) * matrix.output_count
            product_flops = 2 * product_count * kernel.position_count
            filter_flops = _count_filter_flops(kernel, filter_count)
            if stage is Stage.TIED_UPDATE:  # Only the weights' gradient is smaller.
                saved_flops += product_flops - filter_flops
                continue
            saved_flops += 3 * product_flops - 2 * filter_flops
            saved_forward_flops += product_flops - filter_flops

    base = layout.preinstalled if stage is Stage.TIED_UPDATE else None

    def shift_offset(offset: int) -> int:
        return offset - sum(
            (matrix.input_count - input_count) * matrix.output_count
            for matrix, input_count in input_counts.items()
            if matrix.weight_offset < offset
        )

    matrices = tuple(
        replace(
            matrix,
            input_count=input_counts.get(matrix, matrix.input_count),
            weight_offset=shift_offset(matrix.weight_offset),
            bias_offset=None if matrix.bias_offset is None else shift_offset(matrix.bias_offset),
            base_norms=base.kernel_norms.get(matrix.name, ()) if base else (),
        )
        for matrix in layout.matrices
    )
    sample_flops = layout.sample_flops - saved_flops
    return replace(
        layout,
        stage=stage,
        size=(size := shift_offset(layout.size)),
        omitted_count=layout.size - size,
        sample_flops=sample_flops,
        forward_share=max((layout.forward_flops - saved_forward_flops) / sample_flops, 1 / 3),
        matrices=matrices,
        vectors=tuple(replace(part, offset=shift_offset(part.offset)) for part in layout.vectors),
        buffers=tuple(replace(part, offset=shift_offset(part.offset)) for part in layout.buffers),
        detached_offsets=tuple(map(shift_offset, layout.detached_offsets)),
    )


def _build_head_layout(layout: ParameterLayout) -> ParameterLayout:
    """A sample is a forward pass through the whole model, and the classifier's gradient."""
    head = layout.matrices[-1]
    weight_count = head.input_count * head.output_count
    size, sample_flops = weight_count + head.output_count, layout.forward_flops + 2 * weight_count
    return ParameterLayout(
        size=size,
        class_count=layout.class_count,
        sample_flops=sample_flops,
        matrices=(replace(head, weight_offset=0, bias_offset=weight_count),),
        is_pretrained=True,
        forward_share=layout.forward_flops / sample_flops,
        stage=Stage.HEAD,
        omitted_count=layout.size - size,
    )


@lru_cache(maxsize=16)
def list_shared_ranges(layout: ParameterLayout, stage: Stage) -> tuple[tuple[slice, slice], ...]:
    """Cut the vector of stage into ranges, each with its range in the whole model's vector.

    A tied kernel's matrices correspond to the first elements of the kernel's own range.
    """
    if stage is Stage.HEAD:
        (head,) = get_stage_layout(layout, stage).matrices
        return tuple(zip(head.ranges, layout.matrices[-1].ranges, strict=True))
    pairs = zip(get_stage_layout(layout, stage).matrices, layout.matrices, strict=True)
    stops = sorted(
        (tied.ranges[0].stop, whole.ranges[0].stop)
        for tied, whole in pairs
        if tied.input_count != whole.input_count
    )
    ranges, start, whole_start = [], 0, 0
    for stop, whole_stop in [*stops, (get_stage_layout(layout, stage).size, layout.size)]:
        ranges.append((slice(start, stop), slice(whole_start, whole_start + stop - start)))
        start, whole_start = stop, whole_stop
    return tuple(ranges)


def _list_tied_kernels(
    layout: ParameterLayout, stage: Stage
) -> Iterator[tuple[Matrix, Matrix, Kernel, int]]:
    """Yield each tied layer's whole matrix, its matrix in stage, its kernel and filter count."""
    tied_matrices = {matrix.name: matrix for matrix in get_stage_layout(layout, stage).matrices}
    for matrix in layout.matrices:
        if (kernel := matrix.kernel) and (count := count_filters(kernel, stage)):
            yield matrix, tied_matrices[matrix.name], kernel, count


def get_binomial_filter(size: int) -> Float32Array:
    """Return filter[tap] of a kernel with size x size taps. Its sum is 1."""
    binomial_filter: Float32Array = _build_filters(size)[0][0]
    return binomial_filter


@cache
def _build_filters(size: int) -> tuple[Float32Array, Float32Array]:
    """Return filters[3, tap], and moments[3, tap] such that moments @ filters.T is the identity.

    The filters are the binomial one, and its derivatives along the columns and along the rows.
    """
    taps = np.array([math.comb(size - 1, index) for index in range(size)]) / 2 ** (size - 1)
    offsets = np.arange(size) - (size - 1) / 2

    def stack_products(even: np.ndarray, odd: np.ndarray) -> Float32Array:
        pairs = (even, even), (even, odd), (odd, even)
        return np.array([np.outer(*pair).ravel() for pair in pairs], np.float32)

    derivative = taps * offsets / (taps @ offsets**2)
    return stack_products(taps, derivative), stack_products(np.ones(size), offsets)


def _view_taps(matrix: Matrix, kernel: Kernel, vector: Float32Array) -> Float32Array:
    """Return a view[tap, input, output] of a whole kernel. PyTorch stores the taps innermost."""
    if matrix.is_transposed:
        return vector[matrix.ranges[0]].reshape(matrix.output_count, kernel.input_count, -1).T
    return vector[matrix.ranges[0]].reshape(-1, kernel.input_count, matrix.output_count)


def expand_parameters(layout: ParameterLayout, stage: Stage, vector: Float32Array) -> Float32Array:
    """Return the whole model's flat vector that computes the same function as that of stage."""
    if stage is Stage.WHOLE:
        return vector
    initial = layout.get_preinstalled_vector() if stage.needs_initial_weights else None
    whole = np.empty(layout.size, np.float32) if initial is None else initial.copy()
    for span, whole_span in list_shared_ranges(layout, stage):
        whole[whole_span] = vector[span]
    for matrix, tied, kernel, count in _list_tied_kernels(layout, stage):
        weights = tied.get_weight(vector).reshape(count, kernel.input_count, -1)
        filters = _build_filters(kernel.size)[0][:count]
        _view_taps(matrix, kernel, whole)[:] = np.einsum("ft,fio->tio", filters, weights)
        if initial is not None:
            whole[matrix.ranges[0]] += initial[matrix.ranges[0]]
    return whole


def project_parameters(layout: ParameterLayout, stage: Stage, whole: Float32Array) -> Float32Array:
    """Return the vector of stage that keeps each kernel's sum, and if it can its first moments.

    This undoes expand_parameters. The sum of a kernel with He initialization has that of a matrix.
    """
    if stage is Stage.WHOLE:
        return whole
    vector = np.concatenate([whole[span] for _, span in list_shared_ranges(layout, stage)])
    change = whole - layout.get_preinstalled_vector() if stage is Stage.TIED_UPDATE else whole
    for matrix, tied, kernel, count in _list_tied_kernels(layout, stage):
        moments = _build_filters(kernel.size)[1][:count]
        weights = np.einsum("ft,tio->fio", moments, _view_taps(matrix, kernel, change))
        tied.get_weight(vector)[:] = weights.reshape(tied.input_count, -1)
    return vector


def get_state_stage(state: ServerState) -> Stage:
    """Return the stage of the state's flat vectors."""
    return Stage(int(get_scalar(state, "stage")))


def label_state(state: ServerState, stage: Stage) -> ServerState:
    """Return state with the scalar that get_state_stage reads. The whole model needs none."""
    return state if stage is Stage.WHOLE else state | build_scalars(stage=stage.uncropped)


def expand_published_parameters(layout: ParameterLayout, state: ServerState) -> Float32Array:
    """Return the user's model that is evaluated and exported."""
    return expand_parameters(layout, get_state_stage(state), get_published_parameters(state))


def convert_state(layout: ParameterLayout, state: ServerState, stage: Stage) -> ServerState:
    """Return state in stage. The models and schedules continue, and the optimizers restart."""
    if (source := get_state_stage(state)) is stage.uncropped:
        return state
    converted: ServerState = {}
    for name, tensor in state.items():
        if name in MODEL_VECTOR_NAMES:
            whole = expand_parameters(layout, source, tensor)
            converted[name] = project_parameters(layout, stage, whole)
        elif name != "stage" and _is_independent_of_stage(name):
            converted[name] = tensor
    return label_state(converted, stage)


def _is_independent_of_stage(name: str) -> bool:
    prefix, _, suffix = name.partition("/")
    return prefix in ("recovery", "whitening") or suffix in ("", "progress")
