"""The initial parameters, evaluation and export of any model."""

from dataclasses import replace
from fractions import Fraction
from pathlib import Path
from typing import TYPE_CHECKING, cast

import numpy as np

from orbital_rebalancer.base.arrays import ByteArray, Float32Array, FloatArray, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.mapped_arrays import verify_array
from orbital_rebalancer.base.processes.parallel import map_in_workers
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.validation import get_input_paths
from orbital_rebalancer.training.codecs.packing import CHUNK_LENGTH, precompute_keys
from orbital_rebalancer.training.models.catalog import build_model
from orbital_rebalancer.training.models.initial_model import (
    list_warm_start_notices,
    load_initial_model,
)
from orbital_rebalancer.training.models.layout import InitialWeights
from orbital_rebalancer.training.models.model import (
    EVALUATION_CHUNK_SIZE,
    Model,
    NamedArrays,
    Tensors,
)
from orbital_rebalancer.training.models.network import Network

if TYPE_CHECKING:
    from orbital_rebalancer.training.pytorch.model import TorchModel

EVALUATION_BATCH_SIZE = 32
MIN_FLOPS_PER_WORKER = 1e11
MAX_RECALL_DENOMINATOR = 2**26
"""A float64 identifies a fraction with a denominator up to this."""


class Trainer:
    """Every method is a pure function of its arguments, but calls must not overlap.

    The model's buffers are reused between calls: give each thread its own Trainer.
    """

    def __init__(self, model: Model, scenario: Scenario, spec: TileSpec) -> None:
        self.model = model
        self.has_unknown_split: bool | None = None
        """Whether the initial weights may have been trained on held-out images, if determined."""
        self._class_count = spec.class_count
        self.parameter_count = len(model.parameters)
        self._class_names = spec.class_names
        self._initial_path = get_input_paths(scenario).get("training.initial_model")
        if self._initial_path is not None:
            model.layout = replace(model.layout, is_pretrained=True)
        # A factory may download weights, and a file may hold constant buffers. Both must happen
        # before the satellites are forked.
        self._seed, self._is_preinstalled = scenario.seed, scenario.training.preinstalled
        self._set_initial_parameters(self._build_initial_parameters(scenario.seed))
        path = self._initial_path
        self.notices = [] if path is None else list_warm_start_notices(Path(path), spec)

    def _set_initial_parameters(self, parameters: Float32Array) -> None:
        self._initial_parameters = parameters
        self.model.frozen_weights = tuple(
            part.read(parameters) for part in self.model.layout.frozen
        )
        if self._is_preinstalled:
            weights = InitialWeights(parameters, self.model.layout.matrices)
            self.model.layout = replace(self.model.layout, preinstalled=weights)

    def export_initial_weights(self) -> NamedArrays:
        """Return the flat vector of version 0 under the name "", and the model's constants."""
        if isinstance(self.model, Network):
            return {"": self._initial_parameters}
        return cast("TorchModel", self.model).export_constants() | {"": self._initial_parameters}

    def import_initial_weights(self, weights: NamedArrays) -> None:
        """Replace whatever the factory has loaded by the result of export_initial_weights."""
        if len(weights[""]) != self.parameter_count:
            raise InputError(
                f"training.model now has {self.parameter_count:,} parameters, but had "
                f"{len(weights['']):,} at the first start. Restore the files and libraries that "
                "its factory uses."
            )
        self._set_initial_parameters(weights[""].copy())
        if not isinstance(self.model, Network):
            cast("TorchModel", self.model).import_constants(weights)

    def initialize(self, seed: int) -> Float32Array:
        """Return the parameters of model version 0.

        A pretrained model ignores seed, so that a forked process never loads its weights again.
        """
        if seed == self._seed or self.model.layout.is_pretrained:
            return self._initial_parameters.copy()
        return self._build_initial_parameters(seed)

    def _build_initial_parameters(self, seed: int) -> Float32Array:
        parameters = self.model.draw_parameters(np.random.default_rng([seed, *b"model"]))
        if self._initial_path is None:
            return parameters
        path, layout = Path(self._initial_path), self.model.layout
        loaded = load_initial_model(self.model, path, self._class_names, parameters)
        if layout.has_new_head:
            head = layout.matrices[-1]
            is_new = np.array_equal(head.read(loaded), head.read(parameters))
            self.model.layout = replace(layout, has_new_head=is_new)
        return loaded

    def predict_logits(self, parameters: Float32Array, tiles: ByteArray) -> Float32Array:
        """Return logits[n, C], without logit adjustment."""
        self.model.parameters[:] = parameters
        logits = self.model.compute_logits(tiles)
        verify_array(tiles)
        return logits

    def evaluate(self, parameters: Float32Array, tiles: ByteArray, labels: IntArray) -> FloatArray:
        """Return each class's recall (0 if it has no tile). Their mean is balanced accuracy."""
        return self.compute_recalls(self.predict_logits(parameters, tiles).argmax(axis=1), labels)

    def predict_in_workers(self, parameters: Float32Array, tiles: ByteArray) -> IntArray:
        """Return each tile's most probable class, from forked processes if that is faster."""

        def predict_classes(start: int) -> IntArray:
            logits = self.model.compute_logits(tiles[start : start + EVALUATION_CHUNK_SIZE])
            return np.asarray(logits.argmax(axis=1))

        self.model.parameters[:] = parameters
        worker_count = int(len(tiles) * self.model.layout.forward_flops / MIN_FLOPS_PER_WORKER)
        starts = range(0, len(tiles), EVALUATION_CHUNK_SIZE)
        predictions = np.concatenate(map_in_workers(predict_classes, starts, worker_count))
        verify_array(tiles)
        return predictions

    def compute_recalls(self, predictions: IntArray, labels: IntArray) -> FloatArray:
        is_correct = predictions == labels
        correct_counts = np.bincount(labels[is_correct], minlength=self._class_count)
        return correct_counts / np.maximum(np.bincount(labels, minlength=self._class_count), 1)

    def export_tensors(self, parameters: Float32Array) -> Tensors:
        """Return a copy of the parameters as named tensors."""
        self.model.parameters[:] = parameters
        return self.model.export_tensors()


def compute_balanced_accuracy(recalls: FloatArray) -> float:
    """Return the exact mean of recalls, rounded once. A float sum can fall just below a target."""
    fractions = [Fraction(x).limit_denominator(MAX_RECALL_DENOMINATOR) for x in recalls.tolist()]
    return float(sum(fractions) / len(fractions))


def build_trainer(scenario: Scenario, spec: TileSpec, is_legacy: bool = False) -> Trainer:
    """Build the trainer. Call this before forking, so that satellites share its constants."""
    model = build_model(scenario.training.model, spec, EVALUATION_BATCH_SIZE, is_legacy)
    precompute_keys(CHUNK_LENGTH)
    return Trainer(model, scenario, spec)
