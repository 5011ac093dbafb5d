"""A PyTorch module as a Model."""

import inspect
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np
import torch

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_format_8_reading, is_resuming
from orbital_rebalancer.base.scratch import Scratch
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.training.deep_recipes import is_very_deep
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.models.model import (
    EVALUATION_CHUNK_SIZE,
    ClassTensor,
    LayerObserver,
    Model,
    NamedArrays,
    Tensors,
    split_tensors,
)
from orbital_rebalancer.training.models.stages import add_crops
from orbital_rebalancer.training.pytorch import checks
from orbital_rebalancer.training.pytorch.checks import UnsupportedModelError
from orbital_rebalancer.training.pytorch.classifier import find_class_tensors
from orbital_rebalancer.training.pytorch.compilation import disable_compilation
from orbital_rebalancer.training.pytorch.constants import export_constants, import_constants
from orbital_rebalancer.training.pytorch.determinism import DeterminismMonitor
from orbital_rebalancer.training.pytorch.head_model import HeadTorchModel, has_new_head
from orbital_rebalancer.training.pytorch.loaded_weights import (
    AdvancingGenerators,
    find_loaded_weights,
)
from orbital_rebalancer.training.pytorch.normalization import (
    RunningStatistics,
    equalize_normalized_layers,
)
from orbital_rebalancer.training.pytorch.observation import ObservedLayer, observe_layers
from orbital_rebalancer.training.pytorch.own_generators import (
    find_own_generators,
    preserve_generators,
    seed_generators,
    seed_new_generators,
)
from orbital_rebalancer.training.pytorch.probing import (
    fork_global_generators,
    get_state,
    perturb_parameters,
    preserve_state,
    run_evaluation,
    seed_global_generators,
    seed_torch,
)
from orbital_rebalancer.training.pytorch.profiling import profile_layout
from orbital_rebalancer.training.pytorch.shared_tensors import ModuleSnapshot, list_shared_tensors
from orbital_rebalancer.training.pytorch.tied_model import TiedTorchModel, verify_kernels
from orbital_rebalancer.training.pytorch.tracing import list_segments, trace_layout

FACTORY_ARGUMENTS = ("class_count", "band_count", "tile_size")
PROBE_TILE_COUNT = 3
MIN_CHANNELS_LAST_TILE_COUNT = 16
"""In a smaller batch, reordering the weights takes longer than channels_last saves."""
MAX_CHANNELS_LAST_WEIGHT_COUNT = 2**19
"""The same holds for a larger convolution in any batch."""


class TorchModel:
    """The flat vector holds the module's parameters, and then the buffers that training updates.

    Construction runs no backward pass: where PyTorch has started its autograd device threads,
    a forked child cannot use autograd.

    Between calls the module is in training mode. Callers write into the flat vector, so whatever
    the module derives from its weights for evaluation must not outlast compute_logits.
    """

    @fork_global_generators(0)
    def __init__(
        self, name: str, factory: Callable[..., object], spec: TileSpec, is_legacy: bool = False
    ) -> None:
        """name is the value of training.model, for error messages.

        With is_legacy, the flat vector lacks the buffers that only trained weights change, as it
        did before format version 4. They keep their initial values, and every matrix decays.
        """
        _limit_threads()
        self.spec, self._factory, model_name = spec, factory, name
        self._means = torch.tensor(spec.pixel_mean, dtype=torch.float32)[:, None, None]
        self._scales = torch.tensor(spec.pixel_scale, dtype=torch.float32)[:, None, None]
        self._step_index = 0
        self._accepts_channels_last = False
        self.loss = 0.0
        self.frozen_weights: tuple[Float32Array, ...] = ()
        self.errors: Float32Array = np.empty(0, np.float32)
        try:
            # A fixed seed makes the constant buffers equal in every process.
            images = self._draw_probe_images()
            snapshot = ModuleSnapshot(self._build_module(0), images)
            self._module = self._build_module(0)
            checks.check_factory(self._module, snapshot.module)
            is_modified = snapshot.has_changed()  # The next call may undo a change.
            with AdvancingGenerators():
                other_module = self._build_module(1)
            is_modified = is_modified or snapshot.has_changed()
            self._modifies_shared_layers = is_modified and not (is_legacy or is_resuming())
            del snapshot
            self._loaded = find_loaded_weights(self._module, other_module)
            shared_names = [] if is_legacy else list_shared_tensors(self._module, other_module)
            del other_module
            self.weight_signatures = self._loaded.signatures
            names, late_names = self._find_mutable_buffers(images)
            self._buffer_names = names if is_legacy else names + late_names
            self._constant_buffer_names = late_names if is_legacy else []
            self._statistics = RunningStatistics(self._module, self._buffer_names)
            tensors = self._select_tensors(self._module)
            self._shared_mutable_names = [
                name
                for name in shared_names
                if name in self._buffer_names or (name in tensors and tensors[name].requires_grad)
            ]
            layout, self.observed_layers = self._trace_module(images)
            has_batch_statistics = self._check_forward_passes(images)
            self._probe_evaluation(images)
            self.layout = replace(
                layout,
                has_batch_statistics=has_batch_statistics,
                is_pretrained=self._loaded.is_pretrained,
                loaded_segments=tuple(
                    part
                    for part in list_segments(tensors)
                    if part.name in self._loaded.tensor_names
                ),
                detached_offsets=() if is_legacy else layout.detached_offsets,
                loaded_names=tuple(
                    name.removesuffix(".weight") for name in self._loaded.matrix_names
                ),
            )
            _keep_large_convolutions_contiguous(self._module)
            self._accepts_channels_last = checks.accepts_channels_last(self._module, images)
            self._generators = find_own_generators(self._module, images)
        except UnsupportedModelError as error:
            raise InputError(f"training.model = {name!r}: {error}") from error
        except Exception as error:
            raise InputError(
                f"training.model = {name!r}: building the module and running it on float32 "
                f"batches of shape (n, {spec.band_count}, {spec.tile_size}, {spec.tile_size}) "
                f"raised {type(error).__name__}: {error}"
            ) from error
        self._scratch = Scratch()
        self.parameters = self._scratch.allocate(self.layout.size)
        self.parameters[:] = _flatten_tensors(tensors)
        self._gradient = self._scratch.allocate(self.layout.size)
        shapes = {name: tuple(tensor.shape) for name, tensor in tensors.items()}
        values = split_tensors(self.parameters, shapes)
        gradients = split_tensors(self._gradient, shapes)
        self._parameter_views: list[tuple[torch.nn.Parameter, torch.Tensor]] = []
        for name, parameter in self._module.named_parameters():
            parameter.data = view = torch.from_numpy(values[name])
            parameter.grad = torch.from_numpy(gradients[name])  # backward adds to it in place
            self._parameter_views.append((parameter, view))
        self._buffers = {name: torch.from_numpy(values[name]) for name in self._buffer_names}
        self._bind_tensors()
        self._stage_models: dict[Stage, Model] = {Stage.WHOLE: self}
        with preserve_generators(self._generators):
            verify_kernels(self, self._module, images)
            self.layout = replace(
                add_crops(self.layout, spec, partial(self._trace_crop, images)),
                can_fine_tune_in_stages=True,
                has_new_head=has_new_head(self, self._module, images),
            )
        self._bind_tensors()
        self._monitor = None
        if is_import_path(model_name) and not (is_legacy or is_resuming()):
            buffers = [values[name] for name in self._buffer_names]
            self._monitor = DeterminismMonitor(model_name, self._module, self._generators, buffers)

    def _trace_module(self, images: torch.Tensor) -> tuple[ParameterLayout, list[ObservedLayer]]:
        """A run that started before format 9 keeps its stages and charges."""
        module, tensors = self._module, self._select_tensors(self._module)
        layout, layers = trace_layout(module, tensors, images)
        if not is_format_8_reading():
            layout = profile_layout(layout, module, tensors, images)
        matrices = {matrix.name: matrix for matrix in layout.matrices}
        return layout, [layer._replace(matrix=matrices[layer.matrix.name]) for layer in layers]

    def _trace_crop(self, images: torch.Tensor, spec: TileSpec) -> ParameterLayout | None:
        """Return None if the module fails on crops of images, as one without pooling does.

        Also return None if a convolution pads, because a crop then has other features than its
        part of the tile (journal/growing-kernels.md).
        """
        module, crops = self._module, images[..., : spec.tile_size, : spec.tile_size].contiguous()
        layers = (layer for layer in module.modules() if isinstance(layer, torch.nn.Conv2d))
        if any(any(layer._reversed_padding_repeated_twice) for layer in layers):
            return None
        with preserve_state(module), suppress(Exception):
            layout, _ = self._trace_module(crops)
            checks.check_logits(module, crops, spec.class_count)
            self._statistics.prepare_step(0, tile_count=1)
            checks.check_logits(module, crops[:1], spec.class_count)
            return layout
        return None

    def get_stage_model(self, stage: Stage) -> Model:
        if stage not in self._stage_models:
            model_type = HeadTorchModel if stage is Stage.HEAD else TiedTorchModel
            self._stage_models[stage] = model_type(self, stage)
        return self._stage_models[stage]

    def draw_parameters(self, rng: np.random.Generator) -> Float32Array:
        if self._shared_mutable_names:  # Prediction loads every tensor, and so may share them.
            raise InputError(
                f"training.model: the factory's results share {self._shared_mutable_names[0]}, "
                "so training would overwrite its initial value. Build, load or copy.deepcopy "
                "that layer inside the factory."
            )
        if self._modifies_shared_layers:
            raise InputError(
                "training.model: each call of the factory changes the hooks, forward or outputs "
                "of a shared layer. Build, load or copy.deepcopy that layer inside the factory."
            )
        with fork_global_generators(seed := _draw_seed(rng)):
            module = self._build_module(seed)
            if is_very_deep(self.layout) and not self.layout.is_pretrained:
                equalize_normalized_layers(
                    module, self._draw_probe_images(), self._loaded.matrix_names
                )
        return _flatten_tensors(self._select_tensors(module))

    def start_training(
        self,
        rng: np.random.Generator,
        batch_size: int | None = None,
        freezes_statistics: bool = False,
    ) -> None:
        _limit_threads()
        self._module.train()
        self._statistics.clamp_variances()
        self._step_index = 0
        self._statistics.is_frozen = freezes_statistics
        seed_global_generators(seed := _draw_seed(rng))
        seed_generators(self._generators, seed)

    def release_buffers(self) -> None:
        self._scratch.release()

    def compute_logits(self, tiles: ByteArray) -> Float32Array:
        _limit_threads()
        self._statistics.clamp_variances()
        logits = np.empty((len(tiles), self.spec.class_count), np.float32)
        with (
            torch.no_grad(),
            fork_global_generators(0),
            preserve_generators(self._generators),
            seed_new_generators(),
            self._enter_evaluation(),
        ):
            for start in range(0, len(tiles), EVALUATION_CHUNK_SIZE):
                seed_global_generators(0)
                seed_generators(self._generators, 0)
                part = slice(start, start + EVALUATION_CHUNK_SIZE)
                compute = partial(self._evaluate_chunk, tiles[part])
                logits[part] = self._run_pass(compute, compute)
        return logits

    def _evaluate_chunk(self, tiles: ByteArray) -> Float32Array:
        logits: Float32Array = self._module(self._convert_tiles(tiles)).float().numpy()
        return logits

    def _run_pass(
        self, compute: Callable[[], Float32Array], recompute: Callable[[], Float32Array]
    ) -> Float32Array:
        return self._monitor.run_pass(compute, recompute) if self._monitor else compute()

    @contextmanager
    def _enter_evaluation(self) -> Iterator[None]:
        saved = self.parameters.copy() if self._is_modified_by_evaluation else None
        self._module.eval()
        try:
            yield
        finally:
            self._module.train()
            self._bind_tensors()
            if saved is not None:  # Undoing a merge leaves rounding errors.
                self.parameters[:] = saved

    def compute_gradient(
        self,
        tiles: ByteArray,
        labels: IntArray,
        logit_offsets: Float32Array,
        class_weights: Float32Array | None = None,
        observe: LayerObserver | None = None,
    ) -> Float32Array:
        self._statistics.prepare_step(self._step_index, len(tiles))
        self._step_index += 1
        compute = partial(self._backpropagate_loss, tiles, labels, logit_offsets, class_weights)
        # The hooks can change the rounding, so a repeated pass has them too, but reports nothing.
        return self._run_pass(
            partial(compute, observe), partial(compute, (lambda *_: None) if observe else None)
        )

    def _backpropagate_loss(
        self,
        tiles: ByteArray,
        labels: IntArray,
        logit_offsets: Float32Array,
        class_weights: Float32Array | None,
        observe: LayerObserver | None,
    ) -> Float32Array:
        self._gradient.fill(0)
        layers, get_buffer = self.observed_layers, self._module.get_buffer
        constants = {name: get_buffer(name).clone() for name in self._constant_buffer_names}
        hooks = nullcontext() if observe is None else observe_layers(layers, len(tiles), observe)
        with torch.enable_grad(), seed_new_generators(), hooks:
            logits = self._module(self._convert_tiles(tiles)).float() + torch.tensor(logit_offsets)
            targets = torch.tensor(labels).long()
            losses = torch.nn.functional.cross_entropy(logits, targets, reduction="none")
            self.errors = -np.expm1(-losses.detach().numpy())
            if class_weights is not None:
                losses = losses * torch.tensor(class_weights[labels]).float()
            loss = losses.mean()
            torch.autograd.backward(loss)
        self.loss = loss.item()
        for name, value in constants.items():
            get_buffer(name).data.copy_(value)
        self._bind_tensors()
        return self._gradient

    def export_tensors(self) -> Tensors:
        """Return the tensors of the module's state_dict."""
        self._statistics.clamp_variances()
        tensors = convert_state(self._module.state_dict())
        for name, tensor in tensors.items():
            if name.endswith(checks.BATCH_COUNTER_SUFFIX):
                tensor.fill(0)  # it counts the batches of this process
        return tensors

    def import_tensors(self, tensors: Tensors) -> None:
        state = self._module.state_dict()
        state.update({name: torch.tensor(tensor) for name, tensor in tensors.items()})
        self._module.load_state_dict(state)
        self._bind_tensors()

    def export_constants(self) -> NamedArrays:
        """Return the buffers and array attributes that are not in the flat vector."""
        return export_constants(self._module, self._buffer_names)

    def import_constants(self, arrays: NamedArrays) -> None:
        """Load the result of export_constants."""
        import_constants(self._module, self._buffer_names, arrays)

    def load_foreign_tensors(self, tensors: Tensors) -> tuple[list[str], list[str]]:
        """Call load_state_dict with its hooks, and return the absent and the unexpected names.

        A tied tensor needs only one of its names.
        """
        state = self._module.state_dict()
        # Without the layers' versions in _metadata, their hooks take the names for an old format's.
        if not tensors.keys() <= state.keys():
            state = {}
        state.clear()
        state.update({name: torch.tensor(tensor) for name, tensor in tensors.items()})
        absent_names, unexpected_names = self._module.load_state_dict(state, strict=False)
        self._bind_tensors()
        addresses = {
            name: value.data_ptr()
            for name, value in self._module.state_dict().items()
            if isinstance(value, torch.Tensor) and not name.endswith(checks.BATCH_COUNTER_SUFFIX)
        }
        loaded = {address for name, address in addresses.items() if name not in absent_names}
        return [name for name in addresses if addresses[name] not in loaded], unexpected_names

    def find_class_tensors(self) -> tuple[list[ClassTensor], bool]:
        """Return the tensors with a slice for each class, and whether they are all of those."""
        result = find_class_tensors(self._module, self._draw_probe_images())
        self._bind_tensors()
        return result

    def _bind_tensors(self) -> None:
        """Move into the flat vector each parameter's data and buffer that the module replaced."""
        for parameter, view in self._parameter_views:
            if parameter.data_ptr() != view.data_ptr():
                view.copy_(parameter.detach())
                parameter.data = view
        for name, view in self._buffers.items():
            if (buffer := self._module.get_buffer(name)) is not view:
                layer_name, _, attribute = name.rpartition(".")
                view.copy_(buffer.detach())
                setattr(self._module.get_submodule(layer_name), attribute, view)

    def _select_tensors(self, module: torch.nn.Module) -> dict[str, torch.Tensor]:
        """Return the tensors of the flat vector, in its order."""
        buffers = {name: module.get_buffer(name).detach() for name in self._buffer_names}
        return {**dict(module.named_parameters()), **buffers}

    def _convert_tiles(self, tiles: ByteArray) -> torch.Tensor:
        """Return normalized images[n, band, row, column] in PyTorch's aligned memory."""
        pixels = np.ascontiguousarray(self.spec.to_images(tiles).transpose(0, 3, 1, 2))
        images = torch.tensor(pixels, dtype=torch.float32).sub_(self._means).div_(self._scales)
        if self._accepts_channels_last and len(tiles) >= MIN_CHANNELS_LAST_TILE_COUNT:
            return images.contiguous(memory_format=torch.channels_last)
        return images

    def _draw_probe_images(self) -> torch.Tensor:
        shape = (PROBE_TILE_COUNT, self.spec.pixel_byte_count)
        return self._convert_tiles(np.random.default_rng(0).integers(0, 256, shape, np.uint8))

    def _build_module(self, seed: int, runs_forward: bool = True) -> torch.nn.Module:
        """Return a new module in training mode. A forward pass creates lazy layers' parameters."""
        accepted_names = inspect.signature(self._factory).parameters
        arguments = {
            name: getattr(self.spec, name) for name in FACTORY_ARGUMENTS if name in accepted_names
        }
        try:
            inspect.signature(self._factory).bind(**arguments)
        except TypeError as error:
            raise UnsupportedModelError(
                f"{error}. A factory may require only {', '.join(FACTORY_ARGUMENTS)}."
            ) from error
        with seed_torch(seed), torch.no_grad():
            module = self._factory(**arguments)
            if not isinstance(module, torch.nn.Module):
                raise UnsupportedModelError(
                    f"the factory returned {type(module).__name__}, expected a torch.nn.Module."
                )
            _limit_threads()
            disable_compilation()
            checks.check_parameter_types(module)
            module.register_forward_hook(_extract_logits)
            if runs_forward:
                module.eval()
                module(self._draw_probe_images())
            module.train()
            checks.check_parameter_types(module)
        return module

    def _find_mutable_buffers(self, images: torch.Tensor) -> tuple[list[str], list[str]]:
        """Return the buffers that change under the initial weights, and those under others only."""
        names = checks.find_mutable_buffers(self._module, images)
        checks.check_logits(self._module, images, self.spec.class_count)
        with perturb_parameters(self._module):
            other_names = checks.find_mutable_buffers(self._module, images)
        return names, [name for name in other_names if name not in names]

    def _check_forward_passes(self, images: torch.Tensor) -> bool:
        """Check both modes, and return whether a tile's training logits depend on its batch."""
        module, class_count = self._module, self.spec.class_count
        has_batch_statistics = False
        for enter_probe in (preserve_state, perturb_parameters):
            with enter_probe(module):
                checks.check_reproducibility(module, images)
                has_batch_statistics |= checks.depends_on_batch(module, images)
                if enter_probe is preserve_state:
                    self._statistics.prepare_step(0, tile_count=1)
                    checks.check_logits(module, images[:1], class_count)
                    module.eval()
                    for batch in (images, images[:1]):
                        checks.check_logits(module, batch, class_count)
                module.eval()  # It returns the result of train(), which an override may omit.
                checks.check_batch_independence(module, images)
        return has_batch_statistics

    def _probe_evaluation(self, images: torch.Tensor) -> None:
        """Require that the module evaluates new weights as a new module that loads them does."""
        module, fresh = self._module, self._build_module(0, runs_forward=False)
        is_lazy = any(map(torch.nn.parameter.is_lazy, get_state(fresh).values()))
        if is_lazy or len(list(fresh.parameters())) != len(list(module.parameters())):
            fresh = self._build_module(0)
        with preserve_state(fresh), perturb_parameters(module):  # fresh may hook a shared layer
            checks.check_evaluation_outputs(module, images)
            checks.run_seeded(module, images)  # updates the buffers
            checks.check_state_dict(module, fresh, images, self._buffer_names)
            self._is_modified_by_evaluation = checks.is_modified_by_evaluation(module, images)
            if checks.are_probabilities(run_evaluation(module, images)):
                module.register_forward_hook(_convert_probabilities)


def _keep_large_convolutions_contiguous(module: torch.nn.Module) -> None:
    for layer in module.modules():
        if isinstance(layer, torch.nn.Conv2d):
            weight_count = sum(parameter.numel() for parameter in layer.parameters())
            if weight_count > MAX_CHANNELS_LAST_WEIGHT_COUNT:
                layer.register_forward_pre_hook(_make_inputs_contiguous)


def _make_inputs_contiguous(layer: torch.nn.Module, inputs: tuple[Any, ...]) -> tuple[Any, ...]:
    return tuple(value.contiguous() if torch.is_tensor(value) else value for value in inputs)


def _extract_logits(module: torch.nn.Module, inputs: object, output: Any) -> Any:
    """A forward hook for the structured outputs of transformers and torchvision."""
    if isinstance(output, Mapping):
        return output.get("logits", output)
    return getattr(output, "logits", output)


def _convert_probabilities(module: torch.nn.Module, inputs: object, output: Any) -> Any:
    """A forward hook for a module that applies a softmax in evaluation mode."""
    return output if module.training else output.clamp(min=torch.finfo(output.dtype).tiny).log()


def convert_state(state: Mapping[str, object]) -> Tensors:
    """Return copies of the tensors in state. NumPy has no bfloat16, so that becomes float32."""
    return {
        name: (value.float() if value.dtype == torch.bfloat16 else value).numpy(force=True).copy()
        for name, value in state.items()
        if isinstance(value, torch.Tensor)
    }


def _limit_threads() -> None:
    """With more than one thread a forked child hangs, and results depend on the core count."""
    if torch.get_num_threads() != 1:
        torch.set_num_threads(1)


def _draw_seed(rng: np.random.Generator) -> int:
    return int(rng.integers(2**63))


def _flatten_tensors(tensors: Mapping[str, torch.Tensor]) -> Float32Array:
    return torch.cat([tensor.detach().reshape(-1) for tensor in tensors.values()]).numpy()
