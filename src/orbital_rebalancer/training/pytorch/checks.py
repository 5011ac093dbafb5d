"""Checks that a PyTorch module can be trained by averaging parameter changes, reproducibly."""

from collections.abc import Collection, Mapping

import torch
from torch.nn.modules.batchnorm import _NormBase

from orbital_rebalancer.training.pytorch.probing import (
    are_logits_close,
    copy_state,
    get_state,
    run_evaluation,
    seed_torch,
)

BATCH_COUNTER_SUFFIX = ".num_batches_tracked"
"""BatchNorm reads this buffer only if its momentum is None, which RunningStatistics replaces."""


class UnsupportedModelError(ValueError):
    """The module cannot be aggregated. The message names the layer."""


def run_seeded(module: torch.nn.Module, images: torch.Tensor) -> torch.Tensor:
    """Run a forward pass from seed 0, recording the autograd graph."""
    with seed_torch(0), torch.enable_grad():
        logits: torch.Tensor = module(images.clone())
    return logits


def check_parameter_types(module: torch.nn.Module) -> None:
    """Refuse parameters that are not float32 on the CPU."""
    for name, parameter in module.named_parameters():
        if parameter.dtype != torch.float32 or parameter.device.type != "cpu":
            raise UnsupportedModelError(
                f"{_describe_tensor(module, name)} is {parameter.dtype} on {parameter.device}, "
                "expected torch.float32 on cpu."
            )


def check_logits(module: torch.nn.Module, images: torch.Tensor, class_count: int) -> None:
    """Require finite logits, which in training mode must be differentiable."""
    logits = run_seeded(module, images)
    mode = "training" if module.training else "evaluation"
    expected_shape = (len(images), class_count)
    if not isinstance(logits, torch.Tensor) or logits.shape != expected_shape:
        is_tensor = isinstance(logits, torch.Tensor)
        actual = f"shape {tuple(logits.shape)}" if is_tensor else type(logits).__name__
        raise UnsupportedModelError(
            f"in {mode} mode the module returned {actual} for an input of shape "
            f"{tuple(images.shape)}, expected logits of shape {expected_shape}."
        )
    if module.training and not logits.requires_grad:
        raise UnsupportedModelError("the logits depend on no trainable parameter.")
    if not logits.isfinite().all():
        raise UnsupportedModelError(f"in {mode} mode the module returned non-finite logits.")
    if module.training and are_probabilities(logits):
        raise UnsupportedModelError(
            "it returns probabilities, expected logits. Remove its softmax."
        )


def are_probabilities(outputs: torch.Tensor) -> bool:
    return bool((outputs >= 0).all() and ((outputs.sum(1) - 1).abs() < 1e-5).all())


def check_evaluation_outputs(module: torch.nn.Module, images: torch.Tensor) -> None:
    """Refuse a sigmoid of evaluation mode only, and an evaluation that changes the next one."""
    training_outputs = _run_without_update(module, images)
    module.eval()
    first, second = run_seeded(module, images), run_seeded(module, images)
    module.train()
    operation, training_operation = (type(each.grad_fn) for each in (first, training_outputs))
    if operation.__name__.startswith("Sigmoid") and operation is not training_operation:
        raise UnsupportedModelError(
            "in evaluation mode it returns probabilities, expected logits. Remove its sigmoid."
        )
    if not are_logits_close(first, second):
        raise UnsupportedModelError(
            "in evaluation mode a forward pass changes the logits of the next one, so accuracy "
            "would depend on the order of the images. Update state only in training mode."
        )


def check_state_dict(
    module: torch.nn.Module, fresh: torch.nn.Module, images: torch.Tensor, updated: Collection[str]
) -> None:
    """Require that the state_dict of module gives its logits to fresh, which has made no pass.

    module has evaluated other weights before. updated names the buffers that training updates.
    """
    tensors = torch.nn.Module.state_dict(module)
    state = torch.nn.Module.state_dict(fresh)
    state.update({name: value for name, value in tensors.items() if torch.is_tensor(value)})
    torch.nn.Module.load_state_dict(fresh, state, strict=False)
    if are_logits_close(run_evaluation(module, images), run_evaluation(fresh, images)):
        return
    for name in updated:
        if name not in tensors:
            raise UnsupportedModelError(
                f"{_describe_tensor(module, name)} is updated in training, but is not in the "
                "state_dict, so the exported model would lack it. Register it with persistent=True."
            )
    raise UnsupportedModelError(
        "in evaluation mode its logits depend on state outside its state_dict, so the exported "
        "model would differ from the evaluated one. Keep state in persistent buffers, and clear "
        "values that are cached from the weights in train(True)."
    )


def is_modified_by_evaluation(module: torch.nn.Module, images: torch.Tensor) -> bool:
    """Return whether evaluation writes to a tensor, as a LoRA layer does that merges weights."""
    state = copy_state(module)
    module.eval()
    run_seeded(module, images)
    is_modified = bool(_find_differences(module, state))
    module.train()
    return is_modified


def depends_on_batch(module: torch.nn.Module, images: torch.Tensor) -> bool:
    """Return whether the logits of images[0] differ beside images[1] and beside images[2]."""
    first, second = (_run_without_update(module, images[[0, other]])[0] for other in (1, 2))
    return not torch.allclose(first, second, rtol=1e-3, atol=1e-5, equal_nan=True)


def check_batch_independence(module: torch.nn.Module, images: torch.Tensor) -> None:
    """Require that each tile is classified by itself. module is in evaluation mode."""
    if depends_on_batch(module, images):
        raise UnsupportedModelError(
            "in evaluation mode a tile's logits depend on the other tiles of its batch, so "
            "accuracy would depend on the order of the images. Use BatchNorm with "
            "track_running_stats=True, GroupNorm or LayerNorm."
        )


def accepts_channels_last(module: torch.nn.Module, images: torch.Tensor) -> bool:
    """Return whether both modes run in the faster memory format. Tensor.view may refuse it."""
    try:
        for is_training in (True, False):
            module.train(is_training)
            _run_without_update(module, images.contiguous(memory_format=torch.channels_last))
    except (AssertionError, RuntimeError):
        return False
    finally:
        module.train()
    return True


def check_reproducibility(module: torch.nn.Module, images: torch.Tensor) -> None:
    """Require that the logits depend only on the images, the module's tensors and the seed."""
    first, second = _run_without_update(module, images), run_seeded(module, images)
    if not torch.equal(first.nan_to_num(), second.nan_to_num()):
        raise UnsupportedModelError(
            "two forward passes with the same seed returned different logits. Keep no state "
            "outside buffers, and draw random values from PyTorch's default generator."
        )


def check_factory(module: torch.nn.Module, other: torch.nn.Module) -> None:
    """Require that two results of the factory, from one seed, are equal and distinct."""
    if module is other:
        raise UnsupportedModelError("the factory must return a new module on every call.")
    for name in _find_differences(module, get_state(other)):
        raise UnsupportedModelError(
            f"{_describe_tensor(module, name)} differs between two calls of the factory with the "
            "same seed. Draw random values from PyTorch's default generator."
        )


def find_mutable_buffers(trained: torch.nn.Module, images: torch.Tensor) -> list[str]:
    """Return the names of the buffers that a forward pass in training mode changes.

    Refuse any other changed state, which could not be averaged over the satellites.
    """
    initial, parameters = copy_state(trained), dict(trained.named_parameters())
    run_seeded(trained, images)
    replaced = {
        name: parameter
        for name, parameter in trained.named_parameters()
        if parameter is not parameters.get(name)
    }
    names = []
    for name, tensor in (_find_differences(trained, initial) | replaced).items():
        if name.endswith(BATCH_COUNTER_SUFFIX):
            continue
        if isinstance(tensor, torch.nn.Parameter) or tensor.dtype != torch.float32:
            raise UnsupportedModelError(
                f"{_describe_tensor(trained, name)} is modified by the forward pass in training "
                "mode. Only gradient steps and float32 buffers are aggregated, so it would differ "
                "between satellites."
            )
        names.append(name)
    # Stochastic depth may have skipped a normalization layer so far.
    for layer_name, layer in trained.named_modules():
        if isinstance(layer, _NormBase) and layer.training and layer.track_running_stats:
            names += [f"{layer_name}.running_mean", f"{layer_name}.running_var"]
    return list(dict.fromkeys(names))


def _run_without_update(module: torch.nn.Module, images: torch.Tensor) -> torch.Tensor:
    """Call run_seeded, and restore the buffers."""
    buffers = {name: buffer.clone() for name, buffer in module.named_buffers()}
    logits = run_seeded(module, images)
    with torch.no_grad():
        for name, buffer in module.named_buffers():
            if name in buffers and not torch.equal(buffer, buffers[name]):
                buffer.copy_(buffers[name])
    return logits


def _find_differences(
    module: torch.nn.Module, other_state: Mapping[str, torch.Tensor]
) -> dict[str, torch.Tensor]:
    return {
        name: tensor
        for name, tensor in get_state(module).items()
        if name not in other_state or not torch.equal(tensor, other_state[name])
    }


def _describe_layer(module: torch.nn.Module, name: str) -> str:
    return f"layer {name or '<root>'!r} ({type(module.get_submodule(name)).__name__})"


def _describe_tensor(module: torch.nn.Module, name: str) -> str:
    layer_name, _, tensor_name = name.rpartition(".")
    return f"{tensor_name!r} of {_describe_layer(module, layer_name)}"
