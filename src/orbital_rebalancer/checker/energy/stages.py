"""Checks that a round of a smaller stage is charged the operations and values of that stage."""

import math
from itertools import filterfalse

from orbital_rebalancer.checker.energy.charges import RELATIVE_TOLERANCE
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.events import History
from orbital_rebalancer.checker.log.commit_log import LogReplay
from orbital_rebalancer.records.history import ModelEncoded
from orbital_rebalancer.records.log import RoundSpec
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.records.work import MIN_AREA_RATIO, Kernel, ModelShape


def check_stages(log: LogReplay, history: History, findings: Findings) -> None:
    """Recount each stage from the whole model's shape, on which all rounds must agree.

    A trainer's update has the length that its model computed, and the leader adds only updates of
    RoundSpec.value_count. So a trainer that executes another stage contributes nothing.
    """
    element_counts = {
        event.data_hash: event.element_count for event in history.list_events(ModelEncoded)
    }
    shapes, whole_flops = dict[float, ModelShape](), set[float]()
    for epoch in log.epochs:
        spec, stage = epoch.spec, epoch.plans[0].schedule.get_recipe().stage
        if spec is None or (work := spec.trainer_work) is None:
            continue
        whole_flops.add(work.whole_pass_flops)
        error = _describe_wrong_stage(spec, stage, element_counts.get(spec.broadcast_hash))
        shape = work.whole_model
        if len(whole_flops) > 1 or (shape and shapes.setdefault(stage.side_share, shape) != shape):
            error = "the whole model's operations differ from those of an earlier round"
        if error:
            findings.add_violation("wrong-training-charge", f"epoch {epoch.number}: {error}")


def check_preinstalled_weights(log: LogReplay, is_preinstalled: bool, findings: Findings) -> None:
    """Only preinstalled weights may be left out of a broadcast, and only while they are current."""
    is_unchanged = {0: True}
    """By epoch, whether its round has left all but a stage's own vector as it was installed."""
    for epoch in log.epochs:
        recipe, error = epoch.plans[0].schedule.get_recipe(), ""
        if epoch.spec is None:
            continue
        is_base_unchanged = is_unchanged.get(epoch.base.round_epoch, False)
        is_unchanged[epoch.number] = is_base_unchanged and recipe.stage.needs_initial_weights
        if (recipe.omits_model or recipe.stage.needs_initial_weights) and not is_preinstalled:
            error = "the broadcast omits initial weights, but training.preinstalled is false"
        elif recipe.omits_model and epoch.base.round_count:
            error = f"the broadcast omits the model of round {epoch.base.round_count}"
        elif recipe.stage.needs_initial_weights and not is_base_unchanged:
            error = f"the stage {recipe.stage.name} omits weights that an earlier round changed"
        elif recipe.stage is Stage.HEAD and epoch.base.round_count:
            error = "the stage HEAD follows another round"
        if error:
            findings.add_violation("wrong-base-model", f"epoch {epoch.number}: {error}")


def _count_head_work(model: ModelShape) -> tuple[float, int, int]:
    """Return a sample's operations, the classifier's values and the features' moments."""
    if model.head is None:
        return math.nan, 0, 0
    feature_count, class_count = model.head.feature_count, model.head.class_count
    # A backward pass takes at most twice the operations of the forward pass.
    flops = max(model.head.forward_flops, model.sample_flops / 3) + 2 * feature_count * class_count
    return flops, (feature_count + 1) * class_count, math.comb(feature_count + 1, 2)


def _describe_wrong_stage(spec: RoundSpec, stage: Stage, element_count: int | None) -> str:
    assert spec.trainer_work is not None
    pass_flops, model = spec.trainer_work.pass_flops, spec.trainer_work.whole_model
    if (model is None) != (stage is Stage.WHOLE):
        return f"the recorded operations are not those of the stage {stage.name}"
    if model is None:
        return ""
    flops, value_count = model.crop_flops, model.trained_count
    min_share = 1 if stage.side_share == 1 else MIN_AREA_RATIO * stage.side_share**2
    if not min_share * model.sample_flops <= flops <= model.sample_flops:
        return (
            f"a sample of {stage.name} cannot have {flops:g} of {model.sample_flops:g} operations"
        )
    if (kernel_flops := sum(map(_count_kernel_flops, model.kernels))) > flops:
        return f"the kernels have {kernel_flops:g} operations, but the whole sample has {flops:g}"
    for kernel in filterfalse(_has_possible_positions, model.kernels):
        return f"no strides give {kernel} its position_count"
    moment_count = expansion_flops = 0
    if stage is Stage.HEAD:
        flops, value_count, moment_count = _count_head_work(model)
    for kernel in model.kernels if stage is not Stage.HEAD else ():
        tap_count, channel_pair_count = kernel.size**2, kernel.input_count * kernel.output_count
        if stage is Stage.DERIVATIVES and tap_count == 4:
            continue
        filter_count = 3 if stage is Stage.DERIVATIVES else 1
        omitted_count = (tap_count - filter_count) * channel_pair_count
        value_count -= omitted_count
        saved_flops = 2 * omitted_count * kernel.position_count
        if stage is Stage.TIED_UPDATE:  # The forward pass and the input's gradient stay whole.
            flops += _count_filter_flops(kernel, stage) - saved_flops
            expansion_flops += 2 * tap_count * channel_pair_count
        else:
            flops += 2 * _count_filter_flops(kernel, stage) - 3 * saved_flops
    if not math.isclose(pass_flops, flops, rel_tol=RELATIVE_TOLERANCE):
        return f"a sample is charged {pass_flops:g} operations, but {stage.name} has {flops:g}"
    if element_count not in (None, value_count):
        return f"the broadcast has {element_count} values, but {stage.name} has {value_count}"
    if spec.value_count + spec.exact_count < value_count + moment_count:
        return f"an update has fewer than the {value_count + moment_count} values of {stage.name}"
    per_sample, per_round = spec.trainer_work.parameter_flops
    if per_sample < 2 * moment_count or per_round < expansion_flops:
        return f"a trainer is not charged for the moments or the kernels of {stage.name}"
    return ""


def _has_possible_positions(kernel: Kernel) -> bool:
    """Return whether some stride for each axis gives kernel.position_count."""
    row_counts, column_counts = (
        {(length - kernel.size) // stride + 1 for stride in range(1, length + 1)}
        for length in kernel.padded_shape
    )
    return any(kernel.position_count / count in column_counts for count in row_counts if count > 0)


def _count_kernel_flops(kernel: Kernel) -> int:
    """Return the operations of the forward pass and both gradients, with all taps."""
    return 6 * kernel.size**2 * kernel.input_count * kernel.output_count * kernel.position_count


def _count_filter_flops(kernel: Kernel, stage: Stage) -> int:
    """Each mean over 2 x 2 positions takes 4 operations, and shortens both sides by 1."""
    (height, width), flops = kernel.padded_shape, 4 * kernel.position_count
    for _ in range(kernel.size - 2):
        height, width = height - 1, width - 1
        flops += 4 * height * width
    if stage is Stage.DERIVATIVES:  # for each axis, a difference and a mean of two
        flops += 2 * (height * width + 2 * kernel.position_count)
    return kernel.input_count * flops
