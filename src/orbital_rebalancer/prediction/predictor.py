"""The predictor interface: rounds to the target accuracy as a function of the sampled classes."""

import inspect
import math
import reprlib
from numbers import Real
from typing import Any, Protocol, runtime_checkable

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.processes.worker_monitor import limit_call
from orbital_rebalancer.prediction.builtin import (
    BuiltinPredictor,
    build_builtin_predictor,
)
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.coverage import RegionMap
from orbital_rebalancer.prediction.defaults import GENERIC_ERROR_MODEL, ErrorModel
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.global_random import import_seeded_object


@runtime_checkable
class Predictor(Protocol):
    """A convergence model. It must be deterministic and must not modify its argument."""

    def predict_rounds(self, sample_counts: FloatArray) -> float:
        """Return the rounds to target from scratch if every round sampled sample_counts[N, C].

        A zero row is a satellite that does not take part. The result is finite and positive.
        """


def build_predictor(scenario: Scenario, profile: JobProfile, recipe: Recipe) -> Predictor:
    """Build the built-in predictor of recipe, or call the factory that planner.predictor names."""
    name, class_count = scenario.planner.predictor, profile.layout.class_count
    if name == "builtin":
        return build_builtin_predictor(scenario, profile, recipe)
    factory = import_seeded_object(name, "planner.predictor")
    predictor = factory(scenario, class_count) if _accepts_two_arguments(factory) else None
    if not isinstance(predictor, Predictor):
        raise InputError(
            f"planner.predictor: {name} must be a callable that takes (scenario, class_count) "
            "and returns an object with a predict_rounds(sample_counts) method"
        )
    return _CheckedPredictor(predictor, name, scenario.cluster.stall_timeout_s)


def bind_target(predictor: Predictor, accuracy: float | None) -> Predictor:
    """Let the built-in predictor count the rounds to accuracy, unless that is None."""
    if isinstance(predictor, BuiltinPredictor) and accuracy is not None:
        constants = predictor.constants | {"target": accuracy}
        return msgspec.structs.replace(predictor, constants=constants)
    return predictor


def bind_held_counts(
    predictor: Predictor,
    held_counts: ArrayLike,
    overrun: float = 1.0,
    progress: float | None = None,
) -> Predictor:
    """Let the built-in predictor charge for samples that repeat a few of held_counts[N, C]."""
    if isinstance(predictor, BuiltinPredictor):
        return msgspec.structs.replace(
            predictor,
            held_counts=np.asarray(held_counts, np.float64),
            overrun=overrun,
            progress=progress,
        )
    return predictor


def scale_lost_accuracy(predictor: Predictor, ratio: float) -> Predictor:
    """Let the built-in predictor assume that few tiles and absent classes cost ratio times more."""
    if isinstance(predictor, BuiltinPredictor):
        return msgspec.structs.replace(predictor, overrun=ratio**2 * predictor.overrun)
    return predictor


def bind_regions(
    predictor: Predictor, held_counts: FloatArray | IntArray, turnover: float = 1.0
) -> Predictor:
    """Let the built-in predictor charge for samples from few regions, given all held_counts[N, C].

    turnover is the ratio of the trainers that the model remembers to those of one round.
    """
    if region_map := get_region_map(predictor):
        assert isinstance(predictor, BuiltinPredictor)
        holdings = region_map.describe_holdings(held_counts, turnover)
        return msgspec.structs.replace(predictor, holdings=holdings)
    return predictor


def get_error_model(predictor: Predictor) -> ErrorModel:
    """Return GENERIC_ERROR_MODEL unless predictor was fitted to trials of such a job."""
    return predictor.error_model if isinstance(predictor, BuiltinPredictor) else GENERIC_ERROR_MODEL


def get_region_map(predictor: Predictor) -> RegionMap | None:
    """Return the regions that predictor distinguishes, if any."""
    return predictor.region_map if isinstance(predictor, BuiltinPredictor) else None


def _accepts_two_arguments(factory: Any) -> bool:
    try:
        inspect.signature(factory).bind(None, None)
    except (TypeError, ValueError):
        return False
    return True


class _CheckedPredictor:
    """Refuses the results of a custom predictor that the planner cannot use."""

    def __init__(self, predictor: Predictor, name: str, timeout_s: float) -> None:
        self._predictor = predictor
        self._name = name
        self._timeout_s = timeout_s

    def predict_rounds(self, sample_counts: FloatArray) -> float:
        with limit_call(f"planner.predictor = {self._name!r}", self._timeout_s):
            rounds = self._predictor.predict_rounds(sample_counts)
        if not (isinstance(rounds, Real) and 0 < float(rounds) < math.inf):
            raise InputError(
                f"planner.predictor: {self._name} returned {reprlib.repr(rounds)} from "
                "predict_rounds; expected a finite, positive number"
            )
        return float(rounds)
