"""Refuses a user's algorithm whose objects keep state between calls.

A process has one client and one server object. Which satellites, standbys and trial rounds share it
depends on the engine, the model workers and the restarts, so such state would change the result.
"""

from collections import deque
from collections.abc import Callable, Mapping
from typing import TypeVar

import numpy as np

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.training.algorithms.factor_reporter import FactorReporter
from orbital_rebalancer.training.algorithms.interface import ClientAlgorithm, ServerOptimizer
from orbital_rebalancer.training.algorithms.metering import MeteredClient

Result = TypeVar("Result")
MAX_DEPTH = 8
"""Of the containers that _freeze_value compares. One may contain itself."""


def _freeze_value(value: object, depth: int = 0) -> object:
    """Return a comparable copy of the numbers and arrays in value. Other objects are omitted."""
    if isinstance(value, int | float | np.number | np.ndarray):
        array = np.asarray(value)
        return repr(value) if array.dtype.hasobject else array.tobytes()
    if depth < MAX_DEPTH and isinstance(value, Mapping):
        return {key: _freeze_value(item, depth + 1) for key, item in value.items()}
    if depth < MAX_DEPTH and isinstance(value, list | tuple | deque):
        return [_freeze_value(item, depth + 1) for item in value]
    return None


def call_twice(call: Callable[[], Result], owner: ClientAlgorithm | ServerOptimizer) -> Result:
    """Return the result of call, which uses owner and returns numbers or arrays.

    Raise InputError if a second call changes that result, or an attribute of owner. A cache or a
    scratch array passes, and a counter that matters only in later rounds does not.
    """
    algorithm = owner.recipe.algorithm
    while isinstance(owner, FactorReporter | MeteredClient):
        owner = owner.inner
    result = call()
    expected = _freeze_value(result)
    attributes = {name: _freeze_value(value) for name, value in vars(owner).items()}
    has_other_result = _freeze_value(call()) != expected
    names = [key for key, item in vars(owner).items() if _freeze_value(item) != attributes.get(key)]
    if has_other_result or names:
        method = "train" if isinstance(owner, ClientAlgorithm) else "compute_step"
        effect = "returned different results" if has_other_result else f"changed self.{names[0]}"
        raise InputError(
            f"training.algorithm = {algorithm!r}: two calls of {type(owner).__name__}.{method} "
            f"with equal tasks {effect}. Several satellites can share the object and its module. "
            "Keep state in task.state, and draw from np.random or random."
        )
    return result
